package io.faro.testing.bench;

import io.faro.cli.local.LocalNode;
import io.faro.client.ClientOptions;
import io.faro.core.Durability;
import io.faro.core.Hashing;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.StartUpgradeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Times the reads of the only copy while its server restarts with a full cache. */
@Command(
    name = "handover",
    description = {
      "Restarts one server with a full cache, while a read of the only copy starts every 10 ms.",
      "With --restart-delay 1ms, the two processes do not overlap."
    })
public final class HandoverScenario extends Scenario {
  private static final double FILLED_FRACTION = 0.9;
  private static final long MAX_FILL_JOB_BYTES = 1 << 30;
  private static final int PROBE_TASK_COUNT = 4;
  private static final Duration READ_INTERVAL = Duration.ofMillis(10);
  private static final Duration STEADY_DURATION = Duration.ofSeconds(5);
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(5);

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofUnthrottled(1, "2g");

  @Override
  protected void runScenario(Report report) throws Exception {
    try (BenchCluster cluster = clusterOptions.openCluster();
        FaroEngine engine = openEngine(cluster)) {
      LocalNode server = cluster.getLocalCluster().getServers().get(0);
      List<ShuffleJob> fillJobs = fillCache(engine, cluster.getLoad(server));
      ShuffleJob probe =
          engine.registerJob(
              JobSpec.ofUniform(seed, PROBE_TASK_COUNT, PROBE_TASK_COUNT, 200_000, 4));
      probe.writeMaps().join();
      report.put("cached_gb", cluster.getLoad(server).getBufferUsedBytes() / 1e9);

      measureReads(probe, () -> true);
      report.put("max_read_before_s", measureReads(probe, () -> true));
      cluster.callAdmin(
          AdminMethods.START_UPGRADE,
          StartUpgradeRequest.newBuilder().setRequestId("handover").build());
      BooleanSupplier restarted = () -> server.getStartCount() > 1 && server.isReady();
      report.put("max_read_s", measureReads(probe, restarted)).expectAtMost(0.2);
      report.put("wrong_probe_reads", probe.getOutcome().wrongAnswerCount()).requireAtMost(0);

      report.addJobs(fillJobs.stream().map(job -> job.measureRead().join()).toList());
      report.put("disk_read_mb", cluster.getLoad(server).getDiskReadBytes() / 1e6);
    }
  }

  private static FaroEngine openEngine(BenchCluster cluster) {
    Map<String, String> properties = cluster.getClientProperties();
    properties.put(ClientOptions.DURABILITY.key(), Durability.DISK.name());
    return FaroEngine.open(properties, new FaroEngine.Topology(1, 4, 4));
  }

  private List<ShuffleJob> fillCache(FaroEngine engine, ServerLoad load) {
    List<ShuffleJob> jobs = new ArrayList<>();
    long remainingBytes = (long) (FILLED_FRACTION * load.getBufferCapacityBytes());
    for (; remainingBytes > 0; remainingBytes -= MAX_FILL_JOB_BYTES) {
      long byteCount = Math.min(remainingBytes, MAX_FILL_JOB_BYTES);
      ShuffleJob job =
          engine.registerJob(
              JobSpec.ofUniform(Hashing.combine(seed, jobs.size()), 16, 64, byteCount, 8));
      job.writeMaps().join();
      jobs.add(job);
    }
    return jobs;
  }

  /**
   * Starts reads until {@link #STEADY_DURATION} after {@code condition} holds, and returns the
   * longest in seconds. A failed read throws.
   */
  private static double measureReads(ShuffleJob probe, BooleanSupplier condition)
      throws InterruptedException, TimeoutException {
    List<CompletableFuture<Long>> durations = new ArrayList<>();
    long firstNanos = System.nanoTime();
    for (long conditionNanos = firstNanos;
        System.nanoTime() - conditionNanos < STEADY_DURATION.toNanos(); ) {
      long startNanos = System.nanoTime();
      if (startNanos - firstNanos > RESTART_TIMEOUT.toNanos()) {
        throw new TimeoutException("the server has not restarted within " + RESTART_TIMEOUT);
      }
      conditionNanos = condition.getAsBoolean() ? conditionNanos : startNanos;
      durations.add(
          probe
              .readMapRange(durations.size() % PROBE_TASK_COUNT, 0, PROBE_TASK_COUNT)
              .thenApply(ignored -> System.nanoTime() - startNanos));
      Thread.sleep(READ_INTERVAL.toMillis());
    }
    return durations.stream().mapToLong(CompletableFuture::join).max().orElseThrow() / 1e9;
  }
}
