package io.faro.client.internal.connection;

import io.faro.core.Address;
import io.faro.core.placement.ClusterMap;
import io.faro.transport.CoordinatorClient;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the cluster map from the coordinators while no server answers, because every address that
 * the client knows may be outdated. Confined to the client's loop.
 */
final class CoordinatorMapSource {
  /** Every executor asks during an outage of the fleet, so the interval doubles up to this. */
  private static final int MAX_REFRESHES_PER_REQUEST = 16;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final ClientContext context;
  private final RpcClient rpcClient;
  private final List<Address> addresses;
  private @Nullable CoordinatorClient coordinators;
  private int failedRefreshCount;
  private boolean requesting;

  CoordinatorMapSource(ClientContext context, RpcClient rpcClient, List<Address> addresses) {
    this.context = context;
    this.rpcClient = rpcClient;
    this.addresses = addresses;
  }

  /** Records a refresh that found no connected server. The second one in a row sends a request. */
  void recordFailedRefresh(long knownVersion, Consumer<ClusterMap> onMap) {
    int count = ++failedRefreshCount;
    boolean due =
        count > 1 && (Integer.bitCount(count) == 1 || count % MAX_REFRESHES_PER_REQUEST == 0);
    if (!due || requesting || addresses.isEmpty()) {
      return;
    }
    if (coordinators == null) {
      coordinators =
          new CoordinatorClient(rpcClient, context.loop(), addresses, Notification.Listener.NONE);
    }
    requesting = true;
    context.metrics().add(ClientMetrics.Counter.COORDINATOR_REQUESTS, 1);
    ClusterMapRequest request =
        ClusterMapRequest.newBuilder()
            .setKnownVersion(knownVersion)
            .setClusterId(rpcClient.credential().get().getClusterId())
            .build();
    context.runOnCompletion(
        coordinators
            .call(Methods.GET_CLUSTER_MAP, request, REQUEST_TIMEOUT)
            .thenApply(response -> ProtoConversions.decodeClusterMap(response.getMemberList())),
        (clusterMap, failure) -> {
          requesting = false;
          if (failure == null) {
            onMap.accept(clusterMap);
          }
        });
  }

  /** Closes the connection, and restarts the intervals. Call it when a server answers. */
  void reset() {
    failedRefreshCount = 0;
    if (coordinators != null) {
      coordinators.close();
      coordinators = null;
    }
  }
}
