package io.faro.testing.faults;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.testing.faults.ClusterControl.Stop;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.NodeMains;
import io.faro.testing.harness.Nodes;
import io.faro.testing.history.StopEffect;
import io.faro.testing.load.FaroEngine;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Varies the {@link Overload} of the faults scenario, and keeps the disks slow until it ends. */
@Command(
    name = "overload",
    description =
        "Stops upgrade domains during each of several bursts that outpace the disks, and"
            + " measures on the wire how the writes continue.")
public final class OverloadScenario extends Scenario {
  private enum Outage {
    /** The baseline: what flow control alone does to the same burst. */
    NONE,
    RESTART,
    POWER_LOSS,
    PAUSE,
    PARTITION
  }

  @Mixin private final ClusterOptions clusterOptions = ClusterOptions.ofUnthrottled(6, "32m");

  @Option(
      names = "--outages",
      split = ",",
      description = "One burst for each. Any of ${COMPLETION-CANDIDATES}.")
  private List<Outage> outages = List.of(Outage.values());

  @Option(names = "--stopped-domains", description = "The upgrade domains that stop at once.")
  private int stoppedDomainCount = 1;

  @Option(names = "--applications", description = "Each runs one job.")
  private int applicationCount = 8;

  @Option(names = "--clients", description = "Executors; each job spreads its tasks over all.")
  private int clientCount = 2;

  @Option(names = "--tasks", description = "The map tasks of each job, which run at once.")
  private int taskCount = 4;

  @Option(names = "--buffer-multiple", description = "A burst's size, in units of all buffers.")
  private int bufferMultiple = 2;

  @Option(
      names = "--dirty-fraction",
      description = "The mean at which buffers count as full. Use 0 with disk durability.")
  private double minDirtyFraction = Overload.MIN_DIRTY_FRACTION;

  @Option(names = "--stop-delay", description = "The time from full buffers to the outage.")
  private Duration stopDelay = Duration.ZERO;

  @Option(names = "--outage-time", description = "The time for which the servers stay down.")
  private Duration outageTime = Duration.ofSeconds(8);

  @Option(names = "--client-option", paramLabel = "KEY=VALUE", description = "For every client.")
  private Map<String, String> clientOptions = new LinkedHashMap<>();

  @Override
  protected void runScenario(Report report) throws Exception {
    Overload.Burst burst =
        new Overload.Burst(
            new FaroEngine.Topology(applicationCount, clientCount, clientCount),
            taskCount,
            bufferMultiple,
            minDirtyFraction,
            stopDelay,
            clientOptions);
    try (BenchCluster cluster =
        clusterOptions.openCluster(
            NodeMains.ofServer(FaultyServerMain.class), spec -> spec.dataDirectoryCount(2))) {
      LocalCluster nodes = cluster.getLocalCluster();
      ClusterControl control = new ClusterControl(nodes);
      Overload overload = new Overload(cluster);
      Random random = new Random(seed);
      for (Outage outage : outages) {
        List<LocalNode> drawnServers = drawServers(nodes, control, random);
        List<LocalNode> servers = outage == Outage.NONE ? List.of() : drawnServers;
        control.throttleAllDisks();
        overload.runDuringBurst(
            random.nextLong(),
            burst,
            servers,
            () -> injectOutage(outage, servers, control),
            outage == Outage.POWER_LOSS && stoppedDomainCount > 1);
        control.waitUntilRecovered();
      }
      overload.addToReport(report);
      report.put("outages", outages);
      report.put("remaining_write_s", overload.listFigures(StopEffect::remainingSeconds));
    }
  }

  /** Returns the servers of {@link #stoppedDomainCount} random upgrade domains. */
  private List<LocalNode> drawServers(LocalCluster nodes, ClusterControl control, Random random) {
    List<LocalNode> remainingServers = new ArrayList<>(nodes.getServers());
    for (int index = 0; index < stoppedDomainCount; index++) {
      LocalNode server = remainingServers.get(random.nextInt(remainingServers.size()));
      remainingServers.removeAll(control.listServersOfDomain(server));
      if (remainingServers.isEmpty()) {
        throw new IllegalArgumentException(
            "--stopped-domains must be less than " + (index + 1) + ", got " + stoppedDomainCount);
      }
    }
    return nodes.getServers().stream()
        .filter(server -> !remainingServers.contains(server))
        .toList();
  }

  private void injectOutage(Outage outage, List<LocalNode> servers, ClusterControl control)
      throws Exception {
    switch (outage) {
      case NONE -> {}
      case RESTART -> control.stopNodes(servers, Stop.PLANNED);
      case POWER_LOSS -> control.stopNodes(servers, Stop.POWER_LOSS);
      case PAUSE -> sendSignal(servers, "STOP");
      case PARTITION -> {
        for (LocalNode server : servers) {
          control.setFault(server, NetworkFault.ofPeers(NetworkFault.Type.BLOCK_BOTH, List.of()));
        }
      }
    }
    Thread.sleep(servers.isEmpty() ? 0 : outageTime.toMillis());
    control.throttleAllDisks();
    if (outage == Outage.PAUSE) {
      sendSignal(servers, "CONT");
    }
    servers.forEach(LocalNode::release);
  }

  private static void sendSignal(List<LocalNode> servers, String signalName) throws Exception {
    for (LocalNode server : servers) {
      Nodes.sendSignal(server, signalName);
    }
  }
}
