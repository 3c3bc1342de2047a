package io.faro.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.faro.testing.bench.FaroBench;
import io.faro.testing.scenario.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A small run of the benchmark, which checks the plan and the result of each query. */
class QueryScenarioIT {
  @Test
  void queriesHaveTheirExpectedPlansAndResults() throws IOException {
    StringWriter output = new StringWriter();

    int exitCode =
        FaroBench.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute(
                "queries",
                "--servers=2",
                "--scale=0.01",
                "--warm-up-runs=0",
                "--runs=1",
                "--server-jvm-option=-XX:TieredStopAtLevel=1",
                "--spark-java-option=-XX:TieredStopAtLevel=1");

    assertThat(exitCode).as("exit code, with report %s", output).isZero();
    JsonNode report = Json.MAPPER.readTree(output.toString());
    assertThat(report.get("wrong_answers").asInt()).isZero();
    assertThat(List.of("map_range_s_runs", "local_read_s_runs", "large_rows_s_runs"))
        .allSatisfy(name -> assertThat(report.get(name)).as(name).hasSize(1));
  }
}
