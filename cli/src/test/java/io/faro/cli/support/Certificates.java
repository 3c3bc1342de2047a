package io.faro.cli.support;

import io.faro.transport.auth.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A self-signed certificate for 127.0.0.1, in PEM form. */
public record Certificates(String certificatePem, String keyPem, SSLContext trustingContext) {
  private static final String PASSWORD = "test-only";

  public static Certificates generate(Path directory, String name)
      throws IOException, InterruptedException, GeneralSecurityException {
    return generate(directory, name, "secp256r1");
  }

  public static Certificates generate(Path directory, String name, String curveName)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path storeFile = directory.resolve(name + ".p12");
    CommandResult.runProcess(
            directory,
            Path.of(System.getProperty("java.home"), "bin", "keytool"),
            "-genkeypair",
            "-keyalg",
            "EC",
            "-groupname",
            curveName,
            "-alias",
            name,
            "-dname",
            "CN=" + name,
            "-ext",
            "SAN=ip:127.0.0.1",
            "-keystore",
            storeFile,
            "-storepass",
            PASSWORD)
        .assertSuccess();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return new Certificates(
        encodePem("CERTIFICATE", store.getCertificate(name).getEncoded()),
        encodePem("PRIVATE KEY", store.getKey(name, PASSWORD.toCharArray()).getEncoded()),
        context);
  }

  /** Replaces {@code file} with the certificate and its key. */
  public void writeIdentity(Path file) throws IOException {
    SecretFiles.write(file, certificatePem + keyPem);
  }

  private static String encodePem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
  }
}
