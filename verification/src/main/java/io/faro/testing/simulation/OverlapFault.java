package io.faro.testing.simulation;

import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.StartUpgradeRequest;
import java.time.Duration;
import java.util.List;

/** What happens at one step of an upgrade in which each server overlaps with its successor. */
public enum OverlapFault {
  /** No fault. The run fails unless each successor takes over while its predecessor runs. */
  NONE,
  KILL_PREDECESSOR,
  KILL_SUCCESSOR,
  /** Longer than the successor waits for its exit. */
  PAUSE_PREDECESSOR,
  POWER_LOSS;

  private static final Duration PAUSE_DURATION = Duration.ofSeconds(15);

  /**
   * Upgrades the cluster, and returns the steps of {@code target}: without a fault, until its
   * takeover.
   */
  long injectIntoUpgrade(SimulatedCluster cluster, SimulatedServer target, long step) {
    List<SimulatedServer> servers = cluster.getServers();
    for (SimulatedServer server : servers) {
      server.enableOverlap();
      HandoffFault.restart(cluster, server);
      cluster.waitUntilHealthy();
    }
    SimulatedProcess predecessor = target.getProcess();
    long firstStep = target.getStepCount();
    target.failAtStep(firstStep + step, () -> apply(cluster, target, predecessor));
    cluster.call(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder().setRequestId("overlap").setTargetVersion("2").build());
    if (this == NONE) {
      cluster.waitUntil("the exit", () -> !predecessor.isAlive() && target.isRunning());
    }
    long stepCount = target.getStepCount() - firstStep;
    cluster.pollUntilClear(
        () -> new SimulatedUpgrade(cluster).advanceUpgrade(this != NONE, status -> {}));
    target.losePowerAtStep(-1);
    for (SimulatedServer server : servers) {
      // An upgrade skips a server that is declared dead before its wave.
      boolean skipped = this == PAUSE_PREDECESSOR && server.getProcess().equals(predecessor);
      if (!server.getVersion().equals(skipped ? "1" : "2")
          || (this == NONE && server.getTakeoverCount() != 1)) {
        throw new SimulationFailure(
            "%s has version %s after %d takeovers"
                .formatted(server.getName(), server.getVersion(), server.getTakeoverCount()));
      }
      if (!server.getUnlockedWrites().isEmpty()) {
        throw new SimulationFailure(
            server.getName() + " had two writers: " + server.getUnlockedWrites());
      }
    }
    return stepCount;
  }

  private void apply(
      SimulatedCluster cluster, SimulatedServer server, SimulatedProcess predecessor) {
    switch (this) {
      case NONE -> {}
      case KILL_PREDECESSOR -> predecessor.close();
      case KILL_SUCCESSOR -> server.killSuccessor();
      case PAUSE_PREDECESSOR -> {
        predecessor.pause();
        cluster.scheduler.schedule(PAUSE_DURATION, predecessor::resume);
      }
      case POWER_LOSS -> server.losePower();
    }
  }
}
