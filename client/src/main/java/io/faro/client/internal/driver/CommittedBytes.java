package io.faro.client.internal.driver;

import io.faro.core.Durability;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * The bytes of an application's committed attempts that are not deleted, all copies counted.
 * Thread-safe.
 */
final class CommittedBytes {
  /** An engine may learn of a commit after the deletion that covers it, but not much later. */
  private static final int MAX_WATERMARKS = 10_000;

  private final Map<Integer, Long2LongMap> attemptBytesByShuffleId = new HashMap<>();
  private final Int2LongLinkedOpenHashMap watermarksByShuffleId = new Int2LongLinkedOpenHashMap();
  private long totalBytes;

  /** Records the bytes of one copy of an attempt. A repetition replaces the earlier figure. */
  synchronized void recordCommit(
      int shuffleId, Durability durability, long attemptId, long copyBytes) {
    if (attemptId >= watermarksByShuffleId.get(shuffleId)) {
      long byteCount = durability == Durability.DISK ? copyBytes : 2 * copyBytes;
      Long2LongMap bytesByAttemptId =
          attemptBytesByShuffleId.computeIfAbsent(shuffleId, id -> new Long2LongOpenHashMap());
      totalBytes += byteCount - bytesByAttemptId.put(attemptId, byteCount);
    }
  }

  synchronized void recordDeletion(int shuffleId, long belowAttemptId) {
    watermarksByShuffleId.putAndMoveToLast(
        shuffleId, Math.max(belowAttemptId, watermarksByShuffleId.get(shuffleId)));
    if (watermarksByShuffleId.size() > MAX_WATERMARKS) {
      watermarksByShuffleId.removeFirstLong();
    }
    Long2LongMap bytesByAttemptId = attemptBytesByShuffleId.get(shuffleId);
    if (bytesByAttemptId == null) {
      return;
    }
    for (long attemptId : bytesByAttemptId.keySet().toLongArray()) {
      if (attemptId < belowAttemptId) {
        totalBytes -= bytesByAttemptId.remove(attemptId);
      }
    }
    if (bytesByAttemptId.isEmpty()) {
      attemptBytesByShuffleId.remove(shuffleId);
    }
  }

  synchronized long getTotalBytes() {
    return totalBytes;
  }
}
