package io.faro.client.internal.connection;

import io.faro.core.Address;
import io.faro.core.placement.ClusterMap;
import io.faro.transport.CoordinatorClient;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the cluster map from the coordinators while no server answers, because every address that
 * the client knows may be outdated, and when the map of the servers is stale. Confined to the
 * client's loop.
 */
final class CoordinatorMapSource {
  /** Every executor asks during an outage of the fleet, so the interval doubles up to this. */
  private static final int MAX_REFRESHES_PER_REQUEST = 16;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration MIN_CONFIRMATION_INTERVAL = Duration.ofMillis(500);

  private final ClientContext context;
  private final RpcClient rpcClient;
  private final List<Address> addresses;
  private @Nullable CoordinatorClient coordinators;

  /** It outlives {@link #reset}, so that a request can move on from a silent coordinator. */
  private @Nullable CoordinatorClient confirmer;

  private int failedRefreshCount;
  private boolean requesting;
  private boolean confirming;
  private long confirmationEndNanos;

  CoordinatorMapSource(ClientContext context, RpcClient rpcClient, List<Address> addresses) {
    this.context = context;
    this.rpcClient = rpcClient;
    this.addresses = addresses;
  }

  List<Address> getAddresses() {
    return addresses;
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
      coordinators = newCoordinatorClient();
    }
    requesting = true;
    context.runOnCompletion(
        requestMap(coordinators, knownVersion, REQUEST_TIMEOUT),
        (clusterMap, failure) -> {
          requesting = false;
          if (failure == null) {
            onMap.accept(clusterMap);
          }
        });
  }

  /** As {@link #fetchMap}, unless such a request is pending or has just ended. */
  void confirmMap(long knownVersion, ObjLongConsumer<ClusterMap> onMap) {
    if (!confirming && context.hasElapsed(confirmationEndNanos, MIN_CONFIRMATION_INTERVAL)) {
      confirming = true;
      fetchMap(
          knownVersion,
          onMap,
          () -> {
            confirming = false;
            confirmationEndNanos = context.getNanos();
          });
    }
  }

  /**
   * Passes the leader's map and the time of the request to {@code onMap}, if it answers. Then runs
   * {@code onDone}, in a later task.
   */
  void fetchMap(long knownVersion, ObjLongConsumer<ClusterMap> onMap, Runnable onDone) {
    if (addresses.isEmpty()) {
      context.loop().execute(onDone);
      return;
    }
    if (confirmer == null) {
      confirmer = newCoordinatorClient();
    }
    long requestNanos = context.getNanos();
    context.runOnCompletion(
        requestMap(confirmer, knownVersion, getFetchTimeout()),
        (clusterMap, failure) -> {
          if (failure == null) {
            onMap.accept(clusterMap, requestNanos);
          }
          onDone.run();
        });
  }

  /** Returns the timeout of {@link #fetchMap}, which each silent coordinator delays. */
  Duration getFetchTimeout() {
    return REQUEST_TIMEOUT.plus(RpcConnection.SILENCE_TIMEOUT.multipliedBy(addresses.size() - 1));
  }

  /** Closes the connection, and restarts the intervals. Call it when a server answers. */
  void reset() {
    failedRefreshCount = 0;
    if (coordinators != null) {
      coordinators.close();
      coordinators = null;
    }
  }

  void close() {
    reset();
    if (confirmer != null) {
      confirmer.close();
    }
  }

  private CoordinatorClient newCoordinatorClient() {
    return new CoordinatorClient(rpcClient, context.loop(), addresses, Notification.Listener.NONE);
  }

  private CompletableFuture<ClusterMap> requestMap(
      CoordinatorClient client, long knownVersion, Duration timeout) {
    context.metrics().add(ClientMetrics.Counter.COORDINATOR_REQUESTS, 1);
    ClusterMapRequest request =
        ClusterMapRequest.newBuilder()
            .setKnownVersion(knownVersion)
            .setClusterId(rpcClient.credential().get().getClusterId())
            .build();
    return client
        .call(Methods.GET_CLUSTER_MAP, request, timeout)
        .thenApply(response -> ProtoConversions.decodeClusterMap(response.getMemberList()));
  }
}
