package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import scala.Tuple2;

/** Executors lose the files of a shuffle that has fallen back, and only readers notice it. */
@ForEachSparkVersion
class FallbackLossIT {
  private static final int ATTEMPT_COUNT = 3;

  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  FallbackLossIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void survivesAsManyLostExecutorsAsTheStageHasAttempts() throws Exception {
    readAfterLosingAllFiles(ATTEMPT_COUNT, 1, true);
  }

  @Test
  @ExpectedToFail("without the digest, only one input runs again before the extra attempt")
  void survivesMoreLostExecutorsInTwoInputsWithoutTheDigest() throws Exception {
    readAfterLosingAllFiles(ATTEMPT_COUNT + 1, 2, false);
  }

  private void readAfterLosingAllFiles(int executorCount, int inputCount, boolean digestEnabled)
      throws Exception {
    List<Gate> gates = new ArrayList<>();
    for (int index = 0; index < inputCount; index++) {
      gates.add(new Gate(environment.createDirectory()));
    }
    try (LocalCluster cluster =
        LocalCluster.create(
            LocalClusterSpec.builder(environment.createDirectory()).serverCount(2).build())) {
      Map<String, String> settings = Fallbacks.createSettings(cluster);
      settings.put("spark.faro.digest", String.valueOf(digestEnabled));
      settings.put("spark.master", "local-cluster[" + executorCount + ",1,512]");
      settings.put("spark.executor.memory", "512m");
      settings.put("spark.shuffle.io.maxRetries", "0");
      settings.put("spark.stage.maxConsecutiveAttempts", String.valueOf(ATTEMPT_COUNT));
      spark.runApplication(
          settings,
          (session, context) -> {
            JavaRDD<Integer> ids = context.emptyRDD();
            for (Gate gate : gates) {
              ids = ids.union(createLostShuffle(context, executorCount, gate));
            }
            assertThat(ids.coalesce(1).collect())
                .isEqualTo(
                    IntStream.range(0, inputCount * executorCount)
                        .mapToObj(index -> index % executorCount)
                        .toList());
          });
    }
  }

  /** Runs one map on each executor, and deletes the shuffle files of all executors. */
  private static JavaRDD<Integer> createLostShuffle(
      JavaSparkContext context, int executorCount, Gate gate) throws Exception {
    JavaPairRDD<Integer, String> directories =
        createIntegers(context, executorCount, executorCount)
            .mapToPair(
                id -> {
                  gate.pass();
                  File directory = SparkEnv.get().blockManager().diskBlockManager().localDirs()[0];
                  return new Tuple2<>(id, directory.toString());
                })
            .partitionBy(new HashPartitioner(1));
    JavaFutureAction<List<String>> firstRun = directories.values().collectAsync();
    gate.awaitArrivals(executorCount, firstRun);
    gate.open();
    assertThat(firstRun.get()).doesNotHaveDuplicates();
    for (String directory : firstRun.get()) {
      deleteShuffleFiles(Path.of(directory));
    }
    return directories.keys();
  }

  private static void deleteShuffleFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file :
          paths.filter(path -> path.getFileName().toString().startsWith("shuffle_")).toList()) {
        Files.delete(file);
      }
    }
  }
}
