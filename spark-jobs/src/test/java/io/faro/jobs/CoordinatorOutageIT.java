package io.faro.jobs;

import static io.faro.jobs.Datasets.assertComplete;
import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static io.faro.jobs.Fallbacks.getFallbackCount;
import static io.faro.jobs.RandomData.ID_COUNT;
import static io.faro.jobs.RandomData.assertAllIds;
import static io.faro.jobs.RandomData.assertGroupSizes;
import static io.faro.jobs.RandomData.joinGroupSizes;
import static io.faro.jobs.RandomData.partitionRandomly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.testing.harness.Nodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.Test;

/** An application whose coordinator stops, and whose servers stop later. */
@ForEachSparkVersion
class CoordinatorOutageIT {
  /** Longer than the renewal interval of 1 s and the allowed delay of 5 s. */
  private static final long OUTAGE_MILLIS = 9000;

  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  CoordinatorOutageIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void fallsBackOnlyWithoutServersAndKeepsComparingContent() throws Exception {
    Gate coordinatorGate = new Gate(environment.createDirectory());
    Gate serverGate = new Gate(environment.createDirectory());
    try (LocalCluster cluster =
        LocalCluster.start(
            LocalClusterSpec.builder(environment.createDirectory()).serverCount(2).build())) {
      Map<String, String> settings = Fallbacks.createSettings(cluster);
      settings.put("spark.faro.read.timeout", "2s");
      settings.put("spark.faro.write.timeout", "8s");
      CompletableFuture<?> job =
          spark.submitApplication(
              settings,
              (session, context) -> {
                Fallbacks.waitUntilShuffleFallsBack(context, false);
                long fallbackCount = getFallbackCount(context);
                coordinatorGate.pass();
                Thread.sleep(OUTAGE_MILLIS);
                JavaPairRDD<Integer, String> inFaro =
                    shuffle(createIntegers(context, ID_COUNT, 2), 4);
                assertComplete(inFaro, ID_COUNT);
                assertThat(getFallbackCount(context)).isEqualTo(fallbackCount);

                // The iterator's later partitions come from the built-in shuffle.
                Iterator<Integer> iterator = inFaro.keys().toLocalIterator();
                List<Integer> ids = new ArrayList<>(List.of(iterator.next()));
                serverGate.pass();
                iterator.forEachRemaining(ids::add);
                assertAllIds(ids);
                assertThat(getFallbackCount(context)).isEqualTo(fallbackCount + 1);

                checkRecomputationInBuiltInShuffle(context);
              });
      coordinatorGate.awaitArrivals(1, job);
      cluster.getCoordinators().forEach(Nodes::killAndHold);
      coordinatorGate.open();
      serverGate.awaitArrivals(1, job);
      cluster.getServers().forEach(Nodes::killAndHold);
      serverGate.open();
      job.join();
    }
  }

  /** The outage outlasts the lease, and a server crashes during it. */
  @Test
  void nondeterministicJobsRunWithoutCoordinatorsAndFallback() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    Gate serverGate = new Gate(environment.createDirectory());
    try (LocalCluster cluster =
        LocalCluster.start(
            LocalClusterSpec.builder(environment.createDirectory())
                .serverCount(3)
                .coordinatorOption("lease-timeout", "8s")
                .build())) {
      Map<String, String> settings = Fallbacks.createSettings(cluster);
      settings.put("spark.faro.fallback", "false");
      CompletableFuture<?> job =
          spark.submitApplication(
              settings,
              (session, context) -> {
                TaskLog log = TaskLog.attach(context);
                Iterator<Integer> iterator =
                    partitionRandomly(createIntegers(context, ID_COUNT, 2)).toLocalIterator();
                List<Integer> ids = new ArrayList<>(List.of(iterator.next()));
                gate.pass();
                Thread.sleep(OUTAGE_MILLIS);
                assertComplete(shuffle(createIntegers(context, ID_COUNT, 2), 4), ID_COUNT);
                serverGate.pass();
                iterator.forEachRemaining(ids::add);
                assertAllIds(ids);
                assertGroupSizes(joinGroupSizes(session, ID_COUNT).collectAsList());
                assertThat(log.getFailures()).isEmpty();
              });
      gate.awaitArrivals(1, job);
      cluster.getCoordinators().forEach(Nodes::killAndHold);
      gate.open();
      serverGate.awaitArrivals(1, job);
      Nodes.killAndHold(cluster.getServers().get(0));
      serverGate.open();
      job.join();
    }
  }

  private static void checkRecomputationInBuiltInShuffle(JavaSparkContext context) {
    JavaRDD<Integer> random = partitionRandomly(createIntegers(context, ID_COUNT, 2));
    Iterator<Integer> randomIds = random.toLocalIterator();
    randomIds.next();
    Iterator<Integer> fixedIds =
        shuffle(createIntegers(context, ID_COUNT, 2), 4).keys().toLocalIterator();
    List<Integer> ids = new ArrayList<>(List.of(fixedIds.next()));
    // What the scheduler does when it loses an executor.
    ((MapOutputTrackerMaster) context.env().mapOutputTracker()).removeOutputsOnExecutor("driver");

    fixedIds.forEachRemaining(ids::add);
    assertAllIds(ids);
    assertThatThrownBy(() -> randomIds.forEachRemaining(id -> {}))
        .hasMessageContaining("is nondeterministic");
    assertThatThrownBy(random::collect).hasMessageContaining("is nondeterministic");
    assertAllIds(partitionRandomly(createIntegers(context, ID_COUNT, 2)).collect());
  }
}
