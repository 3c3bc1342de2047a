package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.temporal.ChronoField;
import java.util.Map;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaPairRDD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Tuple2;
import scala.collection.immutable.$colon$colon;
import scala.collection.immutable.HashMap;
import scala.collection.immutable.HashMap$;
import scala.collection.immutable.HashSet;
import scala.collection.immutable.List$;

/** The digest of Scala's collections, whose serialized forms differ between Scala 2.12 and 2.13. */
@ForEachSparkVersion
class ScalaTablesIT {
  private final RemoteSpark spark;

  ScalaTablesIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.spark = environment.getSpark(majorVersion);
  }

  @ParameterizedTest
  @ValueSource(strings = {RemoteSpark.JAVA, RemoteSpark.KRYO})
  void acceptsTablesWithEnumKeysFromAnotherJvm(String serializer) {
    spark
        .submitToExecutors(
            Map.of("spark.master", "local-cluster[1,1,512]", "spark.serializer", serializer),
            (session, context) -> {
              JavaPairRDD<Integer, Object> tables =
                  createIntegers(context, 10, 1)
                      .mapToPair(id -> new Tuple2<>(id, createTables(id)))
                      .partitionBy(new HashPartitioner(2));
              assertThat(countIntactRecords(tables)).isEqualTo(10);
              createIntegers(context, 1, 1)
                  .foreach(
                      id -> {
                        if (TaskContext.get().attemptNumber() == 0) {
                          Runtime.getRuntime().halt(1);
                        }
                      });
              Losses.loseAllShuffles(context);
              assertThat(countIntactRecords(tables)).isEqualTo(10);
            })
        .join();
  }

  @Test
  void refusesASequenceInAnotherOrderBesideATable() {
    spark.runApplication(
        Map.of("spark.serializer", RemoteSpark.JAVA),
        (session, context) -> {
          JavaPairRDD<Integer, ?> records =
              createIntegers(context, 10, 1)
                  .mapToPair(id -> new Tuple2<>(id, new Tuple2<>(createTables(id), createList())))
                  .partitionBy(new HashPartitioner(2));
          assertThat(records.count()).isEqualTo(10);
          Losses.loseAllShuffles(context);
          assertThatThrownBy(records::count).hasMessageContaining("nondeterministic");
        });
  }

  private static long countIntactRecords(JavaPairRDD<Integer, Object> tables) {
    return tables.filter(record -> record._2().equals(createTables(record._1()))).count();
  }

  private static Object createTables(int value) throws ReflectiveOperationException {
    // An enum's hash code is the next random number of the first thread that asks for it.
    for (long count = TaskContext.get().stageId(); count > 0; count--) {
      assertThat(System.identityHashCode(new Object())).isNotNegative();
    }
    HashMap<ChronoField, Integer> map = HashMap$.MODULE$.empty();
    Object set = new HashSet<>();
    for (ChronoField key : ChronoField.values()) {
      map = map.updated(key, value);
      // The return type differs between Scala 2.12 and 2.13.
      set = set.getClass().getMethod("$plus", Object.class).invoke(set, key);
    }
    return new Tuple2<>(map, set);
  }

  /** Returns two elements, whose order is reversed after the first job. */
  private static Object createList() {
    boolean isFirstJob = TaskContext.get().stageId() == 0;
    return new $colon$colon<>(isFirstJob, new $colon$colon<>(!isFirstJob, List$.MODULE$.empty()));
  }
}
