package io.faro.coordinator.leader;

import static io.faro.transport.proto.ErrorCode.ERROR_CODE_SERVER_REMOVED;
import static io.faro.transport.proto.ErrorCode.ERROR_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.ClusterRecord;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.FeatureLevel;
import io.faro.core.placement.ClusterMap;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.ResumeUpgradeRequest;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Other data directories take a server's name, and get another id. */
class ServerReplacementTest {
  private FakeCluster cluster = new FakeCluster(4);
  private FakeServer original = cluster.servers.get(1);

  @ParameterizedTest
  @EnumSource
  void emptyDirectoriesGetANewIdAndTheDomainOfTheName(FeatureLevel level) {
    startCluster(level);
    ServerStatus before = cluster.getStatus(original);
    original.crash();

    FakeServer successor = startSuccessor(original.address);

    assertThat(successor.serverId).isNotIn(0, original.serverId);
    assertThat(cluster.getStatus(successor).getDomain()).isEqualTo(before.getDomain());
    assertThat(cluster.getStatus().getServersCount()).isEqualTo(4);
    assertThat(successor.clusterMap.findMember(original.serverId)).isNull();
    assertThat(successor.clusterMap.getFormerMembers())
        .extracting(former -> former.member().serverId())
        .containsExactly(original.serverId);
  }

  @Test
  void idsFitVersion021UntilTheClusterIsFinalized() {
    startCluster(FeatureLevel.V0_2_1);
    original.crash();
    cluster.failOver();
    cluster.runSeconds(15);

    FakeServer successor = startSuccessor(original.address);

    assertThat(successor.serverId).isBetween(1, readCluster().getNextServerId() - 1);
    assertThat(readCluster().getNextServerId()).isLessThan(20_000);
  }

  @Test
  void emptyDirectoriesAtAnotherAddressWaitUntilTheServerIsDead() {
    original.terminate();
    FakeServer successor = startSuccessor("successor:1");
    cluster.runSeconds(290);
    assertThat(successor.serverId).isZero();

    cluster.runSeconds(15);
    assertThat(cluster.getStatus(successor).getAddress()).isEqualTo("successor:1");
  }

  @Test
  void delayedRegistrationOfEmptyDirectoriesDoesNotReplaceARunningServer() {
    RegisterServerRequest delayed =
        new FakeServer(cluster, original.name).newRegistration().setIncarnation(7).build();

    cluster.assertRefused(
        leader -> leader.registerServer(delayed), ERROR_CODE_UNAVAILABLE, "is running");
  }

  @Test
  void runningServerTakesItsNameBackFromADelayedRegistrationOfEmptyDirectories() {
    RegisterServerRequest delayed =
        new FakeServer(cluster, original.name).newRegistration().setIncarnation(7).build();
    original.silent = true;
    cluster.failOver();
    cluster.call(leader -> leader.registerServer(delayed));

    RegisterServerRequest repeated =
        original.newRegistration().setConfirmedIncarnation(true).build();
    cluster.call(leader -> leader.registerServer(repeated));

    assertThat(cluster.getStatus(original).getServerId()).isEqualTo(original.serverId);
  }

  @ParameterizedTest
  @CsvSource({"s2:1, true", "s2:1, false", "new:1, true", "new:1, false"})
  void replacedHostIsRefusedWhileItsSuccessorIsDead(String address, boolean hasSavedMap) {
    replaceDeadServer().crash();
    cluster.runSeconds(15);

    assertReturnIsRefused(original, address, hasSavedMap);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s2:1", "new:1"})
  void crashedSuccessorWithoutASavedMapMoves(String address) {
    FakeServer successor = replaceDeadServer();
    successor.crash();
    successor.clusterMap = ClusterMap.EMPTY;
    successor.address = address;

    assertReturnIsAccepted(successor);
  }

  /** The return of the original directories changes no address, so they save no newer map. */
  @Test
  void replacedDirectoriesReturnAtTheSameAddressAndMoveLater() {
    ClusterMap savedMap = original.clusterMap;
    original.crash();
    FakeServer interim = startSuccessor(original.address);
    interim.terminate();

    assertReturnIsAccepted(original);
    assertThat(original.clusterMap.getFormerMembers())
        .extracting(former -> former.member().serverId())
        .containsExactly(interim.serverId);
    assertThat(cluster.getStatus(original).getRepairEpoch()).isGreaterThan(savedMap.getVersion());
    assertThat(readCluster().getRecoveryMapVersion()).isZero();

    original.crash();
    original.clusterMap = savedMap;
    original.address = "new:1";
    assertReturnIsAccepted(original);
  }

  @Test
  void directoriesReturnAtTheSameAddressAfterSeveralStartsWithEmptyOnes() {
    original.crash();
    FakeServer first = startSuccessor(original.address);
    first.crash();
    startSuccessor(original.address).crash();
    cluster.runSeconds(5);
    assertReturnIsRefused(original, "new:1", true);

    assertReturnIsAccepted(original);
    original.crash();
    cluster.runSeconds(5);
    assertReturnIsAccepted(first);
  }

  @Test
  void removedDirectoriesDoNotReturnAtTheSameAddress() {
    original.crash();
    RemoveServerRequest removal =
        RemoveServerRequest.newBuilder().setServer(original.name).setForce(true).build();
    cluster.call(leader -> leader.serverAdministration.removeServer(removal));
    startSuccessor(original.address).crash();

    original.start();
    cluster.runSeconds(3);
    assertThat(original.refusal.getCode()).isEqualTo(ERROR_CODE_SERVER_REMOVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedHostIsRefusedAfterARecovery(boolean backupPrecedesReplacement) {
    StateSnapshot earlierBackup = cluster.log.getCommittedState();
    FakeServer successor = replaceDeadServer();
    recoverFrom(backupPrecedesReplacement ? earlierBackup : cluster.log.getCommittedState());
    assertThat(cluster.getStatus(successor).getServerId()).isEqualTo(successor.serverId);
    successor.crash();
    cluster.runSeconds(15);

    assertReturnIsRefused(original, original.address, true);
  }

  @Test
  void successorThatARecoveryHasLostTakesTheNameFromTheRunningReplacedHost() {
    StateSnapshot backup = cluster.log.getCommittedState();
    FakeServer successor = replaceDeadServer();
    successor.crash();
    recoverFrom(backup);
    assertReturnIsAccepted(original);

    assertReturnIsAccepted(successor);

    assertThat(original.refusal.getCode()).isEqualTo(ERROR_CODE_SERVER_REMOVED);
  }

  @Test
  void successorThatARecoveryHasLostWaitsForTheRestartOfTheReplacedHost() {
    StateSnapshot backup = cluster.log.getCommittedState();
    FakeServer successor = replaceDeadServer();
    successor.crash();
    recoverFrom(backup);
    assertReturnIsAccepted(original);
    original.terminate();

    successor.start();
    cluster.runSeconds(60);

    assertThat(cluster.getStatus(original).getServerId()).isEqualTo(original.serverId);
  }

  @Test
  void earlierOfTwoSuccessorsThatARecoveryHasLostIsRefused() {
    StateSnapshot backup = cluster.log.getCommittedState();
    FakeServer first = replaceDeadServer();
    first.crash();
    cluster.runSeconds(15);
    FakeServer second = startSuccessor("second:1");
    recoverFrom(backup);
    second.crash();
    cluster.runSeconds(15);

    assertReturnIsRefused(first, first.address, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostWhoseIdVersion021GaveToItsSuccessorIsRefused(boolean hasSavedMap) {
    recordReplacementByVersion021();

    assertReturnIsRefused(original, "new:1", hasSavedMap);
  }

  /** Only its planned stop tells it from the replaced host, which has the same id. */
  @Test
  void successorOfVersion021MovesWithoutASavedMapAfterAPlannedStop() {
    recordReplacementByVersion021();
    RegisterServerRequest request =
        original
            .newRegistration()
            .setIncarnation(-1)
            .setRecoveredIncarnation(original.incarnation)
            .clearConfirmedMapVersion()
            .build();

    cluster.call(leader -> leader.registerServer(request));

    assertThat(cluster.getStatus(original).getIncarnation()).isEqualTo(-1);
  }

  private void recordReplacementByVersion021() {
    original.crash();
    StateSnapshot.Builder state = cluster.log.getCommittedState().toBuilder();
    long replacementVersion = original.clusterMap.getVersion() + 1;
    for (Change.Builder change : state.getChangesBuilderList()) {
      if (change.getPutServer().getMember().getServerId() == original.serverId) {
        change.getPutServerBuilder().setReplacementMapVersion(replacementVersion);
        change.getPutServerBuilder().getMemberBuilder().setAddress("successor:1");
      }
    }
    cluster.log.restore(state.build());
    cluster.failOver();
    cluster.runSeconds(15);
  }

  @Test
  void successorContinuesADecommission() {
    original.underReplicatedBytes = 1;
    DecommissionServerRequest request =
        DecommissionServerRequest.newBuilder().setServer(original.name).build();
    cluster.call(leader -> leader.serverAdministration.decommissionServer(request));

    assertThat(cluster.getStatus(replaceDeadServer()).getStatus())
        .isEqualTo(MemberStatus.MEMBER_STATUS_DECOMMISSIONING);
  }

  @Test
  void nextRunTakesOverAndReleasesTheLockOfAnErasedServer() {
    AcquireLockRequest request =
        AcquireLockRequest.newBuilder().addServers(original.name).setDrainRestarted(true).build();
    String lockId = cluster.call(leader -> leader.locks.acquireLock(request)).getLock().getLockId();
    cluster.runSeconds(2);
    original.terminate();
    FakeServer successor = startSuccessor(original.address);
    assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList())
        .containsExactly(successor.serverId);

    assertThat(cluster.call(leader -> leader.locks.acquireLock(request)).getLock().getLockId())
        .isEqualTo(lockId);
    ReleaseLockRequest release = ReleaseLockRequest.newBuilder().addServers(original.name).build();
    cluster.call(leader -> leader.locks.releaseLock(release));
    cluster.runSeconds(3);
    assertThat(cluster.getStatus().getLocksList()).isEmpty();
  }

  @Test
  void serverThatReturnsErasedFromItsWaveFailsItsStepUntilTheUpgradeIsResumed() {
    original.supervised = false;
    StartUpgradeRequest start =
        StartUpgradeRequest.newBuilder().setRequestId("r").setTargetVersion("2").build();
    cluster.submit(leader -> leader.runUpgradeCommand(commands -> commands.startUpgrade(start)));
    cluster.runSeconds(1);
    cluster.call(leader -> leader.runUpgradeCommand(commands -> commands.startUpgrade(start)));
    cluster.runSeconds(20);
    assertThat(original.running).isFalse();
    original.erase();
    original.start();
    cluster.runSeconds(3);
    assertThat(cluster.getStatus().getUpgrade().getPauseReason())
        .contains("'s2' returned without the complete checkpoint");

    ResumeUpgradeRequest resume = ResumeUpgradeRequest.getDefaultInstance();
    cluster.submit(leader -> leader.runUpgradeCommand(commands -> commands.resumeUpgrade(resume)));
    cluster.runSeconds(1);
    cluster.call(leader -> leader.runUpgradeCommand(commands -> commands.resumeUpgrade(resume)));
    cluster.runSeconds(120);

    UpgradeStatus upgrade = cluster.getStatus().getUpgrade();
    assertThat(upgrade.getState()).isEqualTo(UpgradeState.UPGRADE_STATE_COMPLETED);
    assertThat(upgrade.getStepsList())
        .allMatch(step -> step.getState() == StepState.STEP_STATE_DONE);
    assertThat(original.drainExitCount).isOne();
  }

  @Test
  void listOfRemovedIdsIsBoundedAndAForgottenHostIsStillRefused() {
    original.crash();
    RegisterServerRequest.Builder request =
        new FakeServer(cluster, original.name).newRegistration();
    IntStream.rangeClosed(1, 2_010)
        .forEach(
            incarnation ->
                cluster.call(
                    leader -> leader.registerServer(request.setIncarnation(incarnation).build())));

    assertThat(readCluster().getRemovedServerIdsList())
        .hasSize(2_000)
        .doesNotContain(original.serverId);
    assertReturnIsRefused(original, "new:1", true);
  }

  private void startCluster(FeatureLevel level) {
    cluster = new FakeCluster(4, 1, level);
    original = cluster.servers.get(1);
  }

  private FakeServer replaceDeadServer() {
    original.crash();
    cluster.runSeconds(15);
    return startSuccessor("successor:1");
  }

  private FakeServer startSuccessor(String address) {
    FakeServer successor = new FakeServer(cluster, original.name);
    successor.address = address;
    cluster.servers.add(0, successor);
    successor.start();
    cluster.runSeconds(3);
    return successor;
  }

  private void recoverFrom(StateSnapshot backup) {
    cluster.log.recoverFrom(backup);
    cluster.failOver();
    cluster.runSeconds(15);
  }

  private void assertReturnIsAccepted(FakeServer host) {
    int serverId = host.serverId;
    host.start();
    cluster.runSeconds(3);
    assertThat(cluster.getStatus(host).getServerId()).isEqualTo(serverId);
    assertThat(cluster.getStatus(host).getIncarnation()).isEqualTo(host.incarnation);
  }

  private void assertReturnIsRefused(FakeServer host, String address, boolean hasSavedMap) {
    RegisterServerRequest request =
        host.newRegistration()
            .setAddress(address)
            .setIncarnation(-1)
            .setConfirmedMapVersion(hasSavedMap ? host.clusterMap.getVersion() : 0)
            .build();
    ServerStatus holder = cluster.getStatus(host);
    cluster.assertRefused(
        leader -> leader.registerServer(request), ERROR_CODE_SERVER_REMOVED, holder.getAddress());
    assertThat(cluster.getStatus(host).getIncarnation()).isEqualTo(holder.getIncarnation());
  }

  private ClusterRecord readCluster() {
    return ClusterState.fromSnapshot(cluster.log.getCommittedState()).getCluster();
  }
}
