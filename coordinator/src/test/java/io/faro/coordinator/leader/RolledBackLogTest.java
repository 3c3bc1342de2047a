package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.coordinator.proto.ClusterRecord;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.FeatureLevel;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RegisterServerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log loses committed entries, with or without {@code coordinator recover}. */
class RolledBackLogTest {
  private final FakeCluster cluster = new FakeCluster(2);
  private final FakeServer server = cluster.servers.get(0);

  @ParameterizedTest
  @ValueSource(ints = {0, -3_600_000})
  void applicationIdIsNotIssuedAgainBeforeAnyPeerHasReported(int clockStepMillis) {
    register("first");
    StateSnapshot backup = cluster.log.getCommittedState();
    cluster.servers.forEach(holder -> holder.silent = true);
    List<Long> issuedIds = new ArrayList<>(List.of(register("lost")));
    cluster.time.epochOffsetMillis = clockStepMillis;
    for (int restoreCount = 0; restoreCount < 3; restoreCount++) {
      restore(backup);
      issuedIds.add(register("after restore " + restoreCount));
    }

    assertThat(issuedIds).doesNotHaveDuplicates();
  }

  @Test
  void laterRegistrationDoesNotEndALostApplication() {
    StateSnapshot backup = cluster.log.getCommittedState();
    long lostId = register("lost");
    restore(backup);
    register("later");
    reportApplications(List.of(lostId));

    assertThat(cluster.getStatus().getApplicationCount()).isEqualTo(2);
    assertThat(server.lastInventoryResponse.getEndedApplicationIdsList()).isEmpty();
  }

  @Test
  void lostApplicationIsAdoptedLongAfterTheRecovery() {
    StateSnapshot backup = cluster.log.getCommittedState();
    long lostId = register("lost");
    cluster.log.recoverFrom(backup);
    cluster.failOver();
    cluster.runSeconds(2_000);
    reportApplications(List.of(lostId));

    assertThat(cluster.getStatus().getApplicationCount()).isOne();
    assertThat(server.lastInventoryResponse.getEndedApplicationIdsList()).isEmpty();
  }

  @Test
  void adoptedApplicationHasNoStartTimeAndSpacesWaves() {
    StateSnapshot backup = cluster.log.getCommittedState();
    long lostId = register("lost");
    restore(backup);
    reportApplications(List.of(lostId));

    assertThat(cluster.getStatus().getLargestApplications(0).getStartEpochMillis()).isZero();
    assertThat(cluster.<Boolean>call(leader -> leader.applications.hasDiskDurability())).isTrue();
  }

  @Test
  void unknownRangesBeyondTheMaximumExpireLikeLeases() {
    StateSnapshot backup = cluster.log.getCommittedState();
    long firstId = register("lost");
    cluster.log.recoverFrom(backup);
    cluster.failOver();
    reportApplications(LongStream.range(0, 1_500).mapToObj(index -> firstId + 2 * index).toList());
    cluster.runSeconds(585);
    assertThat(readCluster().getUnknownApplicationIdsList()).hasSize(1_501);
    cluster.runSeconds(20);
    assertThat(readCluster().getUnknownApplicationIdsList())
        .hasSize(1_000)
        .allMatch(range -> range.getStart() > firstId + 1_000);
  }

  @Test
  void manyLostApplicationsAreAdoptedInBoundedLogEntries() {
    StateSnapshot backup = cluster.log.getCommittedState();
    List<Long> lostIds = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      lostIds.add(register("running " + index));
      register("without data " + index);
    }
    cluster.log.recoverFrom(backup);
    cluster.failOver();
    reportApplications(lostIds);

    assertThat(cluster.getStatus().getApplicationCount()).isEqualTo(lostIds.size());
    assertThat(cluster.log.maxBatchBytes).isLessThan(1 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void serverIdIsNotIssuedAgainIfOnlyItsPeersKnowIt(boolean recover) {
    StateSnapshot backup = cluster.log.getCommittedState();
    if (recover) {
      cluster.log.recoverFrom(backup);
      cluster.failOver();
    }
    FakeServer lostServer = cluster.addServer();
    cluster.runSeconds(6);
    cluster.servers.forEach(holder -> holder.silent = true);
    if (recover) {
      cluster.log.recoverFrom(backup);
      cluster.failOver();
    } else {
      restore(backup);
    }
    FakeServer laterServer = cluster.addServer();
    cluster.runSeconds(6);
    server.silent = false;
    cluster.runSeconds(6);
    lostServer.silent = false;
    cluster.runSeconds(3);

    assertThat(cluster.getStatus(laterServer).getServerId()).isNotIn(0, lostServer.serverId);
    assertThat(cluster.getStatus(lostServer).getLive()).isTrue();
  }

  @Test
  void serverIdIsNotIssuedAgainIfNoServerOfTheLogKnowsIt() {
    cluster.servers.forEach(FakeServer::terminate);
    cluster.runSeconds(1);
    StateSnapshot backup = cluster.log.getCommittedState();
    FakeServer lostServer = cluster.addServer();
    cluster.runSeconds(3);
    restore(backup);
    FakeServer laterServer = cluster.addServer();
    cluster.runSeconds(6);

    assertThat(cluster.getStatus(laterServer).getServerId()).isNotIn(0, lostServer.serverId);
  }

  @Test
  void serverIdIsNotIssuedAgainIfNoServerRuns() {
    StateSnapshot backup = cluster.log.getCommittedState();
    FakeServer lostServer = cluster.addServer();
    cluster.runSeconds(3);
    cluster.servers.forEach(FakeServer::crash);
    restore(backup);
    FakeServer laterServer = cluster.addServer();
    cluster.runSeconds(15);

    assertThat(laterServer.serverId).isNotIn(0, lostServer.serverId);
  }

  @Test
  void serverIdIsNotIssuedAgainIfTheRunningServersNeverHeardOfIt() {
    StateSnapshot backup = cluster.log.getCommittedState();
    cluster.servers.forEach(holder -> holder.silent = true);
    FakeServer lostServer = cluster.addServer();
    cluster.runSeconds(3);
    lostServer.crash();
    restore(backup);
    cluster.servers.forEach(holder -> holder.silent = false);
    FakeServer laterServer = cluster.addServer();
    cluster.runSeconds(15);

    assertThat(laterServer.serverId).isNotIn(0, lostServer.serverId);
  }

  @Test
  void lostServerIsNoticedAlthoughNewOnesHaveReachedItsMapVersion() {
    StateSnapshot backup = cluster.log.getCommittedState();
    cluster.addServer();
    cluster.runSeconds(3);
    cluster.servers.forEach(holder -> holder.silent = true);
    long lostMapVersion = readCluster().getMapVersion();
    restore(backup);
    cluster.addServer();
    cluster.addServer();
    cluster.runSeconds(1);
    assertThat(readCluster().getMapVersion()).isGreaterThan(lostMapVersion);

    server.silent = false;
    cluster.runSeconds(2);

    assertThat(server.clusterMap.listsEveryHolderSince(lostMapVersion)).isFalse();
  }

  @Test
  void sequentialIdIsNotIssuedAgainBeforeTheFinalization() {
    FakeCluster unfinalized = new FakeCluster(2, 1, FeatureLevel.V0_2_1);
    StateSnapshot backup = unfinalized.log.getCommittedState();
    unfinalized.servers.forEach(FakeServer::crash);
    for (int restoreCount = 0; restoreCount < 5; restoreCount++) {
      FakeServer added = unfinalized.addServer();
      unfinalized.runSeconds(2);
      added.crash();
      unfinalized.log.restore(backup);
      unfinalized.failOver();
    }

    assertThat(unfinalized.servers)
        .map(added -> added.serverId)
        .doesNotHaveDuplicates()
        .doesNotContain(0);
  }

  @Test
  void cloneOfARunningServerIsNotTakenForALostEntry() {
    long mapVersion = readCluster().getMapVersion();
    RegisterServerRequest clone =
        server.newRegistration().setName("clone").setConfirmedMapVersion(mapVersion).build();

    assertThatThrownBy(() -> cluster.call(leader -> leader.registerServer(clone)))
        .hasMessageContaining("has too");
    assertThat(readCluster().getMapVersion()).isGreaterThan(mapVersion);
    assertThat(readCluster().getRecoveryMapVersion()).isZero();
  }

  @Test
  void serverWhoseLockARecoveryDropsIsActive() {
    server.drainFailure = "the flush has not finished";
    cluster.call(
        leader ->
            leader.locks.acquireLock(
                AcquireLockRequest.newBuilder().addServers(server.name).build()));
    assertThat(cluster.getStatus(server).getStatus())
        .isEqualTo(MemberStatus.MEMBER_STATUS_MAINTENANCE);
    cluster.log.recoverFrom(cluster.log.getCommittedState());
    cluster.failOver();

    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_ACTIVE);
  }

  private void restore(StateSnapshot backup) {
    cluster.runSeconds(1);
    cluster.log.restore(backup);
    cluster.failOver();
  }

  private long register(String requestId) {
    return cluster.registerApplication(
        RegisterApplicationRequest.newBuilder().setRequestId(requestId));
  }

  private void reportApplications(List<Long> applicationIds) {
    Inventory.Builder inventory = Inventory.newBuilder();
    applicationIds.forEach(
        id -> inventory.addApplications(ApplicationUsage.newBuilder().setApplicationId(id)));
    server.inventory = inventory.build();
    cluster.runSeconds(5);
  }

  private ClusterRecord readCluster() {
    return ClusterState.fromSnapshot(cluster.log.getCommittedState()).getCluster();
  }
}
