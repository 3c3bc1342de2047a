package io.faro.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.faro.testing.history.Event;
import io.faro.testing.history.Guarantee;
import io.faro.testing.history.HistoryChecker;
import io.faro.testing.history.HistoryFile;
import io.faro.testing.history.Violation;
import io.faro.testing.scenario.Json;
import io.faro.testing.scenario.Scenario;
import io.faro.testing.scenario.ScenarioCommandLine;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultsIT {
  /** The 5 s limits depend on the machine, so only the full scenario enforces them. */
  private static final List<Guarantee> DELAY_LIMITS =
      List.of(Guarantee.WRITE_REDIRECT_LIMIT, Guarantee.JOB_DELAY_LIMIT);

  @Test
  void keepsThePromisesThroughCrashesRestartsAndLoss(@TempDir Path directory) throws IOException {
    JsonNode report =
        runCommand(
            new FaultsScenario(),
            "--dir=" + directory,
            "--servers=3",
            "--max-idle-time=20s",
            "--max-fault-time=4s",
            "--kinds=power_loss,partition_outbound,lost_acknowledgements,all_servers_restart,"
                + "all_servers_erased");
    assertThat(report.get("faults_injected").asInt()).as("%s", report).isEqualTo(5);

    Path historyPath = directory.resolve("history.jsonl");
    List<Event> history = HistoryFile.read(List.of(historyPath));
    assertThat(HistoryChecker.findViolations(history))
        .filteredOn(violation -> !DELAY_LIMITS.contains(violation.promise()))
        .isEmpty();

    // The erasure destroyed unread data, so its loss errors are violations once it is omitted.
    List<Event> withoutFaults =
        history.stream().filter(event -> !(event instanceof Event.Fault)).toList();
    assertThat(HistoryChecker.findViolations(withoutFaults))
        .extracting(Violation::promise)
        .contains(Guarantee.SAVED_DATA_SURVIVES);

    JsonNode checked = runCommand(new CheckHistoryScenario(), historyPath.toString());
    assertThat(checked.get("complete_reads")).isEqualTo(report.get("complete_reads"));
    assertThat(checked.get("complete_reads").asInt()).isPositive();
  }

  private static JsonNode runCommand(Scenario scenario, String... arguments) throws IOException {
    StringWriter output = new StringWriter();
    ScenarioCommandLine.create(scenario).setOut(new PrintWriter(output, true)).execute(arguments);
    return Json.MAPPER.readTree(output.toString());
  }
}
