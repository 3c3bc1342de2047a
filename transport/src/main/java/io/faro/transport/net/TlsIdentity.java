package io.faro.transport.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Loads a node's certificate and key. The TLS providers accept a key of another certificate, as
 * between the two steps of a renewal, and then fail every handshake.
 */
final class TlsIdentity {
  private static final Pattern PEM_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END PRIVATE KEY-----");

  private TlsIdentity() {}

  /** Throws {@link IllegalArgumentException} unless the key is that of the first certificate. */
  static SslContextBuilder newServerBuilder(Path certificateFile, Path keyFile) {
    try {
      // Each file is read once, so that the checked bytes are the loaded ones.
      byte[] certificates = Files.readAllBytes(certificateFile);
      byte[] key = Files.readAllBytes(keyFile);
      SslContextBuilder builder =
          SslContextBuilder.forServer(
              new ByteArrayInputStream(certificates), new ByteArrayInputStream(key));
      if (!isPair(new String(certificates, ISO_8859_1), new String(key, ISO_8859_1))) {
        throw new IllegalArgumentException("the key does not belong to the first certificate");
      }
      return builder;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(e.toString(), e);
    }
  }

  private static boolean isPair(String certificatePem, String keyPem)
      throws GeneralSecurityException {
    Matcher certificate = TlsProvider.PEM_CERTIFICATE.matcher(certificatePem);
    Matcher key = PEM_KEY.matcher(keyPem);
    if (!certificate.find() || !key.find()) {
      throw new GeneralSecurityException(
          "expected a PEM certificate and an unencrypted PKCS #8 key");
    }
    PublicKey publicKey =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(certificate.group().getBytes(ISO_8859_1)))
            .getPublicKey();
    Signature signature =
        Signature.getInstance(
            switch (publicKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> publicKey.getAlgorithm();
            });
    signature.initSign(
        KeyFactory.getInstance(publicKey.getAlgorithm())
            .generatePrivate(
                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(key.group(1)))));
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(signatureBytes);
  }
}
