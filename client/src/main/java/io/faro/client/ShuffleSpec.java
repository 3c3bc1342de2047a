package io.faro.client;

import io.faro.core.Durability;
import io.faro.core.Limits;

/**
 * A shuffle to register.
 *
 * @param estimatedBytes decides over how many servers the shuffle spreads. An underestimate costs
 *     time until the servers split the hot groups.
 */
public record ShuffleSpec(
    int shuffleId, int partitionCount, long estimatedBytes, Durability durability) {
  private static final long ASSUMED_BYTES_PER_MAP = 16 << 20;

  public ShuffleSpec {
    if (shuffleId < 0 || estimatedBytes < 0) {
      throw new IllegalArgumentException(
          "shuffleId and estimatedBytes must not be negative, got %d and %d"
              .formatted(shuffleId, estimatedBytes));
    }
    Limits.checkRange("partitionCount", partitionCount, 0, Limits.MAX_PARTITIONS);
  }

  /** Returns a specification whose size is estimated from {@code mapCount}. */
  public static ShuffleSpec ofMapCount(
      int shuffleId, int partitionCount, int mapCount, Durability durability) {
    return new ShuffleSpec(shuffleId, partitionCount, mapCount * ASSUMED_BYTES_PER_MAP, durability);
  }
}
