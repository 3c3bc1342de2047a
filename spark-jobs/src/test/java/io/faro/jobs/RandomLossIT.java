package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static io.faro.jobs.Losses.failStageAttempt;
import static io.faro.jobs.Losses.getTracker;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/**
 * Three threads run random actions on a shuffle whose maps have two possible contents, while map
 * outputs are lost and stage attempts leave late maps. All results must show one content.
 *
 * <p>{@code -Dfaro.seed=N} selects other actions, contents and faults; the interleaving of threads
 * differs in each run. {@code -Dfaro.rounds=N} sets the number of shuffles.
 */
@ForEachSparkVersion
class RandomLossIT {
  private static final long SEED = Long.getLong("faro.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("faro.rounds", 3);
  private static final int THREAD_COUNT = 3;
  private static final int ACTIONS_PER_THREAD = 5;
  private static final int MAP_COUNT = 4;
  private static final int ROW_COUNT = 400;
  private static final int MAX_LOSS_DELAY_MILLIS = 300;

  /** Faro's error for outputs that are lost while Spark sums their sizes. */
  private static final String SKIPPED_PARTITION_ERROR = "(?s).*skipped as empty.*";

  private static final String EXPECTED_ERRORS =
      SKIPPED_PARTITION_ERROR + "|.*(is nondeterministic|indeterminate).*";

  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  RandomLossIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @Test
  void returnsOneContentFromFaro() {
    runRounds(
        new HashMap<>(
            Map.of("spark.master", "local-cluster[2,3,512]", "spark.executor.memory", "512m")),
        2);
  }

  /** An error would otherwise hide that the seal refuses a map with equal records. */
  @Test
  void neverRefusesDeterministicMaps() {
    runRounds(new HashMap<>(Map.of("spark.master", "local[6,4]")), 1);
  }

  @Test
  void returnsOneContentFromTheBuiltInShuffle() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.create(
            LocalClusterSpec.builder(environment.createDirectory()).serverCount(2).build())) {
      Map<String, String> settings = Fallbacks.createSettings(cluster);
      settings.put("spark.master", "local[6,4]");
      runRounds(settings, 2);
    }
  }

  private void runRounds(Map<String, String> settings, int contentCount) {
    long seed = SEED;
    int roundCount = ROUND_COUNT;
    settings.put("spark.stage.maxConsecutiveAttempts", "100");
    settings.put("spark.sql.shuffle.partitions", "3");
    spark.runApplication(
        settings,
        (session, context) -> {
          SplittableRandom random = new SplittableRandom(seed);
          Counts counts = new Counts();
          for (int index = 0; index < roundCount; index++) {
            new Round(
                    session,
                    context,
                    contentCount,
                    counts,
                    "seed %d, round %d".formatted(seed, index))
                .run(random.split());
          }
          System.err.printf(
              "RandomLossIT seed %d: %s results, %s errors, %s lost outputs%n",
              seed, counts.resultCount, counts.errorCount, counts.lossCount);
          assertThat(counts.lossCount.get()).as("lost outputs").isPositive();
          assertThat(counts.resultCount.get()).as("results").isGreaterThan(counts.errorCount.get());
        });
  }

  private static final class Counts {
    final AtomicInteger resultCount = new AtomicInteger();
    final AtomicInteger errorCount = new AtomicInteger();
    final AtomicInteger lossCount = new AtomicInteger();
  }

  /** One shuffle. A row is twice its id, plus the content of its map: 0 or 1. */
  private record Round(
      SparkSession session,
      JavaSparkContext context,
      int contentCount,
      Counts counts,
      String name) {
    void run(SplittableRandom random) throws Exception {
      int shuffleId = context.sc().newShuffleId() + 1;
      JavaRDD<Integer> rows = createRows(context, shuffleId, contentCount, random.nextLong());
      // This assigns shuffleId. Concurrent actions would assign ids in any order.
      rows.toDebugString();
      List<Callable<List<Integer>>> actions = createActions(rows);
      Set<List<Integer>> results = ConcurrentHashMap.newKeySet();
      ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
      ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
      try {
        List<Callable<Void>> sequences = new ArrayList<>();
        for (int index = 0; index < THREAD_COUNT; index++) {
          SplittableRandom threadRandom = random.split();
          sequences.add(
              () -> {
                for (int count = 0; count < ACTIONS_PER_THREAD; count++) {
                  SplittableRandom lossRandom = threadRandom.split();
                  Future<?> loss =
                      timer.schedule(
                          () -> loseOutput(shuffleId, lossRandom),
                          threadRandom.nextInt(MAX_LOSS_DELAY_MILLIS),
                          TimeUnit.MILLISECONDS);
                  runAction(actions.get(threadRandom.nextInt(actions.size())), results);
                  loss.get();
                }
                return null;
              });
        }
        for (Future<Void> sequence : threads.invokeAll(sequences)) {
          sequence.get();
        }
      } finally {
        threads.shutdown();
        timer.shutdown();
      }
      assertThat(results.size()).as("distinct results of %s", name).isLessThanOrEqualTo(1);
    }

    private void runAction(Callable<List<Integer>> action, Set<List<Integer>> results) {
      List<Integer> rows;
      try {
        rows = action.call().stream().sorted().toList();
      } catch (Exception e) {
        assertThat(e)
            .as(name)
            .hasMessageMatching(contentCount == 1 ? SKIPPED_PARTITION_ERROR : EXPECTED_ERRORS);
        counts.errorCount.incrementAndGet();
        return;
      }
      assertThat(rows.stream().map(row -> row / 2).toList())
          .as("ids of %s", name)
          .isEqualTo(IntStream.range(0, ROW_COUNT).boxed().toList());
      results.add(rows);
      counts.resultCount.incrementAndGet();
    }

    /** Loses one output of the random shuffle, or of one that derives from it. */
    private void loseOutput(int firstShuffleId, SplittableRandom random) {
      MapOutputTrackerMaster tracker = getTracker(context);
      int shuffleId = firstShuffleId + (random.nextInt(3) > 0 ? 0 : random.nextInt(1, 4));
      MapStatus[] statuses =
          tracker
              .shuffleStatuses()
              .get(shuffleId)
              .fold(
                  () -> new MapStatus[1],
                  shuffle -> shuffle.withMapStatuses(array -> array.clone()));
      int mapIndex = random.nextInt(statuses.length);
      if (statuses[mapIndex] != null) {
        tracker.unregisterMapOutput(shuffleId, mapIndex, statuses[mapIndex].location());
        counts.lossCount.incrementAndGet();
      }
    }

    /** Each action returns all rows. */
    private List<Callable<List<Integer>>> createActions(JavaRDD<Integer> rows) {
      JavaRDD<Integer> cached = rows.map(row -> row).cache();
      JavaRDD<Integer> reshuffled = shuffle(rows, 3).keys();
      JavaRDD<Integer> union =
          shuffle(rows.filter(row -> row % 2 == 0), 2)
              .keys()
              .union(rows.filter(row -> row % 2 == 1));
      Dataset<Row> table = session.createDataset(rows.rdd(), Encoders.INT()).toDF();
      Dataset<Row> join = table.join(functions.broadcast(table.distinct()), "value");
      return List.of(
          rows::collect,
          cached::collect,
          reshuffled::collect,
          union::collect,
          () -> rows.take(ROW_COUNT + 1),
          () -> {
            List<Integer> elements = new ArrayList<>();
            rows.toLocalIterator().forEachRemaining(elements::add);
            return elements;
          },
          () -> {
            // Equal indexes would drop rows.
            Map<Long, Integer> rowsByIndex = new HashMap<>();
            rows.zipWithIndex().collect().forEach(pair -> rowsByIndex.put(pair._2(), pair._1()));
            return List.copyOf(rowsByIndex.values());
          },
          () -> join.select("*").collectAsList().stream().map(row -> row.getInt(0)).toList());
    }
  }

  /** The content of a map depends on its attempt, and decides the partitions of its rows. */
  private static JavaRDD<Integer> createRows(
      JavaSparkContext context, int shuffleId, int contentCount, long seed) {
    return createIntegers(context, ROW_COUNT, MAP_COUNT)
        .mapPartitionsToPair(
            ids -> {
              SplittableRandom random =
                  new SplittableRandom(seed + TaskContext.get().taskAttemptId());
              int content = random.nextInt(contentCount);
              switch (random.nextInt(10)) {
                case 0 -> failStageAttempt(shuffleId);
                case 1, 2 -> Thread.sleep(random.nextInt(600));
                default -> {}
              }
              List<Tuple2<Integer, Integer>> pairs = new ArrayList<>();
              ids.forEachRemaining(
                  id -> pairs.add(new Tuple2<>(content == 0 ? id : id / 70, 2 * id + content)));
              return pairs.iterator();
            })
        .partitionBy(new HashPartitioner(3))
        .values();
  }
}
