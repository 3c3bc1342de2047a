package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static io.faro.jobs.RandomData.ID_COUNT;
import static io.faro.jobs.RandomData.NONDETERMINISM_ERROR;
import static io.faro.jobs.RandomData.assertAllIds;
import static io.faro.jobs.RandomData.assertAllIdsAfterRerun;
import static io.faro.jobs.RandomData.assertGroupSizes;
import static io.faro.jobs.RandomData.assignRandomKeys;
import static io.faro.jobs.RandomData.createRandomRows;
import static io.faro.jobs.RandomData.joinGroupSizes;
import static io.faro.jobs.RandomData.partitionRandomly;
import static io.faro.jobs.RandomData.waitAfterReading;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import scala.Tuple2;

/** Everything that derives from a shuffle, when a loss changes that shuffle's records. */
@ForEachSparkVersion
class LineageRollbackIT {
  private final SparkEnvironment environment;
  private final RemoteSpark spark;
  private final Gate gate;

  LineageRollbackIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
    this.gate = new Gate(environment.createDirectory());
  }

  @Test
  void failsUnionWhoseFirstBranchHasDeliveredResults() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        2,
        (session, context) -> {
          JavaPairRDD<Boolean, Integer> halves = splitRandomly(context);
          JavaRDD<Integer> ids =
              waitAfterReading(selectHalf(halves, true).distinct(4), gate)
                  .union(selectHalf(halves, false));
          assertAllIdsAfterRerun(ids::collect);
        });
  }

  @Test
  void dropsPartitionsThatFailedTasksHaveCached() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        2,
        (session, context) -> {
          JavaRDD<Integer> cached = partitionRandomly(createIntegers(context, ID_COUNT, 2)).cache();
          // Two tasks cache their partition, and only then open the other input and find it lost.
          JavaRDD<Integer> ids =
              waitAfterReading(cached, gate)
                  .zipPartitions(
                      shuffle(createIntegers(context, 100, 1), 4).keys(),
                      (Iterator<Integer> first, Iterator<Integer> second) -> {
                        second.forEachRemaining(key -> {});
                        return first;
                      });
          assertAllIds(ids.collect());
        });
  }

  @Test
  void recomputesMapsThatHaveReadOnlyACache() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          JavaPairRDD<Boolean, Integer> halves = splitRandomly(context);
          JavaRDD<Integer> cachedHalf = selectHalf(halves, true).cache();
          cachedHalf.count();
          gate.pass();
          JavaRDD<Integer> first = cachedHalf.distinct(2);
          first.count();
          assertAllIdsAfterRerun(first.union(selectHalf(halves, false).distinct(2))::collect);
        });
  }

  @Test
  void dropsCacheBehindAnotherShuffle() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          JavaPairRDD<Boolean, Integer> halves = splitRandomly(context);
          JavaRDD<Integer> first = selectHalf(halves, true).distinct(2).cache();
          first.count();
          gate.pass();
          assertAllIdsAfterRerun(first.union(selectHalf(halves, false))::collect);
        });
  }

  @Test
  void failsIteratorThatHasDeliveredOtherRecords() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          // Its job must not fail the second iterator.
          ids.take(1);
          Iterator<Integer> iterator = ids.toLocalIterator();
          iterator.next();
          gate.pass();
          assertThatThrownBy(() -> iterator.forEachRemaining(id -> {}))
              .hasMessageContaining("is nondeterministic");
          List<Integer> rerun = new ArrayList<>();
          ids.toLocalIterator().forEachRemaining(rerun::add);
          assertAllIds(rerun);
        });
  }

  @Test
  void failsIteratorAlthoughOtherJobsHaveReadItsNextPartitions() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          JavaPairRDD<Integer, Integer> pairs =
              assignRandomKeys(createIntegers(context, ID_COUNT, 2));
          Iterator<Tuple2<Integer, Integer>> iterator = pairs.toLocalIterator();
          iterator.next();
          for (int key = 1; key < 4; key++) {
            assertThat(pairs.lookup(key)).isNotEmpty();
            assertThat(pairs.collectPartitions(new int[] {key})[0]).isNotEmpty();
          }
          gate.pass();
          assertThatThrownBy(() -> iterator.forEachRemaining(pair -> {}))
              .hasMessageContaining("is nondeterministic");
        });
  }

  @Test
  void failsTakeAsyncThatHasDeliveredOtherRecords() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          JavaRDD<Integer> ids =
              waitAfterReading(partitionRandomly(createIntegers(context, ID_COUNT, 2)), gate);
          try {
            assertThatThrownBy(() -> ids.takeAsync(2 * ID_COUNT).get())
                .hasStackTraceContaining("is nondeterministic");
            assertAllIds(ids.takeAsync(2 * ID_COUNT).get());
          } finally {
            // Spark 3.5 leaves the call site of takeAsync on this thread, which later tests use.
            context.clearCallSite();
          }
        });
  }

  @Test
  void failsTheOlderOfTwoIteratorsAtTheSamePartition() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          Iterator<Integer> older = ids.toLocalIterator();
          older.next();
          gate.pass();
          ids.toLocalIterator().next();
          assertThatThrownBy(() -> older.forEachRemaining(id -> {}))
              .hasMessageContaining("is nondeterministic");
          List<Integer> rerun = new ArrayList<>();
          ids.map(id -> id).toLocalIterator().forEachRemaining(rerun::add);
          assertAllIds(rerun);
        });
  }

  @Test
  void keepsCheckpointAndRefusesToCombineItWithOtherRecords() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          JavaPairRDD<Boolean, Integer> halves = splitRandomly(context);
          JavaRDD<Integer> first = selectHalf(halves, true);
          first.rdd().localCheckpoint();
          List<Integer> firstIds = first.collect();
          gate.pass();
          assertThatThrownBy(first.union(selectHalf(halves, false).distinct(2))::collect)
              .hasMessageContaining("is nondeterministic");
          assertThat(first.collect()).isEqualTo(firstIds);
        });
  }

  @Test
  void failsDatasetWhoseBroadcastHasOtherRows() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          Dataset<Row> query = joinGroupSizes(session, ID_COUNT);
          assertGroupSizes(query.collectAsList());
          gate.pass();
          for (int run = 0; run < 2; run++) {
            assertThatThrownBy(query::collectAsList).hasMessageMatching(NONDETERMINISM_ERROR);
          }
          assertGroupSizes(joinGroupSizes(session, ID_COUNT).collectAsList());
        });
  }

  @Test
  void acceptsSortBoundsThatWereSampledFromOtherRows() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          Dataset<Row> rows = createRandomRows(session);
          Dataset<Row> sorted = rows.repartition(4, rows.col("key")).sort("key");
          sorted.collectAsList();
          gate.pass();
          assertAllIds(sorted.collectAsList().stream().map(row -> row.getInt(0)).toList());
        });
  }

  @Test
  void failsDatasetThatSkipsPartitionsWhichAreNoLongerEmpty() throws Exception {
    Gate gate = this.gate;
    Gate marker = new Gate(environment.createDirectory());
    eraseServersDuring(
        1,
        (session, context) -> {
          session.conf().set("spark.sql.adaptive.advisoryPartitionSizeInBytes", "1");
          // The first attempt writes to one skewed partition, and the second to all.
          session
              .range(0, ID_COUNT, 1, 2)
              .map((MapFunction<Long, Long>) id -> marker.isOpen() ? id : 0, Encoders.LONG())
              .createTempView("numbers");
          Dataset<Row> rows = session.sql("SELECT /*+ REBALANCE(value) */ value FROM numbers");
          assertThat(rows.collectAsList()).hasSize(ID_COUNT);
          marker.open();
          gate.pass();
          assertThatThrownBy(rows::collectAsList).hasMessageMatching(NONDETERMINISM_ERROR);
        });
  }

  @Test
  void acceptsRecomputedFloatingPointSums() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        2,
        (session, context) -> {
          // At first, map 0 has the highest attempt id.
          JavaRDD<Integer> ids =
              createIntegers(context, ID_COUNT, 2)
                  .map(
                      id -> {
                        if (id == 0 && TaskContext.get().attemptNumber() == 0 && !gate.isOpen()) {
                          throw new IllegalStateException("planned failure");
                        }
                        return id;
                      });
          JavaPairRDD<Integer, Double> sums =
              shuffle(ids, 2)
                  .mapToPair(row -> new Tuple2<>(row._1() % 63, 1.0 / (row._1() + 1)))
                  .reduceByKey(Double::sum, 4);
          assertThat(waitAfterReading(sums.keys(), gate).count()).isEqualTo(63);
        });
  }

  @Test
  void acceptsHashTablesInAnotherOrder() {
    recomputeHashTablesInAnotherOrder(RemoteSpark.JAVA, List.of(1, 64));
  }

  @Test
  void acceptsHashTablesWithEnumKeysInAnotherOrderWithKryo() {
    recomputeHashTablesInAnotherOrder(RemoteSpark.KRYO, List.of(ChronoField.values()));
  }

  @Test
  @ExpectedToFail("only enum keys are sorted, and Kryo's bytes do not show where entries begin")
  void acceptsHashTablesInAnotherOrderWithKryo() {
    recomputeHashTablesInAnotherOrder(RemoteSpark.KRYO, List.of(1, 64));
  }

  @Test
  @ExpectedToFail("the recomputed sums are other numbers")
  void acceptsFloatingPointSumsThatSpilledAtOtherPoints() {
    Gate gate = this.gate;
    spark.runApplication(
        Map.of("spark.shuffle.spill.initialMemoryThreshold", "1"),
        (session, context) -> {
          Iterator<Integer> iterator =
              createIntegers(context, ID_COUNT, 1)
                  .mapToPair(
                      id -> {
                        if (id == 0 && gate.isOpen()) {
                          TaskMemory.holdAvailableBytes(TaskContext.get());
                        }
                        return new Tuple2<>(id % 7, 1.0 / (id + 1));
                      })
                  .reduceByKey(Double::sum, 4)
                  .keys()
                  .toLocalIterator();
          assertThat(readAcrossRecomputation(context, iterator, gate)).hasSize(7);
        });
  }

  @Test
  @ExpectedToFail("Kryo writes a back reference only for the same instance")
  void acceptsEqualObjectsThatAreNoLongerSharedWithKryo() {
    Gate gate = this.gate;
    spark.runApplication(
        Map.of("spark.serializer", RemoteSpark.KRYO),
        (session, context) -> {
          Iterator<Integer> iterator =
              createIntegers(context, 100, 1)
                  .mapToPair(
                      id -> {
                        int[] first = {id};
                        int[] second = gate.isOpen() ? first.clone() : first;
                        return new Tuple2<>(id, new Tuple2<>(first, second));
                      })
                  .partitionBy(new HashPartitioner(4))
                  .keys()
                  .toLocalIterator();
          assertThat(readAcrossRecomputation(context, iterator, gate)).hasSize(100);
        });
  }

  /** The capacity changes the order of the keys, as another JVM does for enum keys. */
  private void recomputeHashTablesInAnotherOrder(String serializer, List<?> keys) {
    Gate gate = this.gate;
    spark.runApplication(
        Map.of("spark.serializer", serializer),
        (session, context) -> {
          Iterator<Integer> iterator =
              createIntegers(context, ID_COUNT, 2)
                  .mapToPair(
                      id -> {
                        int capacity = gate.isOpen() ? 1024 : 4;
                        Map<Object, Integer> table = new HashMap<>(capacity);
                        Set<Object> keySet = new HashSet<>(capacity);
                        keys.forEach(key -> table.put(key, id));
                        keySet.addAll(keys);
                        return new Tuple2<>(id, new Tuple2<>(table, keySet));
                      })
                  .partitionBy(new HashPartitioner(4))
                  .filter(record -> record._2()._1().keySet().equals(Set.copyOf(keys)))
                  .filter(record -> record._2()._2().equals(Set.copyOf(keys)))
                  .map(record -> record._2()._1().get(keys.get(0)))
                  .toLocalIterator();
          assertAllIds(readAcrossRecomputation(context, iterator, gate));
        });
  }

  /** Opens {@code gate} and deletes the first shuffle after the first element. */
  private static List<Integer> readAcrossRecomputation(
      JavaSparkContext context, Iterator<Integer> iterator, Gate gate) throws IOException {
    List<Integer> elements = new ArrayList<>(List.of(iterator.next()));
    gate.open();
    context.sc().shuffleDriverComponents().removeShuffle(0, true);
    iterator.forEachRemaining(elements::add);
    return elements;
  }

  private void eraseServersDuring(int arrivalCount, RemoteSpark.Application application)
      throws Exception {
    CompletableFuture<?> job = spark.submitToExecutors(application);
    environment.eraseServersAtGate(gate, arrivalCount, job);
    job.join();
  }

  private static JavaPairRDD<Boolean, Integer> splitRandomly(JavaSparkContext context) {
    return createIntegers(context, ID_COUNT, 2)
        .mapToPair(id -> new Tuple2<>(Math.random() < 0.5, id))
        .partitionBy(new HashPartitioner(2));
  }

  private static JavaRDD<Integer> selectHalf(JavaPairRDD<Boolean, Integer> halves, boolean key) {
    return halves.filter(row -> row._1() == key).values();
  }
}
