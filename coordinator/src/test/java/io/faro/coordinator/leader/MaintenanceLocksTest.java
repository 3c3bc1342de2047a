package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.coordinator.state.ClusterState;
import io.faro.transport.proto.AbandonLocksRequest;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ReleaseLockResponse;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.WriteRefusal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MaintenanceLocksTest {
  private final FakeCluster cluster = new FakeCluster(21);
  private final FakeServer server = cluster.servers.get(0);

  @Test
  void lockDrainsAndIsReleasedOnlyAfterVerification() {
    assertThat(acquire("s1").getDrained()).isFalse();
    cluster.runSeconds(2);
    assertThat(acquire("s1").getDrained()).isTrue();
    assertThat(server.running).isTrue();

    server.terminate();
    cluster.failOver();
    cluster.runSeconds(30);
    assertThat(release("s1").getWaitingReason()).isEqualTo("server 's1' is not serving yet");
    server.probeFailure = "disk error";
    server.start();
    cluster.runSeconds(2);
    assertThat(release("s1").getWaitingReason()).contains("disk error");

    server.probeFailure = "";
    cluster.runSeconds(2);
    assertThat(cluster.getStatus().getLocksList()).isEmpty();
    assertThat(release("s1").getReleased()).isTrue();
    assertThat(cluster.getStatus(server).getRepairEpoch()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"healthy", "failed"})
  void releaseFailsOnlyForADiskThatWorkedBeforeTheLock(String earlierState) {
    server.disk = server.disk.toBuilder().setPath("/ssd").setState(earlierState).build();
    cluster.runSeconds(2);
    acquire("s1");
    cluster.runSeconds(2);
    server.terminate();
    server.disk = server.disk.toBuilder().setState("missing").build();
    server.start();
    cluster.failOver();
    cluster.runSeconds(5);
    release("s1");
    cluster.runSeconds(2);

    if (earlierState.equals("healthy")) {
      assertThatThrownBy(() -> release("s1")).hasMessageContaining("'s1' has lost [/ssd]");
      assertThat(acquire("s2").hasLock()).isFalse();
      server.disk = server.disk.toBuilder().setState("healthy").build();
      cluster.runSeconds(2);
    }
    assertThat(release("s1").getReleased()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, ''", "true, /new", "false, ''"})
  void releaseFailsForErasedDisksOnlyIfShufflesMayHaveOneCopy(
      boolean diskDurability, String pathSuffix) {
    cluster.registerApplication(
        RegisterApplicationRequest.newBuilder()
            .setRequestId("r")
            .setDiskDurability(diskDurability));
    acquire("s1");
    cluster.runSeconds(2);
    server.writesCheckpoint = false;
    server.terminate();
    server.serverId = 0;
    server.disk = server.disk.toBuilder().setPath(server.disk.getPath() + pathSuffix).build();
    server.start();
    cluster.runSeconds(2);
    release("s1");
    cluster.runSeconds(2);

    if (diskDurability) {
      assertThatThrownBy(() -> release("s1")).hasMessageContaining("'s1' has lost");
    } else {
      assertThat(release("s1").getReleased()).isTrue();
    }
  }

  @Test
  void aCrashUnderTheLockDoesNotCountAsTheHostsReboot() {
    acquire("s1");
    cluster.runSeconds(2);
    server.crash();
    server.followsCrash = true;
    server.start();
    cluster.runSeconds(2);

    assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList()).isEmpty();
    assertThat(acquire("s1").getDrained()).isTrue();

    server.terminate();
    server.followsCrash = false;
    server.start();
    cluster.runSeconds(2);
    assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList()).hasSize(1);
  }

  @Test
  void aCrashWithoutASupervisorDoesNotCountAsTheHostsReboot() {
    acquire("s1");
    cluster.runSeconds(2);
    server.crash();
    server.start();
    cluster.runSeconds(2);

    assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList()).isEmpty();
  }

  @Test
  void lockFollowsRepeatedCrashesUntilTheHostIsReset() {
    acquire("s1");
    for (int crashCount = 0; crashCount < 3; crashCount++) {
      cluster.runSeconds(2);
      server.crash();
      cluster.failOver();
      server.drainFailure = crashCount == 1 ? "disk hangs" : "";
      server.start();
      cluster.runSeconds(2);
      assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList()).isEmpty();
      assertThat(server.drained).isEqualTo(server.drainFailure.isEmpty());
    }

    server.crash();
    server.bootId = "second boot";
    server.start();
    cluster.runSeconds(2);
    assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList()).hasSize(1);
  }

  @Test
  void requestedExitThatNoLeaderHeardCountsWithoutAReboot() {
    acquire("s1");
    cluster.runSeconds(2);
    server.silent = true;
    server.terminate();
    server.silent = false;
    server.start();
    cluster.runSeconds(2);

    assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList()).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "a known issue; see journal/checks-0.3.0.md",
      withExceptions = AssertionError.class)
  void twoRequestedExitsThatNoLeaderHeardCountWithoutAReboot() {
    acquire("s1");
    cluster.runSeconds(2);
    server.silent = true;
    server.terminate();
    server.start();
    server.terminate();
    server.silent = false;
    server.start();
    cluster.runSeconds(2);

    assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList()).hasSize(1);
  }

  @Test
  void startOfAServerThatWasLockedWhileStoppedCountsWithoutAReboot() {
    acquire("s1");
    cluster.runSeconds(2);
    server.crash();
    cluster.runSeconds(10);
    acquire(AcquireLockRequest.newBuilder().addServers("s1").setAcceptStopped(true));
    server.start();
    cluster.runSeconds(2);

    assertThat(cluster.getStatus().getLocks(0).getRestartedServerIdsList()).hasSize(1);
  }

  @Test
  void nextRunTakesOverTheLockOfAFailedReleaseAndStillMissesItsDisk() {
    AcquireLockRequest.Builder request =
        AcquireLockRequest.newBuilder().addServers("s1").setDrainRestarted(true);
    acquire(request.setOwnerId(1));
    restartWithoutDisk();
    assertThatThrownBy(() -> release("s1")).hasMessageContaining("'s1' has lost");
    abandonLocks(1);

    acquire(request.setOwnerId(2));
    cluster.runSeconds(2);

    assertThat(acquire(request).getDrained()).isTrue();
    restartWithoutDisk();
    assertThatThrownBy(() -> release("s1")).hasMessageContaining("'s1' has lost");
  }

  @Test
  void nextRunDrainsARestartedServerOnlyWhileNoOtherDomainIsDown() {
    AcquireLockRequest.Builder request =
        AcquireLockRequest.newBuilder().addServers("s1").setDrainRestarted(true);
    acquire(request.setOwnerId(1));
    cluster.runSeconds(2);
    server.terminate();
    server.start();
    abandonLocks(1);
    FakeServer other = cluster.servers.get(1);
    other.terminate();
    cluster.runSeconds(2);

    assertThat(acquire(request.setOwnerId(2)).getWaitingReason()).contains("'s2' of domain 1");
    cluster.runSeconds(2);
    assertThat(server.drained).isFalse();

    other.start();
    cluster.runSeconds(2);
    acquire(request);
    cluster.runSeconds(2);
    assertThat(acquire(request).getDrained()).isTrue();
  }

  @Test
  void nextRunStopsAServerThatStillServesReadsOnlyWhileNoOtherDomainIsDown() {
    AcquireLockRequest.Builder request =
        AcquireLockRequest.newBuilder().addServers("s1").setDrainRestarted(true);
    acquire(request.setOwnerId(1));
    cluster.runSeconds(2);
    abandonLocks(1);
    FakeServer other = cluster.servers.get(1);
    other.terminate();
    cluster.runSeconds(2);

    assertThat(acquire(request.setOwnerId(2)).getWaitingReason()).contains("'s2' of domain 1");

    other.start();
    cluster.runSeconds(2);
    assertThat(acquire(request).getDrained()).isTrue();
  }

  @Test
  void nextRunDoesNotWaitForAReadOfItsOwnStoppedServer() {
    long applicationId =
        cluster.registerApplication(
            RegisterApplicationRequest.newBuilder().setRequestId("r").setDiskDurability(true));
    AcquireLockRequest.Builder request =
        AcquireLockRequest.newBuilder()
            .addServers("s1")
            .addServers("s21")
            .setDrainRestarted(true)
            .setAcceptStopped(true);
    acquire(request.setOwnerId(1));
    cluster.runSeconds(2);
    server.terminate();
    abandonLocks(1);
    cluster.servers.get(4).inventory = UpgradeTest.newDelayedReadReport(applicationId, 30_000);
    cluster.runSeconds(30);

    assertThat(acquire(request.setOwnerId(2)).getWaitingReason()).isEmpty();
  }

  @Test
  void deadServerThatStillRunsIsLockedOnlyByForce() {
    server.silent = true;
    cluster.runSeconds(30);

    assertThatThrownBy(() -> acquire("s1")).hasMessageContaining("'s1' is dead");
    assertThat(cluster.getStatus().getLocksList()).isEmpty();
    assertThat(
            acquire(AcquireLockRequest.newBuilder().addServers("s1").setAcceptDead(true))
                .getDrained())
        .isTrue();
  }

  @Test
  void stoppedServerIsLockedOnlyWhenItsNextProcessRuns() {
    server.terminate();
    cluster.runSeconds(2);
    assertThat(acquire("s1").getWaitingReason()).contains("'s1' is restarting");
    assertThat(cluster.getStatus().getLocksList()).isEmpty();

    server.start();
    cluster.runSeconds(2);
    acquire("s1");
    cluster.runSeconds(2);
    assertThat(acquire("s1").getDrained()).isTrue();
  }

  @Test
  void serverThatRestartedUnderItsLockDrainsAgainOnlyWhileNoOtherDomainIsDown() {
    AcquireLockRequest.Builder request =
        AcquireLockRequest.newBuilder().addServers("s1").setDrainRestarted(true).setOwnerId(1);
    acquire(request);
    server.terminate();
    server.start();
    cluster.servers.get(1).terminate();
    cluster.runSeconds(2);

    assertThat(acquire(request).getWaitingReason()).contains("'s2' of domain 1");
  }

  @ParameterizedTest
  @CsvSource({"expired, healthy", "expired, failed", "forced, healthy", "unknown, failed"})
  void releaseAfterTheEndOfTheLockStillChecksTheDisks(String lockEnd, String earlierState) {
    server.disk = server.disk.toBuilder().setPath("/ssd").setState(earlierState).build();
    cluster.runSeconds(2);
    if (!lockEnd.equals("unknown")) {
      acquire("s1");
    }
    if (lockEnd.equals("forced")) {
      ReleaseLockRequest request =
          ReleaseLockRequest.newBuilder().addServers("s1").setForce(true).build();
      cluster.call(leader -> leader.locks.releaseLock(request));
    }
    cluster.runSeconds(65);
    cluster.failOver();
    restartWithoutDisk();

    if (lockEnd.equals("expired") && earlierState.equals("failed")) {
      assertThat(release("s1").getReleased()).isTrue();
    } else {
      assertThatThrownBy(() -> release("s1")).hasMessageContaining("'s1' has lost [/ssd]");
    }
  }

  @Test
  void releaseWithoutALockDoesNotTrustAnOldProbe() {
    release("s1");
    cluster.runSeconds(1);
    assertThat(release("s1").getReleased()).isTrue();

    server.probeFailure = "disk error";
    cluster.runSeconds(60);
    assertThat(release("s1").getReleased()).isFalse();
  }

  @Test
  void lockRecordsTheDisksOfAServerThatANewLeaderHearsOnlyLater() {
    server.silent = true;
    cluster.failOver();
    cluster.runSeconds(3);
    assertThat(acquire("s1").hasLock()).isTrue();
    server.silent = false;
    cluster.runSeconds(3);
    assertThat(acquire("s1").getDrained()).isTrue();

    restartWithoutDisk();

    assertThatThrownBy(() -> release("s1")).hasMessageContaining("'s1' has lost");
  }

  /** Also starts the release, so that the probe has passed. */
  private void restartWithoutDisk() {
    cluster.runSeconds(2);
    server.terminate();
    server.disk = server.disk.toBuilder().setState("missing").build();
    server.start();
    cluster.runSeconds(2);
    release("s1");
    cluster.runSeconds(2);
  }

  @Test
  void releaseWithoutARestartWithdrawsTheDrain() {
    acquire("s1");
    cluster.runSeconds(2);
    release("s1");
    cluster.runSeconds(3);
    assertThat(release("s1").getReleased()).isTrue();
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_ACTIVE);
  }

  @Test
  void oneDomainIsAdmittedAtATime() {
    acquire("s1");
    assertThat(acquire("s21").hasLock()).isTrue();
    assertThat(acquire("s2").getWaitingReason()).contains("holds servers of domain 0");
    assertThatThrownBy(() -> acquire("s2", "s3")).hasMessageContaining("one upgrade domain");
  }

  @Test
  void admissionWaitsForRepairAndHeadroomButNotForADeadServer() {
    cluster.servers.get(5).crash();
    assertThat(acquire("s1").getWaitingReason())
        .contains("'s6' of domain 5 is restarting or silent");
    cluster.time.runUntil(
        () ->
            ClusterState.fromSnapshot(cluster.log.getCommittedState())
                .findServer(cluster.servers.get(5).serverId)
                .getDead());
    assertThat(acquire("s1").getWaitingReason()).contains("has not yet checked its blocks");

    server.underReplicatedBytes = 7;
    cluster.runSeconds(3);
    assertThat(acquire("s1").getWaitingReason()).contains("7 under-replicated bytes");
    server.underReplicatedBytes = 0;
    cluster.servers.forEach(each -> each.dirtyBytes = 95);
    cluster.runSeconds(2);
    assertThat(acquire("s1").getWaitingReason()).contains("95% full");
    cluster.servers.forEach(each -> each.dirtyBytes = 70);
    cluster.runSeconds(2);
    assertThat(acquire("s1").hasLock()).isTrue();
  }

  @Test
  void admissionWaitsWhileFlowControlHoldsManyBuffersButNotForOneSlowServer() {
    cluster.servers.forEach(each -> each.dirtyBytes = 50);
    cluster.servers.subList(1, 11).forEach(each -> each.dirtyBytes = 87);
    cluster.runSeconds(2);
    assertThat(acquire("s1").getWaitingReason()).contains("no headroom", "10 of 19 servers");

    cluster.servers.subList(2, 11).forEach(each -> each.dirtyBytes = 50);
    cluster.runSeconds(2);
    assertThat(acquire("s1").hasLock()).isTrue();
  }

  @Test
  void writerOverItsShareDelaysNoLock() {
    cluster.servers.forEach(each -> each.dirtyBytes = 89);
    cluster.runSeconds(2);
    assertThat(acquire("s1").getWaitingReason()).contains("no headroom");

    cluster.servers.forEach(each -> each.overShareDirtyBytes = 80);
    cluster.runSeconds(2);
    assertThat(acquire("s1").hasLock()).isTrue();
  }

  @Test
  void recentWritesDelayTheDrainInsteadOfTheAdmission() {
    server.underReplicatedBytes = 7;
    server.recentWriteBytes = 7;
    cluster.runSeconds(2);
    assertThat(acquire("s1").hasLock()).isTrue();
    cluster.runSeconds(2);
    assertThat(acquire("s1").getDrained()).isFalse();
    assertThat(acquire("s1").getWaitingReason()).contains("7 under-replicated bytes");

    server.underReplicatedBytes = 0;
    server.recentWriteBytes = 0;
    cluster.runSeconds(2);
    assertThat(acquire("s1").getDrained()).isTrue();
  }

  @Test
  void crashBeforeTheFlushStartsRepairDespiteTheLock() {
    server.drainFailure = "disk hangs";
    acquire("s1");
    cluster.runSeconds(2);
    assertThat(acquire("s1").getWaitingReason()).contains("disk hangs");
    server.crash();
    cluster.runSeconds(11);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_DEAD);
  }

  @Test
  void expiredLockStartsRepair() {
    acquire("s1");
    cluster.runSeconds(2);
    server.terminate();
    cluster.runSeconds(50);
    assertThatThrownBy(() -> acquire("s1"))
        .hasMessageContaining("is renewed, but 's1' has stopped");
    cluster.runSeconds(58);
    assertThat(cluster.getStatus(server).getStatus())
        .isEqualTo(MemberStatus.MEMBER_STATUS_MAINTENANCE);
    cluster.runSeconds(3);
    assertThat(cluster.getStatus(server).getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_DEAD);
    assertThat(cluster.getStatus().getLocksList()).isEmpty();
  }

  @Test
  void restartedServerIsNotReportedAsDrained() {
    acquire("s1");
    cluster.runSeconds(2);
    server.terminate();
    server.start();
    cluster.runSeconds(30);

    assertThatThrownBy(() -> acquire("s1")).hasMessageContaining("[s1] restarted under it");
    assertThat(cluster.getStatus().getLocks(0).getRemainingMillis()).isGreaterThan(59_000);
    cluster.runSeconds(2);
    assertThat(server.drained).as("a renewal drains no finished server").isFalse();
  }

  @Test
  void serverThatCrashesDuringItsDrainDrainsAgain() {
    server.drainFailure = "disk hangs";
    acquire("s1");
    server.crash();
    server.drainFailure = "";
    server.start();
    cluster.runSeconds(2);
    AcquireLockRequest waiting =
        AcquireLockRequest.newBuilder().addServers("s1").setDrainRestarted(true).build();

    assertThat(cluster.call(leader -> leader.locks.acquireLock(waiting)).getDrained()).isFalse();
    cluster.runSeconds(2);
    assertThat(cluster.call(leader -> leader.locks.acquireLock(waiting)).getDrained()).isTrue();
    assertThat(server.drained).isTrue();
  }

  @Test
  void expiredLockDoesNotCountAsReleased() {
    acquire("s1");
    cluster.runSeconds(2);
    server.terminate();
    assertThat(release("s1").getReleased()).isFalse();
    cluster.runSeconds(65);
    assertThatThrownBy(() -> release("s1")).hasMessageContaining("'s1' did not return");

    server.probeFailure = "disk error";
    server.start();
    cluster.runSeconds(2);
    release("s1");
    cluster.runSeconds(1);
    assertThat(release("s1").getWaitingReason()).contains("disk error");
  }

  @Test
  void admissionWaitsForAServerThatFlushesAfterSigterm() {
    cluster.servers.get(5).writeRefusal = WriteRefusal.WRITE_REFUSAL_DRAINING;
    cluster.runSeconds(2);

    assertThat(acquire("s1").getWaitingReason()).contains("'s6' of domain 5 is restarting");
  }

  @Test
  void repeatedReleaseLeavesTheLockOfTheNextHolder() {
    acquire("s1");
    release("s1");
    cluster.runSeconds(3);
    String lockId = acquire("s1").getLock().getLockId();
    ReleaseLockRequest.Builder poll =
        ReleaseLockRequest.newBuilder().addServers("s1").setRepeated(true);

    cluster.call(leader -> leader.locks.releaseLock(poll.build()));
    cluster.call(leader -> leader.locks.releaseLock(poll.setLockId(lockId).build()));

    assertThat(cluster.getStatus().getLocks(0).getReleasing()).isFalse();
  }

  @Test
  void anotherCallerWaitsForALockUntilItsOwnerAbandonsIt() {
    AcquireLockRequest.Builder request = AcquireLockRequest.newBuilder().addServers("s1");
    acquire(request.setOwnerId(1));
    cluster.failOver();
    cluster.runSeconds(3);
    assertThat(acquire(request.setOwnerId(1)).getDrained()).isTrue();

    abandonLocks(2);
    for (AcquireLockResponse response : List.of(acquire(request.setOwnerId(2)), acquire("s1"))) {
      assertThat(response.getDrained()).isFalse();
      assertThat(response.getWaitingReason()).contains("belongs to another command");
    }

    abandonLocks(1);
    assertThat(acquire(request.setOwnerId(2)).getDrained()).isTrue();
    assertThat(acquire(request.setOwnerId(3)).getDrained()).isFalse();

    ReleaseLockRequest release =
        ReleaseLockRequest.newBuilder().addServers("s1").setOwnerId(1).build();
    cluster.call(leader -> leader.locks.releaseLock(release));
    assertThat(cluster.getStatus().getLocks(0).getReleasing()).isFalse();
  }

  @Test
  void releaseMustNameEveryServerOfItsLock() {
    acquire("s1", "s21");

    assertThatThrownBy(() -> release("s1")).hasMessageContaining("also holds [s21]");
    assertThat(cluster.getStatus().getLocks(0).getReleasing()).isFalse();
  }

  @Test
  void forcedReleaseMustNameEveryServerOfItsLock() {
    acquire("s1", "s21");
    ReleaseLockRequest request =
        ReleaseLockRequest.newBuilder().addServers("s1").setForce(true).build();

    assertThatThrownBy(() -> cluster.call(leader -> leader.locks.releaseLock(request)))
        .hasMessageContaining("also holds [s21]");
    assertThat(cluster.getStatus().getLocksList()).hasSize(1);

    cluster.call(leader -> leader.locks.releaseLock(request.toBuilder().addServers("s21").build()));
    assertThat(cluster.getStatus().getLocksList()).isEmpty();
  }

  @Test
  void retriedRemovalLeavesTheSuccessorOfItsServer() {
    RemoveServerRequest removal =
        RemoveServerRequest.newBuilder()
            .setServer(server.name)
            .setServerId(server.serverId)
            .setForce(true)
            .build();
    server.crash();
    cluster.call(leader -> leader.serverAdministration.removeServer(removal));
    server.serverId = 0;
    server.start();
    cluster.runSeconds(5);

    cluster.call(leader -> leader.serverAdministration.removeServer(removal));

    assertThat(cluster.getStatus().getServersList())
        .anyMatch(status -> status.getName().equals(server.name));
  }

  @Test
  void runWaitsForTheLockOfAnAcquire() {
    acquire("s1");
    cluster.runSeconds(3);

    assertThat(acquire(AcquireLockRequest.newBuilder().addServers("s1").setOwnerId(1)).hasLock())
        .isFalse();
  }

  private void abandonLocks(long ownerId) {
    AbandonLocksRequest request = AbandonLocksRequest.newBuilder().setOwnerId(ownerId).build();
    cluster.call(leader -> leader.locks.abandonLocks(request));
  }

  private AcquireLockResponse acquire(AcquireLockRequest.Builder request) {
    return cluster.call(leader -> leader.locks.acquireLock(request.build()));
  }

  private AcquireLockResponse acquire(String... names) {
    return acquire(
        AcquireLockRequest.newBuilder().addAllServers(List.of(names)).setTtlMillis(60_000));
  }

  private ReleaseLockResponse release(String name) {
    return cluster.call(
        leader ->
            leader.locks.releaseLock(ReleaseLockRequest.newBuilder().addServers(name).build()));
  }
}
