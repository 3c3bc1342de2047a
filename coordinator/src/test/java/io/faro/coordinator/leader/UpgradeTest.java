package io.faro.coordinator.leader;

import static io.faro.transport.proto.UpgradeState.UPGRADE_STATE_COMPLETED;
import static io.faro.transport.proto.UpgradeState.UPGRADE_STATE_PAUSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.coordinator.upgrade.UpgradeCommands;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.CoordinatorList;
import io.faro.transport.proto.CoordinatorRequest;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.ResumeUpgradeRequest;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.proto.WaitTimes;
import io.faro.transport.proto.WriteRefusal;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private FakeCluster cluster = new FakeCluster(5);

  @Test
  void fleetOf400RestartsInTwentyWavesWithoutWaitingForHeartbeatPeriods() {
    cluster = new FakeCluster(400);
    UpgradeStatus status = runUpgrade(newRequest(""));

    assertThat(status.getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
    assertThat(status.getWavesList()).hasSize(20).allMatch(wave -> wave.getServerIdsCount() == 20);
    assertThat(status.getEndEpochMillis() - status.getStartEpochMillis())
        .as("virtual milliseconds of 20 restarts of 1 s")
        .isLessThan(21_000);
    assertThat(cluster.drainExits.subList(20, 400)).allMatch(server -> server.flushedAhead);
    assertThat(cluster.group.restarts).isEmpty();
  }

  @Property(tries = 30, seed = "1")
  void failoversRestartEachProcessOnceAndOneDomainAtATime(@ForAll long seed) {
    cluster = new FakeCluster(45, seed);
    cluster.servers.forEach(
        server -> server.restartDelay = Duration.ofMillis(cluster.time.getRandom().nextInt(2_000)));
    // The interval is close to the commit latency, so some failovers interrupt an append.
    cluster.time.scheduleRepeating(
        Duration.ofMillis(1),
        () -> {
          if (cluster.time.getRandom().nextInt(700) == 0) {
            cluster.failOver();
          }
        });
    assertThat(runUpgrade(newRequest("2").setWaveSize(2)).getState())
        .isEqualTo(UPGRADE_STATE_COMPLETED);

    assertThat(cluster.servers)
        .allMatch(server -> server.drainExitCount == 1 && server.version.equals("2"));
    assertThat(cluster.maxDrainedDomainCount).isEqualTo(1);
    assertThat(cluster.group.restarts)
        .containsExactly("c2:1 as follower", "c3:1 as follower", "c1:1 as follower");
  }

  @Test
  void slowWavesFlushAheadLessAndNewGroupsAvoidTheNextWave() {
    cluster = new FakeCluster(7);
    cluster.servers.forEach(server -> server.restartDelay = Duration.ofSeconds(90));
    long applicationId =
        cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("r"));
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("").build()));
    cluster.runSeconds(5);
    assertThat(listFlushingServers()).containsExactly("s2", "s3", "s4", "s5", "s6", "s7");

    cluster.runSeconds(90);
    assertThat(listFlushingServers()).containsExactly("s3");
    assertThat(cluster.getServerLoads(applicationId)).containsExactly(0, 255, 254, 0, 0, 0, 0);
  }

  @Test
  void newGroupsAvoidTheNextQuarterOfTheFleet() {
    cluster = new FakeCluster(12);
    cluster.servers.forEach(server -> server.restartDelay = Duration.ofSeconds(10));
    long applicationId =
        cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("r"));
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("").build()));
    cluster.runSeconds(5);

    assertThat(listFlushingServers()).hasSize(11);
    assertThat(cluster.getServerLoads(applicationId))
        .containsExactly(255, 254, 254, 254, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  @Test
  void withFillingCachesNewGroupsAvoidOnlyTheNextWaveAndPreferEmptierCaches() {
    cluster = new FakeCluster(12);
    cluster.servers.forEach(server -> server.restartDelay = Duration.ofSeconds(10));
    cluster.servers.forEach(server -> server.retainedBytes = 60);
    cluster.servers.get(11).retainedBytes = 66;
    long applicationId =
        cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("r"));
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("").build()));
    cluster.runSeconds(5);

    assertThat(cluster.servers)
        .filteredOn(server -> server.running && server.lastResponse.getRestartsNext())
        .containsExactly(cluster.servers.get(1));
    assertThat(cluster.getServerLoads(applicationId))
        .containsExactly(255, 254, 25, 25, 25, 25, 25, 25, 25, 25, 25, 40);
  }

  @Test
  void withWriteBacklogsNewGroupsAvoidOnlyTheNextWave() {
    cluster = new FakeCluster(12);
    cluster.servers.forEach(server -> server.restartDelay = Duration.ofSeconds(10));
    cluster.servers.forEach(server -> server.dirtyBytes = 50);
    cluster.servers.forEach(server -> server.retainedBytes = 40);
    long applicationId =
        cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId("r"));
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("").build()));
    cluster.runSeconds(5);

    assertThat(cluster.getServerLoads(applicationId))
        .containsExactly(255, 254, 63, 63, 63, 63, 63, 63, 63, 63, 63, 63);
  }

  @Test
  void cacheHandoffCoversTheReadsOfThreeWaveDurationsOnceOneIsKnown() {
    cluster.servers.forEach(server -> server.restartDelay = Duration.ofSeconds(10));
    cluster.time.scheduleRepeating(
        Duration.ofSeconds(1),
        () -> cluster.servers.forEach(server -> server.fetchedBytes += 1_000));
    cluster.runSeconds(60);
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("").build()));
    cluster.runSeconds(5);
    assertThat(cluster.servers).noneMatch(server -> server.lastResponse.hasOutageReadBytes());

    cluster.runSeconds(10);
    assertThat(cluster.servers.get(2).lastResponse.getOutageReadBytes())
        .isBetween(27_000L, 33_000L);
    assertThat(cluster.servers.get(3).lastResponse.hasOutageReadBytes()).isFalse();
  }

  @Test
  void canaryPausesAndResumes() {
    UpgradeStatus canary = runUpgrade(newRequest("2").setMaxWaves(2));
    cluster.runSeconds(30);
    assertThat(canary.getState()).isEqualTo(UPGRADE_STATE_PAUSED);
    assertThat(canary.getFailed()).isFalse();
    assertThat(canary.getPlannedWaveCount()).isEqualTo(5);
    assertThat(cluster.drainExits).hasSize(2);

    assertThat(resumeUpgrade().getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
    assertThat(cluster.drainExits).isEqualTo(cluster.servers);
  }

  @Test
  void pauseLetsTheWaveFinishAndASecondStartIsRefusedWhileRunning() {
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("2").build()));
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("2").build()));
    assertThatThrownBy(() -> runUpgrade(newRequest("2").setRequestId("other")))
        .hasMessageContaining("in progress");
    cluster.runUpgradeCommand(UpgradeCommands::pauseUpgrade);
    cluster.runSeconds(30);
    assertThat(cluster.drainExits).hasSize(1);
    assertThat(cluster.getStatus().getUpgrade().getSteps(0).getState())
        .isEqualTo(StepState.STEP_STATE_DONE);
    assertThat(cluster.getStatus().getLocksList()).isEmpty();
  }

  @Test
  void eachKindOfFailurePausesWithItsReasonAndResumeRestartsOnlyWhatItMust() {
    List<FakeServer> servers = cluster.servers;
    servers.get(0).drainFailure = "disk hangs";
    servers.get(1).installedVersions = Set.of("1");
    servers.get(1).checksVersions = false;
    servers.get(2).writesCheckpoint = false;
    servers.get(3).probeFailure = "bad checksum";
    servers.get(4).supervised = false;

    assertFailed(runUpgrade(newRequest("2")), "server 's1' cannot drain: disk hangs");
    servers.get(0).drainFailure = "";
    cluster.runSeconds(2);
    assertFailed(resumeUpgrade(), "server 's2' returned with version 1 instead of 2");
    servers.get(1).installedVersions = Set.of("1", "2");
    assertFailed(
        resumeUpgrade(), "server 's3' returned without the complete checkpoint of a planned stop");
    assertFailed(resumeUpgrade(), "server 's4' failed its probe: bad checksum");
    servers.get(3).probeFailure = "";
    assertFailed(resumeUpgrade(), "server 's5' has not returned after 300 s");
    UpgradeStatus status = resumeUpgrade();

    assertThat(status.getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
    assertThat(status.getSteps(4).getState()).isEqualTo(StepState.STEP_STATE_SKIPPED);
    assertThat(servers).extracting(server -> server.drainExitCount).containsExactly(1, 2, 1, 1, 1);
  }

  @Test
  void deadServerIsSkippedAndALaterUpgradeTakesOnlyIt() {
    FakeServer deadServer = cluster.servers.get(2);
    deadServer.crash();
    assertThat(runUpgrade(newRequest("2")).getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
    deadServer.start();
    cluster.runSeconds(1);
    assertThatThrownBy(() -> cluster.runUpgradeCommand(UpgradeCommands::finalizeUpgrade))
        .hasMessageContaining("versions [2, 1]");

    assertThat(runUpgrade(newRequest("2").setRequestId("again")).getWavesCount()).isEqualTo(1);
    assertThat(cluster.servers).allMatch(server -> server.drainExitCount == 1);
  }

  @Test
  void rollbackTakesAServerThatCannotStartFirst() {
    FakeServer failedServer = cluster.servers.get(2);
    failedServer.unstartableVersions = Set.of("2");
    assertFailed(runUpgrade(newRequest("2")), "server 's3' has not returned after 300 s");
    cluster.runSeconds(30);
    cluster.runUpgradeCommand(UpgradeCommands::rollBackUpgrade);
    UpgradeStatus status = cluster.waitWhileUpgradeRuns();

    assertThat(status.getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
    assertThat(status.getWavesList())
        .extracting(wave -> wave.getServerIds(0))
        .containsExactly(
            failedServer.serverId,
            cluster.servers.get(0).serverId,
            cluster.servers.get(1).serverId);
    assertThat(cluster.servers).allMatch(server -> server.running && server.version.equals("1"));
    assertThat(cluster.group.restarts).isEmpty();
  }

  @Test
  void rollbackSkipsAFailedServerThatStaysDead() {
    runUpgrade(newRequest("2").setMaxWaves(1));
    FakeServer deadServer = cluster.servers.get(1);
    deadServer.restartDelay = Duration.ofDays(1);
    assertFailed(resumeUpgrade(), "server 's2' has not returned after 300 s");
    cluster.runSeconds(30);

    cluster.runUpgradeCommand(UpgradeCommands::rollBackUpgrade);

    assertThat(cluster.waitWhileUpgradeRuns().getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
    assertThat(cluster.servers.get(0).version).isEqualTo("1");
  }

  @Test
  void resumeChangesTheWaveLimitOfARunningUpgrade() {
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("2").build()));
    ResumeUpgradeRequest oneWave = ResumeUpgradeRequest.newBuilder().setMaxWaves(1).build();
    cluster.runUpgradeCommand(commands -> commands.resumeUpgrade(oneWave));
    assertThat(cluster.waitWhileUpgradeRuns().getWavesCount()).isEqualTo(2);

    cluster.runUpgradeCommand(commands -> commands.resumeUpgrade(oneWave));
    // A retry of the request, after its wave has started.
    cluster.runUpgradeCommand(commands -> commands.resumeUpgrade(oneWave));
    assertThat(cluster.waitWhileUpgradeRuns().getWavesCount()).isEqualTo(3);

    cluster.runUpgradeCommand(commands -> commands.resumeUpgrade(oneWave));
    assertThat(resumeUpgrade().getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
  }

  @Property(tries = 40, seed = "1")
  void rollbackAtAnyMomentRestoresEveryVersion(@ForAll long seed) {
    cluster = new FakeCluster(3, seed);
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(newRequest("2").build()));
    cluster.time.runFor(Duration.ofMillis(cluster.time.getRandom().nextInt(9_000)));
    cluster.runUpgradeCommand(UpgradeCommands::rollBackUpgrade);

    assertThat(cluster.waitWhileUpgradeRuns().getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
    cluster.runSeconds(5);
    assertThat(cluster.servers).allMatch(server -> server.running && server.version.equals("1"));
    assertThat(cluster.group.listMembers())
        .extracting(CoordinatorStatus::getVersion)
        .containsOnly("1");
    assertThat(cluster.maxDrainedDomainCount).isEqualTo(1);
  }

  @Test
  void wavesAreSpacedForDiskDurability() {
    cluster.servers.forEach(server -> server.restartDelay = Duration.ofSeconds(90));
    cluster.registerApplication(
        RegisterApplicationRequest.newBuilder().setRequestId("r").setDiskDurability(true));
    UpgradeStatus status = runUpgrade(newRequest("").setMaxWaves(2));
    assertThat(status.getWaves(1).getStartEpochMillis() - status.getWaves(0).getEndEpochMillis())
        .isBetween(180_000L, 182_000L);
  }

  @Test
  void waveWaitsForAnOpenReadThatCannotWaitOutAnotherRestart() {
    cluster.servers.forEach(server -> server.restartDelay = Duration.ofSeconds(90));
    long applicationId =
        cluster.registerApplication(
            RegisterApplicationRequest.newBuilder().setRequestId("r").setDiskDurability(true));
    FakeServer reporter = cluster.servers.get(4);
    cluster.runUpgradeCommand(
        commands -> commands.startUpgrade(newRequest("").setMaxWaves(2).build()));
    cluster.runSeconds(80);
    reporter.inventory = newDelayedReadReport(applicationId, 30_000);
    cluster.runSeconds(1_000);
    assertThat(cluster.drainExits).hasSize(1);
    assertThat(cluster.getStatus().getUpgrade().getWaitingReason())
        .startsWith("a read of application " + applicationId);
    AcquireLockRequest reboot = AcquireLockRequest.newBuilder().addServers("s3").build();
    assertThat(cluster.call(leader -> leader.locks.acquireLock(reboot)).hasLock()).isFalse();

    reporter.inventory = newDelayedReadReport(applicationId, 115_000);
    cluster.runSeconds(30);
    assertThat(cluster.drainExits).as("the next restart may take longer than the last").hasSize(1);

    reporter.inventory = Inventory.getDefaultInstance();
    cluster.runSeconds(30);
    assertThat(cluster.drainExits).hasSize(2);
  }

  @Test
  void newLeaderAdmitsNoLockBeforeItCanKnowOfDelayedReads() {
    cluster.registerApplication(
        RegisterApplicationRequest.newBuilder().setRequestId("r").setDiskDurability(true));
    AcquireLockRequest reboot = AcquireLockRequest.newBuilder().addServers("s3").build();
    cluster.failOver();
    cluster.runSeconds(2);
    assertThat(cluster.call(leader -> leader.locks.acquireLock(reboot)).hasLock()).isFalse();

    cluster.runSeconds(10);
    assertThat(cluster.call(leader -> leader.locks.acquireLock(reboot)).hasLock()).isTrue();
  }

  @Test
  void serverWithFullDisksDoesNotPauseTheUpgrade() {
    cluster.servers.get(1).writeRefusal = WriteRefusal.WRITE_REFUSAL_DISKS_FULL;
    cluster.servers.get(1).disk = DiskReport.newBuilder().setState("full").build();

    assertThat(runUpgrade(newRequest("2")).getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
  }

  @Test
  void unreachableCoordinatorStopsTheOthersFromRestartingUntilItIsRemoved() {
    cluster.group.setState("c3:1", CoordinatorState.COORDINATOR_STATE_UNREACHABLE);
    assertFailed(
        runUpgrade(newRequest("2")),
        "no restart was admitted for an hour: coordinator 'c3:1' is not ready: ");
    assertThat(cluster.group.restarts).isEmpty();
    cluster.assertRefused(
        leader -> removeCoordinator(leader, "c2:1"),
        ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
        "quorum");
    cluster.assertRefused(
        leader -> removeCoordinator(leader, "c3:1"),
        ErrorCode.ERROR_CODE_UNAVAILABLE,
        "being removed");
    assertThat(resumeUpgrade().getState()).isEqualTo(UPGRADE_STATE_COMPLETED);
  }

  @Test
  void targetVersionCannotBeAPath() {
    assertThatThrownBy(() -> runUpgrade(newRequest("../2")))
        .hasMessageContaining("target version '../2' must match");
  }

  static Inventory newDelayedReadReport(long applicationId, long remainingMillis) {
    return Inventory.newBuilder()
        .addApplications(
            ApplicationUsage.newBuilder()
                .setApplicationId(applicationId)
                .setActive(true)
                .setStoredBytes(1)
                .setWaitTimes(WaitTimes.newBuilder().setMinRemainingReadMillis(remainingMillis)))
        .build();
  }

  private static CoordinatorList removeCoordinator(Leader leader, String address) {
    return leader.groupAdministration.removeCoordinator(
        CoordinatorRequest.newBuilder().setAddress(address).build());
  }

  private static StartUpgradeRequest.Builder newRequest(String targetVersion) {
    return StartUpgradeRequest.newBuilder().setRequestId("request").setTargetVersion(targetVersion);
  }

  private static void assertFailed(UpgradeStatus status, String expectedReason) {
    assertThat(status.getState()).isEqualTo(UPGRADE_STATE_PAUSED);
    assertThat(status.getFailed()).isTrue();
    assertThat(status.getPauseReason()).isEqualTo(expectedReason);
  }

  private UpgradeStatus runUpgrade(StartUpgradeRequest.Builder request) {
    cluster.runUpgradeCommand(commands -> commands.startUpgrade(request.build()));
    return cluster.waitWhileUpgradeRuns();
  }

  private List<String> listFlushingServers() {
    return cluster.servers.stream()
        .filter(server -> server.running && server.lastResponse.getFlushAhead())
        .map(server -> server.name)
        .toList();
  }

  private UpgradeStatus resumeUpgrade() {
    cluster.runUpgradeCommand(
        commands -> commands.resumeUpgrade(ResumeUpgradeRequest.getDefaultInstance()));
    return cluster.waitWhileUpgradeRuns();
  }
}
