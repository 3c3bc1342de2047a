package io.faro.cli.admin;

import com.google.protobuf.MessageLite;
import io.faro.core.Address;
import io.faro.core.runtime.SystemPlatform;
import io.faro.transport.AdminMethods;
import io.faro.transport.CoordinatorClient;
import io.faro.transport.auth.Credential;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * A blocking client of {@link AdminMethods}. Every call throws {@link RpcException} if it is
 * refused or times out. Thread-safe.
 */
public final class AdminClient implements AutoCloseable {
  private final SystemPlatform platform = new SystemPlatform();
  private final NettyNetwork network;
  private final RpcClient rpcClient;
  private final CoordinatorClient coordinatorClient;
  private final Duration timeout;

  /** Creates a client that connects on its first call. {@code timeout} applies to each call. */
  public AdminClient(
      List<Address> coordinators, Supplier<Credential> credential, Tls tls, Duration timeout) {
    this.network = new NettyNetwork(1, tls);
    this.rpcClient = new RpcClient(platform, network, credential);
    this.coordinatorClient =
        new CoordinatorClient(
            rpcClient, platform.newEventLoop("admin"), coordinators, Notification.Listener.NONE);
    this.timeout = timeout;
  }

  /** Calls the leading coordinator. */
  public <Q extends MessageLite, R extends MessageLite> R call(Method<Q, R> method, Q request) {
    return awaitResponse(coordinatorClient.call(method, request, timeout));
  }

  /** Calls the server or coordinator at {@code address} once. */
  public <Q extends MessageLite, R extends MessageLite> R callNode(
      Address address, Method<Q, R> method, Q request) {
    return callAndClose(openConnection(rpcClient, address), method, request);
  }

  /** Calls {@code server} of the cluster {@code clusterId} once, and no other at its address. */
  public <Q extends MessageLite, R extends MessageLite> R callServer(
      String clusterId, ServerStatus server, Method<Q, R> method, Q request) {
    RpcClient boundClient =
        new RpcClient(
            platform, network, () -> rpcClient.credential().get().bindToCluster(clusterId));
    RpcConnection connection = openConnection(boundClient, Address.parse(server.getAddress()));
    if (connection.getServerId() != server.getServerId()) {
      connection.close();
      throw new RpcException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "%s answers as server id %d, but server '%s' has id %d"
              .formatted(
                  server.getAddress(),
                  connection.getServerId(),
                  server.getName(),
                  server.getServerId()));
    }
    return callAndClose(connection, method, request);
  }

  public ClusterStatus getStatus() {
    return call(AdminMethods.GET_STATUS, Empty.getDefaultInstance());
  }

  public UpgradeStatus getUpgrade() {
    return call(AdminMethods.GET_UPGRADE, Empty.getDefaultInstance());
  }

  @Override
  public void close() {
    coordinatorClient.close();
    network.close();
    platform.close();
  }

  /**
   * Tries twice, because only a failed handshake shows that a node needs the JDK's TLS provider.
   */
  private static RpcConnection openConnection(RpcClient client, Address address) {
    return awaitResponse(
        client
            .connect(address, Notification.Listener.NONE)
            .exceptionallyCompose(failure -> client.connect(address, Notification.Listener.NONE)));
  }

  private <Q extends MessageLite, R extends MessageLite> R callAndClose(
      RpcConnection connection, Method<Q, R> method, Q request) {
    try {
      return awaitResponse(connection.call(method, request, timeout));
    } finally {
      connection.close();
    }
  }

  private static <T> T awaitResponse(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw RpcException.from(e);
    }
  }
}
