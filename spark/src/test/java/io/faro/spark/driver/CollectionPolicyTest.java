package io.faro.spark.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.ClusterStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollectionPolicyTest {
  private static final long QUOTA_BYTES = 1000;
  private static final long QUERY_NANOS = Duration.ofMillis(200).toNanos();
  private static final ClusterStatus NORMAL =
      new ClusterStatus(Duration.ZERO, true, false, 0, QUOTA_BYTES);

  private final CollectionPolicy policy = new CollectionPolicy(0);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "2, 125, false, 0.011",
    "20, 125, false, 0.051",
    "20, 5000, false, 0.051",
    "20, 5000, true, 0.051"
  })
  void pausesTakeABoundedShareOfTheTime(
      int runningQueryCount, long pauseMillis, boolean disksFull, double maxShare) {
    ClusterStatus status = new ClusterStatus(Duration.ZERO, true, disksFull, 0, QUOTA_BYTES);
    long pauseNanos = Duration.ofMillis(pauseMillis).toNanos();
    int collectionCount = 0;
    for (int shuffleId = 0; shuffleId < 50_000; shuffleId++) {
      int oldestRunningId = shuffleId - runningQueryCount;
      policy.removeShuffles(id -> id < oldestRunningId);
      collectionCount += runQuery(shuffleId, 60, status, pauseNanos) ? 1 : 0;
    }
    assertThat((double) collectionCount * pauseNanos / nowNanos).isBetween(maxShare / 2, maxShare);
  }

  @Test
  void collectsBeforeFinishedQueriesFillTheQuota() {
    int firstStoredId = 0;
    for (int shuffleId = 0; shuffleId < 20; shuffleId++) {
      assertThat((shuffleId - firstStoredId + 1) * 125L).isLessThan(QUOTA_BYTES);
      if (runQuery(shuffleId, 125, NORMAL, Duration.ofMillis(150).toNanos())) {
        int reachableId = shuffleId;
        policy.removeShuffles(id -> id < reachableId);
        firstStoredId = reachableId;
      }
    }
  }

  @Test
  void retainedShuffleCausesThreeCollections() {
    policy.addStoredBytes(0, 900);
    int collectionCount = 0;
    for (int index = 0; index < 1000; index++) {
      collectionCount += runQuery(1, 0, NORMAL, 1) ? 1 : 0;
    }
    assertThat(collectionCount).isEqualTo(3);
  }

  /** Returns whether the query's end has caused a collection. */
  private boolean runQuery(int shuffleId, long byteCount, ClusterStatus status, long pauseNanos) {
    nowNanos += QUERY_NANOS;
    policy.addStoredBytes(shuffleId, byteCount);
    boolean collects = policy.needsCollection(status, nowNanos);
    if (collects) {
      policy.recordCollection(nowNanos, nowNanos + pauseNanos);
      nowNanos += pauseNanos;
    }
    return collects;
  }
}
