package io.faro.jobs;

import static org.apache.spark.sql.functions.broadcast;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.udf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import scala.Tuple2;

/** Inputs whose shuffled form changes with each attempt. Every right answer has each id once. */
final class RandomData {
  static final int ID_COUNT = 10_000;

  private RandomData() {}

  static Dataset<Row> createRandomRows(SparkSession session) {
    return session
        .range(0, ID_COUNT, 1, 2)
        .selectExpr("int(id)", "java_method('java.lang.Math', 'random') AS key");
  }

  /** Gives each of four partitions a fixed number of random ids. */
  static JavaRDD<Integer> partitionRandomly(JavaRDD<Integer> ids) {
    return assignRandomKeys(ids).values();
  }

  /** Shuffles {@code ids} into 4 partitions, each of which has its index as the key. */
  static JavaPairRDD<Integer, Integer> assignRandomKeys(JavaRDD<Integer> ids) {
    return ids.mapPartitionsToPair(
            input -> {
              List<Tuple2<Integer, Integer>> pairs = new ArrayList<>();
              reorderRandomly(input)
                  .forEachRemaining(id -> pairs.add(new Tuple2<>(pairs.size() % 4, id)));
              return pairs.iterator();
            })
        .partitionBy(new HashPartitioner(4));
  }

  static Iterator<Integer> reorderRandomly(Iterator<Integer> input) {
    List<Integer> ids = new ArrayList<>();
    input.forEachRemaining(ids::add);
    Collections.shuffle(ids);
    return ids.iterator();
  }

  static <T> JavaRDD<T> waitAfterReading(JavaRDD<T> rdd, Gate gate) {
    return rdd.mapPartitions(
        input -> {
          List<T> records = new ArrayList<>();
          input.forEachRemaining(records::add);
          gate.pass();
          return records.iterator();
        });
  }

  /**
   * Joins each row of a random group with the broadcast size of that group. Both read one shuffle.
   */
  static Dataset<Row> joinGroupSizes(SparkSession session, int rowCount) {
    UDF1<Long, Integer> selectGroup = id -> (int) (Math.random() * 100);
    Dataset<Row> rows =
        session
            .range(0, rowCount, 1, 2)
            .withColumn(
                "group",
                udf(selectGroup, DataTypes.IntegerType).asNondeterministic().apply(col("id")))
            .withColumn("text", expr("sha2(string(id), 512)"))
            .repartition(4, col("id"));
    Dataset<Row> sizes =
        rows.groupBy("group").agg(expr("count(1) AS size"), expr("max(text)"), expr("max(id)"));
    return rows.join(broadcast(sizes), "group");
  }

  static void assertGroupSizes(List<Row> rows) {
    Map<Object, Long> sizes = new HashMap<>();
    rows.forEach(row -> sizes.merge(row.getAs("group"), 1L, Long::sum));
    assertThat(rows).isNotEmpty();
    assertThat(
            rows.stream()
                .filter(row -> !sizes.get(row.getAs("group")).equals(row.getAs("size")))
                .count())
        .as("rows with a wrong group size")
        .isZero();
  }

  static void assertFailsAsNondeterministic(ThrowingCallable job) {
    assertThatThrownBy(job).hasMessageContaining("is nondeterministic");
  }

  static void assertAllIds(List<Integer> ids) {
    assertThat(ids.stream().distinct().count()).isEqualTo(ID_COUNT);
    assertThat(ids).hasSize(ID_COUNT);
  }
}
