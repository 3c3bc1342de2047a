package io.faro.transport.net;

import io.faro.core.Address;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The TLS context of outgoing connections. BoringSSL offers no signature algorithm for a P-521,
 * EdDSA or RSA-PSS key, and a client cannot see the nodes' keys in advance. So after a listener has
 * refused its offer, later connections use the JDK's provider. Thread-safe.
 */
final class ClientTls {
  private final Path trustFile;
  private final Supplier<SslContext> preferredContext;
  private volatile @Nullable Supplier<SslContext> jdkContext;

  ClientTls(Path trustFile, List<Path> certificateFiles) {
    this.trustFile = trustFile;
    this.preferredContext =
        Tls.loadContext(
            certificateFiles, () -> TlsProvider.configureClient(newBuilder(), certificateFiles));
  }

  SslHandler newHandler(ByteBufAllocator allocator, Address peer) {
    Supplier<SslContext> fallback = jdkContext;
    SslHandler handler =
        (fallback != null ? fallback : preferredContext)
            .get()
            .newHandler(allocator, peer.host(), peer.port());
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (lacksAlgorithm(handshake.cause())) {
                selectJdk(peer);
              }
            });
    return handler;
  }

  /** The second message refuses a chain with a signature that the engine did not offer. */
  private static boolean lacksAlgorithm(@Nullable Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String message = String.valueOf(cause.getMessage());
      if (message.contains("ALERT_HANDSHAKE_FAILURE")
          || message.contains("Algorithm constraints check failed on signature algorithm")) {
        return true;
      }
    }
    return false;
  }

  private synchronized void selectJdk(Address peer) {
    if (jdkContext == null) {
      jdkContext =
          Tls.loadContext(
              List.of(trustFile),
              () -> TlsProvider.selectJdk(newBuilder(), "BoringSSL lacks an algorithm of " + peer));
    }
  }

  private SslContextBuilder newBuilder() {
    return SslContextBuilder.forClient()
        .trustManager(trustFile.toFile())
        .endpointIdentificationAlgorithm("HTTPS");
  }
}
