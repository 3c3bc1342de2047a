package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.api.java.JavaRDD;
import org.junit.jupiter.api.Test;

/** The resources of readers in executor processes. */
@ForEachSparkVersion
class ReaderLifeCycleIT {
  private final RemoteSpark spark;

  ReaderLifeCycleIT(int majorVersion, SparkEnvironment environment) throws IOException {
    spark = environment.getSpark(majorVersion);
  }

  @Test
  void endsTaskWhileAnotherThreadReads() {
    spark
        .submitToExecutors(
            (session, context) -> {
              JavaRDD<Integer> keys = shuffle(createIntegers(context, 40_000, 10), 200).keys();
              TaskLog log = TaskLog.attach(context);
              assertThat(keys.pipe("cat").take(1)).hasSize(1);
              // As with pipe, but each task ends while the other thread reads the last records.
              keys.foreachPartition(
                  input -> {
                    AtomicInteger remaining = new AtomicInteger(200);
                    CompletableFuture<?> reader =
                        CompletableFuture.runAsync(
                            () -> input.forEachRemaining(key -> remaining.decrementAndGet()),
                            task -> new Thread(task).start());
                    while (remaining.get() > 0 && !reader.isDone()) {
                      Thread.onSpinWait();
                    }
                    assertThat(remaining.get()).isZero();
                  });
              assertThat(log.getFailures()).isEmpty();
            })
        .join();
  }

  @Test
  void retainsNoIndexOfFinishedReads() {
    spark
        .submitToExecutors(
            (session, context) -> {
              // One task makes 1,500 reads of 60 streams each.
              JavaRDD<Long> ids =
                  session.range(0, 90_000, 1, 60).repartition(1500).javaRDD().coalesce(1);
              long growthBytes =
                  ids.mapPartitions(
                          input -> {
                            long initialBytes = measureLiveHeapBytes();
                            long idCount = 0;
                            for (; input.hasNext(); input.next()) {
                              idCount++;
                            }
                            assertThat(idCount).isEqualTo(90_000);
                            return List.of(measureLiveHeapBytes() - initialBytes).iterator();
                          })
                      .first();
              assertThat(growthBytes).isLessThan(4 << 20);
            })
        .join();
  }

  @Test
  void readsLargeRangeInBatches() {
    spark
        .submitToExecutors(
            (session, context) -> {
              // Adaptive execution makes one read of 30 maps and 10,000 partitions.
              session.conf().set("spark.sql.shuffle.partitions", "10000");
              session.conf().set("spark.sql.adaptive.coalescePartitions.parallelismFirst", "false");
              session.conf().set("spark.sql.adaptive.advisoryPartitionSizeInBytes", "1g");
              JavaRDD<Long> ids = session.range(0, 12_000, 1, 30).hint("rebalance").javaRDD();
              assertThat(ids.getNumPartitions()).isOne();
              assertThat(ids.reduce(Long::sum)).isEqualTo(11_999L * 6_000);
            })
        .join();
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
