package io.faro.testing.faults;

import io.faro.core.Durability;
import io.faro.core.Hashing;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.history.Event;
import io.faro.testing.load.Engine;
import io.faro.testing.load.JobOutcome;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.scenario.Report;
import io.faro.testing.spark.SparkOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a fixed number of Spark jobs running, which check every byte. No job may fail, and only one
 * that overlaps the loss of all copies may recompute a map. Thread-safe.
 */
final class SparkLoad implements AutoCloseable {
  private static final int SLOT_COUNT = 16;
  private static final int MAX_TASK_COUNT = 8;
  private static final int MAX_JOB_BYTES = 8 << 20;
  private static final int MAX_IDLE_MILLIS = 8_000;

  private final @Nullable Engine engine;
  private final long seed;
  private final List<CompletableFuture<JobRecord>> runs = new ArrayList<>();
  private boolean closed;

  /** Starts Spark and its jobs, unless {@code concurrentJobCount} is 0. */
  SparkLoad(BenchCluster cluster, SparkOptions options, int concurrentJobCount, long seed)
      throws IOException {
    this.seed = seed;
    this.engine =
        concurrentJobCount == 0
            ? null
            : options.openEngine(
                cluster.getClientProperties(), SLOT_COUNT, cluster.createScratchDirectory());
    for (int index = 0; index < concurrentJobCount; index++) {
      startJob();
    }
  }

  /** Waits for the jobs that have started, and returns their records. */
  List<JobRecord> awaitRunningJobs() {
    List<CompletableFuture<JobRecord>> startedRuns;
    synchronized (this) {
      startedRuns = List.copyOf(runs);
    }
    return startedRuns.stream().map(CompletableFuture::join).toList();
  }

  void addToReport(List<Event> history, Report report) {
    if (engine == null) {
      return;
    }
    List<JobRecord> jobs = new ArrayList<>();
    long excusedMapCount = 0;
    for (JobRecord job : awaitRunningJobs()) {
      JobOutcome outcome = job.outcome();
      if (outcome != null && overlapsLoss(job, history)) {
        excusedMapCount += outcome.recomputedMapCount();
        report.addJobCounts(outcome.wrongAnswerCount(), 0, 0);
      } else {
        jobs.add(job);
      }
    }
    report.addJobs(jobs);
    report.put("spark_jobs", awaitRunningJobs().size());
    report.put("spark_maps_recomputed_after_loss", excusedMapCount);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    awaitRunningJobs();
    if (engine != null) {
      engine.close();
    }
  }

  private synchronized void startJob() {
    if (engine == null || closed) {
      return;
    }
    Random random = new Random(Hashing.combine(seed, runs.size()));
    JobSpec job =
        JobSpec.ofUniform(
                random.nextLong(),
                1 + random.nextInt(MAX_TASK_COUNT),
                1 + random.nextInt(MAX_TASK_COUNT),
                random.nextInt(MAX_JOB_BYTES),
                MAX_TASK_COUNT)
            .withSkew(new JobSpec.Skew(random.nextDouble(1.5), 0))
            .withPacing(
                new JobSpec.Pacing(
                    random.nextInt(MAX_IDLE_MILLIS / 4), random.nextInt(MAX_IDLE_MILLIS), 0))
            .withExtraAttempts(new JobSpec.ExtraAttempts(0.15, 0.15));
    CompletableFuture<JobRecord> run = JobRecord.measureJob(engine, job);
    runs.add(run);
    // After a failure, which may be the driver's exit, further jobs could fail without a pause.
    run.thenAcceptAsync(
        record -> {
          if (record.failure() == null) {
            startJob();
          }
        });
  }

  private static boolean overlapsLoss(JobRecord job, List<Event> history) {
    return history.stream()
        .anyMatch(
            event ->
                event instanceof Event.Fault fault
                    && fault.impact().allowsLoss(Durability.REPLICATED)
                    && job.arrivalEpochMillis() <= fault.lastDamageMillis()
                    && fault.time().startMillis() <= job.computeEndEpochMillis());
  }
}
