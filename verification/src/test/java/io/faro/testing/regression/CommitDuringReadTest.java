package io.faro.testing.regression;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.CommitRegistry;
import io.faro.client.LocationHint;
import io.faro.client.MapCommit;
import io.faro.client.ReadRequest;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reader's expected set is complete and fixed while commits are retried, refused and revoked. */
class CommitDuringReadTest {
  private static final int MAP_COUNT = 50;
  private static final int PARTITION_COUNT = 8;
  private static final int ROUND_COUNT = 2_000;

  private final CommitRegistry registry = new CommitRegistry(MAP_COUNT, PARTITION_COUNT);

  @Test
  void retriedAndSpeculativeCommitsChangeNoNewSnapshot() {
    commitEveryMap(0);
    CompletableFuture<Void> commits =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, ROUND_COUNT).forEach(round -> commitEveryMap(round % 2)));
    do {
      assertExpectsFirstAttempts(registry.takeSnapshot());
    } while (!commits.isDone());
    commits.join();
  }

  @Test
  void recomputationChangesNoEarlierSnapshot() {
    commitEveryMap(0);
    CommitRegistry.Snapshot snapshot = registry.takeSnapshot();
    CompletableFuture<Void> recomputations =
        CompletableFuture.runAsync(
            () -> {
              for (int round = 0; round < ROUND_COUNT; round++) {
                assertThat(registry.revoke((long) round * MAP_COUNT)).containsExactly(0);
                commitEveryMap(round + 1);
              }
            });
    do {
      assertExpectsFirstAttempts(snapshot);
    } while (!recomputations.isDone());
    recomputations.join();
    assertExpectsFirstAttempts(snapshot);
  }

  private void commitEveryMap(long attemptNumber) {
    long[] bytesPerPartition = new long[PARTITION_COUNT];
    Arrays.fill(bytesPerPartition, 1);
    for (int mapIndex = 0; mapIndex < MAP_COUNT; mapIndex++) {
      long attemptId = attemptNumber * MAP_COUNT + mapIndex;
      registry.commit(mapIndex, new MapCommit(attemptId, LocationHint.NONE, bytesPerPartition));
    }
  }

  private static void assertExpectsFirstAttempts(CommitRegistry.Snapshot snapshot) {
    ReadRequest request = snapshot.newReadRequest(0, PARTITION_COUNT);
    assertThat(request.getStreamCount()).isEqualTo(MAP_COUNT * PARTITION_COUNT);
    for (int stream = 0; stream < request.getStreamCount(); stream++) {
      assertThat(request.getAttemptId(stream)).isEqualTo(stream % MAP_COUNT);
    }
  }
}
