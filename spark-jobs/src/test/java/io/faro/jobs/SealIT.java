package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static io.faro.jobs.Fallbacks.waitUntil;
import static io.faro.jobs.Losses.failStageAttempt;
import static io.faro.jobs.Losses.getTracker;
import static io.faro.jobs.Losses.loseAllShuffles;
import static io.faro.jobs.RandomData.ID_COUNT;
import static io.faro.jobs.RandomData.assertAllIds;
import static io.faro.jobs.RandomData.assertFailsAsNondeterministic;
import static io.faro.jobs.RandomData.assertGroupSizes;
import static io.faro.jobs.RandomData.joinGroupSizes;
import static io.faro.jobs.RandomData.partitionRandomly;
import static io.faro.jobs.RandomData.waitAfterReading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

/** A complete shuffle has one content, whatever has read it. */
@ForEachSparkVersion
class SealIT {
  private static final Map<String, String> EIGHT_SLOTS = Map.of("spark.master", "local[8,3]");

  private final RemoteSpark spark;
  private final Gate gate;
  private final Gate secondGate;

  SealIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.spark = environment.getSpark(majorVersion);
    this.gate = new Gate(environment.createDirectory());
    this.secondGate = new Gate(environment.createDirectory());
  }

  @Test
  void failsEveryJobOnALostRandomShuffleAndSaysHowToContinue() {
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          Iterator<Integer> iterator = ids.toLocalIterator();
          iterator.next();
          JavaPairRDD<Integer, Long> indexed = ids.zipWithIndex();
          JavaRDD<Integer> partlyCached = ids.map(id -> id).cache();
          partlyCached.first();
          loseAllShuffles(context);

          assertThatThrownBy(ids::collect)
              .hasMessageContainingAll(
                  "Shuffle 0 is nondeterministic",
                  "Create the shuffled RDD or Dataset again",
                  "RandomData.java");
          assertFailsAsNondeterministic(() -> iterator.forEachRemaining(id -> {}));
          assertFailsAsNondeterministic(indexed::collect);
          assertFailsAsNondeterministic(partlyCached::collect);
          assertFailsAsNondeterministic(ids.distinct(2)::count);
          assertAllIds(partitionRandomly(createIntegers(context, ID_COUNT, 2)).collect());
        });
  }

  @Test
  void failsDatasetWithABroadcastUntilItIsCreatedAgain() {
    spark.runApplication(
        (session, context) -> {
          Dataset<Row> query = joinGroupSizes(session, ID_COUNT);
          assertGroupSizes(query.collectAsList());
          loseAllShuffles(context);
          assertFailsAsNondeterministic(query::collectAsList);
          assertGroupSizes(query.select("*").collectAsList());
        });
  }

  @Test
  void keepsCacheAndCheckpointOfALostShuffle() {
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          JavaRDD<Integer> cached = ids.map(id -> id).cache();
          JavaRDD<Integer> cachedBehindShuffle = ids.distinct(2).cache();
          JavaRDD<Integer> checkpointed = ids.map(id -> id);
          checkpointed.rdd().localCheckpoint();
          List<Integer> expected = cached.collect();
          checkpointed.count();
          cachedBehindShuffle.count();
          loseAllShuffles(context);

          assertFailsAsNondeterministic(cached.union(ids)::collect);
          assertFailsAsNondeterministic(checkpointed.union(ids)::collect);
          assertFailsAsNondeterministic(cachedBehindShuffle.union(ids)::collect);
          assertAllIds(cachedBehindShuffle.collect());
          assertThat(cached.collect()).isEqualTo(expected);
          assertThat(checkpointed.collect()).isEqualTo(expected);
        });
  }

  @Test
  void keepsIntactShuffleThatHasReadALostOne() {
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          JavaRDD<Integer> cached = ids.map(id -> id).cache();
          cached.count();
          getTracker(context).unregisterAllMapAndMergeOutput(0);
          // These maps read only the cache.
          JavaRDD<Integer> reshuffled = cached.distinct(2);
          assertAllIds(reshuffled.collect());
          cached.unpersist(true);

          assertFailsAsNondeterministic(reshuffled.union(ids)::collect);
          assertAllIds(reshuffled.collect());
        });
  }

  @Test
  void acceptsLaterAttemptWithTheSealedContent() {
    Gate changed = gate;
    Gate restored = secondGate;
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Integer> ids =
              shuffle(
                      createIntegers(context, ID_COUNT, 2)
                          .filter(id -> id > 0 || !changed.isOpen() || restored.isOpen()),
                      2)
                  .keys();
          assertAllIds(ids.collect());
          changed.open();
          loseAllShuffles(context);
          assertFailsAsNondeterministic(ids::collect);
          restored.open();
          assertAllIds(ids.collect());
        });
  }

  @Test
  void acceptsAnyAttemptUntilTheShuffleIsComplete() {
    Gate gate = this.gate;
    spark.runApplication(
        (session, context) -> {
          JavaFutureAction<List<Integer>> job =
              partitionRandomly(
                      createIntegers(context, ID_COUNT, 2)
                          .map(
                              id -> {
                                if (id == 0) {
                                  gate.pass();
                                }
                                return id;
                              }))
                  .collectAsync();
          waitUntil(() -> getTracker(context).getNumAvailableOutputs(0) == 1);
          loseAllShuffles(context);
          gate.open();
          assertAllIds(job.get());
        });
  }

  @Test
  void restoresSealedOutputThatALateMapHasReplaced() {
    Gate lateGate = gate;
    Gate resultGate = secondGate;
    spark.runApplication(
        EIGHT_SLOTS,
        (session, context) -> {
          JavaRDD<Integer> ids =
              partitionRandomly(
                  createIntegers(context, ID_COUNT, 2)
                      .mapPartitions(
                          input -> {
                            if (TaskContext.get().stageAttemptNumber() == 0) {
                              if (TaskContext.getPartitionId() == 1) {
                                failStageAttempt(0);
                              }
                              lateGate.pass();
                            }
                            return input;
                          }));
          // Spark registers the late map only while this job runs.
          JavaFutureAction<List<Integer>> firstJob =
              waitAfterReading(ids, resultGate).collectAsync();
          resultGate.awaitArrivals(4, firstJob);
          MapStatus[] statuses = getTracker(context).shuffleStatuses().apply(0).mapStatuses();
          long sealedAttemptId = statuses[0].mapId();
          lateGate.open();
          waitUntil(() -> statuses[0].mapId() != sealedAttemptId);

          List<Integer> secondResult = ids.collect();
          resultGate.open();
          assertAllIds(firstJob.get());
          assertThat(secondResult).isEqualTo(firstJob.get());
        });
  }

  /** The shuffle file cleanup of Spark 4 makes this call after each action. */
  @Test
  void acceptsNewContentOfARemovedShuffle() {
    spark.runApplication(
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          assertAllIds(ids.collect());
          context.sc().shuffleDriverComponents().removeShuffle(0, true);
          assertAllIds(ids.collect());
        });
  }

  @Test
  void acceptsNewContentWithoutTheDigest() {
    spark.runApplication(
        Map.of("spark.faro.digest", "false"),
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          assertAllIds(ids.collect());
          loseAllShuffles(context);
          assertAllIds(ids.collect());
        });
  }
}
