package io.faro.transport.rpc;

import io.faro.core.Address;
import io.faro.core.runtime.Platform;
import io.faro.transport.auth.Credential;
import io.faro.transport.net.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Opens connections with the current value of {@code credential}. It owns no resources. */
public record RpcClient(Platform platform, Network network, Supplier<Credential> credential) {
  /**
   * Connects and authenticates both ends. The future fails with an {@link RpcException} whose code
   * is {@code CONNECTION_FAILED} or {@code UNAUTHENTICATED}.
   */
  public CompletableFuture<RpcConnection> connect(Address address, Notification.Listener listener) {
    CompletableFuture<RpcConnection> opened = new CompletableFuture<>();
    Credential currentCredential = credential.get();
    network.connect(
        address,
        stream -> new RpcConnection(this, stream, currentCredential, listener, opened).start());
    return opened;
  }
}
