package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryManager;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.util.TaskCompletionListener;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/** A recomputed map must spill where its lost attempt did, whatever else its executor runs. */
@ForEachSparkVersion
class SpillReplayIT {
  /** With these, a task's share of the memory is too small for each job. */
  private static final int NEIGHBOR_COUNT = 5;

  private static final String ROWS =
      "(SELECT id, pmod(hash(id), 50000) k, 1D / (id % 997 + 1) v FROM range(0, 200000, 1, 2))";

  private static final List<String> QUERIES =
      List.of(
          "SELECT k, sum(v) FROM %s GROUP BY k",
          "SELECT k, collect_list(id) FROM %s GROUP BY k",
          // The order of equal keys in the join's sort decides the order of the additions.
          "SELECT k %% 10, sum(v) FROM %s JOIN range(50000) keys ON k = keys.id GROUP BY 1");

  private final RemoteSpark spark;

  SpillReplayIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void recomputesCombinedRecordsUnderOtherMemoryPressure() {
    spark.runApplication(
        createSettings(),
        (session, context) -> {
          checkBothOrders(context, () -> createSums(context));
          checkBothOrders(context, () -> createLists(context));
        });
  }

  @Test
  void recomputesQueriesUnderOtherMemoryPressure() {
    spark.runApplication(
        createSettings(),
        (session, context) -> {
          for (String query : QUERIES) {
            checkBothOrders(context, () -> planQuery(session, query));
          }
        });
  }

  /** Only the lost attempt has run the first aggregation, and requested memory for it. */
  @Test
  void recomputesAMapWhoseInputIsNowCached() {
    spark.runApplication(
        createSettings(),
        (session, context) -> {
          JavaRDD<?> sums =
              session
                  .sql("SELECT k, sum(v) v FROM %s GROUP BY k".formatted(ROWS))
                  .persist(StorageLevel.DISK_ONLY())
                  .selectExpr("explode(sequence(k, k + 3)) k", "v")
                  .groupBy("k")
                  .sum("v")
                  .queryExecution()
                  .toRdd()
                  .toJavaRDD();
          long rowCount = countRows(sums, true);
          Losses.loseAllShuffles(context);
          TaskLog log = TaskLog.attach(context);
          assertThat(countRows(sums, false)).isEqualTo(rowCount);
          assertThat(listSpilledBytes(log)).hasSize(2).doesNotContain(0L);
        });
  }

  /** The thread that feeds a Python worker on Spark 3.5 fills such a queue. */
  @Test
  void ignoresAQueueThatAnotherThreadFillsInOneAttempt() {
    spark.runApplication(
        createSettings(),
        (session, context) ->
            checkBothOrders(
                context,
                () ->
                    createSums(
                        createIntegers(context, 200_000, 1)
                            .mapPartitions(
                                ids -> {
                                  RowQueue.fillBesideNeighbors(TaskContext.get());
                                  return ids;
                                }))));
  }

  @Test
  void replaysOffHeapMemory() {
    Map<String, String> settings = createSettings();
    settings.put("spark.memory.offHeap.enabled", "true");
    settings.put("spark.memory.offHeap.size", "18m");
    spark.runApplication(
        settings,
        (session, context) -> checkBothOrders(context, () -> planQuery(session, QUERIES.get(0))));
  }

  @Test
  void retryEvictsACacheThatHasTakenTheMemory() {
    Map<String, String> settings = createSettings();
    settings.put("spark.master", "local[1,2]");
    settings.put("spark.memory.storageFraction", "0.9");
    spark.runApplication(
        settings,
        (session, context) -> {
          JavaRDD<?> sums = createSums(context);
          long rowCount = sums.count();
          JavaRDD<?> cached = createIntegers(context, 15, 15).map(id -> new byte[1 << 20]).cache();
          assertThat(cached.count()).isEqualTo(15);
          Losses.loseAllShuffles(context);
          TaskLog log = TaskLog.attach(context);
          assertThat(sums.count()).isEqualTo(rowCount);
          assertThat(log.getFailures()).singleElement().asString().contains("nondeterministic");
          // This reference also keeps Spark from removing the cache earlier.
          assertThat(cached.count()).isEqualTo(15);
        });
  }

  /** Returns the settings of one task at a time in 18 MiB of execution memory. */
  private static Map<String, String> createSettings() {
    return new HashMap<>(
        Map.of(
            "spark.master", "local[1]",
            "spark.serializer", RemoteSpark.KRYO,
            "spark.testing.memory", Long.toString(30 << 20),
            "spark.testing.reservedMemory", "0",
            "spark.buffer.pageSize", "256k",
            "spark.shuffle.spill.initialMemoryThreshold", "1",
            "spark.sql.adaptive.enabled", "false",
            "spark.sql.autoBroadcastJoinThreshold", "-1",
            "spark.sql.shuffle.partitions", "2"));
  }

  private static JavaRDD<?> createSums(JavaSparkContext context) {
    return createSums(createIntegers(context, 200_000, 1));
  }

  private static JavaRDD<?> createSums(JavaRDD<Integer> ids) {
    return ids.mapToPair(id -> new Tuple2<>(id % 50_021, 1.0 / (id % 997 + 1)))
        .reduceByKey(Double::sum, 2)
        .keys();
  }

  private static JavaRDD<?> createLists(JavaSparkContext context) {
    return createIntegers(context, 100_000, 1)
        .mapToPair(id -> new Tuple2<>(id % 25_013, new ArrayList<>(List.of(id))))
        .reduceByKey(
            (first, second) -> {
              first.addAll(second);
              return first;
            },
            2)
        .keys();
  }

  private static JavaRDD<?> planQuery(SparkSession session, String query) {
    return session.sql(query.formatted(ROWS)).queryExecution().toRdd().toJavaRDD();
  }

  /** Runs a job beside other tasks and recomputes it alone, and then the other way round. */
  private static void checkBothOrders(JavaSparkContext context, Supplier<JavaRDD<?>> job)
      throws Exception {
    List<List<Long>> spillsOfFirstRuns = new ArrayList<>();
    for (boolean hasNeighborsFirst : List.of(true, false)) {
      JavaRDD<?> rdd = job.get();
      TaskLog firstLog = TaskLog.attach(context);
      long rowCount = countRows(rdd, hasNeighborsFirst);
      List<Long> firstSpills = listSpilledBytes(firstLog);
      spillsOfFirstRuns.add(firstSpills);
      Losses.loseAllShuffles(context);
      TaskLog secondLog = TaskLog.attach(context);
      assertThat(countRows(rdd, !hasNeighborsFirst)).isEqualTo(rowCount);
      assertThat(listSpilledBytes(secondLog)).isEqualTo(firstSpills);
    }
    assertThat(spillsOfFirstRuns).as("spills with and without neighbors").doesNotHaveDuplicates();
    assertThat(SparkEnv.get().memoryManager().executionMemoryUsed()).isZero();
  }

  /** Spark limits a task to an equal share among all that hold any memory. */
  private static long countRows(JavaRDD<?> rdd, boolean hasNeighbors) {
    MemoryManager manager = SparkEnv.get().memoryManager();
    long[] neighborIds = LongStream.range(hasNeighbors ? -NEIGHBOR_COUNT : 0, 0).toArray();
    for (long taskId : neighborIds) {
      manager.acquireExecutionMemory(1, taskId, manager.tungstenMemoryMode());
    }
    try {
      return rdd.count();
    } finally {
      LongStream.of(neighborIds).forEach(manager::releaseAllExecutionMemoryForTask);
    }
  }

  private static List<Long> listSpilledBytes(TaskLog log) throws Exception {
    return log.getTasks().stream()
        .filter(task -> task.taskType().equals("ShuffleMapTask"))
        .map(SparkListenerTaskEnd::taskMetrics)
        .map(metrics -> metrics.memoryBytesSpilled())
        .sorted()
        .toList();
  }

  private static final class RowQueue extends MemoryConsumer implements Runnable {
    private RowQueue(TaskContext context) {
      super(context.taskMemoryManager(), MemoryMode.ON_HEAP);
    }

    static void fillBesideNeighbors(TaskContext context) {
      if (SparkEnv.get().memoryManager().getExecutionMemoryUsageForTask(-1) > 0) {
        RowQueue queue = new RowQueue(context);
        context.addTaskCompletionListener(
            (TaskCompletionListener) ignored -> queue.spill(0, queue));
        CompletableFuture.runAsync(queue).join();
      }
    }

    @Override
    public void run() {
      acquireMemory(1 << 20);
    }

    @Override
    public long spill(long size, MemoryConsumer trigger) {
      long byteCount = getUsed();
      freeMemory(byteCount);
      return byteCount;
    }
  }
}
