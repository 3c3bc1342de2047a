package io.faro.transport.net;

import io.faro.core.Address;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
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
              if (handshake.cause() instanceof SSLException failure
                  && String.valueOf(failure.getMessage()).contains("ALERT_HANDSHAKE_FAILURE")) {
                selectJdk(peer);
              }
            });
    return handler;
  }

  private synchronized void selectJdk(Address peer) {
    if (jdkContext == null) {
      jdkContext =
          Tls.loadContext(
              List.of(trustFile),
              () ->
                  TlsProvider.selectJdk(newBuilder(), peer + " has refused BoringSSL's handshake"));
    }
  }

  private SslContextBuilder newBuilder() {
    return SslContextBuilder.forClient()
        .trustManager(trustFile.toFile())
        .endpointIdentificationAlgorithm("HTTPS");
  }
}
