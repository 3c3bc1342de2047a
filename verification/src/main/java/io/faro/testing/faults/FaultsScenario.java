package io.faro.testing.faults;

import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.NodeMains;
import io.faro.testing.history.Event;
import io.faro.testing.history.HistoryFile;
import io.faro.testing.history.HistorySummary;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import io.faro.testing.spark.SparkOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Injects seeded faults into a local cluster under load, and checks the recorded history. */
@Command(
    name = "faults",
    description =
        "Injects each kind of fault under load, in a seeded order, and checks what the clients"
            + " observed against each promise. With --dir, the history is kept there.")
public final class FaultsScenario extends Scenario {
  private static final Logger LOG = LoggerFactory.getLogger(FaultsScenario.class);
  private static final Duration WARM_UP = Duration.ofSeconds(5);
  private static final int TARGET_FAULT_COUNT = 20;

  /** The buffer is smaller than the unread data, so that reads also come from the disks. */
  @Mixin private final ClusterOptions clusterOptions = ClusterOptions.ofUnthrottled(6, "32m");

  @Mixin private final LoadOptions loadOptions = new LoadOptions();

  @Mixin private final SparkOptions sparkOptions = new SparkOptions();

  @Option(
      names = "--spark-jobs",
      description = "Also keep this many Spark jobs running, and check their answers.")
  private int sparkJobCount;

  @Option(names = "--duration", description = "Repeat the faults until this time has passed.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--max-fault-time",
      description =
          "The longest fault; a hung disk may last twice as long. The default exceeds the times"
              + " after which a server counts as dead and a disk as hung.")
  private Duration maxFaultTime = Duration.ofSeconds(14);

  @Option(names = "--kinds", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> kinds = List.of(FaultKind.values());

  @Override
  protected void runScenario(Report report) throws Exception {
    try (BenchCluster cluster =
        clusterOptions.openCluster(
            new NodeMains(FaultyServerMain.class, FaultyCoordinatorMain.class),
            spec ->
                spec.coordinatorCount(3)
                    .dataDirectoryCount(2)
                    // Low enough that the largest jobs split.
                    .serverOption("hot-group-size", "4m")
                    .coordinatorOption(
                        "lease-timeout", FaultInjector.LEASE_TIMEOUT.toSeconds() + "s"))) {
      Path historyPath = cluster.getLocalCluster().getDirectory().path().resolve("history.jsonl");
      Overload overload = new Overload(cluster);
      SparkLoad sparkLoad = new SparkLoad(cluster, sparkOptions, sparkJobCount, seed);
      try (sparkLoad;
          HistoryFile history = new HistoryFile(historyPath);
          RecordedLoad load =
              new RecordedLoad(loadOptions, cluster.getClientProperties(), seed, history)) {
        load.start();
        Thread.sleep(WARM_UP.toMillis());
        injectFaults(
            new FaultInjector(
                cluster.getLocalCluster(), load, overload, seed, maxFaultTime, history),
            sparkLoad,
            report);
      }
      List<Event> events = HistoryFile.read(List.of(historyPath));
      HistorySummary.addToReport(events, report);
      overload.addToReport(report);
      sparkLoad.addToReport(events, report);
    }
  }

  private void injectFaults(FaultInjector injector, SparkLoad sparkLoad, Report report)
      throws Exception {
    Random random = new Random(seed);
    List<FaultKind> order = new ArrayList<>(kinds);
    long endNanos = System.nanoTime() + duration.toNanos();
    int faultCount = 0;
    for (; faultCount < order.size() || System.nanoTime() - endNanos < 0; faultCount++) {
      if (faultCount % order.size() == 0) {
        Collections.shuffle(order, random);
      }
      FaultKind kind = order.get(faultCount % order.size());
      try {
        injector.inject(kind);
        if (kind.getImpact().isCorruption()) {
          // Until a read finds the damage, the next fault could destroy the other copy.
          sparkLoad.awaitRunningJobs();
        }
      } catch (TimeoutException | RuntimeException e) {
        LOG.error("The cluster did not recover from {}", kind, e);
        report.addBrokenPromise("recovery from " + kind);
        break;
      }
    }
    report.put("faults_injected", faultCount).expectAtLeast(TARGET_FAULT_COUNT);
  }
}
