package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.RandomData.ID_COUNT;
import static io.faro.jobs.RandomData.assertAllIds;
import static io.faro.jobs.RandomData.assertFailsAsNondeterministic;
import static io.faro.jobs.RandomData.partitionRandomly;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.HashPartitioner;
import org.apache.spark.SparkException;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/** A map that cannot reproduce its sealed output returns that output, if it is readable again. */
@ForEachSparkVersion
class OutputRestorationIT {
  /** The driver deletes a superseded attempt in two passes, at intervals of 2 s. */
  private static final long DELETION_DELAY_MILLIS = 7000;

  private final SparkEnvironment environment;
  private final RemoteSpark spark;

  OutputRestorationIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
  }

  @AfterEach
  void restartServers() throws Exception {
    environment.restartServers();
  }

  @Test
  void combinesPartitionsFromBeforeAndAfterAnOutage() throws Exception {
    Gate stopGate = createGate();
    Gate restartGate = createGate();
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of(
                "spark.master", "local-cluster[1,2,1024]",
                "spark.serializer", RemoteSpark.KRYO,
                "spark.faro.read.timeout", "2s"),
            (session, context) -> {
              JavaRDD<Integer> ids =
                  partitionRandomly(createGatedIds(context, stopGate, restartGate));
              List<Integer> collected = new ArrayList<>(ids.collectPartitions(new int[] {0})[0]);
              stopGate.pass();
              for (List<Integer> partition : ids.collectPartitions(new int[] {1, 2, 3})) {
                collected.addAll(partition);
              }
              assertAllIds(collected);
              Thread.sleep(DELETION_DELAY_MILLIS);
              TaskLog log = TaskLog.attach(context);
              assertThat(ids.collect()).isEqualTo(collected);
              assertThat(log.getFailures()).isEmpty();
            });
    runOutage(stopGate, restartGate, job);
  }

  /** Spark reruns all maps of the second shuffle, and they read the first. */
  @Test
  void restoresIndeterminateShuffleAndItsInput() throws Exception {
    Gate stopGate = createGate();
    Gate restartGate = createGate();
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.faro.read.timeout", "2s"),
            (session, context) -> {
              JavaRDD<Integer> ids =
                  partitionRandomly(createGatedIds(context, stopGate, restartGate))
                      .mapPartitions(RandomData::reorderRandomly)
                      .repartition(4);
              List<Integer> expected = ids.collect();
              assertAllIds(expected);
              stopGate.pass();
              assertThat(ids.collect()).isEqualTo(expected);
            });
    runOutage(stopGate, restartGate, job);
  }

  @Test
  void rerunsFailedJobAfterTheOnlyCopyReturns() throws Exception {
    List<Gate> gates = new ArrayList<>();
    for (int index = 0; index < 2 * SparkEnvironment.SERVER_COUNT; index++) {
      gates.add(createGate());
    }
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.faro.read.timeout", "2s", "spark.faro.durability", "disk"),
            (session, context) -> {
              JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 1));
              List<Integer> expected = ids.collect();
              int failureCount = 0;
              for (int index = 0; index < SparkEnvironment.SERVER_COUNT; index++) {
                gates.get(2 * index).pass();
                try {
                  assertThat(ids.collect()).isEqualTo(expected);
                } catch (Exception e) {
                  assertThat(e)
                      .isInstanceOf(SparkException.class)
                      .hasMessageContaining("is nondeterministic");
                  failureCount++;
                }
                gates.get(2 * index + 1).pass();
                assertThat(ids.collect()).isEqualTo(expected);
              }
              assertThat(failureCount).isPositive();
            });
    for (int index = 0; index < SparkEnvironment.SERVER_COUNT; index++) {
      gates.get(2 * index).awaitArrivals(1, job);
      environment.killServer(index);
      gates.get(2 * index).open();
      gates.get(2 * index + 1).awaitArrivals(1, job);
      environment.restartServers();
      gates.get(2 * index + 1).open();
    }
    job.join();
  }

  @Test
  void restoresNoCorruptOutput() throws Exception {
    Gate gate = createGate();
    String marker = "payload of " + UUID.randomUUID();
    CompletableFuture<?> job =
        spark.submitApplication(
            Map.of("spark.faro.durability", "disk", "spark.shuffle.compress", "false"),
            (session, context) -> {
              JavaRDD<String> texts =
                  createIntegers(context, 4, 1)
                      .mapToPair(id -> new Tuple2<>(id, id == 3 ? marker : "" + Math.random()))
                      .partitionBy(new HashPartitioner(4))
                      .values();
              texts.count();
              gate.pass();
              TaskLog log = TaskLog.attach(context);
              assertFailsAsNondeterministic(texts::collect);
              assertThat(log.getSuccessfulMapIndexes()).isEmpty();
            });
    gate.awaitArrivals(1, job);
    environment.corruptStoredText(marker);
    gate.open();
    job.join();
  }

  /** After {@code stopGate} has opened, the two maps wait at {@code restartGate}. */
  private static JavaRDD<Integer> createGatedIds(
      JavaSparkContext context, Gate stopGate, Gate restartGate) {
    return createIntegers(context, ID_COUNT, 2)
        .mapPartitions(
            input -> {
              if (stopGate.isOpen()) {
                restartGate.pass();
              }
              return input;
            });
  }

  /** Keeps all servers down until a map is recomputed. */
  private void runOutage(Gate stopGate, Gate restartGate, CompletableFuture<?> job)
      throws Exception {
    stopGate.awaitArrivals(1, job);
    environment.flushAndKillServers();
    stopGate.open();
    restartGate.awaitArrivals(1, job);
    environment.restartServers();
    restartGate.open();
    job.join();
  }

  private Gate createGate() throws IOException {
    return new Gate(environment.createDirectory());
  }
}
