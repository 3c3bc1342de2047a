package io.faro.testing.faults;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.testing.harness.Nodes;
import io.faro.testing.harness.Polling;
import io.faro.testing.harness.ServerHealth;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Stops the nodes of a local cluster in several ways, and waits for its states. */
final class ClusterControl {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Longer than the two heartbeats after which the status shows the need for a repair. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(3);

  /** How a process ends. */
  enum Stop {
    PLANNED,
    KILL,
    POWER_LOSS
  }

  private final LocalCluster cluster;

  ClusterControl(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Stops {@code nodes} at the same time. They stay down until {@link LocalNode#release}. */
  void stopNodes(List<LocalNode> nodes, Stop stop)
      throws IOException, InterruptedException, TimeoutException {
    for (LocalNode node : nodes) {
      node.hold();
      switch (stop) {
        case PLANNED -> Nodes.sendSignal(node, "TERM");
        case KILL -> Nodes.sendSignal(node, "KILL");
        case POWER_LOSS -> setFault(node, new DiskFault(DiskFault.Type.POWER_LOSS, List.of()));
      }
    }
    for (LocalNode node : nodes) {
      Polling.waitUntil("the exit of " + node, TIMEOUT, () -> node.getPid().isEmpty());
      clearFaults(node);
    }
  }

  void setFault(LocalNode node, NetworkFault fault) throws IOException {
    new NodeFaults(fault, DiskFault.NONE).store(node.getConfigurationFile());
  }

  void setFault(LocalNode server, DiskFault fault) throws IOException {
    new NodeFaults(NetworkFault.NONE, fault).store(server.getConfigurationFile());
  }

  void throttleAllDisks() throws IOException {
    for (LocalNode server : cluster.getServers()) {
      setFault(server, new DiskFault(DiskFault.Type.SLOW, listDirectories(server)));
    }
  }

  static List<String> listDirectories(LocalNode server) {
    return server.getDataDirectories().stream().map(Path::toString).toList();
  }

  void clearFaults(LocalNode node) throws IOException {
    NodeFaults.NONE.store(node.getConfigurationFile());
  }

  /** Returns the servers in the upgrade domain of {@code server}, itself included. */
  List<LocalNode> listServersOfDomain(LocalNode server) {
    Map<String, Integer> domainsByName =
        cluster.getAdminClient().getStatus().getServersList().stream()
            .collect(Collectors.toMap(ServerStatus::getName, ServerStatus::getDomain));
    Integer domain = domainsByName.get(server.getName());
    return cluster.getServers().stream()
        .filter(other -> Objects.equals(domainsByName.get(other.getName()), domain))
        .toList();
  }

  /** Waits until every node serves, and every block has its copies. */
  void waitUntilRecovered() throws InterruptedException, TimeoutException {
    waitUntilStable(
        "the cluster to recover",
        status ->
            cluster.getServers().stream().allMatch(LocalNode::isReady)
                && status.getLocksCount() == 0
                && status.getServersList().stream().allMatch(ServerHealth::isHealthy)
                && status.getCoordinatorsCount() == cluster.getCoordinators().size()
                && status.getCoordinatorsList().stream().allMatch(ClusterControl::isVoting));
  }

  /** Waits until {@code server} is declared dead, and the others have repaired its blocks. */
  void waitUntilRepairedWithout(LocalNode server) throws InterruptedException, TimeoutException {
    waitUntilStable(
        "the repair of the blocks of " + server,
        status ->
            status.getServersList().stream()
                .allMatch(
                    entry ->
                        entry.getName().equals(server.getName())
                            ? entry.getStatus() == MemberStatus.MEMBER_STATUS_DEAD
                            : ServerHealth.isHealthy(entry)));
  }

  private void waitUntilStable(String description, Predicate<ClusterStatus> condition)
      throws InterruptedException, TimeoutException {
    AtomicLong lastFailureNanos = new AtomicLong(System.nanoTime());
    AtomicReference<Object> lastFailure = new AtomicReference<>();
    try {
      Polling.waitUntil(
          description,
          TIMEOUT,
          () -> {
            try {
              ClusterStatus status = cluster.getAdminClient().getStatus();
              if (condition.test(status)) {
                return System.nanoTime() - lastFailureNanos.get() > STABLE_DURATION.toNanos();
              }
              lastFailure.set(status.toBuilder().clearLargestApplications());
            } catch (RpcException e) {
              lastFailure.set(e);
            }
            lastFailureNanos.set(System.nanoTime());
            return false;
          });
    } catch (TimeoutException e) {
      throw new TimeoutException(e.getMessage() + "; last status: " + lastFailure.get());
    }
  }

  private static boolean isVoting(CoordinatorStatus coordinator) {
    return coordinator.getState() == CoordinatorState.COORDINATOR_STATE_LEADER
        || coordinator.getState() == CoordinatorState.COORDINATOR_STATE_FOLLOWER;
  }
}
