package io.faro.server;

import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.faro.transport.proto.DrainOrder;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.ServerPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A server's identity under a leader before 0.2.1. As {@link FakeCoordinator} does, that one counts
 * no resumes, and gives a name to any process.
 */
class EarlierLeaderTest extends ClusterFixture {
  @TempDir private Path otherDirectory;

  @Test
  void diskCopyFromALockIsNotCurrent() throws IOException {
    cluster.startServers(1);

    assertThat(restoreDiskCopyFromLock(/* leaderCountsResumes= */ false)).isZero();
  }

  @Test
  void diskCopyFromALockOfALaterLeaderIsNotCurrent() throws IOException {
    cluster.startServers(1);
    long incarnation = cluster.getServer(1).getIncarnation();

    assertThat(restoreDiskCopyFromLock(/* leaderCountsResumes= */ true)).isNotEqualTo(incarnation);
  }

  /** A later leader adds the loss count, which an earlier one records, to the token it expects. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumeRaisesTheLossCountOnlyAfterALockOfALaterLeader(boolean lockedByLaterLeader) {
    cluster.startServers(1);
    lockServer(/* leaderCountsResumes= */ lockedByLaterLeader);

    coordinator.setOrders(1, HeartbeatResponse.newBuilder());
    waitUntil(() -> cluster.getStatus(1).phase() == ServerPhase.SERVER_PHASE_SERVING);

    assertThat(coordinator.getHeartbeat(1).getLossCount()).isEqualTo(lockedByLaterLeader ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exitUnderALockIsAPlannedStop(boolean lockedByLaterLeader) {
    cluster.startServers(1);
    long incarnation = lockServer(/* leaderCountsResumes= */ lockedByLaterLeader);

    cluster.stop(1);
    cluster.start(1);

    assertThat(awaitRecoveredIncarnation(incarnation)).isEqualTo(incarnation);
  }

  @Test
  @ExpectedToFail(
      "the earlier leader records nothing by which the host could know of its successor")
  void replacedHostDoesNotTakeItsNameBack() {
    cluster.startServers(1);
    cluster.crash(1);
    long successorIncarnation = cluster.start(1, otherDirectory).getIncarnation();
    cluster.stop(1);

    cluster.start(1).getReadyFuture().join();
    waitUntil(() -> cluster.getStatus(1).coordinatorReachable());

    assertThat(coordinator.getRegistration(1).getIncarnation()).isEqualTo(successorIncarnation);
  }

  @Test
  @ExpectedToFail(
      value = "the earlier leader lists no former member; see journal/bug-copy-on-former-member.md",
      withExceptions = ConditionTimeoutException.class)
  void writeOfAnEarlierClientIsRepairedAfterAReplacement() {
    cluster.startServers(2);
    // The map shows a replacement only as a crash.
    coordinator.raiseRepairEpoch(2);
    waitUntil(() -> coordinator.isFullyReplicated(1));

    // The other copy goes to the replaced process.
    pushCopies(1, 1);

    TestClient successor = cluster.connect(2);
    await().atMost(Duration.ofSeconds(5)).until(() -> successor.readAttempts().contains(1L));
  }

  /** Returns the token that a start with the copy reports, after the server has taken a write. */
  private long restoreDiskCopyFromLock(boolean leaderCountsResumes) throws IOException {
    long incarnation = lockServer(leaderCountsResumes);
    try (Stream<Path> files = Files.list(cluster.getDirectory(1))) {
      for (Path file : files.toList()) {
        Files.copy(file, otherDirectory.resolve(file.getFileName()));
      }
    }
    coordinator.setOrders(1, HeartbeatResponse.newBuilder());
    waitUntil(() -> cluster.getStatus(1).phase() == ServerPhase.SERVER_PHASE_SERVING);
    cluster.connect(1).push(REPLICATED_GROUP, 1);

    cluster.stop(1);
    cluster.start(1, otherDirectory);

    return awaitRecoveredIncarnation(incarnation);
  }

  private long lockServer(boolean leaderCountsResumes) {
    long incarnation = cluster.getServer(1).getIncarnation();
    coordinator.setOrders(
        1,
        HeartbeatResponse.newBuilder()
            .setRecordsResumeCount(leaderCountsResumes)
            .setDrainOrder(
                DrainOrder.newBuilder().setIncarnation(incarnation).setAwaitSignal(true)));
    waitUntil(() -> coordinator.getHeartbeat(1).getDrained());
    return incarnation;
  }

  private long awaitRecoveredIncarnation(long previousIncarnation) {
    waitUntil(() -> coordinator.getRegistration(1).getIncarnation() != previousIncarnation);
    return coordinator.getRegistration(1).getRecoveredIncarnation();
  }
}
