package io.faro.client;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The exact set of streams that a read must deliver. A stream is the bytes that one attempt wrote
 * to one partition. Streams are indexed by partition, then by attempt id or in the {@linkplain
 * Builder#keepAttemptOrder given order} of attempts. Immutable.
 */
public final class ReadRequest {
  /** In the order of delivery. */
  private final long[] attemptIds;

  private final int[] locationHints;
  private final long[] sortedAttemptIds;

  /** The index in attemptIds of each of sortedAttemptIds. */
  private final int[] attemptIndexes;

  /** Ascending; the partition in the high half, and an index of attemptIds in the low half. */
  private final long[] streamKeys;

  private ReadRequest(
      long[] sortedAttemptIds, int[] attemptIndexes, int[] locationHints, long[] streamKeys) {
    this.attemptIds = new long[sortedAttemptIds.length];
    for (int index = 0; index < attemptIds.length; index++) {
      attemptIds[attemptIndexes[index]] = sortedAttemptIds[index];
    }
    this.sortedAttemptIds = sortedAttemptIds;
    this.attemptIndexes = attemptIndexes;
    this.locationHints = locationHints;
    this.streamKeys = streamKeys;
  }

  public static Builder newBuilder() {
    return new Builder();
  }

  public int getStreamCount() {
    return streamKeys.length;
  }

  public int getPartition(int streamIndex) {
    return (int) (streamKeys[streamIndex] >> Integer.SIZE);
  }

  public long getAttemptId(int streamIndex) {
    return attemptIds[(int) streamKeys[streamIndex]];
  }

  public int getLocationHint(int streamIndex) {
    return locationHints[(int) streamKeys[streamIndex]];
  }

  /** Returns the index of a stream, or a negative number if it is not part of this request. */
  public int findStream(long attemptId, int partition) {
    if (streamKeys.length == 0) {
      return -1;
    }
    int sortedIndex = findIndex(sortedAttemptIds, attemptId, attemptId - sortedAttemptIds[0]);
    if (sortedIndex < 0) {
      return -1;
    }
    int attemptIndex = attemptIndexes[sortedIndex];
    long denseIndex = ((long) partition - getPartition(0)) * attemptIds.length + attemptIndex;
    return findIndex(streamKeys, toStreamKey(partition, attemptIndex), denseIndex);
  }

  /** A binary search that first tries the index that {@code value} has if there are no gaps. */
  private static int findIndex(long[] values, long value, long denseIndex) {
    return denseIndex >= 0 && denseIndex < values.length && values[(int) denseIndex] == value
        ? (int) denseIndex
        : Arrays.binarySearch(values, value);
  }

  private static long toStreamKey(int partition, int attemptIndex) {
    return (long) partition << Integer.SIZE | attemptIndex;
  }

  /** Collects streams in any order. A repeated stream is read once. */
  public static final class Builder {
    private final LongArrayList attemptIds = new LongArrayList();
    private final IntArrayList locationHints = new IntArrayList();
    private final IntArrayList partitions = new IntArrayList();
    private boolean keepsAttemptOrder;

    private Builder() {}

    /**
     * Orders each partition's streams as their attempts were first added, instead of by attempt id.
     * The order then stays the same when a map is recomputed.
     */
    public Builder keepAttemptOrder() {
      keepsAttemptOrder = true;
      return this;
    }

    /** Adds a partition for which the committed attempt's {@link MapCommit} has nonzero bytes. */
    public Builder addStream(long attemptId, int locationHint, int partition) {
      if (attemptId < 0 || attemptId == Long.MAX_VALUE || partition < 0) {
        throw new IllegalArgumentException(
            "invalid attemptId " + attemptId + " or partition " + partition);
      }
      attemptIds.add(attemptId);
      locationHints.add(locationHint);
      partitions.add(partition);
      return this;
    }

    public ReadRequest build() {
      long[] distinctIds = sortDistinct(attemptIds.toLongArray());
      int[] hints = new int[distinctIds.length];
      int[] attemptIndexes = new int[distinctIds.length];
      Arrays.setAll(attemptIndexes, index -> keepsAttemptOrder ? -1 : index);
      int orderedCount = 0;
      long[] streamKeys = new long[attemptIds.size()];
      for (int index = 0; index < streamKeys.length; index++) {
        long attemptId = attemptIds.getLong(index);
        int sortedIndex = findIndex(distinctIds, attemptId, attemptId - distinctIds[0]);
        if (attemptIndexes[sortedIndex] < 0) {
          attemptIndexes[sortedIndex] = orderedCount++;
        }
        int attemptIndex = attemptIndexes[sortedIndex];
        hints[attemptIndex] = locationHints.getInt(index);
        streamKeys[index] = toStreamKey(partitions.getInt(index), attemptIndex);
      }
      return new ReadRequest(distinctIds, attemptIndexes, hints, sortDistinct(streamKeys));
    }

    private static long[] sortDistinct(long[] values) {
      Arrays.sort(values);
      int count = 0;
      for (long value : values) {
        if (count == 0 || value != values[count - 1]) {
          values[count++] = value;
        }
      }
      return count == values.length ? values : Arrays.copyOf(values, count);
    }
  }
}
