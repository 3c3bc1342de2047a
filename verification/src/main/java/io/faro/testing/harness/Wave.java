package io.faro.testing.harness;

import io.faro.cli.local.LocalNode;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;

/** The restart of 5% of the servers under a maintenance lock, step by step. */
public final class Wave {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);

  private final BenchCluster cluster;
  private final List<ServerStatus> servers;
  private final List<String> serverNames;

  /** Selects servers of the first server's domain. */
  public Wave(BenchCluster cluster) {
    ClusterStatus status = cluster.getStatus();
    this.cluster = cluster;
    this.servers =
        status.getServersList().stream()
            .filter(server -> server.getDomain() == status.getServers(0).getDomain())
            .limit((status.getServersCount() + 19) / 20)
            .toList();
    this.serverNames = servers.stream().map(ServerStatus::getName).toList();
  }

  public List<ServerStatus> getServers() {
    return servers;
  }

  public boolean contains(ServerStatus server) {
    return serverNames.contains(server.getName());
  }

  /** Returns when the lock is admitted, which sends the drain orders. */
  public void startDrain() throws InterruptedException, TimeoutException {
    Polling.waitUntil("the admission of the wave", STEP_TIMEOUT, () -> acquireLock().hasLock());
  }

  /** Returns when every server has flushed, and runs {@code action} at each poll until then. */
  public void awaitFlush(Runnable action) throws InterruptedException, TimeoutException {
    Polling.waitUntil(
        "the flush of the wave",
        STEP_TIMEOUT,
        () -> {
          action.run();
          return acquireLock().getDrained();
        });
  }

  /** Restarts the servers if they are local, and returns when they are verified and serve. */
  public void finishRestart() throws InterruptedException, TimeoutException {
    if (cluster.isLocal()) {
      cluster.terminateServers(
          serverNames.stream().<LocalNode>map(cluster.getLocalCluster()::getNode).toList());
    }
    ReleaseLockRequest request = ReleaseLockRequest.newBuilder().addAllServers(serverNames).build();
    Polling.waitUntil(
        "the return of the wave",
        STEP_TIMEOUT,
        () -> cluster.callAdmin(AdminMethods.RELEASE_LOCK, request).getReleased());
  }

  private AcquireLockResponse acquireLock() {
    return cluster.callAdmin(
        AdminMethods.ACQUIRE_LOCK,
        AcquireLockRequest.newBuilder().addAllServers(serverNames).setReason("faro-bench").build());
  }
}
