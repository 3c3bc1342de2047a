package io.faro.jobs;

import static io.faro.jobs.Datasets.assertComplete;
import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static io.faro.jobs.Fallbacks.getFallbackCount;
import static io.faro.jobs.Fallbacks.waitUntil;
import static io.faro.jobs.Fallbacks.waitUntilShuffleFallsBack;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.testing.harness.Nodes;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.Test;

/** One application with dynamic allocation, whose cluster is down, starts, and crashes. */
@ForEachSparkVersion
class AbsentClusterIT {
  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  AbsentClusterIT(int majorVersion, SparkEnvironment environment) throws Exception {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void fallsBackWhileTheClusterIsDown() throws Exception {
    Gate startGate = new Gate(environment.createDirectory());
    Gate crashGate = new Gate(environment.createDirectory());
    try (LocalCluster cluster =
        LocalCluster.create(
            LocalClusterSpec.builder(environment.createDirectory()).serverCount(2).build())) {
      Map<String, String> settings = Fallbacks.createSettings(cluster);
      // As in cluster deploy mode, only the driver's working directory has the credential.
      Files.copy(
          cluster.getDirectory().getClientCredentialFile(),
          spark.getLogFile().resolveSibling("client.credential"),
          StandardCopyOption.REPLACE_EXISTING);
      settings.put("spark.faro.credential-file", "client.credential");
      settings.put("spark.dynamicAllocation.enabled", "true");
      settings.put("spark.dynamicAllocation.initialExecutors", "1");
      settings.put("spark.dynamicAllocation.maxExecutors", "1");
      settings.put("spark.dynamicAllocation.executorIdleTimeout", "3s");
      CompletableFuture<?> job =
          spark.submitToExecutors(
              settings,
              (session, context) -> {
                JavaPairRDD<Integer, String> builtIn = shuffle(createIntegers(context, 900, 3), 2);
                assertComplete(builtIn, 900);
                assertThat(getFallbackCount(context)).isOne();
                assertThat(session.range(1000).groupBy("id").count().count()).isEqualTo(1000);
                checkExecutorLoss(context, builtIn);

                startGate.pass();
                waitUntilShuffleFallsBack(context, false);
                JavaPairRDD<Integer, String> inFaro = shuffle(createIntegers(context, 900, 3), 2);
                assertThat(inFaro.join(builtIn).count()).isEqualTo(900);
                checkExecutorRelease(context, inFaro);

                // The driver has not noticed the crash when it starts the next shuffle.
                long fallbackCount = getFallbackCount(context);
                crashGate.pass();
                assertComplete(shuffle(createIntegers(context, 900, 3), 2), 900);
                assertThat(getFallbackCount(context)).isEqualTo(fallbackCount + 1);
              });
      startGate.awaitArrivals(1, job);
      cluster.startNodes();
      startGate.open();
      crashGate.awaitArrivals(1, job);
      cluster.getServers().forEach(Nodes::killAndHold);
      cluster.getCoordinators().forEach(Nodes::killAndHold);
      crashGate.open();
      job.join();
    }
    assertThat(Files.readString(spark.getLogFile()))
        .contains("Shuffle 0 falls back to Spark's built-in shuffle");
  }

  /** An idle executor is kept for its shuffle files, and its crash causes no fetch failure. */
  private static void checkExecutorLoss(
      JavaSparkContext context, JavaPairRDD<Integer, String> builtIn) throws Exception {
    TaskLog log = TaskLog.attach(context);
    // Longer than the idle timeout.
    Thread.sleep(4000);
    assertComplete(builtIn, 900);
    assertThat(log.getSuccessfulMapIndexes()).isEmpty();

    createIntegers(context, 1, 1)
        .foreach(
            key -> {
              if (TaskContext.get().attemptNumber() == 0) {
                Runtime.getRuntime().halt(1);
              }
            });
    assertComplete(builtIn, 900);
    assertThat(log.getSuccessfulMapIndexes()).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(log.getFailures()).singleElement().asString().contains("ExecutorLostFailure");
  }

  /** Without built-in shuffles the executor is removed, and a shuffle in Faro outlives it. */
  private static void checkExecutorRelease(
      JavaSparkContext context, JavaPairRDD<Integer, String> inFaro) throws Exception {
    int faroShuffleId = context.sc().newShuffleId() - 1;
    for (int shuffleId = 0; shuffleId < faroShuffleId; shuffleId++) {
      context.sc().cleaner().get().doCleanupShuffle(shuffleId, true);
    }
    // The driver counts as an executor.
    waitUntil(() -> context.sc().statusTracker().getExecutorInfos().length == 1);
    TaskLog log = TaskLog.attach(context);
    assertComplete(inFaro, 900);
    assertThat(log.getSuccessfulMapIndexes()).isEmpty();
  }
}
