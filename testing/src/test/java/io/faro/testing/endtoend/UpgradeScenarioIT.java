package io.faro.testing.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.faro.testing.bench.FaroBench;
import io.faro.testing.bench.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the main benchmark. Its times depend on the machine and are not asserted. */
class UpgradeScenarioIT {
  @Test
  void jobMixSurvivesRollingRestart(@TempDir Path directory) throws IOException {
    StringWriter output = new StringWriter();
    Path plotFile = directory.resolve("plot.svg");

    FaroBench.createCommandLine()
        .setOut(new PrintWriter(output))
        .execute(
            "upgrade",
            "--servers=3",
            "--period=3s",
            "--warm-up=1s",
            "--jobs-per-s-per-server=2",
            "--upgrade-timeout=3m",
            "--plot=" + plotFile);

    JsonNode report = Json.MAPPER.readTree(output.toString());
    assertThat(List.of("wrong_answers", "failed_jobs", "recomputed_maps"))
        .allSatisfy(name -> assertThat(report.get(name).asInt()).as(name).isZero());
    assertThat(report.get("restarted_servers").asInt()).isEqualTo(3);
    assertThat(report.get("disturbed_jobs").asInt()).isPositive();
    assertThat(plotFile).content().contains("3 servers restarted in 3 waves");
  }
}
