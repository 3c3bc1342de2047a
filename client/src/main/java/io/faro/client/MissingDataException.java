package io.faro.client;

import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * A read could not get committed blocks, so their maps must be recomputed. It names every missing
 * attempt of the read; {@link FaroClient#findMissingAttempts} finds those of other partitions.
 */
public abstract sealed class MissingDataException extends FaroException
    permits DataLossException, DataUnavailableException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_LISTED_VALUES = 10;

  private final int shuffleId;
  private final int[] partitions;
  private final long[] attemptIds;

  MissingDataException(ShuffleHandle handle, int[] partitions, long[] attemptIds, String problem) {
    super(
        "%s, partition %s: blocks of attempt %s %s"
            .formatted(
                handle,
                formatValues(Arrays.stream(partitions).asLongStream().toArray()),
                formatValues(attemptIds),
                problem));
    this.shuffleId = handle.getKey().shuffleId();
    this.partitions = partitions.clone();
    this.attemptIds = attemptIds.clone();
  }

  public int getShuffleId() {
    return shuffleId;
  }

  /** Returns the lowest partition with missing blocks. */
  public int getPartition() {
    return partitions[0];
  }

  /** Returns the read's partitions with missing blocks, in ascending order. */
  public int[] getPartitions() {
    return partitions.clone();
  }

  /** Returns the read's attempts with missing blocks, in ascending order. */
  public long[] getAttemptIds() {
    return attemptIds.clone();
  }

  private static String formatValues(long[] values) {
    String suffix =
        values.length > MAX_LISTED_VALUES
            ? " and " + (values.length - MAX_LISTED_VALUES) + " more"
            : "";
    return Arrays.stream(values)
        .limit(MAX_LISTED_VALUES)
        .mapToObj(Long::toString)
        .collect(Collectors.joining(", ", "", suffix));
  }
}
