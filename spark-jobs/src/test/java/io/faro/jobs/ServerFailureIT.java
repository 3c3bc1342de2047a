package io.faro.jobs;

import static io.faro.jobs.Datasets.assertComplete;
import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

@ForEachSparkVersion
class ServerFailureIT {
  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  ServerFailureIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @AfterEach
  void restartServers() throws Exception {
    environment.restartServers();
  }

  @Test
  void killedServerFailsNoTask() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.serializer", RemoteSpark.KRYO, "spark.faro.write.buffer-size", "1m"),
            (session, context) -> {
              TaskLog log = TaskLog.attach(context);
              // Maps 0 to 3 have committed, and maps 4 to 7 have pushed most of their output.
              JavaRDD<Integer> integers =
                  createIntegers(context, 400_000, 8)
                      .map(key -> passGateIf(key > 200_000 && key % 50_000 == 45_000, gate, key));
              assertComplete(shuffle(integers, 16), 400_000);
              assertThat(log.getFailures()).isEmpty();
              assertThat(log.getSuccessfulMapIndexes()).hasSize(8);
            });
    gate.awaitArrivals(4, job);
    environment.killServer(0);
    gate.open();
    job.join();
  }

  @Test
  void recomputesOnlyTheErasedMapsInOneStageAttempt() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.master", "local[1,3]", "spark.stage.maxConsecutiveAttempts", "2"),
            (session, context) -> {
              TaskLog log = TaskLog.attach(context);
              // Each map has its own two partitions, so a reducer sees only one lost map.
              JavaRDD<Integer> integers =
                  createIntegers(context, 16, 8).map(key -> passGateIf(key == 10, gate, key));
              assertComplete(shuffle(integers, 16), 16);
              assertThat(log.getSuccessfulMapIndexes())
                  .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3, 4);
              assertThat(log.getFailures().get(0)).contains("DataLossException", "partition 0");
            });
    environment.eraseServersAtGate(gate, 1, job);
    job.join();
  }

  @Test
  void reportsLossBeforeAnyRecord() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.master", "local[2,3]"),
            (session, context) -> {
              TaskLog log = TaskLog.attach(context);
              // Map 0, which is read first, and map 2 commit after the loss. Only map 1 is erased.
              JavaRDD<Integer> integers =
                  createIntegers(context, 3000, 3)
                      .map(key -> passGateIf(key % 2000 == 0, gate, key));
              assertThat(shuffle(integers, 1).take(1)).hasSize(1);
              assertThat(log.getFailures())
                  .singleElement()
                  .asString()
                  .contains("DataLossException");
            });
    environment.eraseServersAtGate(gate, 2, job);
    job.join();
  }

  @Test
  void readsRandomShuffleWhenItsServersReturn() throws Exception {
    Gate stopGate = new Gate(environment.createDirectory());
    Gate restartGate = new Gate(environment.createDirectory());
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.faro.read.timeout", "2s"),
            (session, context) -> {
              JavaRDD<Integer> ids =
                  RandomData.partitionRandomly(
                      createIntegers(context, RandomData.ID_COUNT, 1)
                          .mapPartitions(
                              input -> {
                                if (stopGate.isOpen()) {
                                  restartGate.pass();
                                }
                                return input;
                              }));
              ids.count();
              stopGate.pass();
              RandomData.assertAllIds(ids.collect());
            });
    stopGate.awaitArrivals(1, job);
    environment.flushAndKillServers();
    stopGate.open();
    restartGate.awaitArrivals(1, job);
    environment.restartServers();
    restartGate.open();
    job.join();
  }

  @Test
  void failsQueryWhoseReducersReadNondeterministicPartitioning() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.sql.adaptive.enabled", "false"),
            (session, context) -> {
              // Four of the eight reducers consume the first attempts, and commit after the loss.
              session
                  .sql(
                      """
                      SELECT /*+ REPARTITION(8, key) */ id, java_method('java.lang.Math', 'random') AS key
                      FROM range(0, 80000, 1, 4)
                      """)
                  .mapPartitions(
                      (MapPartitionsFunction<Row, Long>)
                          rows -> {
                            List<Long> ids = new ArrayList<>();
                            rows.forEachRemaining(row -> ids.add(row.getLong(0)));
                            gate.pass();
                            return ids.iterator();
                          },
                      Encoders.LONG())
                  .createTempView("ids");
              RandomData.assertFailsAsNondeterministic(
                  session.sql("SELECT count(*), count(DISTINCT value) FROM ids")::first);
            });
    environment.eraseServersAtGate(gate, 4, job);
    job.join();
  }

  @Test
  void recomputesEveryMapOfIndeterminateStage() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.master", "local[1,3]"),
            (session, context) -> {
              // Round-robin partitioning of a shuffle's unordered output is indeterminate.
              JavaRDD<Integer> integers =
                  shuffle(createIntegers(context, 400, 1), 4)
                      .keys()
                      .map(key -> passGateIf(key == 399, gate, key))
                      .repartition(2);
              TaskLog log = TaskLog.attach(context);
              assertComplete(shuffle(integers, 1), 400);
              assertThat(log.getSuccessfulMapIndexes()).filteredOn(index -> index == 3).hasSize(2);
            });
    environment.eraseServersAtGate(gate, 1, job);
    job.join();
  }

  @Test
  void writesDeletedShuffleAgainUnderTheSameId() {
    spark.runApplication(
        (session, context) -> {
          TaskLog log = TaskLog.attach(context);
          JavaPairRDD<Integer, String> shuffled = shuffle(createIntegers(context, 100, 3), 2);
          assertComplete(shuffled, 100);
          // What Spark SQL's shuffle cleanup does.
          context.sc().shuffleDriverComponents().removeShuffle(0, true);
          assertComplete(shuffled, 100);
          assertThat(log.getSuccessfulMapIndexes()).containsExactlyInAnyOrder(0, 1, 2, 0, 1, 2);
        });
  }

  @Test
  void cancelsTaskThatWaitsForServers() throws Exception {
    Gate gate = new Gate(environment.createDirectory());
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.master", "local[1]", "spark.faro.read.timeout", "1h"),
            (session, context) -> {
              JavaPairRDD<Integer, String> shuffled = shuffle(createIntegers(context, 10, 1), 1);
              assertComplete(shuffled, 10);
              gate.pass();
              JavaFutureAction<Long> blocked = shuffled.countAsync();
              while (Thread.getAllStackTraces().values().stream()
                  .noneMatch(stack -> List.of(stack).toString().contains("Blocking.await"))) {
                assertThat(blocked.isDone()).isFalse();
              }
              // This does not interrupt the thread. The next job needs its slot.
              blocked.cancel(true);
              assertThat(createIntegers(context, 3, 1).count()).isEqualTo(3);
            });
    gate.awaitArrivals(1, job);
    for (int index = 0; index < SparkEnvironment.SERVER_COUNT; index++) {
      environment.killServer(index);
    }
    gate.open();
    job.join();
  }

  private static int passGateIf(boolean condition, Gate gate, int key) throws Exception {
    if (condition) {
      gate.pass();
    }
    return key;
  }
}
