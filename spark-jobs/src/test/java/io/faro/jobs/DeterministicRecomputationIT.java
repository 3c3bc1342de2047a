package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static io.faro.jobs.RandomData.ID_COUNT;
import static io.faro.jobs.RandomData.assertAllIds;
import static io.faro.jobs.RandomData.waitAfterReading;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import scala.Tuple2;

/** A recomputed map with equal records must match the seal. */
@ForEachSparkVersion
class DeterministicRecomputationIT {
  private final SparkEnvironment environment;
  private final RemoteSpark spark;
  private final Gate gate;

  DeterministicRecomputationIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
    this.gate = new Gate(environment.createDirectory());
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

  /** Opens {@code gate} and loses the shuffle after the first element. */
  private static List<Integer> readAcrossRecomputation(
      JavaSparkContext context, Iterator<Integer> iterator, Gate gate) throws IOException {
    List<Integer> elements = new ArrayList<>(List.of(iterator.next()));
    gate.open();
    Losses.loseAllShuffles(context);
    iterator.forEachRemaining(elements::add);
    return elements;
  }

  private void eraseServersDuring(int arrivalCount, RemoteSpark.Application application)
      throws Exception {
    CompletableFuture<?> job = spark.submitToExecutors(application);
    environment.eraseServersAtGate(gate, arrivalCount, job);
    job.join();
  }
}
