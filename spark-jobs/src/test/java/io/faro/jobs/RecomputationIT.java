package io.faro.jobs;

import static io.faro.jobs.Datasets.createIntegers;
import static io.faro.jobs.Datasets.shuffle;
import static io.faro.jobs.RandomData.ID_COUNT;
import static io.faro.jobs.RandomData.assertAllIds;
import static io.faro.jobs.RandomData.assertFailsAsNondeterministic;
import static io.faro.jobs.RandomData.createRandomRows;
import static io.faro.jobs.RandomData.partitionRandomly;
import static io.faro.jobs.RandomData.waitAfterReading;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/** Data loss under executor processes. Two reducers read at a time, and then wait at the gate. */
@ForEachSparkVersion
class RecomputationIT {
  private final SparkEnvironment environment;
  private final RemoteSpark spark;
  private final Gate gate;

  RecomputationIT(int majorVersion, SparkEnvironment environment) throws IOException {
    this.environment = environment;
    this.spark = environment.getSpark(majorVersion);
    this.gate = new Gate(environment.createDirectory());
  }

  @Test
  void failsJobWhoseRecomputedMapsHaveOtherRows() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        2,
        (session, context) -> {
          // Round-robin partitioning gives every attempt the same row counts.
          JavaRDD<Integer> ids =
              createRandomRows(session).repartition(4).javaRDD().map(row -> row.getInt(0));
          assertFailsAsNondeterministic(waitAfterReading(ids, gate)::collect);
          assertFailsAsNondeterministic(ids::collect);
        });
  }

  @Test
  void failsJobWhoseRecomputedMapsHaveOtherObjects() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        2,
        (session, context) -> {
          // The failed job leaves two cached partitions.
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2)).cache();
          assertFailsAsNondeterministic(waitAfterReading(ids, gate)::collect);
          assertFailsAsNondeterministic(ids::collect);
        });
  }

  @Test
  void failsMapStageWhoseInputHasOtherObjects() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        2,
        (session, context) -> {
          JavaRDD<Integer> ids = partitionRandomly(createIntegers(context, ID_COUNT, 2)).cache();
          // The first two maps of the second shuffle cache their input, and commit after the loss.
          assertFailsAsNondeterministic(shuffle(waitAfterReading(ids, gate), 3)::collect);
        });
  }

  @Test
  void recomputesSeededRandomColumnsInOneStageAttempt() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          Dataset<Row> rows =
              session.range(0, ID_COUNT, 1, 2).selectExpr("id", "rand() AS salt", "uuid()");
          rows = rows.repartition(4, rows.col("salt"));
          List<Row> expected = rows.collectAsList();
          gate.pass();
          TaskLog log = TaskLog.attach(context);
          assertThat(rows.collectAsList()).hasSize(ID_COUNT).isEqualTo(expected);
          assertThat(log.countFailedStageAttempts()).isOne();
        });
  }

  @Test
  void acceptsTheSameObjectsInAnotherOrder() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        2,
        (session, context) -> {
          // An array has an identity hash code, and Java serialization shares its class.
          JavaRDD<Integer> ids =
              createIntegers(context, ID_COUNT, 2)
                  .mapPartitions(RandomData::reorderRandomly)
                  .mapToPair(id -> new Tuple2<>(id, new int[] {id}))
                  .partitionBy(new HashPartitioner(4))
                  .map(record -> record._2()[0]);
          assertAllIds(waitAfterReading(ids, gate).collect());
        });
  }

  @Test
  void recomputesFiveInputsInOneStageAttempt() throws Exception {
    Gate gate = this.gate;
    eraseServersDuring(
        1,
        (session, context) -> {
          session.conf().set("spark.sql.autoBroadcastJoinThreshold", "-1");
          Dataset<Row> joined = session.range(0, 1000, 1, 2).toDF();
          for (int input = 1; input < 5; input++) {
            joined = joined.join(session.range(input, 1000, 1, 2), "id");
          }
          JavaRDD<Row> rows = joined.javaRDD();
          assertThat(rows.count()).isEqualTo(996);
          gate.pass();
          TaskLog log = TaskLog.attach(context);
          assertThat(rows.count()).isEqualTo(996);
          assertThat(log.countFailedStageAttempts()).isOne();
        });
  }

  private void eraseServersDuring(int arrivalCount, RemoteSpark.Application application)
      throws Exception {
    CompletableFuture<?> job = spark.submitToExecutors(application);
    environment.eraseServersAtGate(gate, arrivalCount, job);
    job.join();
  }
}
