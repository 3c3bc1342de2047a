package io.faro.transport.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.PSSParameterSpec;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Loads a node's certificate and key. The TLS providers accept a key of another certificate, as
 * between the two steps of a renewal, and then fail every handshake.
 */
final class TlsIdentity {
  private static final Pattern PEM_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END PRIVATE KEY-----");

  /** For an RSA-PSS key that does not restrict its parameters. */
  private static final PSSParameterSpec DEFAULT_PSS =
      new PSSParameterSpec("SHA-256", "MGF1", MGF1ParameterSpec.SHA256, 32, 1);

  private TlsIdentity() {}

  /** Throws {@link IllegalArgumentException} unless the key is that of the first certificate. */
  static SslContextBuilder newServerBuilder(Path certificateFile, Path keyFile) {
    try {
      // Each file is read once, so that the checked bytes are the loaded ones.
      List<X509Certificate> chain = TlsProvider.readCertificates(certificateFile);
      Matcher keyBlock = PEM_KEY.matcher(Files.readString(keyFile, ISO_8859_1));
      if (chain.isEmpty() || !keyBlock.find()) {
        throw new GeneralSecurityException(
            "expected a PEM certificate and an unencrypted PKCS #8 key");
      }
      PublicKey publicKey = chain.get(0).getPublicKey();
      PrivateKey key =
          KeyFactory.getInstance(publicKey.getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyBlock.group(1))));
      if (!isPair(publicKey, key)) {
        throw new IllegalArgumentException("the key does not belong to the first certificate");
      }
      return TlsProvider.configureServer(SslContextBuilder.forServer(key, chain), publicKey);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(e.toString(), e);
    }
  }

  private static boolean isPair(PublicKey publicKey, PrivateKey key)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (publicKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> publicKey.getAlgorithm();
            });
    if (publicKey instanceof RSAPublicKey rsaKey && rsaKey.getAlgorithm().equals("RSASSA-PSS")) {
      signature.setParameter(Objects.requireNonNullElse(rsaKey.getParams(), DEFAULT_PSS));
    }
    // JDK 17 verifies no EdDSA signature of an empty message.
    byte[] message = publicKey.getEncoded();
    signature.initSign(key);
    signature.update(message);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    signature.update(message);
    return signature.verify(signatureBytes);
  }
}
