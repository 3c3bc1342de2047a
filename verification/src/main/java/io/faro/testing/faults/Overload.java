package io.faro.testing.faults;

import io.faro.cli.local.LocalNode;
import io.faro.client.ClientOptions;
import io.faro.core.Hashing;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.FleetSampler;
import io.faro.testing.harness.Polling;
import io.faro.testing.history.AcknowledgementTap;
import io.faro.testing.history.MemoryLoss;
import io.faro.testing.history.PushedBlock;
import io.faro.testing.history.StopEffect;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.TransferStatistics;
import io.faro.testing.scenario.Report;
import io.faro.transport.proto.ServerLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bursts of jobs that put every server under flow control. Each job checks every byte. */
final class Overload {
  private static final Logger LOG = LoggerFactory.getLogger(Overload.class);
  private static final int PARTITION_COUNT = 64;

  /** With an uneven placement, one full server can keep the mean low for a whole burst. */
  private static final int MAX_BURST_COUNT = 3;

  /** Full servers block the writers before the others fill, so the mean stays well below 1. */
  static final double MIN_DIRTY_FRACTION = 0.7;

  /**
   * One job for each application, whose map tasks all run at once.
   *
   * @param bufferMultiple the bytes before replication, as a multiple of all buffers
   * @param stopDelay the time from a mean of {@code minDirtyFraction} to the stop
   */
  record Burst(
      FaroEngine.Topology topology,
      int taskCount,
      int bufferMultiple,
      double minDirtyFraction,
      Duration stopDelay,
      Map<String, String> clientOptions) {
    /** {@code writeBufferSize} bounds each attempt's unsaved bytes. */
    static Burst ofWriteBufferSize(String writeBufferSize) {
      return new Burst(
          new FaroEngine.Topology(8, 2, 2),
          4,
          2,
          MIN_DIRTY_FRACTION,
          Duration.ZERO,
          Map.of(ClientOptions.WRITE_BUFFER_SIZE.key(), writeBufferSize));
    }
  }

  interface Action {
    void run() throws Exception;
  }

  private final BenchCluster cluster;
  private final List<JobRecord> jobs = new ArrayList<>();
  private final List<StopEffect> effects = new ArrayList<>();
  private long unsavedBlockCount;
  private int explainedLossCount;

  Overload(BenchCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Starts a burst, runs {@code outage} when the buffers are full, and waits for the burst.
   *
   * @param outage stops {@code servers} at once, and returns when it has let them resume
   */
  void runDuringBurst(long seed, Burst burst, List<LocalNode> servers, Action outage)
      throws Exception {
    runDuringBurst(seed, burst, servers, outage, /* crashesSeveralDomains= */ false);
  }

  /** With {@code crashesSeveralDomains}, a job may fail if {@link MemoryLoss} explains that. */
  void runDuringBurst(
      long seed, Burst burst, List<LocalNode> servers, Action outage, boolean crashesSeveralDomains)
      throws Exception {
    for (int index = 0; index < MAX_BURST_COUNT; index++) {
      if (tryRunDuringBurst(seed, burst, servers, outage, crashesSeveralDomains)) {
        return;
      }
      LOG.warn("A burst ended before the mean dirty fraction reached {}", burst.minDirtyFraction());
    }
    throw new IllegalStateException(MAX_BURST_COUNT + " bursts ended without filling the buffers");
  }

  /** Returns false, without running {@code outage}, if the burst ends before the buffers fill. */
  private boolean tryRunDuringBurst(
      long seed, Burst burst, List<LocalNode> servers, Action outage, boolean crashesSeveralDomains)
      throws Exception {
    Set<Integer> serverIds = servers.stream().map(cluster::getServerId).collect(Collectors.toSet());
    Map<String, String> properties = cluster.getClientProperties();
    properties.putAll(burst.clientOptions());
    AtomicReference<AcknowledgementTap> tap = new AtomicReference<>();
    try (FaroEngine engine =
        FaroEngine.open(
            properties,
            burst.topology(),
            network -> {
              tap.set(new AcknowledgementTap(network, System::nanoTime));
              return tap.get();
            })) {
      long startNanos = System.nanoTime();
      List<CompletableFuture<JobRecord>> runs = startJobs(engine, seed, burst);
      CompletableFuture<Void> allRuns =
          CompletableFuture.allOf(runs.toArray(CompletableFuture<?>[]::new));
      Polling.waitUntil(
          "full buffers or the end of the burst",
          ClusterControl.TIMEOUT,
          () -> allRuns.isDone() || getMeanDirtyFraction() >= burst.minDirtyFraction());
      if (allRuns.isDone()) {
        runs.forEach(run -> jobs.add(run.join()));
        return false;
      }
      Thread.sleep(burst.stopDelay().toMillis());
      long stopNanos = System.nanoTime();
      outage.run();
      long returnNanos = System.nanoTime();
      List<JobRecord> burstJobs = runs.stream().map(CompletableFuture::join).toList();
      AcknowledgementTap wire = Objects.requireNonNull(tap.get());
      List<PushedBlock> blocks = wire.listPushedBlocks();
      unsavedBlockCount += blocks.stream().filter(block -> block.savedNanos().isEmpty()).count();
      StopEffect effect =
          StopEffect.measureStop(blocks, serverIds, stopNanos, returnNanos, System.nanoTime());
      LOG.info(
          "Stop of {} after {} ms for {} ms: {}; the clients report a redirect of {} s",
          servers,
          (stopNanos - startNanos) / 1_000_000,
          (returnNanos - stopNanos) / 1_000_000,
          effect,
          TransferStatistics.mergeAll(burstJobs)
              .map(TransferStatistics::maxWriteRedirectSeconds)
              .orElse(Double.NaN));
      for (JobRecord job : burstJobs) {
        String failure = job.failure();
        if (crashesSeveralDomains
            && failure != null
            && MemoryLoss.explainsFailure(failure, serverIds, wire::getAcknowledgements)) {
          explainedLossCount++;
        } else {
          jobs.add(job);
        }
      }
      effects.add(effect);
      return true;
    }
  }

  /** Returns one figure of each burst so far. */
  List<Double> listFigures(ToDoubleFunction<StopEffect> figure) {
    return effects.stream().mapToDouble(figure).boxed().toList();
  }

  void addToReport(Report report) {
    report.addJobs(jobs);
    TransferStatistics.mergeAll(jobs)
        .ifPresent(
            statistics ->
                report
                    .put("overload_max_write_redirect_s", statistics.maxWriteRedirectSeconds())
                    .requireAtMost(Report.PROMISED_REDIRECT_SECONDS));
    if (!effects.isEmpty()) {
      report.put("overload_jobs_with_explained_loss", explainedLossCount);
      report.put("overload_unsaved_blocks", unsavedBlockCount).requireAtMost(0);
      report
          .put("overload_max_wire_redirect_s", findMaximum(StopEffect::redirectSeconds))
          .requireAtMost(Report.PROMISED_REDIRECT_SECONDS);
      report
          .put("overload_max_application_stall_s", findMaximum(StopEffect::applicationStallSeconds))
          .requireAtMost(Report.PROMISED_REDIRECT_SECONDS);
      report.put("overload_max_attempt_stall_s", findMaximum(StopEffect::attemptStallSeconds));
      report.put("overload_max_backlog_s", findMaximum(StopEffect::backlogSeconds));
    }
  }

  private List<CompletableFuture<JobRecord>> startJobs(FaroEngine engine, long seed, Burst burst) {
    long bufferBytes =
        cluster.getServerLoads().stream().mapToLong(ServerLoad::getBufferCapacityBytes).sum();
    int jobCount = burst.topology().applicationCount();
    long jobBytes = burst.bufferMultiple() * bufferBytes / jobCount;
    return IntStream.range(0, jobCount)
        .mapToObj(
            index ->
                JobSpec.ofUniform(
                    Hashing.combine(seed, index),
                    burst.taskCount(),
                    PARTITION_COUNT,
                    jobBytes,
                    burst.taskCount()))
        .map(job -> JobRecord.measureJob(engine, job))
        .toList();
  }

  private double findMaximum(ToDoubleFunction<StopEffect> figure) {
    return effects.stream().mapToDouble(figure).max().orElseThrow();
  }

  private double getMeanDirtyFraction() {
    return cluster.getServerLoads().stream()
        .mapToDouble(FleetSampler::computeDirtyFraction)
        .average()
        .orElseThrow();
  }
}
