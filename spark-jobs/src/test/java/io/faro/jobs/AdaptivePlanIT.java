package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Losses.loseAllShuffles;
import static io.faro.jobs.RandomData.assertFailsAsNondeterministic;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.FilterFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adaptive plans are Spark's own, and no loss changes the row counts that they rely on. */
@ForEachSparkVersion
class AdaptivePlanIT {
  private final RemoteSpark spark;
  private final Gate marker;

  AdaptivePlanIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.spark = environment.getSpark(majorVersion);
    this.marker = new Gate(environment.createDirectory());
  }

  @ParameterizedTest
  @ValueSource(strings = {"exchange", "broadcast", "cache"})
  void skipsErrorsOfAJoinWithAnEmptySide(String emptyStage) {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> rows = session.range(0, 100, 1, 2).selectExpr("id % 5 AS key", "id");
          Dataset<Row> quotients = divideByZero(session);
          Dataset<Row> empty = rows.where("id < 0").repartition(3, functions.col("id"));
          Dataset<Row> side =
              switch (emptyStage) {
                case "broadcast" -> functions.broadcast(empty);
                case "cache" -> empty.cache();
                default -> empty;
              };
          assertThat(quotients.join(side, "key").collectAsList()).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"SEMI", "ANTI"})
  void skipsErrorsBelowAJoinWithoutACondition(String joinType) {
    spark.runApplication(
        (session, context) -> {
          divideByZero(session).toDF("key", "quotient").createTempView("quotients");
          session
              .range(0, 100, 1, 2)
              .selectExpr("id % 5 AS key", "id")
              .where("id < 0")
              .repartition(3, functions.col("id"))
              .createTempView("empty");
          String text =
              "SELECT id FROM range(3) LEFT %s JOIN".formatted(joinType)
                  + " (SELECT * FROM quotients q JOIN empty e ON q.key = e.key AND quotient > id)";
          assertThat(session.sql(text).collectAsList()).hasSize(joinType.equals("SEMI") ? 0 : 3);
        });
  }

  /** Returns an aggregate that fails after its exchange, in the stage of a sort-merge join. */
  private static Dataset<Row> divideByZero(SparkSession session) {
    session.conf().set("spark.sql.ansi.enabled", "true");
    session.conf().set("spark.sql.autoBroadcastJoinThreshold", "-1");
    return session
        .range(0, 100, 1, 2)
        .selectExpr("id % 5 AS key", "id")
        .groupBy("key")
        .agg(functions.expr("sum(id) / sum(key)"));
  }

  @Test
  void removesLimitThatExceedsTheRowCount() {
    spark.runApplication(
        (session, context) -> {
          session.conf().set("spark.sql.adaptive.coalescePartitions.enabled", "false");
          Dataset<Row> counts =
              session
                  .createDataset(createIntegers(context, 100, 2).rdd(), Encoders.INT())
                  .groupBy("value")
                  .count()
                  .limit(50_000_000);
          assertThat(counts.javaRDD().getNumPartitions()).isEqualTo(8);
        });
  }

  @Test
  void startsWithTheExtensionOfEarlierReleasesInItsSettings() {
    spark.runApplication(
        Map.of(
            "spark.sql.extensions", "io.faro.spark.FaroSqlExtension",
            "spark.sql.adaptive.optimizer.excludedRules", "io.faro.spark.driver.EmptyRelationRule"),
        (session, context) -> assertThat(session.range(10).repartition(2).count()).isEqualTo(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"one row", "limit", "empty join side"})
  void failsPlanWhoseRowCountALossWouldChange(String assumption) {
    Gate marker = this.marker;
    spark.runApplication(
        (session, context) -> {
          session.conf().set("spark.sql.autoBroadcastJoinThreshold", "-1");
          Dataset<?> query =
              switch (assumption) {
                case "one row" ->
                    createGrowingIds(session, 1, marker)
                        .selectExpr("id % 2 AS key")
                        .repartition(2, functions.col("key"))
                        .distinct();
                case "limit" ->
                    createGrowingIds(session, 5, marker)
                        .repartition(2, functions.col("id"))
                        .limit(10)
                        .sortWithinPartitions("id");
                default -> {
                  Dataset<Integer> ids = createGrowingRddIds(session, context, marker);
                  yield ids.join(
                      ids.where("value >= 5").toDF("key"), functions.expr("value = key"), "anti");
                }
              };
          assertThat(query.collectAsList()).hasSize(assumption.equals("one row") ? 1 : 5);
          marker.open();
          loseAllShuffles(context);
          assertFailsAsNondeterministic(query::collectAsList);
        });
  }

  /** No stage has read the shuffle, but the plan relies on its sizes. */
  @Test
  void sealsShuffleBeforeItsFirstReader() {
    Gate marker = this.marker;
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Long> ids =
              createGrowingIds(session, 5, marker)
                  .repartition(2, functions.col("id"))
                  .limit(10)
                  .sortWithinPartitions("id")
                  .javaRDD();
          marker.open();
          loseAllShuffles(context);
          assertFailsAsNondeterministic(ids::collect);
        });
  }

  @Test
  void sortsFewRowsUnderAVeryLargeLimit() {
    spark.runApplication(
        (session, context) -> {
          // A top-k sort would allocate two references for each row of the limit, which is 8 GB.
          session
              .createDataset(createIntegers(context, 100, 2).rdd(), Encoders.INT())
              .createTempView("numbers");
          String text =
              "SELECT value, rank() OVER (ORDER BY count(*)) FROM numbers"
                  + " GROUP BY value ORDER BY value LIMIT 999999999";
          assertThat(session.sql(text).collectAsList())
              .extracting(row -> row.getInt(0))
              .hasSize(100)
              .isSorted();
        });
  }

  @Test
  void avoidsTopKSortOfOneRowUnderAVeryLargeLimit() {
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Integer> ids = createIntegers(context, 100, 2);
          Dataset<Row> counts =
              session
                  .createDataset(ids.rdd(), Encoders.INT())
                  .where("value = 7")
                  .groupBy("value")
                  .count()
                  .sort("value")
                  .limit(1_000_000);
          assertThat(counts.collectAsList()).hasSize(1);
          String plans = counts.queryExecution().executedPlan().toString();
          assertThat(plans.substring(0, plans.indexOf("Initial Plan")))
              .doesNotContain("TakeOrderedAndProject");
        });
  }

  @Test
  void failsPlanThatSkipsWrittenPartitionsWithoutTheDigest() {
    Gate marker = this.marker;
    spark.runApplication(
        Map.of(
            "spark.faro.digest", "false", "spark.sql.adaptive.advisoryPartitionSizeInBytes", "1"),
        (session, context) -> {
          // The first attempt writes to one skewed partition, and the second to all.
          Dataset<Long> ids =
              session
                  .range(0, 1000, 1, 2)
                  .map((MapFunction<Long, Long>) id -> marker.isOpen() ? id : 0, Encoders.LONG());
          ids.createTempView("numbers");
          Dataset<Row> rows = session.sql("SELECT /*+ REBALANCE(value) */ value FROM numbers");
          assertThat(rows.collectAsList()).hasSize(1000);
          marker.open();
          loseAllShuffles(context);
          assertThatThrownBy(rows::collectAsList).hasMessageContaining("skipped as empty");
        });
  }

  /** Returns {@code initialCount} ids until {@code marker} opens, and then 20. */
  private static Dataset<Long> createGrowingIds(
      SparkSession session, int initialCount, Gate marker) {
    return session
        .range(0, 20, 1, 2)
        .filter((FilterFunction<Long>) id -> id < initialCount || marker.isOpen());
  }

  /** Returns 5 ids, and then 20, from a shuffle that all plans share. */
  private static Dataset<Integer> createGrowingRddIds(
      SparkSession session, JavaSparkContext context, Gate marker) {
    JavaRDD<Integer> ids = createIntegers(context, 20, 2).filter(id -> id < 5 || marker.isOpen());
    return session.createDataset(Datasets.shuffle(ids, 2).keys().rdd(), Encoders.INT());
  }
}
