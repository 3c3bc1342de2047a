package io.faro.transport.net;

import io.faro.core.Address;
import io.faro.core.config.Configuration;
import io.faro.core.config.ConfigurationException;
import io.faro.transport.auth.ReloadingValue;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The TLS contexts of a process. The connecting side verifies the listener's certificate and host
 * name; the listener authenticates it by its credential.
 */
public final class Tls {
  public static final Tls DISABLED = new Tls(null, null);

  private final @Nullable ClientTls clientContext;
  private final @Nullable Supplier<SslContext> serverContext;

  private Tls(@Nullable ClientTls clientContext, @Nullable Supplier<SslContext> serverContext) {
    this.clientContext = clientContext;
    this.serverContext = serverContext;
  }

  /** Returns the contexts of a process that only connects; disabled without a trust file. */
  public static Tls forClient(Optional<Path> trustFile) {
    return trustFile
        .map(file -> new Tls(new ClientTls(file, List.of(file)), null))
        .orElse(DISABLED);
  }

  /** Returns the contexts of a server or coordinator, which sets all TLS options or none. */
  public static Tls forNode(Configuration configuration) {
    if (TlsOptions.ALL.stream().allMatch(option -> configuration.find(option).isEmpty())) {
      return DISABLED;
    }
    Path certificateFile = configuration.get(TlsOptions.CERTIFICATE_FILE);
    Path keyFile = configuration.get(TlsOptions.KEY_FILE);
    Path trustFile = configuration.get(TlsOptions.TRUST_FILE);
    return new Tls(
        new ClientTls(trustFile, List.of(trustFile, certificateFile)),
        loadContext(
            List.of(certificateFile, keyFile),
            () -> TlsIdentity.newServerBuilder(certificateFile, keyFile)));
  }

  /** Returns whether connections use TLS. */
  public boolean isEnabled() {
    return clientContext != null;
  }

  void addClientHandler(Channel channel, Address peer) {
    if (clientContext != null) {
      channel.pipeline().addLast(clientContext.newHandler(channel.alloc(), peer));
    }
  }

  void addServerHandler(Channel channel) {
    if (serverContext != null) {
      channel.pipeline().addLast(serverContext.get().newHandler(channel.alloc()));
    }
  }

  static Supplier<SslContext> loadContext(List<Path> files, BuilderFactory factory) {
    return new ReloadingValue<>(
        files,
        () -> {
          try {
            return factory.newBuilder().build();
          } catch (IOException | CertificateException | IllegalArgumentException e) {
            throw new ConfigurationException("cannot load " + files + ": " + e.getMessage(), e);
          }
        });
  }

  interface BuilderFactory {
    SslContextBuilder newBuilder() throws IOException, CertificateException;
  }
}
