package io.faro.transport.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.EdECPublicKey;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the TLS implementation. It prefers BoringSSL, because the JDK uses the CPU's AES
 * instructions only in fully compiled code, and so is slow in a new JVM (journal/transport.md).
 */
final class TlsProvider {
  private static final Logger LOG = LoggerFactory.getLogger(TlsProvider.class);
  private static final String PROTOCOL = "TLSv1.3";
  private static final Pattern PEM_CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----");

  private TlsProvider() {}

  /** Configures the context of a listener whose certificate has {@code key}. */
  static SslContextBuilder configureServer(SslContextBuilder builder, PublicKey key) {
    return canBoringSslSign(key)
        ? selectAvailable(builder)
        : selectJdk(builder, "the certificate has a key of type " + key.getAlgorithm());
  }

  /**
   * Configures the context of outgoing connections.
   *
   * @param peerCertificateFiles PEM files whose key types the peers may use. BoringSSL can verify
   *     only handshakes that it could sign, and none with a P-521 key.
   */
  static SslContextBuilder configureClient(
      SslContextBuilder builder, List<Path> peerCertificateFiles)
      throws IOException, CertificateException {
    for (Path file : peerCertificateFiles) {
      for (X509Certificate certificate : readCertificates(file)) {
        PublicKey key = certificate.getPublicKey();
        if (key instanceof ECPublicKey ecKey
            && ecKey.getParams().getCurve().getField().getFieldSize() == 521) {
          return selectJdk(builder, file + " has a P-521 key");
        }
        // A mere authority signs no handshake, but BoringSSL refuses EdDSA in a chain too.
        boolean namesHost =
            certificate.getBasicConstraints() < 0
                || certificate.getSubjectAlternativeNames() != null;
        if (key instanceof EdECPublicKey || (namesHost && !canBoringSslSign(key))) {
          return selectJdk(builder, file + " has a key of type " + key.getAlgorithm());
        }
      }
    }
    return selectAvailable(builder);
  }

  static SslContextBuilder selectJdk(SslContextBuilder builder, String reason) {
    LOG.warn("TLS uses the JDK's provider, which is slow in a new JVM, because {}", reason);
    return builder
        .protocols(PROTOCOL)
        .sslProvider(SslProvider.JDK)
        .ciphers(List.of("TLS_AES_128_GCM_SHA256"));
  }

  static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    List<X509Certificate> certificates = new ArrayList<>();
    Matcher blocks = PEM_CERTIFICATE.matcher(Files.readString(file, ISO_8859_1));
    while (blocks.find()) {
      certificates.add(
          (X509Certificate)
              factory.generateCertificate(
                  new ByteArrayInputStream(blocks.group().getBytes(ISO_8859_1))));
    }
    return certificates;
  }

  private static SslContextBuilder selectAvailable(SslContextBuilder builder) {
    // BoringSSL's cipher suites are fixed, and include the one of selectJdk.
    return OpenSsl.isAvailable()
        ? builder.protocols(PROTOCOL).sslProvider(SslProvider.OPENSSL)
        : selectJdk(builder, "BoringSSL is unavailable: " + OpenSsl.unavailabilityCause());
  }

  private static boolean canBoringSslSign(PublicKey key) {
    return key.getAlgorithm().equals("RSA") || key.getAlgorithm().equals("EC");
  }
}
