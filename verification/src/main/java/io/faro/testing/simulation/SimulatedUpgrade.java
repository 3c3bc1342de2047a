package io.faro.testing.simulation;

import io.faro.transport.AdminMethods;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ResumeUpgradeRequest;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Upgrades the fleet through coordinator failovers, and checks how each server restarted. */
final class SimulatedUpgrade {
  /** One for each upgrade domain. */
  private static final int MAX_WAVE_COUNT = 20;

  private final SimulatedCluster cluster;
  private int lastVersion = 1;

  SimulatedUpgrade(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Runs one upgrade. {@code crashingServer}, if any, loses power at a random time in it. */
  void run(int maxRestartSeconds, @Nullable SimulatedServer crashingServer) {
    run(maxRestartSeconds, crashingServer, status -> {});
  }

  /** As {@link #run(int, SimulatedServer)}, and passes each polled status to {@code observer}. */
  void run(
      int maxRestartSeconds,
      @Nullable SimulatedServer crashingServer,
      Consumer<UpgradeStatus> observer) {
    List<SimulatedServer> servers = cluster.getServers();
    int[] stopCounts = servers.stream().mapToInt(SimulatedServer::getPlannedStopCount).toArray();
    Duration restartDelay = Duration.ofSeconds(cluster.draw(List.of(1, 1, 5, maxRestartSeconds)));
    servers.forEach(server -> server.setRestartDelay(restartDelay));
    String version = Integer.toString(++lastVersion);
    cluster.call(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder()
            .setRequestId(version)
            .setTargetVersion(version)
            .setWaveSize(Math.max(20, servers.size() / 20))
            .build());
    for (int count = cluster.random.nextInt(4); count > 0; count--) {
      cluster.scheduler.runFor(cluster.drawDuration(10));
      cluster.coordinators.electLeader();
    }
    if (crashingServer != null) {
      cluster.scheduler.runFor(cluster.drawDuration(10));
      crashingServer.losePower();
    }
    int waveCount = Math.min(servers.size(), MAX_WAVE_COUNT);
    // With disk durability, a pause of twice the restart follows each wave.
    Duration waveTime = restartDelay.multipliedBy(3).plusSeconds(30);
    Duration timeout =
        Collections.max(List.of(SimulatedCluster.WAIT_LIMIT, waveTime.multipliedBy(waveCount)));
    cluster.pollUntilClear(timeout, () -> advanceUpgrade(crashingServer != null, observer));
    for (int index = 0; index < servers.size(); index++) {
      SimulatedServer server = servers.get(index);
      int stopCount = server.getPlannedStopCount() - stopCounts[index];
      boolean upgradedOnce = stopCount == 1 && server.getVersion().equals(version);
      if (!upgradedOnce && !(server.equals(crashingServer) && stopCount <= 1)) {
        throw new SimulationFailure(
            "the upgrade to %s stopped %s %d times and left it at version %s"
                .formatted(version, server.getName(), stopCount, server.getVersion()));
      }
    }
  }

  /** Returns why the upgrade is not complete. Only a crash may pause it, and it is resumed. */
  String advanceUpgrade(boolean mayPause, Consumer<UpgradeStatus> observer) {
    UpgradeStatus status = cluster.call(AdminMethods.GET_UPGRADE, Empty.getDefaultInstance());
    observer.accept(status);
    if (status.getState() == UpgradeState.UPGRADE_STATE_PAUSED) {
      if (!mayPause) {
        throw new SimulationFailure("the upgrade paused: " + status.getPauseReason());
      }
      cluster.call(AdminMethods.RESUME_UPGRADE, ResumeUpgradeRequest.getDefaultInstance());
    }
    return status.getState() == UpgradeState.UPGRADE_STATE_COMPLETED
        ? ""
        : "the upgrade waits: " + status.getWaitingReason() + status.getPauseReason();
  }
}
