package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Fallbacks.getFallbackCount;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.Function2;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/** A recomputed task computes the same sums only if it reads its input in the same order. */
@ForEachSparkVersion
class FallbackOrderIT {
  private static final int MAP_COUNT = 16;

  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  FallbackOrderIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void readsInTheOrderOfTheMaps() throws Exception {
    runWithoutCluster(
        (session, context) -> {
          assertThat(createPairs(context).partitionBy(new HashPartitioner(1)).values().collect())
              .hasSize(MAP_COUNT)
              .isSorted();
          assertThat(getFallbackCount(context)).isPositive();
        });
  }

  @Test
  void aggregatesInTheOrderOfTheMaps() throws Exception {
    runWithoutCluster(
        (session, context) -> {
          // Each executor runs one reducer, which reads that executor's blocks first.
          List<Iterable<Integer>> groups =
              createPairs(context)
                  .flatMapToPair(pair -> List.of(pair, new Tuple2<>(1, pair._2())).iterator())
                  .groupByKey(2)
                  .values()
                  .collect();
          List<Integer> expected = createIntegers(context, MAP_COUNT, 1).collect();
          groups.forEach(group -> assertThat(group).containsExactlyElementsOf(expected));
        });
  }

  @Test
  void readsManyMapsInTheirOrder() throws Exception {
    runWithoutCluster(
        (session, context) -> {
          int mapCount = 2001;
          JavaRDD<Integer> ids = createIntegers(context, 3 * mapCount, mapCount);
          assertThat(Datasets.shuffle(ids, 3).keys().glom().collect())
              .allSatisfy(keys -> assertThat(keys).hasSize(mapCount).isSorted());
        });
  }

  @Test
  void readsBlocksThatExceedTheReorderBuffer() throws Exception {
    runWithoutCluster(
        (session, context) -> {
          // One fetch has all blocks, because they are small when compressed.
          List<Integer> ids =
              createPairs(context)
                  .mapValues(id -> new Tuple2<>(id, new byte[6 << 20]))
                  .partitionBy(new HashPartitioner(1))
                  .map(pair -> pair._2()._1())
                  .collect();
          assertThat(ids).hasSize(MAP_COUNT).isSorted();
        });
  }

  @Test
  void readsRangeOfPartitionsInTheSameOrderAsFromFaro() throws Exception {
    assertSameResultAsFromFaro((session, context) -> readCoalescedIds(session));
  }

  /** The order of a block's records decides the collisions in the reducer's hash table. */
  @Test
  void combinesInTheSameOrderAsFromFaro() throws Exception {
    assertSameResultAsFromFaro(
        (session, context) ->
            createIntegers(context, 5000, 2)
                .mapToPair(id -> new Tuple2<>("key " + id % 3000, id))
                .reduceByKey(Integer::sum, 3)
                .collect()
                .toString());
  }

  private void assertSameResultAsFromFaro(Function2<SparkSession, JavaSparkContext, String> job)
      throws Exception {
    File file = environment.createDirectory().resolve("result").toFile();
    spark.runApplication(
        (session, context) -> Files.writeString(file.toPath(), job.call(session, context)));
    runWithoutCluster(
        (session, context) -> {
          assertThat(job.call(session, context).equals(Files.readString(file.toPath())))
              .as("equal results")
              .isTrue();
          assertThat(getFallbackCount(context)).isPositive();
        });
  }

  private static String readCoalescedIds(SparkSession session) {
    JavaRDD<Long> ids = session.range(0, 200, 1, 4).repartition(functions.col("id")).javaRDD();
    assertThat(ids.getNumPartitions()).isOne();
    return ids.collect().toString();
  }

  private void runWithoutCluster(RemoteSpark.Application application) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.create(
            LocalClusterSpec.builder(environment.createDirectory()).serverCount(2).build())) {
      spark
          .submitToExecutors(
              Fallbacks.createSettings(cluster),
              (session, context) -> {
                // The driver counts as an executor.
                Fallbacks.waitUntil(
                    () -> context.sc().statusTracker().getExecutorInfos().length == 3);
                application.run(session, context);
              })
          .join();
    }
  }

  /** The maps are slow enough to alternate between the two executors. */
  private static JavaPairRDD<Integer, Integer> createPairs(JavaSparkContext context) {
    // The first tasks of an executor take seconds to start.
    createIntegers(context, 2, 2).foreach(id -> {});
    return createIntegers(context, MAP_COUNT, MAP_COUNT)
        .mapToPair(
            id -> {
              Thread.sleep(200);
              return new Tuple2<>(0, id);
            });
  }
}
