package io.faro.testing.bench;

import io.faro.client.ClientStatistics;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobData;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import io.faro.transport.Methods;
import io.faro.transport.proto.ServerLoad;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A skewed shuffle against a uniform one of the same size. */
@Command(
    name = "hot-partition",
    description = {
      "Compares a shuffle in which one partition has 30%% of the bytes with a uniform one.",
      "Each is written, read and flushed at full speed, so the busiest disk decides. The hot"
          + " partition is read in map ranges, as adaptive query execution does."
    })
public final class HotPartitionScenario extends Scenario {
  private static final int TASK_COUNT = 200;
  private static final int TASK_SLOT_COUNT = 32;
  private static final JobSpec.Skew SKEW = new JobSpec.Skew(0, 0.3);

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofSmallProfile(20);

  @Option(
      names = "--size",
      converter = FaroBench.SizeConverter.class,
      description = "Of each shuffle.")
  private Long byteCount = 3_000_000_000L;

  @Override
  protected void runScenario(Report report) throws Exception {
    JobSpec uniformJob =
        JobSpec.ofUniform(seed, TASK_COUNT, TASK_COUNT, byteCount, TASK_SLOT_COUNT);
    double uniformRate = measureRate("uniform", uniformJob, report);
    double skewedRate = measureRate("skewed", uniformJob.withSkew(SKEW), report);
    report.put("throughput_ratio", skewedRate / uniformRate).expectAtLeast(0.7);
  }

  /** Returns the megabytes per second of {@code spec}, on servers that hold nothing else. */
  private double measureRate(String label, JobSpec spec, Report report)
      throws IOException, InterruptedException {
    try (BenchCluster cluster = clusterOptions.openCluster();
        FaroEngine engine =
            FaroEngine.open(cluster.getClientProperties(), new FaroEngine.Topology(1, 4, 4))) {
      List<ServerLoad> earlierLoads = cluster.getServerLoads();
      long startNanos = System.nanoTime();
      ShuffleJob job = engine.registerJob(spec);
      JobRecord record = JobRecord.measureJob(spec, startNanos, job.runStages()).join();
      cluster.callServers(Methods.FLUSH);
      double megabytesPerSecond =
          job.getOutcome().byteCount() * 1e3 / (System.nanoTime() - startNanos);
      report.put("servers", earlierLoads.size());
      report.put(label + "_mb_per_s", megabytesPerSecond);
      report.put(label + "_job_time_s", record.seconds());
      report.put(
          label + "_max_over_mean_server_bytes",
          computeImbalance(earlierLoads, cluster.getServerLoads()));
      report.addJobs(List.of(record));
      if (spec.skew().hotFraction() > 0 && record.failure() == null) {
        measureMapRangeRead(engine, job, new JobData(spec).getLargestPartition(), report);
      }
      return megabytesPerSecond;
    }
  }

  private static double computeImbalance(List<ServerLoad> earlierLoads, List<ServerLoad> loads) {
    LongSummaryStatistics pushedBytes = new LongSummaryStatistics();
    for (int index = 0; index < loads.size(); index++) {
      pushedBytes.accept(
          loads.get(index).getPushedBytes() - earlierLoads.get(index).getPushedBytes());
    }
    return pushedBytes.getMax() / pushedBytes.getAverage();
  }

  private static void measureMapRangeRead(
      FaroEngine engine, ShuffleJob job, int partition, Report report) {
    long earlierFetchedBytes = engine.sumStatistic(ClientStatistics::fetchedBytes);
    long earlierReadBytes = job.getOutcome().byteCount();
    int earlierWrongCount = job.getOutcome().wrongAnswerCount();
    job.readMapRange(partition, TASK_COUNT / 2, TASK_COUNT / 2 + TASK_COUNT / 20).join();
    report.addJobCounts(job.getOutcome().wrongAnswerCount() - earlierWrongCount, 0, 0);
    double fetchedBytes =
        (double) (engine.sumStatistic(ClientStatistics::fetchedBytes) - earlierFetchedBytes);
    report
        .put(
            "map_range_transfer_ratio",
            fetchedBytes / (job.getOutcome().byteCount() - earlierReadBytes))
        .expectAtMost(1.1);
  }
}
