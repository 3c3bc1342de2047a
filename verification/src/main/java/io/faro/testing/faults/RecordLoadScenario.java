package io.faro.testing.faults;

import io.faro.core.Hashing;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.history.HistoryFile;
import io.faro.testing.history.HistorySummary;
import io.faro.testing.scenario.Report;
import io.faro.testing.scenario.Scenario;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the load of {@link FaultsScenario} while something else injects the faults. */
@Command(
    name = "record-load",
    description =
        "Runs recorded jobs on a cluster, and checks their history as if no fault were allowed to"
            + " cause an error or a delay above 5 s. check-history merges several histories.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class RecordLoadScenario extends Scenario {
  @Mixin private final ClusterOptions clusterOptions = ClusterOptions.ofUnthrottled(6, "256m");
  @Mixin private final LoadOptions loadOptions = new LoadOptions();

  @Option(names = "--history", required = true, description = "The file to write.")
  private Path historyPath;

  @Option(names = "--duration", description = "The time during which jobs arrive.")
  private Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--finish-time",
      description =
          "The time over which the jobs that are idle after --duration resume. With 0 they all"
              + " read at once, for which slow disks need more than the 5 s that the check allows.")
  private Duration finishTime = Duration.ZERO;

  @Option(names = "--shard", description = "This machine's index. Each shard has other jobs.")
  private int shardIndex;

  @Override
  protected void runScenario(Report report) throws Exception {
    long shardSeed = Hashing.combine(seed, shardIndex);
    try (BenchCluster cluster = clusterOptions.openCluster();
        HistoryFile history = new HistoryFile(historyPath);
        RecordedLoad load =
            new RecordedLoad(loadOptions, cluster.getClientProperties(), shardSeed, history)) {
      load.start();
      Thread.sleep(duration.toMillis());
      load.expediteJobsGradually(finishTime);
    }
    HistorySummary.addToReport(HistoryFile.read(List.of(historyPath)), report);
  }
}
