package io.faro.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Compares the rows of the 22 TPC-H queries with those of Spark's built-in shuffle. */
@ExtendWith(SparkEnvironment.Resolver.class)
class TpchIT {
  private static final double SCALE_FACTOR = 0.01;
  private static final int QUERY_COUNT = 22;

  @Test
  void givesTheRowsOfTheBuiltInShuffle(SparkEnvironment environment) throws IOException {
    List<String> tables = Workload.createTables(environment.createDirectory());
    List<String> queries = Workload.loadQueries();
    RemoteCall.Body withFaro = conf -> runQueries(conf, tables, queries);

    List<?> actualRows = (List<?>) environment.getSpark(4).submitCall(withFaro).join();
    List<?> expectedRows =
        (List<?>)
            environment
                .getSpark(4)
                .submitCall(
                    conf ->
                        runQueries(
                            conf.remove("spark.shuffle.manager")
                                .remove("spark.shuffle.sort.io.plugin.class"),
                            tables,
                            queries))
                .join();

    assertThat(expectedRows).hasSize(QUERY_COUNT);
    assertThat(actualRows).isEqualTo(expectedRows);
  }

  private static Serializable runQueries(
      SparkConf conf, List<String> tables, List<String> queries) {
    // Compiling whole stages would take longer than running them.
    conf.set("spark.sql.codegen.wholeStage", "false");
    // Every join shuffles.
    conf.set("spark.sql.autoBroadcastJoinThreshold", "-1");
    conf.set("spark.sql.files.maxPartitionBytes", "2m");
    try (SparkSession session = SparkSession.builder().config(conf).getOrCreate()) {
      tables.forEach(statement -> session.sql(statement));
      ArrayList<String> results = new ArrayList<>();
      for (String query : queries) {
        List<Row> rows = List.of();
        for (String statement : query.strip().split(";", 0)) {
          rows = session.sql(statement).collectAsList();
        }
        assertThat(rows).as(query).isNotEmpty();
        results.add(rows.toString());
      }
      return results;
    }
  }

  /** A separate class, because the generator is not on the driver's class path. */
  private static final class Workload {
    /** Writes the tables to {@code directory}, and returns the statements that load them. */
    static List<String> createTables(Path directory) throws IOException {
      List<String> statements = new ArrayList<>();
      for (TpchTable<?> table : TpchTable.getTables()) {
        Path file = directory.resolve(table.getTableName());
        Files.write(
            file,
            StreamSupport.stream(table.createGenerator(SCALE_FACTOR, 1, 1).spliterator(), false)
                .map(TpchEntity::toLine)
                .toList());
        String columns =
            table.getColumns().stream()
                .map(Workload::declareColumn)
                .collect(Collectors.joining(","));
        statements.add(
            "CREATE TEMPORARY VIEW %s (%s) USING csv OPTIONS (path '%s', sep '|')"
                .formatted(table.getTableName(), columns, file));
        statements.add("CACHE TABLE " + table.getTableName());
      }
      return statements;
    }

    /** Decimals make sums independent of the order of their terms. */
    private static String declareColumn(TpchColumn<?> column) {
      return column.getColumnName()
          + switch (column.getType().getBase()) {
            case INTEGER, IDENTIFIER -> " bigint";
            case DATE -> " date";
            case DOUBLE -> " decimal(12,2)";
            case VARCHAR -> " string";
          };
    }

    static List<String> loadQueries() throws IOException {
      List<String> queries = new ArrayList<>();
      for (int number = 1; number <= QUERY_COUNT; number++) {
        try (InputStream input =
            TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
          queries.add(
              new String(input.readAllBytes(), UTF_8)
                  .replaceAll("--.*", "")
                  .replaceAll("decimal '([0-9.]+)'", "$1")
                  .replace("REPLACE VIEW", "REPLACE TEMPORARY VIEW"));
        }
      }
      return queries;
    }
  }
}
