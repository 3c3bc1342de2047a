package io.faro.client;

import io.faro.core.Durability;
import io.faro.core.Limits;

/**
 * A shuffle to register.
 *
 * @param estimatedBytes decides over how many servers the shuffle spreads. An underestimate costs
 *     time until the servers split the hot groups.
 * @param mapCount if positive, each attempt selects its groups by {@link MapWriter#expectBytes},
 *     and {@code estimatedBytes} is ignored
 */
public record ShuffleSpec(
    int shuffleId, int partitionCount, long estimatedBytes, Durability durability, int mapCount) {
  /** The size of an attempt that does not call {@link MapWriter#expectBytes}. */
  public static final long ASSUMED_BYTES_PER_MAP = 16 << 20;

  public ShuffleSpec {
    if (shuffleId < 0 || estimatedBytes < 0) {
      throw new IllegalArgumentException(
          "shuffleId and estimatedBytes must not be negative, got %d and %d"
              .formatted(shuffleId, estimatedBytes));
    }
    Limits.checkRange("partitionCount", partitionCount, 0, Limits.MAX_PARTITIONS);
    Limits.checkRange("mapCount", mapCount, 0, Integer.MAX_VALUE);
  }

  /** Creates the specification of a shuffle whose size is known. */
  public ShuffleSpec(
      int shuffleId, int partitionCount, long estimatedBytes, Durability durability) {
    this(shuffleId, partitionCount, estimatedBytes, durability, 0);
  }

  /** Returns the specification of a shuffle whose size only its map attempts will know. */
  public static ShuffleSpec ofMapCount(
      int shuffleId, int partitionCount, int mapCount, Durability durability) {
    return new ShuffleSpec(shuffleId, partitionCount, 0, durability, mapCount);
  }
}
