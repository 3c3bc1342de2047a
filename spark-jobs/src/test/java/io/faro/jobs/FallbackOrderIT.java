package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Fallbacks.getFallbackCount;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import java.io.IOException;
import java.util.List;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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
  @ExpectedToFail("Spark's reader aggregates blocks as they arrive")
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
