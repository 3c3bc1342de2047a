package io.faro.testing.bench;

import io.faro.cli.local.LocalNode;
import io.faro.client.ClientOptions;
import io.faro.core.Durability;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.BlockInspector;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.Nodes;
import io.faro.testing.harness.Polling;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The start-up time of a server that holds many blocks. */
@Command(
    name = "recovery",
    description = {
      "Measures the time from a server's process start to its first served read.",
      "The crash comes directly after the last write, so recovery scans everything that is newer"
          + " than the periodic checkpoint. All blocks are read and checked after each restart."
    })
public final class RecoveryScenario extends Scenario {
  private static final int PARTITION_COUNT = 4000;
  private static final int BLOCK_BYTES = 40;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofUnthrottled(1, "1g");

  @Option(names = "--maps", description = "Each map writes 4,000 blocks of about 40 bytes.")
  private int mapCount = 2500;

  @Option(
      names = "--groups",
      description =
          "The partition groups. With more than one, maps run one at a time, so each writes one run to each group: 400 groups make a million runs. Only 10 partitions are then read.")
  private int groupCount = 1;

  @Override
  protected void runScenario(Report report) throws Exception {
    try (BenchCluster cluster = clusterOptions.openCluster();
        BlockInspector inspector = cluster.openBlockInspector();
        FaroEngine engine = openEngine(cluster)) {
      LocalNode server = cluster.getLocalCluster().getServers().get(0);
      JobSpec spec =
          JobSpec.ofUniform(
              seed,
              mapCount,
              PARTITION_COUNT,
              (long) mapCount * PARTITION_COUNT * BLOCK_BYTES,
              groupCount == 1 ? 16 : 1);
      int serverId = cluster.getServerId(server);
      ShuffleJob job =
          engine.registerPinnedJob(spec, Collections.nCopies(groupCount, List.of(serverId)));
      job.writeMaps().join();

      report
          .put("crash_recovery_s", measureRestart(server, Nodes::kill, inspector, job))
          .expectAtMost(3);
      checkBlocks(job, report);
      report
          .put("planned_recovery_s", measureRestart(server, Nodes::terminate, inspector, job))
          .expectAtMost(1.5);
      checkBlocks(job, report);
      AtomicLong blockCount = new AtomicLong();
      inspector.listBlocks(
          server.getAddress(), job.getHandle(), page -> blockCount.addAndGet(page.size()));
      report.put("blocks", blockCount.get()).expectAtLeast(10_000_000);
    }
  }

  /** With many groups each block is a disk read of its own, so only a sample is read. */
  private void checkBlocks(ShuffleJob job, Report report) {
    if (groupCount == 1) {
      report.addJobs(List.of(job.measureRead().join()));
      return;
    }
    for (int partition = 0; partition < PARTITION_COUNT; partition += PARTITION_COUNT / 10) {
      job.readMapRange(partition, 0, mapCount).join();
    }
    if (job.getOutcome().wrongAnswerCount() > 0) {
      report.addBrokenPromise("right answers after a restart");
    }
  }

  /** Disk durability makes every block survive the crash of the only server. */
  private static FaroEngine openEngine(BenchCluster cluster) {
    Map<String, String> properties = cluster.getClientProperties();
    properties.put(ClientOptions.DURABILITY.key(), Durability.DISK.name());
    return FaroEngine.open(properties, new FaroEngine.Topology(1, 4, 4));
  }

  /** Returns the seconds from the start that follows {@code stopAction} to the first read. */
  static double measureRestart(
      LocalNode server, Consumer<LocalNode> stopAction, BlockInspector inspector, ShuffleJob job)
      throws InterruptedException, TimeoutException {
    server.hold();
    stopAction.accept(server);
    long startNanos = System.nanoTime();
    server.release();
    Polling.waitUntil(
        "the first read",
        RECOVERY_TIMEOUT,
        () -> inspector.probeRead(server.getAddress(), job.getHandle(), 0));
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
