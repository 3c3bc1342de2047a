package io.faro.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

@ForEachSparkVersion
class SqlShuffleIT {
  private final RemoteSpark spark;

  SqlShuffleIT(int majorVersion, SparkEnvironment environment) throws IOException {
    spark = environment.getSpark(majorVersion);
  }

  @Test
  void readsMapRangesOfSkewedPartition() {
    spark.runApplication(
        (session, context) ->
            assertThat(new SkewedJoinJob().run(session, 400_000L)).isEqualTo(true));
  }

  @Test
  void sortsWithEncryption() {
    spark.runApplication(
        Map.of("spark.io.encryption.enabled", "true"),
        (session, context) -> assertThat(new SortJob().run(session, 100_000L)).isEqualTo(true));
  }

  @Test
  void readsCoalescedPartitions() {
    spark.runApplication(
        Map.of("spark.sql.shuffle.partitions", "3000"),
        (session, context) -> {
          Dataset<Row> counts =
              session.sql("SELECT id % 5000, count(*) FROM range(0, 20000, 1, 4) GROUP BY 1");
          assertThat(counts.collectAsList()).hasSize(5000).allMatch(row -> row.getLong(1) == 4);
          assertThat(getFinalPlan(counts)).contains("AQEShuffleRead coalesced");
        });
  }

  @Test
  void readsSingleMapsLocally() {
    spark.runApplication(
        Map.of(
            "spark.sql.adaptive.localShuffleReader.enabled", "true",
            "spark.sql.autoBroadcastJoinThreshold", "-1",
            "spark.sql.adaptive.autoBroadcastJoinThreshold", "100k"),
        (session, context) -> {
          Dataset<Row> total =
              session.sql(
                  """
                  SELECT count(*), sum(amount)
                  FROM (SELECT id % 1000 AS key, id AS amount FROM range(0, 100000, 1, 3))
                  JOIN (SELECT id * 2 AS key FROM range(0, 500, 1, 2)) USING (key)
                  """);
          Row row = total.collectAsList().get(0);
          assertThat(row.getLong(0)).isEqualTo(50_000);
          assertThat(row.getLong(1)).isEqualTo(49_999L * 50_000);
          assertThat(getFinalPlan(total)).contains("AQEShuffleRead local");
        });
  }

  @Test
  void deliversRowOf200Megabytes() {
    spark.runApplication(
        (session, context) ->
            assertThat(
                    session
                        .sql(
                            """
                            SELECT /*+ REPARTITION(2) */ repeat('abcdefgh', int(id * 25000000))
                            FROM range(0, 2, 1, 1)
                            """)
                        .javaRDD()
                        .map(row -> row.getString(0).length())
                        .collect())
                .containsExactlyInAnyOrder(0, 200_000_000));
  }

  @Test
  void reportsDataSizeOfRows() {
    spark.runApplication(
        Map.of("spark.sql.adaptive.enabled", "false"),
        (session, context) -> {
          Dataset<Row> rows = session.sql("SELECT /*+ REPARTITION(3, id) */ id FROM range(1000)");
          assertThat(rows.collectAsList()).hasSize(1000);
          // A row has a null bitmap and one field, of 8 bytes each.
          assertThat(rows.queryExecution().executedPlan().longMetric("dataSize").value())
              .isEqualTo(16_000);
        });
  }

  private static String getFinalPlan(Dataset<Row> query) {
    return query.queryExecution().executedPlan().toString();
  }
}
