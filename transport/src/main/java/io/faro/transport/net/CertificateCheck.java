package io.faro.transport.net;

import io.faro.core.Address;
import io.faro.core.config.Configuration;
import io.faro.core.config.ConfigurationException;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.util.Objects;

/** Tests a node's certificate as its peers would, with a handshake in memory. */
public final class CertificateCheck {
  private CertificateCheck() {}

  /**
   * Throws {@link ConfigurationException} if the TLS files cannot be loaded, or if a peer with the
   * node's trust file would refuse its certificate at {@code advertisedAddress}.
   */
  public static void checkCertificate(Configuration configuration, Address advertisedAddress) {
    Tls tls = Tls.forNode(configuration);
    if (!tls.isEnabled()) {
      return;
    }
    EmbeddedChannel listener = new EmbeddedChannel();
    EmbeddedChannel peer = new EmbeddedChannel();
    tls.addServerHandler(listener);
    tls.addClientHandler(peer, advertisedAddress);
    Future<?> handshake = peer.pipeline().get(SslHandler.class).handshakeFuture();
    try {
      boolean forwarded = true;
      while (forwarded && !handshake.isDone()) {
        forwarded = forwardRecords(peer, listener) && forwardRecords(listener, peer);
      }
    } catch (DecoderException e) {
      throw newRefusal(configuration, advertisedAddress, e);
    } finally {
      releaseChannel(listener);
      releaseChannel(peer);
    }
    if (!handshake.isSuccess()) {
      throw newRefusal(configuration, advertisedAddress, Objects.requireNonNull(handshake.cause()));
    }
  }

  private static boolean forwardRecords(EmbeddedChannel source, EmbeddedChannel target) {
    Object[] records = source.outboundMessages().toArray();
    source.outboundMessages().clear();
    target.writeInbound(records);
    return records.length > 0;
  }

  private static void releaseChannel(EmbeddedChannel channel) {
    channel.pipeline().close();
    channel.runPendingTasks();
    channel.releaseInbound();
    channel.releaseOutbound();
  }

  private static ConfigurationException newRefusal(
      Configuration configuration, Address address, Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return new ConfigurationException(
        "peers would refuse the certificate %s for the host %s: %s"
            .formatted(configuration.get(TlsOptions.CERTIFICATE_FILE), address.host(), cause),
        failure);
  }
}
