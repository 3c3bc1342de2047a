package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.upgrade.UpgradeCommands;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.ResumeUpgradeRequest;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.TargetVersionRequest;
import io.faro.transport.proto.TargetVersionResponse;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** No upgrade command drains a server that cannot return, or succeeds with the wrong versions. */
class UpgradeVersionsTest {
  private final FakeCluster cluster = new FakeCluster(3);
  private final FakeServer first = cluster.servers.get(0);
  private final FakeServer last = cluster.servers.get(2);
  private int requestCount;

  @Test
  void startWaitsForEveryHostAndIsRefusedBeforeAnyDrain() {
    last.checkResult = new CompletableFuture<>();
    assertThatThrownBy(() -> start("2", 0))
        .hasMessageContaining("server 's3' is checking version 2");
    last.checkResult.completeExceptionally(
        new RpcException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, "unknown option"));
    assertThatThrownBy(() -> start("2", 0)).hasMessageContaining("server 's3': unknown option");
    assertThatThrownBy(() -> start("", 0)).hasMessageContaining("server 's3': unknown option");
    assertThatThrownBy(() -> start("3", 0))
        .hasMessageContainingAll("3 of the processes", "not installed");

    cluster.runSeconds(10);
    assertThat(cluster.drainExits).isEmpty();
    assertThat(getUpgrade().getState()).isEqualTo(UpgradeState.UPGRADE_STATE_NONE);
  }

  @Test
  void resumeAndRollbackAreCheckedToo() {
    start("2", 1);
    first.installedVersions = Set.of("2");
    last.installedVersions = Set.of("1");

    assertThatThrownBy(this::resume).hasMessageContaining("server 's3': not installed");
    assertThatThrownBy(this::rollBack).hasMessageContaining("server 's1': not installed");
    assertThat(cluster.drainExits).containsExactly(first);
  }

  @Test
  void rollbackReturnsToTheFinalizedVersionAfterRestartsUpgradesAndJoins() {
    cluster.servers.forEach(server -> server.installedVersions = Set.of("1", "2", "3"));
    start("2", 0);
    start("", 0);
    FakeServer joined = cluster.addServer();
    cluster.runSeconds(2);
    joined.terminate();
    joined.version = "2";
    joined.start();
    joined.installedVersions = first.installedVersions;
    cluster.runSeconds(2);
    start("3", 1);
    rollBack();
    assertVersions("1");

    start("2", 0);
    runCommand(UpgradeCommands::finalizeUpgrade);
    start("", 0);
    assertThatThrownBy(this::rollBack).hasMessageContaining("every process runs version 2");
    start("3", 0);
    rollBack();
    assertVersions("2");
  }

  @Test
  void rollbackFindsTheVersionBeforeAnUpgradeThatAnOlderCoordinatorRan() {
    start("2", 0);
    StateSnapshot.Builder snapshot = cluster.log.getCommittedState().toBuilder();
    snapshot.getChangesBuilderList().stream()
        .filter(Change.Builder::hasPutUpgrade)
        .forEach(
            change -> change.getPutUpgradeBuilder().getStatusBuilder().clearFinalizedVersion());
    cluster.log.restore(snapshot.build());
    cluster.failOver();
    cluster.runSeconds(2);

    start("", 0);
    rollBack();
    assertVersions("1");
  }

  @Test
  void repeatedRollbackReachesAServerThatWasDead() {
    start("2", 0);
    last.crash();
    cluster.runSeconds(15);
    rollBack();
    last.start();
    cluster.runSeconds(2);

    rollBack();
    assertVersions("1");
  }

  @Test
  void rollingRestartFailsIfAServerReturnsWithAnotherVersion() {
    first.restartDelay = Duration.ofSeconds(5);
    cluster.time.schedule(Duration.ofSeconds(2), () -> first.version = "2");
    start("", 0);
    assertThat(getUpgrade().getPauseReason())
        .isEqualTo("server 's1' returned with version 2 instead of 1");

    resume();
    assertVersions("1");
  }

  @Test
  void upgradeDoesNotCompleteWhileAServerHasJoinedOrGoneBackWithTheOldVersion() {
    start("2", 1);
    cluster.addServer();
    first.terminate();
    first.version = "1";
    first.start();
    cluster.runSeconds(2);
    resume();
    assertThat(getUpgrade().getPauseReason())
        .isEqualTo("server 's1' returned with version 1 instead of 2");

    resume();
    assertVersions("2");
  }

  @Test
  void finalizeIsRefusedWhileTheCoordinatorsRunAnotherVersion() {
    start("2", 3);
    start("", 0);
    assertThatThrownBy(() -> runCommand(UpgradeCommands::finalizeUpgrade))
        .hasMessageContaining("versions [2, 1]");
  }

  @Test
  void rollbackKeepsTheLockOfAServerThatIsDownAndThenRestartsItAgain() {
    first.restartDelay = Duration.ofSeconds(100);
    first.asksBeforeFirstStart = false;
    start("2", 0);
    cluster.call(leader -> leader.runUpgradeCommand(UpgradeCommands::rollBackUpgrade));
    first.restartDelay = Duration.ofSeconds(1);
    for (int second = 0; second < 60; second++) {
      assertThat(cluster.getStatus(first).getStatus())
          .isNotEqualTo(MemberStatus.MEMBER_STATUS_DEAD);
      cluster.runSeconds(1);
    }

    assertVersions("1");
    assertThat(cluster.drainExits).containsExactly(first, first);
    assertThat(cluster.getStatus(first).getRepairEpoch()).isZero();
  }

  @Test
  void rollbackDuringTheWaveOfADeadHostSkipsIt() {
    start("2", 1);
    cluster.servers.get(1).restartDelay = Duration.ofDays(1);
    resume();
    rollBack();
    cluster.runSeconds(400);

    assertThat(getUpgrade().getState()).isEqualTo(UpgradeState.UPGRADE_STATE_COMPLETED);
    assertThat(first.version).isEqualTo("1");
  }

  @Test
  void hostThatBootsAfterARollbackAndARollingRestartLeavesTheRejectedVersion() {
    first.restartDelay = Duration.ofSeconds(1_200);
    start("2", 0);
    cluster.runSeconds(400);
    rollBack();
    cluster.runSeconds(400);
    start("", 0);
    assertThat(first.running).isFalse();
    cluster.runSeconds(400);

    assertThat(first.running).isTrue();
    assertVersions("1");
  }

  @Test
  void hostThatBootsAfterAFixedVersionIsFinalizedLeavesTheRejectedVersion() {
    cluster.servers.forEach(server -> server.installedVersions = Set.of("1", "2", "3"));
    first.restartDelay = Duration.ofSeconds(1_300);
    start("2", 0);
    cluster.runSeconds(400);
    rollBack();
    cluster.runSeconds(400);
    start("3", 0);
    runCommand(UpgradeCommands::finalizeUpgrade);
    assertThat(first.running).isFalse();
    cluster.runSeconds(400);

    assertThat(first.running).isTrue();
    assertThat(first.version).isEqualTo("1");
  }

  @Test
  void rollbackReachesAHostThatDiedInTheWaveOfAnEarlierPlan() {
    first.restartDelay = Duration.ofSeconds(900);
    start("2", 0);
    cluster.runSeconds(400);
    resume();
    start("", 0);
    rollBack();
    assertThat(first.running).isFalse();
    cluster.runSeconds(400);

    assertThat(first.running).isTrue();
    assertVersions("1");
  }

  @Test
  void finalizationEndsTheRollbackOfAServerThatReturnedWithoutARestart() {
    start("2", 1);
    first.silent = true;
    cluster.runSeconds(30);
    rollBack();
    first.silent = false;
    cluster.runSeconds(30);
    start("2", 0);
    runCommand(UpgradeCommands::finalizeUpgrade);

    TargetVersionRequest request = TargetVersionRequest.newBuilder().setName(first.name).build();
    TargetVersionResponse response =
        cluster.call(leader -> leader.upgradeCommands.getTargetVersion(request));

    assertThat(response.getTargetVersion()).isEmpty();
  }

  @Test
  void deadServerThatMissedNoRollbackMayStartAVersionThatWasSelectedByHand() {
    last.crash();
    cluster.runSeconds(15);
    start("2", 0);

    TargetVersionRequest request = TargetVersionRequest.newBuilder().setName(last.name).build();
    TargetVersionResponse response =
        cluster.call(leader -> leader.upgradeCommands.getTargetVersion(request));

    assertThat(response.getTargetVersion()).isEmpty();
  }

  @Test
  void noWaveStartsAfterAServerHasReturnedToThePreviousVersion() {
    start("2", 1);
    first.terminate();
    first.version = "1";
    first.start();
    cluster.runSeconds(2);
    resume();

    assertThat(getUpgrade().getFailed()).isTrue();
    assertThat(cluster.drainExits).containsExactly(first);
  }

  @Test
  void serverThatJoinsUnderTheNameOfARemovedOneIsUpgraded() {
    start("2", 1);
    last.crash();
    RemoveServerRequest removal =
        RemoveServerRequest.newBuilder().setServer(last.name).setForce(true).build();
    cluster.call(leader -> leader.serverAdministration.removeServer(removal));
    last.serverId = 0;
    last.start();
    cluster.runSeconds(2);
    resume();

    assertVersions("2");
  }

  @Test
  void waveWaitsWhileADiskOfItsServerHangs() {
    first.disk = first.disk.toBuilder().setPath("/ssd").setState("hung").build();
    cluster.runSeconds(2);
    start("2", 0);
    assertThat(cluster.drainExits).isEmpty();
    assertThat(getUpgrade().getWaitingReason()).contains("'s1'", "disk /ssd hangs");

    first.disk = first.disk.toBuilder().setState("healthy").build();
    cluster.runSeconds(60);
    assertVersions("2");
  }

  private void assertVersions(String expectedVersion) {
    assertThat(getUpgrade().getState()).isEqualTo(UpgradeState.UPGRADE_STATE_COMPLETED);
    assertThat(cluster.servers).extracting(server -> server.version).containsOnly(expectedVersion);
    assertThat(cluster.group.listMembers())
        .extracting(CoordinatorStatus::getVersion)
        .containsOnly(expectedVersion);
  }

  private void start(String targetVersion, int maxWaves) {
    StartUpgradeRequest request =
        StartUpgradeRequest.newBuilder()
            .setRequestId("request " + ++requestCount)
            .setTargetVersion(targetVersion)
            .setMaxWaves(maxWaves)
            .build();
    runCommand(commands -> commands.startUpgrade(request));
  }

  private void resume() {
    runCommand(commands -> commands.resumeUpgrade(ResumeUpgradeRequest.getDefaultInstance()));
  }

  private void rollBack() {
    runCommand(UpgradeCommands::rollBackUpgrade);
  }

  /** Runs {@code command}, and then long enough for every restart that it starts. */
  private void runCommand(Consumer<UpgradeCommands> command) {
    cluster.call(leader -> leader.runUpgradeCommand(command));
    cluster.runSeconds(60);
  }

  private UpgradeStatus getUpgrade() {
    return cluster.getStatus().getUpgrade();
  }
}
