package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.MapOutputTrackerMaster;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** Adaptive plans whose shuffles have more rows after a loss than when the plan was made. */
@ForEachSparkVersion
class AdaptivePlanIT {
  private static final String EXCLUDED_RULES_KEY = "spark.sql.adaptive.optimizer.excludedRules";
  private static final String EMPTY_RELATION_RULE =
      "org.apache.spark.sql.execution.adaptive.AQEPropagateEmptyRelation";

  private final RemoteSpark spark;
  private final Gate marker;
  private final Gate gate;

  AdaptivePlanIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.spark = environment.getSpark(majorVersion);
    this.marker = new Gate(environment.createDirectory());
    this.gate = new Gate(environment.createDirectory());
  }

  @Test
  void keepsAggregateOverOneRow() {
    Gate marker = this.marker;
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> keys =
              createGrowingIds(session, 1, marker)
                  .selectExpr("id % 2 AS key")
                  .repartition(2, functions.col("key"))
                  .distinct();
          assertThat(keys.collectAsList()).hasSize(1);
          marker.open();
          loseAllShuffles(context);
          assertThat(keys.collectAsList()).hasSize(2);
        });
  }

  @Test
  void keepsJoinWithAnEmptySideIfTheUserExcludesTheRule() {
    Gate marker = this.marker;
    spark.runApplication(
        Map.of(EXCLUDED_RULES_KEY, EMPTY_RELATION_RULE),
        (session, context) -> {
          session.conf().set("spark.sql.autoBroadcastJoinThreshold", "-1");
          session.conf().set("spark.sql.adaptive.coalescePartitions.enabled", "false");
          Dataset<Integer> ids = createGrowingRddIds(session, context, marker);
          Dataset<Row> smallIds =
              ids.join(ids.where("value >= 5").toDF("key"), functions.expr("value = key"), "anti");
          assertThat(smallIds.collectAsList()).hasSize(5);
          marker.open();
          loseAllShuffles(context);
          assertThat(smallIds.collectAsList()).hasSize(5);
        });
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

  @Test
  @ExpectedToFail("the row count of a stage above a changed shuffle may be outdated")
  void skipsErrorsOfAJoinWithAnEmptySideAfterAChange() {
    Gate marker = this.marker;
    spark.runApplication(
        (session, context) -> {
          Dataset<Integer> ids = createGrowingRddIds(session, context, marker);
          ids.collectAsList();
          marker.open();
          loseAllShuffles(context);
          Dataset<Row> empty = ids.where("value < 0").selectExpr("bigint(value) % 5 AS key");
          assertThat(divideByZero(session).join(empty, "key").collectAsList()).isEmpty();
        });
  }

  @Test
  @ExpectedToFail("no mark covers the fact that the right side of the semi join has rows")
  void skipsErrorsOfAJoinWithAnEmptySideBelowASemiJoin() {
    checkJoinWithoutACondition("SEMI", true);
  }

  @Test
  @ExpectedToFail("no mark covers the fact that the right side of the anti join has rows")
  void skipsErrorsOfAJoinWithAnEmptySideBelowAnAntiJoin() {
    checkJoinWithoutACondition("ANTI", true);
  }

  /** Without the digest, Spark applies its own rule. */
  @ParameterizedTest
  @ValueSource(strings = {"SEMI", "ANTI"})
  void skipsErrorsBelowAJoinWithoutAConditionWithoutTheDigest(String joinType) {
    checkJoinWithoutACondition(joinType, false);
  }

  private void checkJoinWithoutACondition(String joinType, boolean digestEnabled) {
    spark.runApplication(
        Map.of("spark.faro.digest", String.valueOf(digestEnabled)),
        (session, context) -> {
          // The application inherits this setting from the JVM's first one, which had the digest.
          session.conf().set(EXCLUDED_RULES_KEY, "");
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsPlanWhoseRemovedSideIsNoLongerEmpty(boolean cachesSide) {
    Gate marker = this.marker;
    spark.runApplication(
        (session, context) -> checkRemovedSide(session, context, marker, cachesSide));
  }

  @Test
  @ExpectedToFail("no job is known to be free of the removed join")
  void acceptsNewQueryOverARemovedSideThatIsNoLongerEmpty() {
    Gate marker = this.marker;
    spark.runApplication(
        (session, context) ->
            assertThat(checkRemovedSide(session, context, marker, false).collectAsList())
                .hasSize(5));
  }

  /** A builder of Spark 3.5 keeps the rules that the first application has injected. */
  @Test
  void failsPlanWhoseRemovedSideIsNoLongerEmptyInABuildersSecondApplication() {
    Gate marker = this.marker;
    spark
        .submitCall(
            conf -> {
              SharedApplication.stop();
              SparkSession.Builder builder = SparkSession.builder().config(conf);
              builder.getOrCreate().stop();
              try (SparkSession session = builder.getOrCreate()) {
                checkRemovedSide(
                    session,
                    JavaSparkContext.fromSparkContext(session.sparkContext()),
                    marker,
                    true);
              }
              return true;
            })
        .join();
  }

  /** Returns a new Dataset for the same join. */
  private static Dataset<Row> checkRemovedSide(
      SparkSession session, JavaSparkContext context, Gate marker, boolean cachesSide)
      throws IOException {
    session.conf().set("spark.sql.autoBroadcastJoinThreshold", "-1");
    session.conf().set("spark.sql.optimizer.canChangeCachedPlanOutputPartitioning", "true");
    Dataset<Integer> ids = createGrowingRddIds(session, context, marker);
    // A nullable key would put a filter between the cache and the join.
    Dataset<Row> largeIds = ids.where("value >= 5").selectExpr("coalesce(value, 0) AS key");
    if (cachesSide) {
      largeIds.cache();
    }
    Dataset<Row> smallIds = ids.join(largeIds, functions.expr("value = key"), "anti");
    assertThat(smallIds.collectAsList()).hasSize(5);
    marker.open();
    loseAllShuffles(context);
    assertThatThrownBy(smallIds::collectAsList).hasMessageContaining("is nondeterministic");
    return ids.join(largeIds, functions.expr("value = key"), "anti");
  }

  @Test
  void keepsLimitIfTheRulesAreReplacedWhileAStageRuns() {
    Gate marker = this.marker;
    Gate gate = this.gate;
    spark.runApplication(
        (session, context) -> {
          Dataset<Long> ids =
              createGrowingIds(session, 5, marker)
                  .map(
                      (MapFunction<Long, Long>)
                          id -> {
                            gate.pass();
                            return id;
                          },
                      Encoders.LONG())
                  .limit(10)
                  .sortWithinPartitions("value");
          CompletableFuture<List<Long>> firstRun =
              CompletableFuture.supplyAsync(ids::collectAsList);
          gate.awaitArrivals(1, firstRun);
          session.conf().set(EXCLUDED_RULES_KEY, "example.Rule");
          gate.open();
          assertThat(firstRun.join()).hasSize(5);
          marker.open();
          loseAllShuffles(context);
          assertThat(ids.collectAsList()).hasSize(10);
        });
  }

  @Test
  void keepsLimitOverACache() {
    checkLimitOverACache(false);
  }

  @Test
  void keepsLimitOverACacheAfterTheSessionReplacedTheRules() {
    checkLimitOverACache(true);
  }

  private void checkLimitOverACache(boolean replacesRules) {
    Gate marker = this.marker;
    spark.runApplication(
        (session, context) -> {
          Dataset<Integer> ids = createGrowingRddIds(session, context, marker);
          JavaRDD<Integer> uncachedIds = ids.javaRDD();
          // The cache is filled without an exchange.
          ids.cache().collectAsList();
          if (replacesRules) {
            session.conf().set(EXCLUDED_RULES_KEY, "example.Rule");
          }
          JavaRDD<Integer> limited = ids.limit(10).sortWithinPartitions("value").javaRDD();
          assertThat(limited.count()).isEqualTo(5);
          marker.open();
          loseAllShuffles(context);
          assertThat(uncachedIds.count()).isEqualTo(20);
          assertThat(limited.count()).isEqualTo(10);
        });
  }

  /** A session's own value replaces the application's default. */
  @ParameterizedTest
  @ValueSource(strings = {"", "example.Rule"})
  void keepsLimit(String excludedRule) {
    Gate marker = this.marker;
    spark.runApplication(
        excludedRule.isEmpty() ? Map.of() : Map.of(EXCLUDED_RULES_KEY, excludedRule),
        (session, context) -> {
          Dataset<Long> ids =
              createGrowingIds(session, 5, marker)
                  .repartition(2, functions.col("id"))
                  .limit(10)
                  .sortWithinPartitions("id");
          assertThat(ids.collectAsList()).hasSize(5);
          marker.open();
          loseAllShuffles(context);
          assertThat(ids.collectAsList()).hasSize(10);
          assertThat(session.conf().get(EXCLUDED_RULES_KEY)).contains(excludedRule);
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
  @ExpectedToFail("the sort that Spark removes needs another exchange, so the new plan is rejected")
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
  void keepsVeryLargeLimitOverASort() {
    Gate marker = this.marker;
    spark.runApplication(
        (session, context) -> {
          Dataset<Long> ids =
              session
                  .range(0, 1_000_010, 1, 2)
                  .filter((FilterFunction<Long>) id -> id < 5 || marker.isOpen())
                  .repartition(1)
                  .sort(functions.desc("id"))
                  .limit(1_000_000);
          assertThat(ids.collectAsList()).containsExactly(4L, 3L, 2L, 1L, 0L);
          assertThat(ids.queryExecution().executedPlan().toString()).contains("Filter true");
          marker.open();
          loseAllShuffles(context);
          List<Long> newIds = ids.collectAsList();
          assertThat(newIds.size()).isEqualTo(1_000_000);
          assertThat(newIds.get(999_999)).isEqualTo(10);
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

  private static void loseAllShuffles(JavaSparkContext context) {
    MapOutputTrackerMaster tracker = (MapOutputTrackerMaster) context.env().mapOutputTracker();
    for (int shuffleId = context.sc().newShuffleId() - 1; shuffleId >= 0; shuffleId--) {
      if (tracker.containsShuffle(shuffleId)) {
        tracker.unregisterAllMapAndMergeOutput(shuffleId);
      }
    }
  }
}
