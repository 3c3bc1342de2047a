package io.faro.testing.demo;

import ch.qos.logback.classic.Level;
import io.faro.cli.admin.AdminClient;
import io.faro.cli.config.Logging;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.core.runtime.Futures;
import io.faro.testing.harness.TemporaryDirectory;
import io.faro.testing.spark.SparkDriver;
import io.faro.testing.spark.SparkSetup;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.proto.UpgradeStep;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code faro demo} command. */
@Command(
    name = "faro demo",
    mixinStandardHelpOptions = true,
    description =
        "Starts a temporary cluster, runs verified Spark jobs during a rolling restart of every"
            + " server, prints a verdict and cleans up.")
public final class Demo implements Callable<Integer> {
  private static final int SERVER_COUNT = 6;
  private static final long ROW_COUNT = 1_000_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int POLL_INTERVAL_MILLIS = 100;

  private final long startNanos = System.nanoTime();
  private final Set<String> restartedServers = new HashSet<>();

  private Demo() {}

  public static void main(String[] arguments) {
    Logging.configure(Level.WARN);
    System.exit(new CommandLine(new Demo()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    printProgress("Starting " + SERVER_COUNT + " servers and a coordinator");
    try (TemporaryDirectory directory = new TemporaryDirectory();
        LocalCluster cluster =
            LocalCluster.start(
                LocalClusterSpec.builder(directory.getPath().resolve("cluster"))
                    .serverCount(SERVER_COUNT)
                    .build());
        SparkDriver spark = startSpark(cluster, directory.getPath().resolve("spark"))) {
      printProgress("Starting Spark, and running a sort and a skewed join of 1,000,000 rows each");
      submitJobs(spark).get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      int roundCount = runRollingRestart(cluster.getAdminClient(), spark);
      System.out.printf(
          "PASSED: %d of %d servers restarted in place during %d Spark jobs."
              + " No wrong answer, failed task or recomputed map.%n",
          restartedServers.size(), SERVER_COUNT, 2 * roundCount);
      return 0;
    } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
      System.out.println("FAILED: " + Futures.unwrapFailure(e));
      return 1;
    }
  }

  private static SparkDriver startSpark(LocalCluster cluster, Path directory) throws IOException {
    // Without task and stage retries, any failed task or lost map output fails its job.
    SparkSetup setup =
        new SparkSetup(SparkSetup.getBundledSparkHome(4), "local[4,1]")
            .addJvmOptions(List.of("-Xmx2g"))
            .setProperty("spark.stage.maxConsecutiveAttempts", "1")
            .setProperty("spark.sql.shuffle.partitions", "32")
            .addFaroPlugin(cluster.getClientProperties());
    return new SparkDriver(setup, directory);
  }

  /** Repeats the jobs until the restart has ended, and returns how often they ran. */
  private int runRollingRestart(AdminClient admin, SparkDriver spark)
      throws ExecutionException, InterruptedException, TimeoutException {
    printProgress("Both answers are right. Repeating the jobs while every server restarts");
    long restartStartNanos = System.nanoTime();
    CompletableFuture<Void> jobs = submitJobs(spark);
    int roundCount = 1;
    UpgradeStatus upgrade =
        admin.call(
            AdminMethods.START_UPGRADE,
            StartUpgradeRequest.newBuilder()
                .setRequestId(UUID.randomUUID().toString())
                .setWaveSize(1)
                .build());
    while (upgrade.getState() == UpgradeState.UPGRADE_STATE_RUNNING) {
      if (System.nanoTime() - restartStartNanos > TIMEOUT.toNanos()) {
        throw new TimeoutException("the restart waits for: " + upgrade.getWaitingReason());
      }
      if (jobs.isDone()) {
        jobs.get();
        jobs = submitJobs(spark);
        roundCount++;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      upgrade = admin.call(AdminMethods.GET_UPGRADE, Empty.getDefaultInstance());
      printRestartedServers(upgrade);
    }
    jobs.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    if (restartedServers.size() < SERVER_COUNT) {
      throw new IllegalStateException("the restart is incomplete: " + upgrade.getPauseReason());
    }
    return roundCount;
  }

  private void printRestartedServers(UpgradeStatus upgrade) {
    for (UpgradeStep step : upgrade.getStepsList()) {
      if (step.getServerId() != 0
          && step.getState() == StepState.STEP_STATE_DONE
          && restartedServers.add(step.getName())) {
        printProgress(step.getName() + " has flushed, restarted and recovered its data");
      }
    }
  }

  private static CompletableFuture<Void> submitJobs(SparkDriver spark) {
    return CompletableFuture.allOf(submitJob(spark, "SortJob"), submitJob(spark, "SkewedJoinJob"));
  }

  private static CompletableFuture<Void> submitJob(SparkDriver spark, String jobName) {
    return spark
        .submitJob(jobName, ROW_COUNT, Boolean.class)
        .thenAccept(
            correct -> {
              if (!correct) {
                throw new IllegalStateException(jobName + " gave a wrong answer");
              }
            });
  }

  private void printProgress(String message) {
    System.out.printf("[%5.1f s] %s%n", (System.nanoTime() - startNanos) / 1e9, message);
  }
}
