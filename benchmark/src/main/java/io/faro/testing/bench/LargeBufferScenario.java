package io.faro.testing.bench;

import io.faro.cli.local.LocalNode;
import io.faro.core.Hashing;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.BlockInspector;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.Nodes;
import io.faro.testing.harness.ProcessMemory;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The planned stop and the recovery of a server with much dirty data. */
@Command(
    name = "large-buffer",
    description = {
      "Fills one server's buffer with shuffles that are too small to be flushed at once, and"
          + " measures its planned stop and its recovery.",
      "A second server with a small buffer takes the other copy. It is stopped before the data is"
          + " read and checked."
    })
public final class LargeBufferScenario extends Scenario {
  private static final long SHUFFLE_BYTES = 100_000_000;
  private static final int MAP_COUNT = 16;

  /** Keeps a partition below the limit of {@link BlockInspector#probeRead}. */
  private static final int PARTITION_COUNT = 500;

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofUnthrottled(2, "8g");

  @Option(names = "--shuffles", description = "Each has 100 MB.")
  private int shuffleCount = 40;

  @Option(
      names = "--peer-data-dir",
      description = "An empty directory on another disk for the second server, which is kept.")
  private @Nullable Path peerDataDirectory;

  @Override
  protected void runScenario(Report report) throws Exception {
    try (BenchCluster cluster = openCluster();
        BlockInspector inspector = cluster.openBlockInspector();
        FaroEngine engine =
            FaroEngine.open(cluster.getClientProperties(), new FaroEngine.Topology(1, 4, 4))) {
      List<LocalNode> servers = cluster.getLocalCluster().getServers();
      LocalNode server = servers.get(0);
      List<Integer> serverIds = servers.stream().map(cluster::getServerId).toList();
      List<ShuffleJob> jobs = new ArrayList<>();
      long startNanos = System.nanoTime();
      for (int index = 0; index < shuffleCount; index++) {
        JobSpec spec =
            JobSpec.ofUniform(
                Hashing.combine(seed, index), MAP_COUNT, PARTITION_COUNT, SHUFFLE_BYTES, MAP_COUNT);
        jobs.add(engine.registerPinnedJob(spec, List.of(serverIds)));
        jobs.get(index).writeMaps().join();
      }
      report.put("write_s", (System.nanoTime() - startNanos) / 1e9);
      report.put(
          "peak_resident_gb",
          ProcessMemory.readPeakResidentBytes(server.getPid().orElseThrow()) / 1e9);

      server.hold();
      double dirtyGigabytes = cluster.getLoad(server).getDirtyBytes() / 1e9;
      startNanos = System.nanoTime();
      Nodes.terminate(server);
      double stopSeconds = (System.nanoTime() - startNanos) / 1e9;
      report.put("dirty_gb", dirtyGigabytes);
      report.put("stop_s", stopSeconds);
      report.put("flush_gb_per_s", dirtyGigabytes / stopSeconds);
      report.put(
          "planned_recovery_s",
          RecoveryScenario.measureRestart(server, stopped -> {}, inspector, jobs.get(0)));

      servers.get(1).hold();
      Nodes.terminate(servers.get(1));
      report.put(
          "crash_recovery_s",
          RecoveryScenario.measureRestart(server, Nodes::kill, inspector, jobs.get(0)));
      startNanos = System.nanoTime();
      report.addJobs(jobs.stream().map(job -> job.measureRead().join()).toList());
      report.put("read_s", (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private BenchCluster openCluster() throws Exception {
    if (peerDataDirectory != null) {
      Files.createDirectories(peerDataDirectory);
    }
    return clusterOptions.openCluster(
        spec -> {
          spec.serverCount(2).serverOption(1, "buffer-size", "2g");
          if (peerDataDirectory != null) {
            spec.serverOption(1, "data-dirs", peerDataDirectory.toAbsolutePath().toString());
          }
        });
  }
}
