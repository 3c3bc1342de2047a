package io.faro.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/** Inputs whose shuffled form is easy to verify. */
final class Datasets {
  private Datasets() {}

  /** Returns the integers from 0 to {@code count}, in {@code mapCount} consecutive ranges. */
  static JavaRDD<Integer> createIntegers(JavaSparkContext context, int count, int mapCount) {
    return context
        .parallelize(List.of(), mapCount)
        .mapPartitions(ignored -> iterateRange(TaskContext.getPartitionId(), count, mapCount));
  }

  private static Iterator<Integer> iterateRange(long mapIndex, int count, int mapCount) {
    return IntStream.range(
            (int) (mapIndex * count / mapCount), (int) ((mapIndex + 1) * count / mapCount))
        .iterator();
  }

  /** Shuffles each integer with a value that is derived from it. */
  static JavaPairRDD<Integer, String> shuffle(JavaRDD<Integer> integers, int partitionCount) {
    return integers
        .mapToPair(key -> new Tuple2<>(key, createValue(key)))
        .partitionBy(new HashPartitioner(partitionCount));
  }

  static String createValue(int key) {
    return Integer.toHexString(key * 0x9E3779B1).repeat(key % 20);
  }

  /** Asserts that {@code shuffled} holds each integer below {@code count} once, with its value. */
  static void assertComplete(JavaPairRDD<Integer, String> shuffled, int count) {
    int partitionCount = shuffled.getNumPartitions();
    int[] keys =
        shuffled
            .map(
                record ->
                    record._2().equals(createValue(record._1()))
                            && record._1() % partitionCount == TaskContext.getPartitionId()
                        ? record._1()
                        : -1)
            .collect()
            .stream()
            .mapToInt(Integer::intValue)
            .sorted()
            .toArray();
    assertThat(keys).hasSize(count);
    assertThat(IntStream.range(0, count).filter(index -> keys[index] != index).count()).isZero();
  }
}
