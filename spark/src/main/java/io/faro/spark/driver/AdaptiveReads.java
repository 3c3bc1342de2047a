package io.faro.spark.driver;

import java.util.BitSet;
import org.apache.spark.Partition;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.MapStatus;
import scala.Product;

/**
 * Adaptive execution plans no task for a range of partitions that were empty when their maps
 * finished. Recomputed maps may write to them. The plugin also runs without Spark SQL, so it reads
 * that module's classes by position.
 */
final class AdaptiveReads {
  private static final String EXCHANGE_RDD_CLASS = "org.apache.spark.sql.execution.ShuffledRowRDD";

  private AdaptiveReads() {}

  private static boolean isExchangeRdd(RDD<?> rdd) {
    return rdd.getClass().getName().equals(EXCHANGE_RDD_CLASS);
  }

  /** Throws if {@code reader} skips a partition to which one of {@code statuses} has written. */
  static void checkCoverage(
      RDD<?> reader, ShuffleDependency<?, ?, ?> dependency, MapStatus[] statuses) {
    if (!isExchangeRdd(reader)) {
      return;
    }
    BitSet skippedPartitions = new BitSet();
    skippedPartitions.set(0, dependency.partitioner().numPartitions());
    for (Partition partition : reader.partitions()) {
      if (!(partition instanceof Product fields
          && fields.productElement(1) instanceof Product spec
          && spec.productElement(0) instanceof Integer start)) {
        return;
      }
      switch (spec.productPrefix()) {
        case "CoalescedPartitionSpec" ->
            skippedPartitions.clear(start, (Integer) spec.productElement(1));
        case "PartialReducerPartitionSpec" -> skippedPartitions.clear(start);
        default -> {
          // A read by ranges of maps covers every partition.
          return;
        }
      }
    }
    for (MapStatus status : statuses) {
      if (status != null
          && skippedPartitions.stream().anyMatch(index -> status.getSizeForBlock(index) != 0)) {
        throw new ContentConflictException(
            ("Shuffle %d is nondeterministic: recomputed maps wrote to partitions that adaptive"
                    + " execution has skipped as empty. The result would miss records. Create the"
                    + " Dataset again, or checkpoint the input of the shuffle (%s).")
                .formatted(dependency.shuffleId(), dependency.rdd().getCreationSite()));
      }
    }
  }
}
