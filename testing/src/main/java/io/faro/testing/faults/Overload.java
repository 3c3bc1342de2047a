package io.faro.testing.faults;

import io.faro.client.ClientOptions;
import io.faro.core.Hashing;
import io.faro.testing.bench.Report;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.FleetSampler;
import io.faro.testing.harness.Polling;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.TransferStatistics;
import io.faro.transport.proto.ServerLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Bursts of jobs that put every server under flow control. Each job checks every byte. */
final class Overload {
  private static final int JOB_COUNT = 8;
  private static final int TASK_COUNT = 4;
  private static final int PARTITION_COUNT = 64;

  /** A burst's bytes before replication, as a multiple of all buffers. */
  private static final int BUFFER_MULTIPLE = 2;

  /** Full servers block the writers before the others fill, so the mean stays well below 1. */
  private static final double MIN_DIRTY_FRACTION = 0.7;

  interface Action {
    void run() throws Exception;
  }

  private final BenchCluster cluster;
  private final List<JobRecord> jobs = new ArrayList<>();

  Overload(BenchCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Starts a burst, runs {@code action} when the buffers are full, and waits for the burst.
   *
   * @param writeBufferSize bounds each attempt's unsaved bytes, and so what a stop redirects
   */
  void runDuringBurst(long seed, String writeBufferSize, Action action) throws Exception {
    long bufferBytes =
        cluster.getServerLoads().stream().mapToLong(ServerLoad::getBufferCapacityBytes).sum();
    long jobBytes = BUFFER_MULTIPLE * bufferBytes / JOB_COUNT;
    Map<String, String> properties = cluster.getClientProperties();
    properties.put(ClientOptions.WRITE_BUFFER_SIZE.key(), writeBufferSize);
    try (FaroEngine engine =
        FaroEngine.open(properties, new FaroEngine.Topology(JOB_COUNT, 2, 2))) {
      List<CompletableFuture<JobRecord>> runs =
          IntStream.range(0, JOB_COUNT)
              .mapToObj(
                  index ->
                      JobSpec.ofUniform(
                          Hashing.combine(seed, index),
                          TASK_COUNT,
                          PARTITION_COUNT,
                          jobBytes,
                          TASK_COUNT))
              .map(job -> JobRecord.measureJob(engine, job))
              .toList();
      Polling.waitUntil(
          "full buffers",
          ClusterControl.TIMEOUT,
          () -> getMeanDirtyFraction() >= MIN_DIRTY_FRACTION);
      action.run();
      runs.forEach(run -> jobs.add(run.join()));
    }
  }

  void addToReport(Report report) {
    report.addJobs(jobs);
    TransferStatistics.mergeAll(jobs)
        .ifPresent(
            statistics ->
                report
                    .put("overload_max_write_redirect_s", statistics.maxWriteRedirectSeconds())
                    .requireAtMost(Report.PROMISED_REDIRECT_SECONDS));
  }

  private double getMeanDirtyFraction() {
    return cluster.getServerLoads().stream()
        .mapToDouble(FleetSampler::computeDirtyFraction)
        .average()
        .orElseThrow();
  }
}
