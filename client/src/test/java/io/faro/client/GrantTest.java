package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.proto.PushSlice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How much a writer assigns to servers, and what the other blocks wait for. */
class GrantTest extends ClientTestBase {
  @Test
  void redirectsOneSliceOfABacklogAndSavesTheRestWhenThereIsSpace() {
    startCluster(4);
    servers.forEach(ScriptedServer::admitOnlyRedirectedPushes);
    List<CompletableFuture<MapCommit>> backlog = startAttempts(0, 10);
    scheduler.runFor(Duration.ofSeconds(10));

    getServer(1).drain();
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(getPushedBytes(2)).isBetween(1L, (long) MAX_PUSH_BYTES);

    servers.forEach(ScriptedServer::requireCredits);
    servers.forEach(ScriptedServer::releaseHeldAnswers);
    backlog.forEach(commit -> await(commit, SECOND));
    assertThat(listHolderIds()).doesNotContain(1);
    assertComplete(startRead(client), SECOND);
  }

  @Test
  void sendsOneSliceOnceAGrantHasExpired() {
    startCluster(3);
    startAttempts(0, 10).forEach(commit -> await(commit, SECOND));
    assertThat(measureUnacknowledgedBytes(10)).isGreaterThan(3L * MAX_PUSH_BYTES);

    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(measureUnacknowledgedBytes(20)).isBetween(1L, (long) MAX_PUSH_BYTES);
  }

  @Test
  void assignsTwoSlicesToFullServersHoweverManyGroupsShareThem() {
    startCluster(3);
    servers.forEach(ScriptedServer::admitOnlyRedirectedPushes);
    List<CompletableFuture<MapCommit>> backlog = new ArrayList<>();
    for (int attemptId = 0; attemptId < 6; attemptId++) {
      createHandle(Durability.REPLICATED, List.of(List.of(1, 2, 100 + attemptId)));
      backlog.add(startAttempt(attemptId, 600));
    }
    scheduler.runFor(Duration.ofMillis(400));

    getServer(1).drain();
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(getPushedBytes(2)).isBetween(1L, (long) MAX_PUSH_BYTES);
    assertThat(backlog).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void keepsToTheSmallerGrantOfTwoServers() {
    startCluster(3);
    startAttempts(0, 10).forEach(commit -> await(commit, SECOND));
    getServer(1).pushHandler = request -> PushResponse.newBuilder().setGrantBytes(1 << 20).build();
    getServer(2).pushHandler = request -> PushResponse.newBuilder().setGrantBytes(3000).build();
    commitAttempt(10, 1);

    assertThat(measureUnacknowledgedBytes(20)).isBetween(3000L, 3000L + MAX_PUSH_BYTES / 2);
  }

  @Test
  void sendsOneSliceToAServerWhoseGrantIsZero() {
    startCluster(3);
    startAttempts(0, 10).forEach(commit -> await(commit, SECOND));
    getServer(2).pushHandler = request -> PushResponse.newBuilder().setGrantBytes(0).build();
    commitAttempt(10, 1);

    assertThat(measureUnacknowledgedBytes(20)).isBetween(1L, MAX_PUSH_BYTES / 2L);
  }

  @Test
  void savesASmallAttemptBeforeTheBacklogOfALargeOne() {
    startCluster(3);
    CompletableFuture<MapCommit> large = startAttempt(0, 20_000);

    await(startAttempt(1, 100), SECOND);

    assertThat(getPushedBytes(1)).isLessThan(20_000);
    await(large, SECOND);
  }

  @Test
  void failsPendingAttemptsAfterOneWriteTimeout() {
    startCluster(3);
    servers.forEach(ScriptedServer::stop);
    List<CompletableFuture<MapCommit>> backlog = startAttempts(0, 20);
    scheduler.runFor(Duration.ofSeconds(295));
    assertThat(backlog).noneMatch(CompletableFuture::isDone);

    scheduler.runFor(Duration.ofSeconds(10));

    backlog.forEach(
        commit ->
            assertThat(awaitFailure(commit, Duration.ZERO, FaroException.class))
                .hasMessageContaining("connection refused"));
  }

  /** Returns how much of a new backlog reaches server 1 before the first acknowledgement. */
  private long measureUnacknowledgedBytes(long firstAttemptId) {
    servers.forEach(server -> server.holdsAcknowledgements = true);
    long previousBytes = getPushedBytes(1);
    List<CompletableFuture<MapCommit>> backlog = startAttempts(firstAttemptId, 10);
    scheduler.runFor(Duration.ofMillis(100));
    long byteCount = getPushedBytes(1) - previousBytes;
    servers.forEach(ScriptedServer::releaseHeldAnswers);
    backlog.forEach(commit -> await(commit, SECOND));
    return byteCount;
  }

  private List<CompletableFuture<MapCommit>> startAttempts(long firstAttemptId, int count) {
    return LongStream.range(firstAttemptId, firstAttemptId + count)
        .mapToObj(attemptId -> startAttempt(attemptId, 2000))
        .toList();
  }

  private long getPushedBytes(int serverId) {
    return getServer(serverId).pushes.stream()
        .flatMap(push -> push.getSlicesList().stream())
        .mapToLong(PushSlice::getByteCount)
        .sum();
  }
}
