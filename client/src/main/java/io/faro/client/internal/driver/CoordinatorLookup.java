package io.faro.client.internal.driver;

import io.faro.core.placement.Member;
import io.faro.transport.Methods;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds the coordinators of a driver that was paused or cut off while all were replaced. */
final class CoordinatorLookup {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private CoordinatorLookup() {}

  /** Asks a random one of {@code servers}. The list is empty if it fails or knows none. */
  static CompletableFuture<List<String>> fetchAddresses(RpcClient client, List<Member> servers) {
    if (servers.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    Member server = servers.get(client.platform().getRandom().nextInt(servers.size()));
    ClusterMapRequest request =
        ClusterMapRequest.newBuilder().setKnownVersion(Long.MAX_VALUE).build();
    return client
        .connect(server.address(), Notification.Listener.NONE)
        .thenCompose(
            connection ->
                connection
                    .call(Methods.GET_CLUSTER_MAP, request, REQUEST_TIMEOUT)
                    .whenComplete((response, failure) -> connection.close()))
        .handle(
            (response, failure) ->
                failure == null ? response.getCoordinatorAddressesList() : List.of());
  }
}
