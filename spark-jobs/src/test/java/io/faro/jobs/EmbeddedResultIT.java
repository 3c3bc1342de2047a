package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.RandomData.ID_COUNT;
import static io.faro.jobs.RandomData.NONDETERMINISM_ERROR;
import static io.faro.jobs.RandomData.assertAllIds;
import static io.faro.jobs.RandomData.assertGroupSizes;
import static io.faro.jobs.RandomData.partitionRandomly;
import static io.faro.jobs.RandomData.waitAfterReading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.HashPartitioner;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import scala.Tuple2;

/**
 * Plans and RDDs that contain a result from a random shuffle. Each test unregisters that shuffle's
 * outputs, as the driver does after a loss.
 */
@ForEachSparkVersion
class EmbeddedResultIT {
  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  EmbeddedResultIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void recomputesAggregateOfAReusedExchange() {
    spark.runApplication(
        (session, context) -> {
          session.conf().set("spark.sql.autoBroadcastJoinThreshold", "-1");
          Dataset<Row> base =
              session
                  .range(0, 2000, 1, 2)
                  .selectExpr(
                      "id", "bigint(double(reflect('java.lang.Math', 'random')) * 100) AS r")
                  .repartition(functions.col("id"));
          Dataset<Row> totals = base.groupBy("r").sum("id").toDF("key", "total");
          Dataset<Row> query = totals.join(base, functions.expr("key = id"), "full");
          query.collectAsList();
          loseFirstShuffle(context);

          List<Row> rows = query.collectAsList();
          Map<Object, Long> expected = new HashMap<>();
          rows.forEach(row -> expected.merge(row.get(3), row.getLong(2), Long::sum));
          assertThat(rows.stream().filter(row -> !row.isNullAt(0)))
              .isNotEmpty()
              .allMatch(row -> row.get(1).equals(expected.get(row.get(0))));
        });
  }

  @Test
  void failsRddOfADatasetWithABroadcast() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          JavaRDD<Row> rows = base.join(broadcastSizes(base), "group").javaRDD();
          loseFirstShuffle(context);
          assertThatThrownBy(rows::collect).hasMessageMatching(NONDETERMINISM_ERROR);
          Dataset<Row> newBase = createRandomGroups(session, context);
          assertGroupSizes(newBase.join(broadcastSizes(newBase), "group").collectAsList());
        });
  }

  @Test
  @ExpectedToFail("a job without a shuffle could combine the new broadcast with the old one")
  void acceptsNewQueryOnAShuffleThatWasBroadcast() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          base.join(broadcastSizes(base), "group").collectAsList();
          loseFirstShuffle(context);
          assertGroupSizes(base.join(broadcastSizes(base), "group").collectAsList());
        });
  }

  @Test
  @ExpectedToFail("no job is known to be free of the old broadcast")
  void acceptsNewQueryThatEmbedsNothing() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          base.join(broadcastSizes(base), "group").collectAsList();
          loseFirstShuffle(context);
          assertThat(base.select("group").collectAsList()).hasSize(ID_COUNT);
        });
  }

  @Test
  @ExpectedToFail("the jobs of an iterator have no execution id that would identify their query")
  void acceptsNewIteratorOverAShuffleThatWasBroadcast() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          base.join(broadcastSizes(base), "group").collectAsList();
          loseFirstShuffle(context);
          assertThat(base.select("group").toLocalIterator()).toIterable().hasSize(ID_COUNT);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsNewQueryOverTheRddOfAnOldPlan(boolean cachesInput) {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          JavaRDD<Row> uncachedRows = base.select("group").javaRDD();
          if (cachesInput) {
            base.cache();
          }
          Dataset<Row> oldQuery = base.join(broadcastSizes(base), "group");
          Dataset<Row> oldRows = session.createDataFrame(oldQuery.javaRDD(), oldQuery.schema());
          loseFirstShuffle(context);
          assertThatThrownBy(uncachedRows::count).hasMessageMatching(NONDETERMINISM_ERROR);
          assertThatThrownBy(oldRows.where("size > 0")::collectAsList)
              .hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  @Test
  void acceptsJobsAfterAnIteratorAndATake() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          assertThat(base.toLocalIterator()).toIterable().hasSize(ID_COUNT);
          base.takeAsList(5);
          base.tail(5);
          loseFirstShuffle(context);
          assertThat(base.collectAsList()).hasSize(ID_COUNT);
        });
  }

  @Test
  void acceptsJobsAfterACollectedTopKSort() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          base.sort("group").limit(5).collectAsList();
          loseFirstShuffle(context);
          assertThat(base.collectAsList()).hasSize(ID_COUNT);
          assertThat(base.sort("group").limit(5).collectAsList()).hasSize(5);
        });
  }

  @Test
  void failsRerunOfATopKSortWithATopKSubquery() {
    spark.runApplication(
        (session, context) -> {
          createRandomGroups(session, context).createTempView("base");
          session
              .sql("SELECT *, (SELECT * FROM base ORDER BY 1 LIMIT 1) FROM base")
              .toDF("group", "minimum")
              .createTempView("extended");
          Dataset<Row> query = session.sql("SELECT * FROM extended ORDER BY 1 LIMIT 5");
          query.collectAsList();
          loseFirstShuffle(context);
          assertThatThrownBy(query::collectAsList).hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  /** The optimizer adds the subquery, whose job inherits the scope of the top-k sort. */
  @Test
  void failsRerunOfATopKSortWithARuntimeFilter() throws IOException {
    String tableDirectory = environment.createDirectory().resolve("table").toString();
    spark.runApplication(
        Map.of(
            "spark.sql.adaptive.enabled", "false",
            "spark.sql.autoBroadcastJoinThreshold", "-1",
            "spark.sql.optimizer.runtime.bloomFilter.applicationSideScanSizeThreshold", "1"),
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          JavaRDD<Row> uncachedRows = base.select("group").javaRDD();
          base.cache().count();
          session.range(100).toDF("group").write().parquet(tableDirectory);
          Dataset<Row> query =
              session
                  .read()
                  .parquet(tableDirectory)
                  .join(base.where("`group` < 50"), "group")
                  .sort("group")
                  .limit(5);
          query.collectAsList();
          assertThat(query.queryExecution().executedPlan().toString()).contains("might_contain");
          loseFirstShuffle(context);
          // This job finds the change, and fails too.
          assertThatThrownBy(uncachedRows::count).hasMessageContaining("is nondeterministic");
          assertThatThrownBy(query::collectAsList).hasMessageContaining("is nondeterministic");
        });
  }

  /** A job that combines copies of both broadcasts would have no shuffle, and call no plugin. */
  @Test
  void refusesToBroadcastTheNewContentOfAShuffleThatWasBroadcast() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          Dataset<Row> groups = session.range(0, 100, 1, 2).toDF("group");
          Dataset<Row> oldSizes = groups.join(broadcastSizes(base), "group").localCheckpoint();
          loseFirstShuffle(context);
          Dataset<Row> newSizes = groups.join(broadcastSizes(base), "group");
          assertThatThrownBy(newSizes::collectAsList)
              .hasStackTraceContaining("is nondeterministic");
          assertThat(oldSizes.collectAsList()).hasSize(100);
        });
  }

  /** The job inherits the execution id of the micro-batch, which is new and reads only files. */
  @Test
  void failsOldRddInsideForeachBatch() throws IOException {
    Path inputFile = Files.writeString(environment.createDirectory().resolve("input"), "line");
    String inputDirectory = inputFile.getParent().toString();
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          JavaRDD<Row> rows = base.join(broadcastSizes(base), "group").javaRDD();
          loseFirstShuffle(context);
          StreamingQuery stream =
              session
                  .readStream()
                  .text(inputDirectory)
                  .writeStream()
                  .trigger(Trigger.AvailableNow())
                  .foreachBatch((VoidFunction2<Dataset<Row>, Long>) (batch, id) -> rows.count())
                  .start();
          assertThatThrownBy(stream::awaitTermination)
              .hasStackTraceContaining("is nondeterministic");
        });
  }

  @Test
  void failsPivotWhoseColumnsWereCollectedFromOtherRows() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> counts =
              createRandomGroups(session, context).groupBy().pivot("group").count();
          loseFirstShuffle(context);
          assertThatThrownBy(counts::collectAsList).hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  @Test
  void failsPivotWhoseColumnsWereCollectedFromAnEmptyStage() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> counts =
              createRandomGroups(session, context)
                  .where("`group` < 0")
                  .groupBy("group")
                  .pivot("group")
                  .count();
          loseFirstShuffle(context);
          assertThatThrownBy(counts::collectAsList).hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  @Test
  void failsExactSampleWhoseThresholdsWereComputedFromOtherRecords() {
    spark.runApplication(
        (session, context) -> {
          JavaPairRDD<Integer, Integer> sample =
              partitionRandomly(createIntegers(context, ID_COUNT, 2))
                  .keyBy(id -> id % 2)
                  .sampleByKeyExact(false, Map.of(0, 0.5, 1, 0.5), 1);
          loseFirstShuffle(context);
          assertThatThrownBy(sample::count).hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  /** Its last job collects all records if its first has counted no more than it should return. */
  @Test
  void failsJobsAfterTakeSampleUnderAnotherCallSite() {
    spark.runApplication(
        (session, context) -> {
          context.setCallSite("example");
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          ids.takeSample(false, ID_COUNT);
          loseFirstShuffle(context);
          assertThatThrownBy(ids::collect).hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  @Test
  void failsJsonWhoseSchemaWasInferredFromOtherRecords() {
    spark.runApplication(
        (session, context) -> {
          Dataset<String> lines =
              createRandomGroups(session, context)
                  .selectExpr("to_json(map(string(`group`), 1))")
                  .as(Encoders.STRING());
          Dataset<Row> rows = session.read().json(lines);
          loseFirstShuffle(context);
          assertThatThrownBy(rows::collectAsList).hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  @Test
  void failsQueryOverACachedBroadcast() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          Dataset<Row> sizes =
              session.range(100).toDF("group").join(broadcastSizes(base), "group").cache();
          sizes.count();
          loseFirstShuffle(context);
          assertThatThrownBy(base.join(sizes.hint("merge"), "group")::collectAsList)
              .hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  @Test
  void failsEveryRerunOfADatasetWithASubquery() {
    spark.runApplication(
        (session, context) -> {
          createRandomGroups(session, context).createTempView("base");
          String text = "SELECT `group`, (SELECT sum(`group`) FROM base) FROM base";
          Dataset<Row> query = session.sql(text);
          query.collectAsList();
          loseFirstShuffle(context);
          for (int run = 0; run < 2; run++) {
            assertThatThrownBy(query::collectAsList).hasMessageMatching(NONDETERMINISM_ERROR);
          }
          createRandomGroups(session, context).createOrReplaceTempView("base");
          List<Row> rows = session.sql(text).collectAsList();
          assertThat(rows.get(0).getLong(1))
              .isEqualTo(rows.stream().mapToLong(row -> row.getLong(0)).sum());
        });
  }

  @Test
  void failsIndexesThatWereCountedBeforeAnotherJobsRecomputation() {
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          JavaPairRDD<Integer, Long> indexed = ids.zipWithIndex();
          loseFirstShuffle(context);
          assertThatThrownBy(ids::count).hasMessageMatching(NONDETERMINISM_ERROR);
          assertThatThrownBy(indexed::collect).hasMessageMatching(NONDETERMINISM_ERROR);
          JavaRDD<Integer> newIds = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          assertThat(newIds.zipWithIndex().values().distinct().count()).isEqualTo(ID_COUNT);
        });
  }

  @Test
  void failsIndexesThatWereCountedUnderAnotherCallSite() {
    spark.runApplication(
        (session, context) -> {
          context.setCallSite("example");
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          JavaPairRDD<Integer, Long> indexed = ids.zipWithIndex();
          loseFirstShuffle(context);
          assertThatThrownBy(ids::count).hasMessageMatching(NONDETERMINISM_ERROR);
          assertThatThrownBy(indexed::collect).hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  @Test
  void failsNewRddsOfAPlanWithABroadcast() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          Dataset<Row> query = base.join(broadcastSizes(base), "group");
          query.collectAsList();
          loseFirstShuffle(context);
          for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> query.toLocalIterator().next())
                .hasMessageMatching(NONDETERMINISM_ERROR);
          }
        });
  }

  @Test
  void failsQueriesThatReachACheckpointThroughOtherResults() throws IOException {
    String checkpointDirectory = environment.createDirectory().toString();
    spark.runApplication(
        (session, context) -> {
          context.setCheckpointDir(checkpointDirectory);
          Dataset<Row> base = createRandomGroups(session, context);
          Dataset<Row> sizes = base.groupBy("group").count().checkpoint();
          Dataset<Row> copy = sizes.where("count > 0").localCheckpoint();
          List<Row> rows = sizes.collectAsList();
          loseFirstShuffle(context);
          for (Dataset<Row> other : List.of(functions.broadcast(sizes), copy.hint("merge"))) {
            assertThatThrownBy(base.join(other, "group")::collectAsList)
                .hasMessageMatching(NONDETERMINISM_ERROR);
          }
          assertThat(sizes.collectAsList()).isEqualTo(rows);
          assertThat(copy.collectAsList()).isEqualTo(rows);
        });
  }

  @Test
  void failsCheckpointThatFinishesAfterItsInputHasChanged() throws IOException {
    Gate gate = new Gate(environment.createDirectory());
    spark.runApplication(
        Map.of("spark.master", "local[8]"),
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          JavaRDD<Integer> checkpointed = waitAfterReading(ids, gate);
          checkpointed.rdd().localCheckpoint();
          CompletableFuture<Long> count = CompletableFuture.supplyAsync(checkpointed::count);
          gate.awaitArrivals(4, count);
          loseFirstShuffle(context);
          List<Integer> newIds = ids.collect();
          gate.open();
          assertThatThrownBy(count::join).hasMessageMatching(NONDETERMINISM_ERROR);
          assertThat(checkpointed.collect()).isEqualTo(newIds);
        });
  }

  @Test
  void acceptsResultsThatAreFirstEmbeddedAfterTheLoss() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          base.first();
          base.javaRDD().first();
          base.sort("group").write().format("noop").mode("overwrite").save();
          base.where("`group` >= 0").cache().count();
          loseFirstShuffle(context);
          Dataset<Row> sizes = base.groupBy("group").count().toDF("group", "size");
          assertGroupSizes(base.join(sizes.localCheckpoint(), "group").collectAsList());
          assertGroupSizes(base.join(broadcastSizes(base), "group").collectAsList());
        });
  }

  @Test
  void acceptsRddJobsAfterAFinishedQuery() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> base = createRandomGroups(session, context);
          base.collectAsList();
          loseFirstShuffle(context);
          assertThat(base.javaRDD().count()).isEqualTo(ID_COUNT);
          assertThat(base.collectAsList()).hasSize(ID_COUNT);
        });
  }

  @Test
  void failsAnotherJobWhoseRunningTasksUseAStaleCache() throws IOException {
    Gate gate = new Gate(environment.createDirectory());
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          JavaRDD<Integer> cached = ids.map(id -> id).cache();
          // Its only task waits after one partition, and would then cache the other three.
          JavaFutureAction<Long> blocked = waitAfterReading(cached, gate).coalesce(1).countAsync();
          gate.awaitArrivals(1, blocked);
          loseFirstShuffle(context);
          ids.count();

          assertAllIds(cached.collect());
          assertThatThrownBy(blocked::get).hasStackTraceContaining("is nondeterministic");
        });
  }

  private static void loseFirstShuffle(JavaSparkContext context) {
    ((MapOutputTrackerMaster) context.env().mapOutputTracker()).unregisterAllMapAndMergeOutput(0);
  }

  private static Dataset<Row> createRandomGroups(SparkSession session, JavaSparkContext context) {
    JavaRDD<Long> groups =
        createIntegers(context, ID_COUNT, 2)
            .mapToPair(id -> new Tuple2<>((long) (Math.random() * 100), id))
            .partitionBy(new HashPartitioner(2))
            .keys();
    // This gives the shuffle the id 0.
    groups.count();
    return session.createDataset(groups.rdd(), Encoders.LONG()).toDF("group");
  }

  private static Dataset<Row> broadcastSizes(Dataset<Row> rows) {
    return functions.broadcast(rows.groupBy("group").count().toDF("group", "size"));
  }
}
