package io.faro.jobs;

import static io.faro.jobs.Datasets.assertComplete;
import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.rdd.ShuffledRDD;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.util.TaskCompletionListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Tuple2;
import scala.math.Ordering$;

@ForEachSparkVersion
class RddShuffleIT {
  private final RemoteSpark spark;

  RddShuffleIT(int majorVersion, SparkEnvironment environment) throws IOException {
    spark = environment.getSpark(majorVersion);
  }

  @ParameterizedTest
  @CsvSource({
    RemoteSpark.KRYO + ", spark.io.compression.codec, lz4",
    RemoteSpark.JAVA + ", spark.io.compression.codec, lz4",
    RemoteSpark.KRYO + ", spark.io.compression.codec, zstd",
    RemoteSpark.JAVA + ", spark.io.compression.codec, snappy",
    RemoteSpark.KRYO + ", spark.io.compression.codec, lzf",
    RemoteSpark.KRYO + ", spark.shuffle.compress, false",
    RemoteSpark.KRYO + ", spark.io.encryption.enabled, true",
    RemoteSpark.JAVA + ", spark.io.encryption.enabled, true",
    RemoteSpark.KRYO + ", spark.faro.durability, disk",
  })
  void deliversEveryRecordOnce(String serializer, String key, String value) {
    spark.runApplication(
        Map.of("spark.serializer", serializer, key, value),
        // Each map fills its buffer several times.
        (session, context) ->
            assertComplete(shuffle(createIntegers(context, 90_000, 3), 5), 90_000));
  }

  @Test
  void handlesEmptyMapsAndPartitions() {
    spark.runApplication(
        Map.of("spark.shuffle.minNumPartitionsToHighlyCompress", "10"),
        (session, context) -> {
          assertComplete(shuffle(createIntegers(context, 0, 3), 3), 0);
          assertComplete(shuffle(createIntegers(context, 5, 9), 40), 5);
          assertComplete(shuffle(context.emptyRDD(), 3), 0);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {RemoteSpark.KRYO, RemoteSpark.JAVA})
  void combinesAndSortsWithLittleMemory(String serializer) {
    spark.runApplication(
        Map.of(
            "spark.serializer", serializer,
            "spark.testing.reservedMemory", "0",
            "spark.testing.memory", "3000000",
            "spark.shuffle.spill.initialMemoryThreshold", "100000"),
        (session, context) -> {
          int keyCount = 15_000;
          JavaPairRDD<Integer, Long> pairs =
              createIntegers(context, 3 * keyCount, 2)
                  .mapToPair(value -> new Tuple2<>(value % keyCount, (long) value));
          List<Tuple2<Integer, Long>> sums =
              IntStream.range(0, keyCount)
                  .mapToObj(key -> new Tuple2<>(key, 3L * key + 3L * keyCount))
                  .toList();
          TaskLog log = TaskLog.attach(context);

          assertThat(pairs.reduceByKey(Long::sum, 3).sortByKey().collect()).isEqualTo(sums);
          assertThat(pairs.groupByKey(3).mapValues(RddShuffleIT::sumValues).sortByKey().collect())
              .isEqualTo(sums);
          JavaPairRDD<Integer, Long> combinedAndSorted = pairs.reduceByKey(Long::sum, 1);
          @SuppressWarnings("unchecked")
          var rdd = (ShuffledRDD<Integer, ?, ?>) (Object) combinedAndSorted.rdd();
          rdd.setKeyOrdering(
              Ordering$.MODULE$.comparatorToOrdering(Comparator.<Integer>naturalOrder()));
          assertThat(combinedAndSorted.collect()).isEqualTo(sums);
          // More serialization streams than fit into the task's memory.
          assertThat(
                  pairs
                      .partitionBy(new HashPartitioner(600))
                      .coalesce(2)
                      .values()
                      .reduce(Long::sum))
              .isEqualTo(sums.stream().mapToLong(Tuple2::_2).sum());
          assertThat(log.getTasks()).anyMatch(task -> task.taskMetrics().diskBytesSpilled() > 0);
        });
  }

  private static long sumValues(Iterable<Long> values) {
    long sum = 0;
    for (long value : values) {
      sum += value;
    }
    return sum;
  }

  @ParameterizedTest
  @ValueSource(strings = {RemoteSpark.KRYO, RemoteSpark.JAVA})
  void deliversRecordOf300Megabytes(String serializer) {
    spark.runApplication(
        Map.of("spark.serializer", serializer),
        (session, context) ->
            assertThat(
                    createIntegers(context, 6, 2)
                        .mapToPair(key -> new Tuple2<>(key, createBytes(key)))
                        .partitionBy(new HashPartitioner(2))
                        .filter(record -> Arrays.equals(record._2(), createBytes(record._1())))
                        .keys()
                        .collect())
                .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5));
  }

  private static byte[] createBytes(int key) {
    byte[] bytes = new byte[key == 1 ? 300_000_000 : 1000];
    new SplittableRandom(key).nextBytes(bytes);
    return bytes;
  }

  @Test
  void ignoresAttemptsThatFailBeforeOrAfterTheirCommit() {
    spark.runApplication(
        Map.of("spark.serializer", RemoteSpark.KRYO, "spark.faro.write.buffer-size", "1m"),
        (session, context) -> {
          TaskLog log = TaskLog.attach(context);
          JavaRDD<Integer> integers =
              createIntegers(context, 120_000, 2)
                  .map(
                      key -> {
                        TaskContext task = TaskContext.get();
                        if (key % 60_000 == 59_000 && task.attemptNumber() == 0) {
                          throw new IllegalStateException("planned failure before the commit");
                        }
                        if (key % 60_000 == 0 && task.attemptNumber() == 1) {
                          task.addTaskCompletionListener(
                              (TaskCompletionListener)
                                  ignored -> {
                                    throw new IllegalStateException("planned failure after it");
                                  });
                        }
                        return task.attemptNumber() < 2 ? key + 1 : key;
                      });
          assertComplete(shuffle(integers, 3), 120_000);
          assertThat(log.getFailures()).hasSize(4).allMatch(text -> text.contains("planned"));
        });
  }

  @Test
  void reportsEqualWriteAndReadMetrics() {
    spark.runApplication(
        (session, context) -> {
          TaskLog log = TaskLog.attach(context);
          assertComplete(shuffle(createIntegers(context, 1000, 3), 4), 1000);
          long[] totals = new long[5];
          for (SparkListenerTaskEnd task : log.getTasks()) {
            TaskMetrics metrics = task.taskMetrics();
            totals[0] += metrics.shuffleWriteMetrics().recordsWritten();
            totals[1] += metrics.shuffleReadMetrics().recordsRead();
            totals[2] += metrics.shuffleReadMetrics().remoteBlocksFetched();
            totals[3] += metrics.shuffleWriteMetrics().bytesWritten();
            totals[4] += metrics.shuffleReadMetrics().remoteBytesRead();
          }
          assertThat(totals).startsWith(1000, 1000, 12);
          assertThat(totals[4]).isPositive().isEqualTo(totals[3]);
        });
  }

  @Test
  void releasesReaderThatStopsEarly() {
    spark.runApplication(
        (session, context) -> {
          JavaPairRDD<Integer, String> shuffled = shuffle(createIntegers(context, 50_000, 2), 2);
          assertThat(shuffled.take(1)).hasSize(1);
          assertComplete(shuffled, 50_000);
        });
  }
}
