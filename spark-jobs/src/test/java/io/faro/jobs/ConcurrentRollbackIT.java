package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static io.faro.jobs.RandomData.ID_COUNT;
import static io.faro.jobs.RandomData.assertAllIds;
import static io.faro.jobs.RandomData.partitionRandomly;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import scala.Tuple2;

/** A second job runs while the maps of the first are blocked in the middle of a rollback. */
@ForEachSparkVersion
class ConcurrentRollbackIT {
  private static final Map<String, String> EIGHT_SLOTS = Map.of("spark.master", "local[8,3]");

  private final SparkEnvironment environment;
  private final RemoteSpark spark;
  private final Gate lossGate;
  private final Gate mapGate;

  ConcurrentRollbackIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
    this.lossGate = new Gate(environment.createDirectory());
    this.mapGate = new Gate(environment.createDirectory());
  }

  @Test
  void discardsMapsThatReadTheOldRecordsAndCommitAfterASecondJob() throws Exception {
    Gate lossGate = this.lossGate;
    Gate mapGate = this.mapGate;
    eraseServersDuring(
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          // Maps 0 and 1 wait after they have read, and maps 2 and 3 before they open their input.
          JavaRDD<Integer> delayedIds =
              createIntegers(context, 0, 4)
                  .mapPartitions(
                      empty -> {
                        if (TaskContext.getPartitionId() >= 2) {
                          mapGate.pass();
                        }
                        return empty;
                      })
                  .zipPartitions(
                      ids,
                      (Iterator<Integer> empty, Iterator<Integer> input) ->
                          readAndWait(List.of(input), TaskContext.getPartitionId() < 2, mapGate));
          JavaFutureAction<List<Integer>> firstJob = shuffle(delayedIds, 4).keys().collectAsync();
          mapGate.awaitArrivals(4, firstJob);
          lossGate.pass();
          assertAllIds(shuffle(ids, 2).keys().collect());
          mapGate.open();
          assertAllIds(firstJob.get());
        });
  }

  @Test
  void secondJobOverAStaleCacheLeavesTheRollbackPending() throws Exception {
    Gate lossGate = this.lossGate;
    Gate mapGate = this.mapGate;
    eraseServersDuring(
        (session, context) -> {
          JavaPairRDD<Integer, Integer> random =
              createIntegers(context, ID_COUNT, 4)
                  .mapToPair(id -> new Tuple2<>((int) (Math.random() * 1000), id))
                  .partitionBy(new HashPartitioner(4));
          JavaRDD<Integer> ids =
              random
                  .filter(row -> row._1() < 500)
                  .values()
                  .cache()
                  .zipPartitions(
                      random.filter(row -> row._1() >= 500).values(),
                      (Iterator<Integer> low, Iterator<Integer> high) ->
                          readAndWait(
                              List.of(low, high),
                              lossGate.isOpen() && TaskContext.getPartitionId() > 0,
                              mapGate));
          JavaPairRDD<Integer, String> output = shuffle(ids, 4);
          JavaRDD<Integer> cachedKeys = output.keys().cache();
          assertThat(cachedKeys.count()).isEqualTo(ID_COUNT);
          lossGate.pass();

          JavaFutureAction<List<Integer>> firstJob = output.keys().collectAsync();
          mapGate.awaitArrivals(3, firstJob);
          TaskLog log = TaskLog.attach(context);
          JavaFutureAction<List<Integer>> secondJob = cachedKeys.collectAsync();
          // Its tasks have used the cache, or found that they need the blocked maps.
          Fallbacks.waitUntil(() -> secondJob.isDone() || !log.getFailures().isEmpty());
          mapGate.open();
          assertAllIds(firstJob.get());
          assertAllIds(secondJob.get());
        });
  }

  @Test
  @ExpectedToFail("a known issue; see journal/bug-spark-dropped-cache-fails-job.md")
  void rerunsMapsOfAnotherJobWhoseCacheIsDropped() throws Exception {
    Gate lossGate = this.lossGate;
    Gate mapGate = this.mapGate;
    eraseServersDuring(
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2));
          JavaRDD<Integer> cachedIds = ids.map(id -> id).cache();
          JavaRDD<Integer> delayedIds =
              cachedIds.mapPartitions(input -> readAndWait(List.of(input), true, mapGate));
          JavaFutureAction<List<Integer>> firstJob = shuffle(delayedIds, 4).keys().collectAsync();
          mapGate.awaitArrivals(4, firstJob);
          lossGate.pass();
          assertAllIds(ids.collect());
          assertAllIds(cachedIds.collect());
          mapGate.open();
          assertAllIds(firstJob.get());
        });
  }

  private static Iterator<Integer> readAndWait(
      List<Iterator<Integer>> inputs, boolean waits, Gate gate) throws Exception {
    List<Integer> ids = new ArrayList<>();
    inputs.forEach(input -> input.forEachRemaining(ids::add));
    if (waits) {
      gate.pass();
    }
    return ids.iterator();
  }

  private void eraseServersDuring(RemoteSpark.Application application) throws Exception {
    CompletableFuture<?> job = spark.submitApplication(EIGHT_SLOTS, application);
    environment.eraseServersAtGate(lossGate, 1, job);
    job.join();
  }
}
