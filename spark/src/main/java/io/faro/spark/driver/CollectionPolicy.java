package io.faro.spark.driver;

import io.faro.client.ClusterStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Decides when the space that a garbage collection of the driver may free is worth its pause. The
 * pauses take at most 1% of the time, and 5% while the space is running out. Not thread-safe.
 */
final class CollectionPolicy {
  /** Recent shuffles may use the quota divided by this. */
  private static final int QUOTA_DIVISOR = 10;

  /** A shuffle that survives this many collections is retained, and causes no further one. */
  private static final int MAX_COLLECTION_COUNT = 3;

  /** While space is short, retained shuffles cause a collection at most this often. */
  private static final long SHORTAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The lowest ratio of elapsed time to pauses while at most half of the quota is used. */
  private static final int ROUTINE_TIME_RATIO = 100;

  /** The same ratio beyond that, and on full disks. */
  private static final int URGENT_TIME_RATIO = 20;

  /** Urgent collections may exceed their ratio by pauses of this length in total. */
  private static final long BURST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class Usage {
    long storedBytes;
    int collectionCount;
  }

  private final Map<Integer, Usage> usagesByShuffleId = new HashMap<>();
  private long nextRoutineNanos;
  private long nextShortageNanos;

  /** The time at which all pauses so far are within {@link #URGENT_TIME_RATIO}. */
  private long amortizedNanos;

  CollectionPolicy(long nowNanos) {
    this.nextRoutineNanos = nowNanos;
    this.nextShortageNanos = nowNanos;
    this.amortizedNanos = nowNanos;
  }

  void addStoredBytes(int shuffleId, long byteCount) {
    usagesByShuffleId.computeIfAbsent(shuffleId, ignored -> new Usage()).storedBytes += byteCount;
  }

  void removeShuffles(IntPredicate isCollected) {
    usagesByShuffleId.keySet().removeIf(isCollected::test);
  }

  boolean needsCollection(ClusterStatus status, long nowNanos) {
    if (amortizedNanos - nowNanos > BURST_PAUSE_NANOS * URGENT_TIME_RATIO) {
      return false;
    }
    boolean isShort = status.disksFull() || status.isOverQuota();
    if (isShort && !usagesByShuffleId.isEmpty() && nowNanos - nextShortageNanos >= 0) {
      return true;
    }
    long quotaBytes = status.quotaBytes();
    return quotaBytes > 0
        && sumStoredBytes(MAX_COLLECTION_COUNT) > quotaBytes / QUOTA_DIVISOR
        && (nowNanos - nextRoutineNanos >= 0 || sumStoredBytes(Integer.MAX_VALUE) > quotaBytes / 2);
  }

  void recordCollection(long startNanos, long endNanos) {
    long pauseNanos = endNanos - startNanos;
    nextRoutineNanos = startNanos + pauseNanos * ROUTINE_TIME_RATIO;
    nextShortageNanos = endNanos + SHORTAGE_INTERVAL_NANOS;
    amortizedNanos =
        startNanos + Math.max(0, amortizedNanos - startNanos) + pauseNanos * URGENT_TIME_RATIO;
    usagesByShuffleId.values().forEach(usage -> usage.collectionCount++);
  }

  /** Sums the shuffles that have survived fewer than {@code collectionLimit} collections. */
  private long sumStoredBytes(int collectionLimit) {
    return usagesByShuffleId.values().stream()
        .filter(usage -> usage.collectionCount < collectionLimit)
        .mapToLong(usage -> usage.storedBytes)
        .sum();
  }
}
