package io.faro.testing.bench;

import io.faro.client.ClientOptions;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.Hashing;
import io.faro.testing.harness.AcknowledgementDroppingNetwork;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.BlockInspector;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.Parallel;
import io.faro.testing.harness.Polling;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobRecord;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.testing.load.TransferStatistics;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Readers with a 30 s request timeout face a long flush and a 90 s restart of every holder. */
@Command(
    name = "slow-restart",
    description = {
      "Sends SIGTERM to all servers at once, with full buffers and unread, duplicated blocks.",
      "Reads of both durability modes start every second until the last server has exited."
    })
public final class SlowRestartScenario extends Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(SlowRestartScenario.class);
  private static final int JOB_COUNT = 90;
  private static final double DROP_PROBABILITY = 0.05;

  /** Flow control keeps a whole fleet from getting fuller. */
  private static final double DIRTY_FRACTION = 0.89;

  /** Flushes that share of a 256 MiB buffer in 50 s. */
  private static final String DISK_BANDWIDTH = "4400k";

  private static final double MIN_FLUSH_SECONDS = 45;
  private static final double READ_WAIT_MARGIN_SECONDS = 5;

  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(5);

  @Mixin
  private ClusterOptions clusterOptions =
      ClusterOptions.ofSmallProfile(20)
          .withDiskBandwidth(DISK_BANDWIDTH)
          .withRestartDelay(Duration.ofSeconds(90));

  @Option(
      names = "--stop-time",
      description =
          "With --coordinators: when you send SIGTERM to every server, in seconds since the epoch."
              + " Allow 90 s to write the jobs and fill the buffers.")
  private long stopEpochSecond;

  @Override
  protected void runScenario(Report report) throws Exception {
    if (clusterOptions.isLocal() != (stopEpochSecond == 0)) {
      throw newUsageException("--stop-time and --coordinators need each other");
    }
    try (BenchCluster cluster = clusterOptions.openCluster();
        Workload replicated = new Workload(cluster, Durability.REPLICATED, seed);
        Workload disk = new Workload(cluster, Durability.DISK, ~seed);
        FaroEngine fillEngine =
            FaroEngine.open(cluster.getClientProperties(), new FaroEngine.Topology(1, 4, 4))) {
      List<Workload> workloads = List.of(replicated, disk);
      report.put("servers", cluster.getServerCount());
      workloads.forEach(Workload::writeJobs);
      long duplicateCount =
          workloads.stream().mapToLong(workload -> workload.countDuplicates(cluster)).sum();
      report.put("duplicates_stored", duplicateCount).expectAtLeast(1);
      BufferFiller filler = new BufferFiller(cluster, fillEngine, seed);
      filler.fillBuffers(server -> DIRTY_FRACTION);
      if (!cluster.isLocal()) {
        filler.keepBuffersFilled(server -> DIRTY_FRACTION, Instant.ofEpochSecond(stopEpochSecond));
      }

      LOG.info("Every server stops now");
      long startNanos = System.nanoTime();
      CompletableFuture<Double> flushSeconds =
          CompletableFuture.runAsync(() -> stopServers(cluster))
              .thenApply(terminated -> (System.nanoTime() - startNanos) / 1e9);
      while (!flushSeconds.isDone()) {
        workloads.forEach(Workload::startRead);
        Thread.sleep(1000);
      }
      report.put("flush_s", flushSeconds.join().doubleValue()).expectAtLeast(MIN_FLUSH_SECONDS);
      workloads.forEach(Workload::startRemainingReads);

      double maxWaitSeconds = 0;
      for (Workload workload : workloads) {
        maxWaitSeconds = Math.max(maxWaitSeconds, workload.reportReads(report));
      }
      report
          .put("max_read_wait_s", maxWaitSeconds)
          .expectAtMost(clusterOptions.getRestartDelay().toSeconds() + READ_WAIT_MARGIN_SECONDS)
          .requireAtMost(Report.PROMISED_READ_WAIT_SECONDS);
      report
          .put(
              "duplicates_delivered",
              workloads.stream()
                  .mapToLong(workload -> workload.engine.getRecorder().getExcessBlockCount())
                  .sum())
          .requireAtMost(0);
      Polling.waitUntil(
          "the return of every server",
          RETURN_TIMEOUT,
          () -> cluster.getStatus().getServersList().stream().allMatch(ServerStatus::getLive));
      report.addJobs(filler.readJobs());
    }
  }

  /** Returns when every server has exited. The operator signals those of a running cluster. */
  private static void stopServers(BenchCluster cluster) {
    if (cluster.isLocal()) {
      cluster.terminateServers(cluster.getLocalCluster().getServers());
    } else {
      cluster.awaitServerExits();
    }
  }

  /** The jobs of one durability mode, written while acknowledgements are dropped. */
  private static final class Workload implements AutoCloseable {
    private record BlockId(long attemptId, int partition, int sequence) {}

    private final Durability durability;
    private final long seed;
    private final FaroEngine engine;
    private final List<ShuffleJob> jobs = new ArrayList<>();
    private final List<CompletableFuture<JobRecord>> reads = new ArrayList<>();
    private volatile boolean dropping;

    Workload(BenchCluster cluster, Durability durability, long seed) {
      this.durability = durability;
      this.seed = seed;
      Map<String, String> properties = cluster.getClientProperties();
      properties.put(ClientOptions.DURABILITY.key(), durability.name());
      properties.put(ClientOptions.REQUEST_TIMEOUT.key(), "30s");
      Random random = new Random(seed);
      this.engine =
          FaroEngine.open(
              properties,
              new FaroEngine.Topology(10, 2, 2),
              network ->
                  new AcknowledgementDroppingNetwork(
                      network, () -> dropping && random.nextDouble() < DROP_PROBABILITY));
    }

    void writeJobs() {
      dropping = true;
      for (int index = 0; index < JOB_COUNT; index++) {
        jobs.add(
            engine.registerJob(
                JobSpec.ofUniform(Hashing.combine(seed, index), 8, 8, 500_000, 8)
                    .withPacing(new JobSpec.Pacing(3000, 0, 0))
                    .withExtraAttempts(new JobSpec.ExtraAttempts(0.1, 0.1))));
      }
      jobs.stream().map(ShuffleJob::writeMaps).toList().forEach(CompletableFuture::join);
      dropping = false;
    }

    /** Returns the stored copies of blocks beyond those that the durability mode requires. */
    long countDuplicates(BenchCluster cluster) {
      List<ServerStatus> servers = cluster.getStatus().getServersList();
      try (BlockInspector inspector = cluster.openBlockInspector()) {
        return Parallel.mapAll(jobs, job -> countDuplicates(job, servers, inspector)).stream()
            .mapToLong(Integer::longValue)
            .sum();
      }
    }

    private int countDuplicates(
        ShuffleJob job, List<ServerStatus> servers, BlockInspector inspector) {
      int requiredCount = durability == Durability.REPLICATED ? 2 : 1;
      Map<BlockId, Integer> copyCounts = new HashMap<>();
      for (ServerStatus server : servers) {
        inspector.listBlocks(
            Address.parse(server.getAddress()),
            job.getHandle(),
            page -> {
              for (int index = 0; index < page.size(); index++) {
                BlockId id =
                    new BlockId(
                        page.getAttemptId(index),
                        page.getPartition(index),
                        page.getSequence(index));
                copyCounts.merge(id, 1, Integer::sum);
              }
            });
      }
      return copyCounts.values().stream()
          .mapToInt(count -> Math.max(0, count - requiredCount))
          .sum();
    }

    /** Starts reading the next job. One job always stays unread. */
    void startRead() {
      if (reads.size() < jobs.size() - 1) {
        reads.add(jobs.get(reads.size()).measureRead());
      }
    }

    void startRemainingReads() {
      jobs.subList(reads.size(), jobs.size()).forEach(job -> reads.add(job.measureRead()));
    }

    /** Waits for the reads, and returns the longest wait of one in seconds. */
    double reportReads(Report report) {
      List<JobRecord> records = reads.stream().map(CompletableFuture::join).toList();
      report.addJobs(records);
      double seconds =
          TransferStatistics.mergeAll(records)
              .map(TransferStatistics::maxReadWaitSeconds)
              .orElse(Double.NaN);
      report.put("max_read_wait_s_" + durability.name().toLowerCase(Locale.ROOT), seconds);
      return seconds;
    }

    @Override
    public void close() {
      engine.close();
    }
  }
}
