package io.faro.spark.shuffle;

import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Renumbers Spark's partitions for the servers. Spark starts reducers in partition order, and a
 * group is a range of partitions, so without this all running reducers would read from the same few
 * servers. See journal/group-plans.md.
 *
 * <p>The even partitions are stored before the odd ones, and each half is ordered likewise, nine
 * levels deep. Consecutive partitions thus spread evenly over the groups of any plan, and a range
 * of partitions is at most 512 stored ranges.
 */
public record PartitionLayout(int partitionCount) {
  private static final int LEVEL_COUNT = 9;

  public int toStoredPartition(int sparkPartition) {
    int index = Objects.checkIndex(sparkPartition, partitionCount);
    int start = 0;
    for (int level = 0, count = partitionCount; level < LEVEL_COUNT; level++, index >>= 1) {
      int oddBit = index & 1;
      start += oddBit * ((count + 1) >> 1);
      count = (count + 1 - oddBit) >> 1;
    }
    return start + index;
  }

  /** Takes linear time. */
  public int toSparkPartition(int storedPartition) {
    return IntStream.range(0, partitionCount)
        .filter(partition -> toStoredPartition(partition) == storedPartition)
        .findFirst()
        .orElseThrow();
  }

  /** Returns a half-open range of Spark's partitions, sorted by their stored numbers. */
  public int[] listInStoredOrder(int startPartition, int endPartition) {
    return IntStream.range(startPartition, endPartition)
        .mapToLong(partition -> (long) toStoredPartition(partition) << Integer.SIZE | partition)
        .sorted()
        .mapToInt(key -> (int) key)
        .toArray();
  }

  /** Returns the stored partition of each of Spark's partitions. */
  public int[] listStoredPartitions() {
    return IntStream.range(0, partitionCount).map(this::toStoredPartition).toArray();
  }
}
