package io.faro.testing.bench;

import io.faro.testing.harness.ClusterOptions;
import io.faro.testing.harness.ServiceOptions;
import io.faro.testing.harness.ShuffleService;
import io.faro.testing.spark.SparkEngine;
import io.faro.testing.spark.SparkEngine.Query;
import io.faro.testing.spark.SparkEngine.QueryResult;
import io.faro.testing.spark.SparkOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Spark SQL queries with unusual shuffle reads and writes. */
@Command(
    name = "queries",
    description =
        "Times Spark SQL queries with adaptive map-range reads, local reads and very large rows.")
public final class QueryScenario extends Scenario {
  private static final int TASK_SLOT_COUNT = 16;
  private static final long ROW_COUNT = 40_000_000;

  /** The final plan of the last statement of {@code script} must contain {@code planFragment}. */
  private record Case(String name, String planFragment, long expectedValue, String script) {}

  private static final List<Case> CASES =
      List.of(
          new Case(
              "map_range",
              "skew=true",
              ROW_COUNT * (ROW_COUNT - 1) / 2,
              """
              SET spark.sql.autoBroadcastJoinThreshold=-1;
              SET spark.sql.adaptive.advisoryPartitionSizeInBytes=2m;
              SET spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes=2m;
              SELECT sum(amount)
              FROM (SELECT id %% 2 * (id %% 100000) AS key, id AS amount FROM range(0, %d, 1, 200))
              JOIN (SELECT id AS key FROM range(0, 100000, 1, 4)) USING (key)"""
                  .formatted(ROW_COUNT)),
          new Case(
              "local_read",
              "AQEShuffleRead local",
              ROW_COUNT * (ROW_COUNT - 1) / 2,
              """
              SET spark.sql.shuffle.partitions=2000;
              SET spark.sql.autoBroadcastJoinThreshold=-1;
              SET spark.sql.adaptive.autoBroadcastJoinThreshold=10m;
              SET spark.sql.adaptive.localShuffleReader.enabled=true;
              SELECT sum(amount)
              FROM (SELECT id %% 100000 AS key, id AS amount FROM range(0, %d, 1, 200))
              JOIN (SELECT id AS key FROM range(0, 100000, 1, 4)) USING (key)"""
                  .formatted(ROW_COUNT)),
          // Encryption makes the 128 MB rows incompressible, and adds 28 bytes to each.
          new Case(
              "large_rows",
              "Exchange hashpartitioning",
              8 * (36 * 3_555_555L + 28),
              """
              SELECT sum(octet_length(value))
              FROM (SELECT /*+ REPARTITION(8, id) */ * FROM (
                SELECT id, aes_encrypt(repeat(uuid(), 3555555), '0123456789abcdef') AS value
                FROM range(0, 8, 1, 4)))"""));

  @Mixin private ClusterOptions clusterOptions = ClusterOptions.ofUnthrottled(6, "2g");
  @Mixin private ServiceOptions serviceOptions = new ServiceOptions();
  @Mixin private SparkOptions sparkOptions = new SparkOptions();

  @Option(names = "--runs", description = "Measured runs of each query, after two warm-up runs.")
  private int runCount = 3;

  @Override
  protected void runScenario(Report report) throws Exception {
    report.put("spark_shuffle", sparkOptions.getShuffleName());
    try (ShuffleService service = serviceOptions.openService(clusterOptions);
        SparkEngine engine =
            sparkOptions.openEngine(
                service.getClientProperties(), TASK_SLOT_COUNT, service.createScratchDirectory())) {
      for (Case queryCase : CASES) {
        measureQuery(engine, queryCase, report);
        measureQuery(engine, queryCase, report);
        Duration startCpu = engine.getCpuTime();
        List<Number> runSeconds = new ArrayList<>();
        for (int index = 0; index < runCount; index++) {
          runSeconds.add(Report.roundValue(measureQuery(engine, queryCase, report)));
        }
        report.put(queryCase.name() + "_s_runs", runSeconds);
        report.put(
            queryCase.name() + "_spark_cpu_s",
            engine.getCpuTime().minus(startCpu).toMillis() / 1000.0 / runCount);
      }
    }
  }

  private static double measureQuery(SparkEngine engine, Case queryCase, Report report) {
    long startNanos = System.nanoTime();
    QueryResult result = engine.runQuery(new Query(List.of(queryCase.script().split(";"))));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    if (!result.plan().contains(queryCase.planFragment())) {
      throw new IllegalStateException(
          "the plan lacks '" + queryCase.planFragment() + "':\n" + result.plan());
    }
    report.addJobCounts(result.value() == queryCase.expectedValue() ? 0 : 1, 0, 0);
    return seconds;
  }
}
