package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.ClusterState;
import io.faro.transport.proto.ApplicationRequest;
import io.faro.transport.proto.ApplicationState;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.EndApplicationRequest;
import io.faro.transport.proto.ErrorCode;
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
import org.junitpioneer.jupiter.ExpectedToFail;

class ApplicationsTest {
  private final FakeCluster cluster = new FakeCluster(2);
  private final FakeServer server = cluster.servers.get(0);
  private final long applicationId = register("first");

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
  void stoppedServerAddsNoUsageBecauseItCannotReportDeletions() {
    reportUsage(server, newUsage(applicationId).setStoredBytes(600));

    server.terminate();
    cluster.runSeconds(2);
    assertThat(describe("first").getStoredBytes()).isZero();

    server.start();
    cluster.runSeconds(4);
    assertThat(describe("first").getStoredBytes()).isEqualTo(600);
  }

  @Test
  void shufflesOfAStoppedServerCountUntilTheirDeletion() {
    reportUsage(server, newUsage(newShuffle(0, 600, 0, 0), newShuffle(1, 300, 50, 0)));
    server.terminate();
    cluster.runSeconds(2);
    assertLease(900, 1_000);

    renewLease(applicationId, newDeletion(0, 1));
    assertLease(300, 1_000);

    reportUsage(server, newUsage(newShuffle(0, 0, 0, 600), newShuffle(1, 0, 0, 350)));
    server.start();
    cluster.time.runUntil(() -> server.lastInventoryResponse.getDeletionsCount() > 0);
    assertLease(300, 1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletedShufflesOfASilentServerDoNotCountUntilItIsDead(boolean crashed) {
    reportUsage(server, newUsage(newShuffle(0, 600, 0, 0), newShuffle(1, 300, 0, 0)));
    server.silent = true;
    server.running = !crashed;
    renewLease(applicationId, newDeletion(0, 1));
    cluster.runSeconds(crashed ? 1 : 5);

    assertLease(300, 1_000);
  }

  @Test
  void rollbackAndSecondUpgradeOfAServerMakeNoSurplusCount() {
    reportUsage(server, newWrites(450));
    for (ApplicationUsage.Builder usage :
        List.of(newUsage(applicationId).setStoredBytes(450), newUsage(newShuffle(0, 0, 0, 450)))) {
      server.terminate();
      reportUsage(server, usage);
      server.start();
      cluster.runSeconds(3);
    }
    reportUsage(cluster.servers.get(1), newCopies(450));

    assertLease(450, 1_000);
  }

  @Test
  void copiesOfAServerThatWasEmptyMakeNoSurplusCountAfterItsRestart() {
    FakeServer target = cluster.servers.get(1);
    reportUsage(server, newWrites(450));
    server.silent = true;
    cluster.runSeconds(15);

    target.crash();
    reportUsage(target, newUsage(newShuffle(0, 0, 0, 450)));
    target.start();
    server.silent = false;
    cluster.runSeconds(10);

    assertLease(450, 1_000);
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
  void quotaIsHalfOfTheFleetsSpaceAndUsageIsSummedOverServers() {
    FakeServer otherServer = cluster.servers.get(1);
    reportUsage(server, newUsage(applicationId).setStoredBytes(600));
    assertThat(server.lastInventoryResponse.getOverQuotaApplicationIdsList()).isEmpty();
    reportUsage(
        otherServer,
        newUsage(applicationId)
            .setStoredBytes(401)
            .setWaitTimes(WaitTimes.newBuilder().setFetchMillis(5)));
    assertThat(server.lastInventoryResponse.getOverQuotaApplicationIdsList())
        .containsExactly(applicationId);

    reportUsage(otherServer);
    assertThat(server.lastInventoryResponse.getOverQuotaApplicationIdsList()).isEmpty();
    assertThat(describe("first").getStoredBytes()).isEqualTo(600);
    assertThat(describe("first").getPeakStoredBytes()).isEqualTo(1_001);
    assertThat(describe("first").getWaitTimes().getFetchMillis()).isPositive();
  }

  @Test
  void quotaDoesNotShrinkWhileANewLeaderHasHeardOnlySomeServers() {
    cluster.servers.get(1).silent = true;
    cluster.failOver();
    reportUsage(server, newUsage(applicationId).setStoredBytes(600));
    assertThat(server.lastInventoryResponse.getOverQuotaApplicationIdsList()).isEmpty();
  }

  /** Servers of 0.2.0 and earlier do not report their copies. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void crashAndReturnOfAServerChangeNeitherQuotaNorUsage(boolean reportsCopies) {
    ApplicationUsage.Builder initial =
        reportsCopies ? newWrites(450) : newUsage(applicationId).setStoredBytes(450);
    ApplicationUsage.Builder repaired =
        reportsCopies
            ? newUsage(newShuffle(0, 450, 150, 0))
            : newUsage(applicationId).setStoredBytes(600);
    cluster.addServer();
    cluster.addServer();
    cluster.servers.forEach(holder -> reportUsage(holder, initial));
    FakeServer crashedServer = cluster.servers.get(3);
    crashedServer.crash();
    cluster.runSeconds(15);
    cluster.servers.subList(0, 3).forEach(holder -> reportUsage(holder, repaired));
    assertLease(1_800, 2_000);

    cluster.failOver();
    cluster.runSeconds(3);
    assertLease(1_800, 2_000);

    crashedServer.start();
    cluster.runSeconds(3);
    assertLease(1_800, 2_000);
    assertThat(server.lastInventoryResponse.getOverQuotaApplicationIdsList()).isEmpty();

    reportUsage(crashedServer);
    reportUsage(
        crashedServer,
        reportsCopies ? newWrites(201) : newUsage(applicationId).setStoredBytes(201));
    assertLease(2_001, 2_000);
    assertThat(server.lastInventoryResponse.getQuotaExcessesList())
        .extracting(
            QuotaExcess::getApplicationId, QuotaExcess::getStoredBytes, QuotaExcess::getQuotaBytes)
        .containsExactly(tuple(applicationId, 2_001L, 2_000L));
  }

  @Test
  void serverThatReturnsFromTheDeadStillCounts() {
    reportUsage(server, newWrites(1_001));
    server.silent = true;
    cluster.runSeconds(15);
    assertLease(0, 1_000);
    server.silent = false;
    cluster.runSeconds(3);

    assertLease(1_001, 1_000);
  }

  @Test
  void addedCopyDoesNotCountAlsoAfterItsServerHasRestarted() {
    FakeServer otherServer = cluster.servers.get(1);
    reportUsage(server, newWrites(900));
    reportUsage(otherServer, newCopies(450));
    assertLease(900, 1_000);

    otherServer.terminate();
    reportUsage(otherServer, newUsage(newShuffle(0, 50, 0, 450)));
    otherServer.start();
    cluster.runSeconds(3);
    assertLease(950, 1_000);

    cluster.failOver();
    cluster.runSeconds(3);
    assertLease(950, 1_000);
  }

  @Test
  void copiesFromBeforeARestartExemptNoLaterWrites() {
    reportUsage(server, newCopies(450));
    server.terminate();
    reportUsage(server, newUsage(newShuffle(0, 0, 0, 450)));
    server.start();
    cluster.runSeconds(3);
    reportUsage(server, newUsage(newShuffle(0, 900, 0, 0).setDeletedBelowAttemptId(1)));

    assertLease(900, 1_000);
  }

  @Test
  void returningServerDoesNotCountShufflesThatWereDeletedMeanwhile() {
    reportUsage(
        server,
        newUsage(applicationId)
            .setStoredBytes(600)
            .addShuffles(ShuffleUsage.newBuilder().setShuffleId(3)));
    server.terminate();
    renewLease(applicationId, newDeletion(3, 10));
    reportUsage(cluster.servers.get(1), newUsage(applicationId).setStoredBytes(600));
    server.start();
    cluster.time.runUntil(() -> server.lastInventoryResponse.getDeletionsCount() > 0);

    assertThat(server.lastInventoryResponse.getOverQuotaApplicationIdsList()).isEmpty();
  }

  @Test
  void diskThatReturnsAfterItsRepairDoesNotCountTwice() {
    reportUsage(server, newWrites(900));
    reportUsage(server, newWrites(450));
    reportUsage(cluster.servers.get(1), newCopies(450));
    reportUsage(server, newUsage(newShuffle(0, 450, 0, 450)));

    assertLease(900, 1_000);
  }

  @Test
  void bytesOfARemovedServerMakeNoLaterCopyCount() {
    FakeServer addedServer = cluster.addServer();
    reportUsage(server, newWrites(450));
    removeServer(server);
    renewLease(applicationId, newDeletion(0, 1));
    reportUsage(addedServer, newUsage(newShuffle(0, 900, 0, 0).setDeletedBelowAttemptId(1)));
    reportUsage(
        cluster.servers.get(1), newUsage(newShuffle(0, 0, 450, 0).setDeletedBelowAttemptId(1)));

    assertThat(renewLease(applicationId).getStoredBytes()).isEqualTo(900);
  }

  @Test
  void writesToAServerThatHasLostADiskCount() {
    reportUsage(server, newWrites(900));
    reportUsage(server, newWrites(450));
    reportUsage(cluster.servers.get(1), newCopies(450));
    reportUsage(server, newWrites(550));

    assertLease(1_000, 1_000);
  }

  @Test
  void onlyDiskOfAnApplicationThatReturnsWithARestartDoesNotCountTwice() {
    reportUsage(server, newWrites(450));
    reportUsage(server);
    reportUsage(cluster.servers.get(1), newCopies(450));
    server.terminate();
    reportUsage(server, newUsage(newShuffle(0, 0, 0, 450)));
    server.start();
    cluster.runSeconds(3);

    assertLease(450, 1_000);
  }

  @Test
  void replacingCopiesCountUntilTheyAreDeletedAndSurplusOnesNever() {
    FakeServer holder = cluster.addServer();
    reportUsage(server, newWrites(450));
    server.crash();
    cluster.runSeconds(15);
    reportUsage(holder, newCopies(450));
    reportUsage(cluster.servers.get(1), newCopies(200));
    renewLease(applicationId, newDeletion(7, 1));
    cluster.runSeconds(3);
    assertLease(450, 1_500);

    renewLease(applicationId, newDeletion(0, 1));
    reportUsage(holder, newUsage(newShuffle(0, 0, 0, 0).setDeletedBelowAttemptId(1)));
    assertLease(0, 1_500);
  }

  @Test
  void earlierSurplusDoesNotReplaceADeadServersDeletedBlocks() {
    cluster.addServer();
    reportUsage(server, newWrites(450));
    reportUsage(cluster.servers.get(1), newCopies(200));
    server.crash();
    cluster.runSeconds(15);
    renewLease(applicationId, newDeletion(0, 1));
    cluster.runSeconds(3);

    assertLease(0, 1_500);
  }

  @Test
  void deletionDuringARepairDoesNotExemptItsLaterCopies() {
    FakeServer holder = cluster.addServer();
    reportUsage(server, newWrites(450));
    holder.underReplicatedBytes = 450;
    server.crash();
    cluster.runSeconds(15);
    renewLease(applicationId, newDeletion(7, 1));
    cluster.runSeconds(3);
    reportUsage(cluster.servers.get(1), newCopies(450));
    holder.underReplicatedBytes = 0;
    cluster.runSeconds(3);

    assertLease(450, 1_500);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void deletedBlocksThatADeadServerHasLostMakeNoCopyCount(int remainingBytes) {
    FakeServer holder = cluster.addServer();
    reportUsage(
        server,
        newUsage(newShuffle(0, remainingBytes, 0, 0), newShuffle(1, 450 - remainingBytes, 0, 0)));
    reportUsage(cluster.servers.get(1), newCopies(100));
    server.crash();
    cluster.runSeconds(15);
    reportUsage(holder, newCopies(remainingBytes));
    renewLease(applicationId, newDeletion(1, 1));
    reportUsage(server);
    if (remainingBytes > 0) {
      reportUsage(server, newUsage(newShuffle(0, 0, 0, remainingBytes)));
    }
    server.start();
    cluster.runSeconds(3);

    assertLease(remainingBytes, 1_500);
  }

  @Test
  void copyOfARemovedServersBlocksCountsUnderANewLeader() {
    cluster.addServer();
    reportUsage(server, newWrites(450));
    removeServer(server);
    reportUsage(cluster.servers.get(1), newCopies(450));
    cluster.failOver();
    cluster.runSeconds(3);

    assertThat(renewLease(applicationId).getStoredBytes()).isEqualTo(450);
  }

  @Test
  @ExpectedToFail("a known issue; see journal/bug-repair-quota.md")
  void copyOfAServerThatFailsTogetherWithTheLeaderCounts() {
    reportUsage(server, newWrites(450));
    server.crash();
    cluster.failOver();
    cluster.runSeconds(15);
    reportUsage(cluster.servers.get(1), newCopies(450));

    assertLease(450, 1_000);
  }

  @Test
  @ExpectedToFail("a known issue; see journal/bug-repair-quota.md")
  void surplusCopyDoesNotCountIfItsServerRestartsBeforeReportingIt() {
    FakeServer holder = cluster.servers.get(1);
    reportUsage(server, newWrites(450));
    holder.terminate();
    reportUsage(holder, newUsage(newShuffle(0, 0, 0, 450)));
    holder.start();
    cluster.runSeconds(3);

    assertLease(450, 1_000);
  }

  @Test
  void writesThatAServerDidNotReportBeforeItsRestartCount() {
    server.terminate();
    reportUsage(server, newUsage(newShuffle(0, 0, 0, 450)));
    server.start();
    cluster.runSeconds(3);

    assertLease(450, 1_000);
  }

  @Test
  void newLeaderCountsNoCopyIfNoServerIsAbsent() {
    reportUsage(server, newWrites(900));
    reportUsage(cluster.servers.get(1), newCopies(450));
    cluster.failOver();
    cluster.runSeconds(3);

    assertLease(900, 1_000);
  }

  @Test
  void deletionMakesNoAddedCopyCount() {
    reportUsage(server, newWrites(900));
    reportUsage(cluster.servers.get(1), newCopies(450));
    reportUsage(server, newUsage(newShuffle(0, 600, 0, 0).setDeletedBelowAttemptId(1)));

    assertLease(600, 1_000);
  }

  @Test
  void copyOfBlocksThatACrashLostCounts() {
    reportUsage(server, newWrites(900));
    server.crash();
    reportUsage(server);
    server.start();
    reportUsage(cluster.servers.get(1), newCopies(900));

    assertLease(900, 1_000);
  }

  @Test
  void serverThatDiesBeforeItAppliesADeletionMakesNoLaterCopyCount() {
    cluster.addServer();
    reportUsage(server, newWrites(450));
    server.crash();
    renewLease(applicationId, newDeletion(0, 1));
    cluster.runSeconds(15);
    reportUsage(
        cluster.servers.get(1), newUsage(newShuffle(0, 100, 100, 0).setDeletedBelowAttemptId(1)));

    assertLease(100, 1_500);
  }

  @Test
  void blocksOfAnUpgradedServerCountInARepairedShuffle() {
    reportUsage(server, newUsage(applicationId).setStoredBytes(450));
    reportUsage(cluster.servers.get(1), newUsage(newShuffle(0, 450, 200, 0)));
    assertLease(900, 1_000);
    server.terminate();
    reportUsage(server, newUsage(newShuffle(0, 0, 0, 450)));
    server.start();
    cluster.runSeconds(3);

    assertLease(900, 1_000);
  }

  @Test
  void logHasTheSizesOfABoundedNumberOfRepairedShufflesUntilTheirDeletion() {
    reportUsage(server, newWrites(1));
    assertThat(countRepairedShuffles()).isZero();

    reportUsage(
        server,
        newUsage(
            IntStream.range(0, 10_500)
                .mapToObj(id -> newShuffle(id, 1, 1, 0))
                .toArray(ShuffleUsage.Builder[]::new)));
    assertLease(10_500, 1_000);
    assertThat(countRepairedShuffles()).isEqualTo(10_000);

    removeServer(server);
    deleteShuffles(applicationId, 10_500);
    cluster.runSeconds(3);
    assertThat(countRepairedShuffles()).isZero();
  }

  @Test
  void deletedBlocksThatAwaitCompactionDoNotLowerTheQuota() {
    server.disk =
        server.disk.toBuilder().setStoredBytes(400).setOccupiedBytes(700).setFreeBytes(300).build();
    cluster.runSeconds(3);

    assertLease(0, 1_000);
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
    StateSnapshot survivor = cluster.log.getCommittedState();
    FakeServer lostServer = cluster.addServer();
    List<Long> issuedIds = new ArrayList<>(List.of(register("lost")));
    int lostServerId = cluster.getStatus(lostServer).getServerId();
    for (int recovery = 0; recovery < 2; recovery++) {
      cluster.runSeconds(5);
      long mapVersion = cluster.getStatus().getMapVersion();
      cluster.log.recoverFrom(survivor);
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

  private int countRepairedShuffles() {
    return readState().getApplications().iterator().next().getRepairedShufflesCount();
  }

  private static ShuffleUsage.Builder newShuffle(
      int shuffleId, long pushedBytes, long copiedBytes, long recoveredBytes) {
    return ShuffleUsage.newBuilder()
        .setShuffleId(shuffleId)
        .setStoredBytes(pushedBytes + copiedBytes + recoveredBytes)
        .setPushedBytes(pushedBytes)
        .setCopiedBytes(copiedBytes);
  }

  private ApplicationUsage.Builder newWrites(long byteCount) {
    return newUsage(newShuffle(0, byteCount, 0, 0));
  }

  private ApplicationUsage.Builder newCopies(long byteCount) {
    return newUsage(newShuffle(0, 0, byteCount, 0));
  }

  private ApplicationUsage.Builder newUsage(ShuffleUsage.Builder... shuffles) {
    ApplicationUsage.Builder usage = newUsage(applicationId);
    for (ShuffleUsage.Builder shuffle : shuffles) {
      usage.addShuffles(shuffle).setStoredBytes(usage.getStoredBytes() + shuffle.getStoredBytes());
    }
    return usage;
  }

  private static ApplicationUsage.Builder newUsage(long id) {
    return ApplicationUsage.newBuilder().setApplicationId(id);
  }
}
