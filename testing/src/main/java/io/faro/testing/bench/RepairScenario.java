package io.faro.testing.bench;

import io.faro.cli.local.LocalNode;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.Polling;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.transport.Methods;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The time to restore the copies that a dead server held. */
@Command(
    name = "repair",
    description = {
      "Writes a shuffle, kills one server and measures the repair.",
      "It then kills a second server and checks the shuffle, which needs the new copies."
    })
public final class RepairScenario extends Scenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofUnthrottled(6, "256m");

  @Option(names = "--size", converter = FaroBench.SizeConverter.class, description = "In bytes.")
  private long byteCount = 4_000_000_000L;

  @Option(names = "--tasks", description = "The number of maps, and of partitions.")
  private int taskCount = 200;

  @Override
  protected void runScenario(Report report) throws Exception {
    try (BenchCluster cluster = clusterOptions.openCluster();
        FaroEngine engine =
            FaroEngine.open(cluster.getClientProperties(), new FaroEngine.Topology(1, 4, 4))) {
      ShuffleJob job =
          engine.registerJob(JobSpec.ofUniform(seed, taskCount, taskCount, byteCount, 16));
      job.writeMaps().join();
      cluster.callServers(Methods.FLUSH);
      List<LocalNode> servers = cluster.getLocalCluster().getServers();
      int lostId = cluster.getServerId(servers.get(0));
      List<ServerStatus> survivors =
          cluster.getStatus().getServersList().stream()
              .filter(server -> server.getServerId() != lostId)
              .toList();
      long startPushedBytes = sumPushedBytes(cluster, survivors);

      long killNanos = System.nanoTime();
      killServer(servers.get(0));
      Polling.waitUntil("the start of the repair", TIMEOUT, () -> isRepairing(cluster));
      long startNanos = System.nanoTime();
      Polling.waitUntil("the end of the repair", TIMEOUT, () -> !isRepairing(cluster));
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      double gigabytes = (sumPushedBytes(cluster, survivors) - startPushedBytes) / 1e9;
      report.put("detection_s", (startNanos - killNanos) / 1e9);
      report.put("repair_s", seconds);
      report.put("copied_gb", gigabytes);
      report.put("repair_gb_per_s", gigabytes / seconds);

      killServer(servers.get(1));
      report.addJobs(List.of(job.measureRead().join()));
    }
  }

  private static void killServer(LocalNode server) {
    server.hold();
    server.kill();
  }

  private static boolean isRepairing(BenchCluster cluster) {
    return cluster.getStatus().getServersList().stream()
        .anyMatch(server -> server.getLive() && server.getUnderReplicatedBytes() > 0);
  }

  private static long sumPushedBytes(BenchCluster cluster, List<ServerStatus> servers) {
    return servers.stream()
        .mapToLong(server -> cluster.callServer(server, Methods.GET_LOAD).getPushedBytes())
        .sum();
  }
}
