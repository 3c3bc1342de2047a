package io.faro.testing.bench;

import io.faro.cli.local.LocalNode;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.Nodes;
import io.faro.testing.harness.Polling;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.load.JobSpec;
import io.faro.testing.load.ShuffleJob;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import io.faro.transport.Methods;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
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

  /** Servers learn of the death and report their work with separate heartbeats, a second apart. */
  private static final Duration REPORT_DELAY = Duration.ofMillis(2500);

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
      List<LocalNode> servers = sortByPushedBytes(cluster);
      int lostId = cluster.getServerId(servers.get(0));
      List<ServerStatus> survivors =
          cluster.getStatus().getServersList().stream()
              .filter(server -> server.getServerId() != lostId)
              .toList();
      long startPushedBytes = sumPushedBytes(cluster, survivors);

      long killNanos = System.nanoTime();
      Nodes.killAndHold(servers.get(0));
      Polling.waitUntil("the start of the repair", TIMEOUT, () -> isRepairing(cluster));
      long startNanos = System.nanoTime();
      double seconds = (awaitRepairEnd(cluster) - startNanos) / 1e9;
      double gigabytes = (sumPushedBytes(cluster, survivors) - startPushedBytes) / 1e9;
      report.put("detection_s", (startNanos - killNanos) / 1e9);
      report.put("repair_s", seconds);
      report.put("copied_gb", gigabytes);
      report.put("repair_gb_per_s", gigabytes / seconds);

      Nodes.killAndHold(servers.get(1));
      report.addJobs(List.of(job.measureRead().join()));
    }
  }

  /** Returns the fullest servers first, because a small shuffle does not use every server. */
  private static List<LocalNode> sortByPushedBytes(BenchCluster cluster) {
    return cluster.getLocalCluster().getServers().stream()
        .sorted(Comparator.comparingLong(server -> -cluster.getLoad(server).getPushedBytes()))
        .toList();
  }

  /** Returns the last time at which a server reported under-replicated bytes. */
  private static long awaitRepairEnd(BenchCluster cluster)
      throws InterruptedException, TimeoutException {
    AtomicLong lastReportNanos = new AtomicLong(System.nanoTime());
    Polling.waitUntil(
        "the end of the repair",
        TIMEOUT,
        () -> {
          if (isRepairing(cluster)) {
            lastReportNanos.set(System.nanoTime());
          }
          return System.nanoTime() - lastReportNanos.get() > REPORT_DELAY.toNanos();
        });
    return lastReportNanos.get();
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
