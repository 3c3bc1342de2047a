package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.Limits;
import io.faro.transport.proto.ApplicationRequest;
import io.faro.transport.proto.ApplicationState;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.EndApplicationRequest;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.QuotaExcess;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.RenewLeaseRequest;
import io.faro.transport.proto.RenewLeaseResponse;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.proto.ShuffleUsage;
import io.faro.transport.proto.WaitTimes;
import io.faro.transport.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicationsTest {
  private final FakeCluster cluster = new FakeCluster(2);
  private final FakeServer server = cluster.servers.get(0);
  private final long applicationId = register("first");

  /** What the driver reports. */
  private long committedBytes;

  @Test
  void driverOfAnotherClusterCanNeitherRenewNorEndAnApplicationWithItsId() {
    RenewLeaseRequest renewal =
        RenewLeaseRequest.newBuilder().setApplicationId(applicationId).setClusterId("old").build();
    EndApplicationRequest end =
        EndApplicationRequest.newBuilder()
            .setApplicationId(applicationId)
            .setClusterId("old")
            .build();

    cluster.assertRefused(
        leader -> leader.renewLease(renewal),
        ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
        "cluster old");
    cluster.assertRefused(
        leader -> leader.applications.endApplication(end),
        ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
        "cluster old");
  }

  @Test
  void retriedRegistrationReturnsTheSameApplicationAfterFailover() {
    cluster.failOver();
    assertThat(register("first")).isEqualTo(applicationId);
    assertThat(register("second")).isGreaterThan(applicationId);
  }

  @Test
  void leaseExpiresOnlyWithoutRenewalActivityAndFailover() {
    cluster.runSeconds(500);
    renewLease(applicationId);
    cluster.runSeconds(500);
    cluster.failOver();
    cluster.runSeconds(500);
    reportUsage(server, newUsage(applicationId).setActive(true));
    cluster.runSeconds(2_000);
    reportUsage(server, newUsage(applicationId));
    cluster.runSeconds(590);
    assertThat(server.lastInventoryResponse.getEndedApplicationIdsList()).isEmpty();

    cluster.runSeconds(15);
    assertThat(server.lastInventoryResponse.getEndedApplicationIdsList())
        .containsExactly(applicationId);
    assertThat(describe("first").getState()).isEqualTo(ApplicationState.APPLICATION_STATE_EXPIRED);
    assertThatThrownBy(() -> renewLease(applicationId)).hasMessageContaining("has ended");
  }

  @Test
  void deletionReachesAServerThatWasDownUntilItHasAppliedIt() {
    server.terminate();
    renewLease(applicationId, newDeletion(3, 10));
    renewLease(applicationId, newDeletion(3, 7));
    cluster.failOver();
    server.start();

    reportUsage(
        server,
        newUsage(applicationId)
            .addShuffles(ShuffleUsage.newBuilder().setShuffleId(3))
            .addShuffles(ShuffleUsage.newBuilder().setShuffleId(4)));
    assertThat(server.lastInventoryResponse.getDeletionsList()).containsExactly(newDeletion(3, 10));
    reportUsage(
        server,
        newUsage(applicationId)
            .addShuffles(ShuffleUsage.newBuilder().setShuffleId(3).setDeletedBelowAttemptId(10)));
    assertThat(server.lastInventoryResponse.getDeletionsList()).isEmpty();
  }

  @Test
  void applicationCannotDeleteAnotherApplicationsShuffle() {
    long otherId = register("second");
    renewLease(otherId, newDeletion(3, 10));
    reportUsage(
        server, newUsage(applicationId).addShuffles(ShuffleUsage.newBuilder().setShuffleId(3)));
    assertThat(server.lastInventoryResponse.getDeletionsList()).isEmpty();
  }

  @Test
  void massDeletionReachesEveryServerAlsoOneThatRestarts() {
    FakeServer restartingServer = cluster.servers.get(1);
    restartingServer.terminate();
    storeShuffles(server, applicationId, 20_000);
    storeShuffles(restartingServer, applicationId, 20_000);
    deleteShuffles(applicationId, 20_000);
    cluster.runSeconds(5);
    restartingServer.start();
    cluster.runSeconds(5);

    assertThat(cluster.servers).allMatch(holder -> countUndeletedShuffles(holder) == 0);
  }

  @Test
  void fullDeletionTableForgetsOnlyWhatEveryRunningServerHasApplied() {
    long otherId = register("second");
    FakeServer slowServer = cluster.servers.get(1);
    storeShuffles(slowServer, otherId, 10);
    storeShuffles(server, applicationId, 1_000);
    slowServer.silent = true;
    deleteShuffles(otherId, 200_000);
    cluster.failOver();
    assertThatThrownBy(() -> deleteShuffles(applicationId, 1_000))
        .isInstanceOfSatisfying(
            RpcException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE));

    slowServer.silent = false;
    cluster.runSeconds(5);
    deleteShuffles(applicationId, 1_000);
    cluster.runSeconds(5);
    assertThat(cluster.servers).allMatch(holder -> countUndeletedShuffles(holder) == 0);
    assertThat(readState().getDeletionCount()).isEqualTo(200_000);
  }

  @Test
  void recentDeletionDoesNotBlockAFullTableAfterAFailover() {
    long otherId = register("second");
    deleteShuffles(otherId, 199_999);
    storeShuffles(server, applicationId, 1);
    server.appliesDeletions = false;
    deleteShuffles(applicationId, 1);
    cluster.failOver();
    cluster.runSeconds(5);

    renewLease(otherId, newDeletion(200_000, 1));

    assertThat(readState().getDeletions(otherId)).containsKey(200_000).doesNotContainKey(0);
    assertThat(readState().getDeletions(applicationId)).containsKey(0);
  }

  @Test
  void deletionsEndWithTheirApplication() {
    deleteShuffles(applicationId, 100);
    assertThat(readState().getDeletionCount()).isEqualTo(100);
    cluster.call(
        leader ->
            leader.applications.evictApplication(
                ApplicationRequest.newBuilder().setApplication("first").build()));
    assertThat(readState().getDeletionCount()).isZero();
  }

  @Test
  void committedBytesBeyondHalfOfTheFleetsSpaceAreRefusedAtEveryHolder() {
    reportStoredBytes(server, 10);
    committedBytes = 1_000;
    assertOverQuota(false);

    committedBytes = 1_001;
    assertOverQuota(true);
    assertThat(server.lastInventoryResponse.getQuotaExcessesList())
        .extracting(
            QuotaExcess::getApplicationId, QuotaExcess::getStoredBytes, QuotaExcess::getQuotaBytes)
        .containsExactly(tuple(applicationId, 1_001L, 1_000L));

    committedBytes = 0;
    assertOverQuota(false);
  }

  @Test
  void driverThatReportsNothingIsLimitedByTheSumOverTheServers() {
    FakeServer otherServer = cluster.servers.get(1);
    reportStoredBytes(server, 900);
    reportStoredBytes(otherServer, 600);
    assertOverQuota(false);

    reportUsage(
        otherServer,
        newUsage(applicationId)
            .setStoredBytes(601)
            .setWaitTimes(WaitTimes.newBuilder().setFetchMillis(5)));
    assertOverQuota(true);

    reportUsage(otherServer);
    assertOverQuota(false);
    assertThat(describe("first").getStoredBytes()).isEqualTo(900);
    assertThat(describe("first").getPeakStoredBytes()).isEqualTo(1_501);
    assertThat(describe("first").getWaitTimes().getFetchMillis()).isPositive();
  }

  @Test
  void quotaDoesNotShrinkWhileANewLeaderHasHeardOnlySomeServers() {
    cluster.servers.get(1).silent = true;
    cluster.failOver();
    reportStoredBytes(server, 1_400);
    assertOverQuota(false);
  }

  @Test
  void copyOfAServerThatFailsTogetherWithTheLeaderCounts() {
    committedBytes = 450;
    reportStoredBytes(server, 450);
    server.crash();
    cluster.failOver();
    cluster.runSeconds(15);
    reportStoredBytes(cluster.servers.get(1), 450);

    assertLease(450, 1_000);
  }

  @Test
  void surplusCopyDoesNotCountIfItsServerRestartsBeforeReportingIt() {
    FakeServer holder = cluster.servers.get(1);
    committedBytes = 900;
    reportStoredBytes(server, 900);
    holder.terminate();
    reportStoredBytes(holder, 450);
    holder.start();
    cluster.runSeconds(3);

    assertLease(900, 1_000);
  }

  @Test
  void deadServerCountsAgainWhenItReturns() {
    reportStoredBytes(server, 1_800);
    server.silent = true;
    cluster.runSeconds(15);
    assertLease(0, 1_000);
    server.silent = false;
    cluster.runSeconds(3);

    assertLease(1_300, 1_000);
  }

  @Test
  void returningServerDoesNotCountShufflesThatWereDeletedMeanwhile() {
    reportUsage(
        server,
        newUsage(applicationId)
            .setStoredBytes(1_000)
            .addShuffles(ShuffleUsage.newBuilder().setShuffleId(3)));
    server.terminate();
    renewLease(applicationId, newDeletion(3, 10));
    reportStoredBytes(cluster.servers.get(1), 1_000);
    server.start();
    cluster.time.runUntil(() -> server.lastInventoryResponse.getDeletionsCount() > 0);

    assertThat(server.lastInventoryResponse.getOverQuotaApplicationIdsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedBytesOnAnAbsentServerExceedNoQuota(boolean stopped) {
    FakeServer holder = cluster.servers.get(1);
    server.appliesDeletions = true;
    reportUsage(
        server,
        newUsage(applicationId)
            .setStoredBytes(900)
            .addShuffles(ShuffleUsage.newBuilder().setShuffleId(3)));
    if (stopped) {
      server.terminate();
    } else {
      server.silent = true;
    }
    renewLease(applicationId, newDeletion(3, 10));
    cluster.runSeconds(3);

    committedBytes = 900;
    reportStoredBytes(holder, 900);

    assertThat(holder.lastInventoryResponse.getOverQuotaApplicationIdsList()).isEmpty();
    assertLease(900, 1_000);
    assertThat(describe("first").getStoredBytes()).isEqualTo(1_800);
  }

  @Test
  void applicationThatADeltaOmitsKeepsItsBytesAndGetsItsOrders() {
    reportStoredBytes(server, 300);
    server.silent = true;
    committedBytes = 1_001;
    renewLease(applicationId);
    HeartbeatResponse response = sendEmptyDelta(0, server.lastInventoryResponse);
    assertThat(response.getAcceptsInventoryDelta()).isTrue();
    assertThat(response.getOverQuotaApplicationIdsList()).containsExactly(applicationId);
    assertThat(describe("first").getStoredBytes()).isEqualTo(300);

    cluster.call(
        leader ->
            leader.applications.endApplication(
                EndApplicationRequest.newBuilder().setApplicationId(applicationId).build()));
    assertThat(sendEmptyDelta(1, response).getEndedApplicationIdsList())
        .containsExactly(applicationId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"failover", "lost inventory", "mass deletion"})
  void deltaThatTheLeaderCannotContinueIsRefused(String cause) {
    reportStoredBytes(server, 300);
    server.silent = true;
    if (cause.equals("failover")) {
      cluster.failOver();
    } else if (cause.equals("mass deletion")) {
      deleteShuffles(applicationId, Limits.MAX_RECENT_DELETIONS + 1);
    }

    HeartbeatResponse response =
        sendEmptyDelta(cause.equals("lost inventory") ? 1 : 0, server.lastInventoryResponse);

    assertThat(response.getAcceptsInventoryDelta()).isFalse();
  }

  @Test
  void deletedBlocksThatAwaitCompactionDoNotLowerTheQuota() {
    server.disk =
        server.disk.toBuilder().setStoredBytes(400).setOccupiedBytes(700).setFreeBytes(300).build();
    cluster.runSeconds(3);

    assertLease(0, 1_000);
  }

  @Test
  void objectStoreMultipliesItsServersShareOfTheDefaultQuota() {
    server.hasObjectStore = true;
    cluster.runSeconds(3);
    assertLease(0, (100 * 1_000 + 1_000) / 2);

    server.disk = DiskReport.newBuilder().setState("failed").build();
    cluster.runSeconds(3);
    assertLease(0, (100 * 1_000 + 1_000) / 2);
  }

  @Test
  void quotaIgnoresAFailedDiskButNotARemovedServer() {
    server.disk = DiskReport.newBuilder().setState("failed").build();
    cluster.runSeconds(3);
    assertLease(0, 1_000);

    removeServer(server);
    cluster.runSeconds(1);
    assertLease(0, 500);
  }

  @Test
  void leaseAndStatusReportFullDisksOnceTwoCopiesNoLongerFit() {
    cluster.addServer();
    DiskReport fullDisk = DiskReport.newBuilder().setState("full").setStoredBytes(1_000).build();
    server.disk = fullDisk;
    cluster.runSeconds(2);
    assertThat(renewLease(applicationId).getDisksFull()).isFalse();

    cluster.servers.get(1).disk = fullDisk;
    cluster.runSeconds(2);
    assertThat(renewLease(applicationId).getDisksFull()).isTrue();
    assertThat(cluster.getStatus().getDisksFull()).isTrue();
  }

  @Test
  void recoveryFromAnOldLogRepeatsNoIdAndDeletesNothing() {
    StateSnapshot recoveredState = cluster.log.getCommittedState();
    FakeServer lostServer = cluster.addServer();
    List<Long> issuedIds = new ArrayList<>(List.of(register("lost")));
    int lostServerId = cluster.getStatus(lostServer).getServerId();
    for (int recovery = 0; recovery < 2; recovery++) {
      cluster.runSeconds(5);
      long mapVersion = cluster.getStatus().getMapVersion();
      cluster.log.recoverFrom(recoveredState);
      cluster.failOver();
      issuedIds.add(register("after recovery " + recovery));
      assertThat(cluster.getStatus().getMapVersion()).isGreaterThan(mapVersion);
    }
    reportUsage(
        server,
        issuedIds.stream().map(id -> newUsage(id)).toArray(ApplicationUsage.Builder[]::new));

    assertThat(issuedIds).isSorted().doesNotHaveDuplicates();
    assertThat(server.lastInventoryResponse.getEndedApplicationIdsList()).isEmpty();
    assertThat(cluster.getStatus(lostServer).getServerId()).isEqualTo(lostServerId);
    cluster.call(
        leader ->
            leader.applications.endApplication(
                EndApplicationRequest.newBuilder().setApplicationId(issuedIds.get(0)).build()));
    cluster.runSeconds(3);
    assertThat(server.lastInventoryResponse.getEndedApplicationIdsList())
        .containsExactly(issuedIds.get(0));
  }

  @Test
  void idThatTheLogLacksRevealsARestoredDisk() {
    StateSnapshot backup = cluster.log.getCommittedState();
    long lostId = register("lost");
    cluster.log.restore(backup);
    cluster.failOver();
    renewLease(lostId);
    assertThat(register("later")).isGreaterThan(lostId);
  }

  private long register(String id) {
    return cluster.registerApplication(
        RegisterApplicationRequest.newBuilder().setRequestId(id).setExternalId(id));
  }

  private void reportStoredBytes(FakeServer reporter, long storedBytes) {
    reportUsage(reporter, newUsage(applicationId).setStoredBytes(storedBytes));
  }

  /** The whole inventories of {@link #reportUsage} have sequence 1. */
  private HeartbeatResponse sendEmptyDelta(int earlierDeltaCount, HeartbeatResponse previous) {
    Inventory delta =
        Inventory.newBuilder()
            .setBaseSequence(1 + earlierDeltaCount)
            .setSequence(2 + earlierDeltaCount)
            .setDeletionCursor(previous.getRecentDeletions().getCursor())
            .build();
    HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder();
    cluster.call(
        leader ->
            leader.applications.recordInventory(
                server.serverId, server.incarnation, delta, response));
    return response.build();
  }

  private void assertOverQuota(boolean expected) {
    renewLease(applicationId);
    cluster.runSeconds(3);
    assertThat(
            server.lastInventoryResponse.getOverQuotaApplicationIdsList().contains(applicationId))
        .isEqualTo(describe("first").getOverQuota())
        .isEqualTo(expected);
  }

  private void assertLease(long expectedStoredBytes, long expectedQuotaBytes) {
    RenewLeaseResponse lease = renewLease(applicationId);
    assertThat(lease.getStoredBytes()).as("stored bytes").isEqualTo(expectedStoredBytes);
    assertThat(lease.getQuotaBytes()).as("quota bytes").isEqualTo(expectedQuotaBytes);
  }

  private static void storeShuffles(FakeServer holder, long id, int shuffleCount) {
    ApplicationUsage.Builder usage = newUsage(id);
    IntStream.range(0, shuffleCount)
        .forEach(shuffleId -> usage.addShuffles(ShuffleUsage.newBuilder().setShuffleId(shuffleId)));
    holder.inventory = Inventory.newBuilder().addApplications(usage).build();
    holder.appliesDeletions = true;
  }

  private static int countUndeletedShuffles(FakeServer holder) {
    return holder.inventory.getApplications(0).getShufflesCount();
  }

  private void deleteShuffles(long id, int shuffleCount) {
    for (int start = 0; start < shuffleCount; start += 10_000) {
      renewLease(
          id,
          IntStream.range(start, Math.min(shuffleCount, start + 10_000))
              .mapToObj(shuffleId -> newDeletion(shuffleId, 1))
              .toArray(ShuffleDeletion[]::new));
    }
  }

  private RenewLeaseResponse renewLease(long id, ShuffleDeletion... deletions) {
    return cluster.call(
        leader ->
            leader.renewLease(
                RenewLeaseRequest.newBuilder()
                    .setApplicationId(id)
                    .setCommittedBytes(committedBytes)
                    .addAllDeletions(List.of(deletions))
                    .build()));
  }

  private ApplicationStatus describe(String id) {
    return cluster.call(
        leader ->
            leader.applications.getApplication(
                ApplicationRequest.newBuilder().setApplication(id).build()));
  }

  private void reportUsage(FakeServer reporter, ApplicationUsage.Builder... usages) {
    reporter.inventory =
        Inventory.newBuilder()
            .setSequence(1)
            .addAllApplications(Stream.of(usages).map(ApplicationUsage.Builder::build).toList())
            .build();
    cluster.runSeconds(3);
  }

  private ClusterState readState() {
    return ClusterState.fromSnapshot(cluster.log.getCommittedState());
  }

  private ShuffleDeletion newDeletion(int shuffleId, long belowAttemptId) {
    return ShuffleDeletion.newBuilder()
        .setApplicationId(applicationId)
        .setShuffleId(shuffleId)
        .setBelowAttemptId(belowAttemptId)
        .build();
  }

  private void removeServer(FakeServer removed) {
    cluster.call(
        leader ->
            leader.serverAdministration.removeServer(
                RemoveServerRequest.newBuilder().setServer(removed.name).setForce(true).build()));
  }

  private static ApplicationUsage.Builder newUsage(long id) {
    return ApplicationUsage.newBuilder().setApplicationId(id);
  }
}
