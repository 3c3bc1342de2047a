package io.faro.testing.simulation;

import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import java.time.Duration;
import java.util.List;

/**
 * One upgrade with the events that stalled or disturbed those of 400 real servers: repair passes
 * beside deletions, and a new leader that many servers reach late. See journal/scale.md.
 */
final class FleetUpgrade {
  private static final int MAX_RESTART_SECONDS = 5;
  private static final int DELETION_WAVE = 5;
  private static final int FAILOVER_WAVE = 10;

  /** As 165 of 400: too few for the leader to suspect its own network. */
  private static final double LATE_SERVER_SHARE = 0.4125;

  private static final Duration RECONNECTION_DELAY = Duration.ofSeconds(15);

  private final SimulatedCluster cluster;
  private final SimulatedLoad load;
  private boolean deleted;
  private boolean failedOver;

  FleetUpgrade(SimulatedCluster cluster, SimulatedLoad load) {
    this.cluster = cluster;
    this.load = load;
  }

  /** The upgrade starts during the repair that follows the crash of {@code crashingServer}. */
  void run(SimulatedServer crashingServer) {
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    crashingServer.getProcess().close();
    cluster.pollUntilClear(
        () ->
            cluster.getStatus(crashingServer).getRepairEpoch() > 0 ? "" : "no repair has started");
    new SimulatedUpgrade(cluster).run(MAX_RESTART_SECONDS, null, this::onStatus);
    if (!failedOver) {
      throw new SimulationFailure("the upgrade had fewer than " + FAILOVER_WAVE + " waves");
    }
  }

  private void onStatus(UpgradeStatus status) {
    checkNoServerIsDead();
    if (status.getState() == UpgradeState.UPGRADE_STATE_COMPLETED) {
      System.err.printf(
          "The upgrade took %d waves and %d s of simulated time%n",
          status.getWavesCount(),
          (status.getEndEpochMillis() - status.getStartEpochMillis()) / 1000);
    }
    if (status.getWavesCount() >= DELETION_WAVE && !deleted) {
      deleted = true;
      load.startMassDeletion();
    } else if (status.getWavesCount() >= FAILOVER_WAVE && !failedOver) {
      failedOver = true;
      List<SimulatedServer> servers = cluster.getServers();
      cluster.coordinators.electLeader();
      for (SimulatedServer server :
          servers.subList(0, (int) (servers.size() * LATE_SERVER_SHARE))) {
        cluster.scheduler.schedule(RECONNECTION_DELAY, cluster.cutOff(server, "coordinator"));
      }
    }
  }

  private void checkNoServerIsDead() {
    for (ServerStatus status : cluster.listServerStatuses()) {
      if (status.getStatus() == MemberStatus.MEMBER_STATUS_DEAD) {
        throw new SimulationFailure("the live " + status.getName() + " was declared dead");
      }
    }
  }
}
