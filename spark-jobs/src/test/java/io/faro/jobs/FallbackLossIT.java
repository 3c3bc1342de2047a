package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaPairRDD;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/** Executors lose the files of a shuffle that has fallen back, and only readers notice it. */
@ForEachSparkVersion
class FallbackLossIT {
  private static final int EXECUTOR_COUNT = 3;

  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  FallbackLossIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void survivesAsManyLostExecutorsAsTheStageHasAttempts() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    try (LocalCluster cluster =
        LocalCluster.create(
            LocalClusterSpec.builder(environment.createDirectory()).serverCount(2).build())) {
      Map<String, String> settings = Fallbacks.createSettings(cluster);
      settings.put("spark.master", "local-cluster[" + EXECUTOR_COUNT + ",1,512]");
      settings.put("spark.executor.memory", "512m");
      settings.put("spark.shuffle.io.maxRetries", "0");
      settings.put("spark.stage.maxConsecutiveAttempts", String.valueOf(EXECUTOR_COUNT));
      spark.runApplication(
          settings,
          (session, context) -> {
            JavaPairRDD<Integer, String> directories =
                createIntegers(context, EXECUTOR_COUNT, EXECUTOR_COUNT)
                    .mapToPair(
                        id -> {
                          // Each executor runs one map.
                          gate.pass();
                          File directory =
                              SparkEnv.get().blockManager().diskBlockManager().localDirs()[0];
                          return new Tuple2<>(id, directory.toString());
                        })
                    .partitionBy(new HashPartitioner(1));
            JavaFutureAction<List<String>> firstRun = directories.values().collectAsync();
            gate.awaitArrivals(EXECUTOR_COUNT, firstRun);
            gate.open();
            assertThat(firstRun.get()).doesNotHaveDuplicates();
            for (String directory : firstRun.get()) {
              deleteShuffleFiles(Path.of(directory));
            }
            assertThat(directories.keys().collect()).containsExactly(0, 1, 2);
          });
    }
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
