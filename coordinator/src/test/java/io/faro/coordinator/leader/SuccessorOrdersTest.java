package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.upgrade.UpgradeCommands;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.ResumeUpgradeRequest;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.SuccessorState;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Successors take 3 s to start, and a handover 1 s. */
class SuccessorOrdersTest {
  private FakeCluster cluster = createCluster(6);

  @Test
  void fleetOf1000WaitsOnlyForItsFirstSuccessors() {
    cluster = createCluster(1_000);
    startUpgrade("", 0);

    UpgradeStatus status = cluster.waitWhileUpgradeRuns();

    assertThat(cluster.servers)
        .allMatch(server -> server.handoverCount == 1 && server.successorStartCount == 1);
    assertThat(status.getWavesCount()).isEqualTo(50);
    assertThat(status.getEndEpochMillis() - status.getStartEpochMillis())
        .as("virtual milliseconds of one start and 50 handovers")
        .isLessThan(56_000);
  }

  @Test
  void slowStartsOfLaterWavesDelayNoWave() {
    cluster = createCluster(20);
    cluster
        .servers
        .subList(10, 20)
        .forEach(server -> server.successorDelay = Duration.ofSeconds(7));
    startUpgrade("", 0);

    UpgradeStatus status = cluster.waitWhileUpgradeRuns();

    assertThat(status.getEndEpochMillis() - status.getStartEpochMillis()).isLessThan(25_000);
  }

  @Test
  void versionThatCannotStartPausesBeforeItsServerDrains() {
    FakeServer server = cluster.servers.get(0);
    server.unstartableVersions = Set.of("2");
    startUpgrade("2", 0);

    UpgradeStatus status = cluster.waitWhileUpgradeRuns();
    cluster.runSeconds(1);

    assertThat(status.getFailed()).isTrue();
    assertThat(status.getPauseReason()).contains("'s1' still runs", "version 2", "exit code 1");
    assertThat(status.getWavesList()).isEmpty();
    assertNoSuccessorRuns();

    server.unstartableVersions = Set.of();
    cluster.runUpgradeCommand(
        commands -> commands.resumeUpgrade(ResumeUpgradeRequest.getDefaultInstance()));
    assertThat(cluster.waitWhileUpgradeRuns().getState())
        .isEqualTo(UpgradeState.UPGRADE_STATE_COMPLETED);
    assertThat(cluster.servers).allMatch(each -> each.handoverCount == 1);
  }

  @Test
  void pauseEndsTheSuccessors() {
    startUpgrade("2", 0);
    cluster.runSeconds(1);
    assertThat(cluster.servers)
        .extracting(server -> server.successorStartCount)
        .containsExactly(1, 1, 1, 0, 0, 0);

    cluster.runUpgradeCommand(UpgradeCommands::pauseUpgrade);
    cluster.runSeconds(1);

    assertNoSuccessorRuns();
  }

  @Test
  void canaryPreparesNoLaterWave() {
    startUpgrade("2", 1);
    cluster.waitWhileUpgradeRuns();

    assertThat(cluster.servers)
        .extracting(server -> server.successorStartCount)
        .containsExactly(1, 0, 0, 0, 0, 0);
  }

  @Test
  void rollbackEndsTheSuccessorsAndUsesTheOverlapItself() {
    startUpgrade("2", 0);
    cluster.time.runUntil(() -> cluster.drainExits.size() == 2);

    cluster.runUpgradeCommand(UpgradeCommands::rollBackUpgrade);

    assertThat(cluster.waitWhileUpgradeRuns().getState())
        .isEqualTo(UpgradeState.UPGRADE_STATE_COMPLETED);
    assertThat(cluster.servers).allMatch(server -> server.version.equals("1"));
    assertThat(cluster.servers.get(0).handoverCount).isEqualTo(2);
    assertNoSuccessorRuns();
  }

  @Test
  void rollbackGoesOnWithoutASuccessorThatHasFailed() {
    startUpgrade("2", 1);
    cluster.waitWhileUpgradeRuns();
    FakeServer server = cluster.servers.get(0);
    server.unstartableVersions = Set.of("1");

    cluster.runUpgradeCommand(UpgradeCommands::rollBackUpgrade);
    cluster.runSeconds(10);

    assertThat(server.drainExitCount).isEqualTo(2);
  }

  @Test
  void newLeaderKeepsTheSuccessors() {
    startUpgrade("", 0);
    for (int index = 0; index < 30; index++) {
      cluster.time.runFor(Duration.ofMillis(330));
      cluster.failOver();
    }
    cluster.waitWhileUpgradeRuns();

    assertThat(cluster.servers)
        .allMatch(server -> server.handoverCount == 1 && server.successorStartCount == 1);
  }

  @Test
  void serverUnderAnExternalLockHasNoSuccessor() {
    cluster.call(
        leader ->
            leader.locks.acquireLock(AcquireLockRequest.newBuilder().addServers("s1").build()));
    startUpgrade("2", 0);
    cluster.runSeconds(5);

    assertThat(cluster.servers.get(0).successorStartCount).isZero();
  }

  @Test
  void delayedReadHoldsBackOnlyRestartsThatInterruptReads() {
    long applicationId =
        cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("r"));
    FakeServer reportingServer = cluster.servers.get(5);
    reportingServer.inventory = UpgradeTest.newDelayedReadReport(applicationId, 0);
    cluster.runSeconds(3);

    startUpgrade("2", 5);
    cluster.runSeconds(60);

    assertThat(cluster.servers.subList(0, 5)).allMatch(server -> server.handoverCount == 1);
    AcquireLockRequest request = AcquireLockRequest.newBuilder().addServers("s1").build();
    assertThat(cluster.call(leader -> leader.locks.acquireLock(request)).getWaitingReason())
        .contains("read.timeout left");
  }

  @Test
  void diskDurabilitySpacesNoWavesThatOverlap() {
    cluster.registerApplication(
        RegisterApplicationRequest.newBuilder().setRequestId("r").setDiskDurability(true));
    startUpgrade("", 0);

    UpgradeStatus status = cluster.waitWhileUpgradeRuns();

    assertThat(status.getEndEpochMillis() - status.getStartEpochMillis())
        .as("virtual milliseconds of one start and 6 handovers")
        .isLessThan(12_000);
  }

  @Test
  void waveWithALongFlushRestartsAfterThePreparedOnes() {
    FakeServer dirtyServer = cluster.servers.get(0);
    dirtyServer.diskBytesPerSecond = 10;
    dirtyServer.dirtyBytes = 30;
    startUpgrade("2", 0);

    UpgradeStatus status = cluster.waitWhileUpgradeRuns();

    assertThat(status.getState()).isEqualTo(UpgradeState.UPGRADE_STATE_COMPLETED);
    assertThat(cluster.drainExits.indexOf(dirtyServer)).isGreaterThanOrEqualTo(2);
    assertThat(cluster.servers)
        .allMatch(server -> server.handoverCount == 1 && server.successorStartCount == 1);
  }

  @Test
  void wavesWithoutAnOverlapKeepTheirOrder() {
    cluster.servers.forEach(server -> server.successorDelay = null);
    cluster.servers.get(0).diskBytesPerSecond = 10;
    cluster.servers.get(0).dirtyBytes = 30;
    cluster.runSeconds(1);
    startUpgrade("2", 0);

    cluster.waitWhileUpgradeRuns();

    assertThat(cluster.drainExits).isEqualTo(cluster.servers);
  }

  private static FakeCluster createCluster(int serverCount) {
    FakeCluster created = new FakeCluster(serverCount);
    created.servers.forEach(server -> server.successorDelay = Duration.ofSeconds(3));
    created.runSeconds(1);
    return created;
  }

  private void assertNoSuccessorRuns() {
    assertThat(cluster.servers)
        .allMatch(server -> server.successor.getState() == SuccessorState.SUCCESSOR_STATE_IDLE);
  }

  private void startUpgrade(String version, int maxWaveCount) {
    StartUpgradeRequest request =
        StartUpgradeRequest.newBuilder()
            .setRequestId("r")
            .setTargetVersion(version)
            .setMaxWaves(maxWaveCount)
            .build();
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(request));
  }
}
