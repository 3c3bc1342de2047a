package io.faro.jobs;

import java.io.Serializable;
import java.util.Arrays;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Joins the given number of orders, half of which have the same customer, with their customers.
 * Adaptive execution must split the skewed partition. Returns whether the totals per region equal
 * those computed without Spark.
 */
final class SkewedJoinJob implements DriverJob {
  private static final int CUSTOMER_COUNT = 50_000;
  private static final int REGION_COUNT = 7;

  @Override
  public Serializable run(SparkSession sharedSession, Serializable argument) {
    long orderCount = (Long) argument;
    SparkSession session = sharedSession.newSession();
    session.sql("SET spark.sql.shuffle.partitions=32");
    session.sql("SET spark.sql.autoBroadcastJoinThreshold=-1");
    session.sql("SET spark.sql.adaptive.advisoryPartitionSizeInBytes=256k");
    session.sql("SET spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes=256k");
    Dataset<Row> totals =
        session.sql(
            """
            SELECT region, sum(amount)
            FROM (SELECT if(id %% 2 = 0, 0, id %% %d) AS customer, id AS amount
                  FROM range(0, %d, 1, 16))
            JOIN (SELECT id AS customer, id %% %d AS region FROM range(0, %d, 1, 4))
            USING (customer) GROUP BY region ORDER BY region
            """
                .formatted(CUSTOMER_COUNT, orderCount, REGION_COUNT, CUSTOMER_COUNT));
    long[] actual = totals.collectAsList().stream().mapToLong(row -> row.getLong(1)).toArray();
    String plan = totals.queryExecution().executedPlan().toString();
    if (!plan.contains("skew=true")) {
      throw new IllegalStateException("the skewed partition was not split:\n" + plan);
    }
    long[] expected = new long[REGION_COUNT];
    for (long id = 0; id < orderCount; id++) {
      expected[(int) ((id % 2 == 0 ? 0 : id % CUSTOMER_COUNT) % REGION_COUNT)] += id;
    }
    return Arrays.equals(actual, expected);
  }
}
