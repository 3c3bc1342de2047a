package io.faro.transport.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.interfaces.ECPublicKey;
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
  static final Pattern PEM_CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----");

  private TlsProvider() {}

  /**
   * Configures a context.
   *
   * @param peerCertificateFiles PEM files whose key types the peers may use. BoringSSL cannot
   *     verify a handshake that is signed with a P-521 key.
   */
  static SslContextBuilder configure(SslContextBuilder builder, List<Path> peerCertificateFiles)
      throws IOException, CertificateException {
    if (!OpenSsl.isAvailable()) {
      return selectJdk(builder, "BoringSSL is unavailable: " + OpenSsl.unavailabilityCause());
    }
    for (Path file : peerCertificateFiles) {
      if (containsP521Key(file)) {
        return selectJdk(builder, file + " has a P-521 key");
      }
    }
    // BoringSSL's cipher suites are fixed, and include the one of selectJdk.
    return builder.protocols(PROTOCOL).sslProvider(SslProvider.OPENSSL);
  }

  static SslContextBuilder selectJdk(SslContextBuilder builder, String reason) {
    LOG.warn("TLS uses the JDK's provider, which is slow in a new JVM, because {}", reason);
    return builder
        .protocols(PROTOCOL)
        .sslProvider(SslProvider.JDK)
        .ciphers(List.of("TLS_AES_128_GCM_SHA256"));
  }

  private static boolean containsP521Key(Path file) throws IOException, CertificateException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    Matcher blocks = PEM_CERTIFICATE.matcher(Files.readString(file, ISO_8859_1));
    while (blocks.find()) {
      Certificate certificate =
          factory.generateCertificate(
              new ByteArrayInputStream(blocks.group().getBytes(ISO_8859_1)));
      if (certificate.getPublicKey() instanceof ECPublicKey key
          && key.getParams().getCurve().getField().getFieldSize() == 521) {
        return true;
      }
    }
    return false;
  }
}
