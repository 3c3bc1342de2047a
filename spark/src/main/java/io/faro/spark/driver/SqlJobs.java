package io.faro.spark.driver;

import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.PartitionwiseSampledRDD;
import org.apache.spark.rdd.RDD;
import org.jspecify.annotations.Nullable;
import scala.Tuple3;

/**
 * Recognizes Spark SQL's jobs and RDDs by their scopes. A scope is named after a method of the RDD
 * API, or after a SQL operator, whose name is capitalized.
 */
final class SqlJobs {
  private static final Pattern OPERATOR_SCOPE = Pattern.compile("\"name\":\"\\p{Lu}");
  private static final String EXECUTION_CLASS = "org.apache.spark.sql.execution.SQLExecution";

  private SqlJobs() {}

  static boolean isOperatorRdd(RDD<?> rdd) {
    return rdd.scope().exists(scope -> OPERATOR_SCOPE.matcher(scope.toJson()).find());
  }

  /**
   * Returns whether an operator has started the job, for a broadcast or a subquery. Operators also
   * fill caches, and sample the bounds of a sort, of which any give a right answer.
   */
  static boolean isNestedJob(RDD<?> rdd, Properties properties) {
    return (OPERATOR_SCOPE.matcher(properties.getProperty("spark.rdd.scope", "")).find()
            || properties.getProperty("spark.job.tags", "").contains("broadcast exchange"))
        && !rdd.getStorageLevel().isValid()
        && rdd.checkpointData().isEmpty()
        && !(rdd instanceof PartitionwiseSampledRDD)
        && rdd.elementClassTag().runtimeClass() != Tuple3.class;
  }

  /** Returns the exchanges that the root of {@code lineage} reaches without passing a cache. */
  static Set<Integer> listOwnShuffleIds(Lineage lineage) {
    List<RDD<?>> rdds = lineage.getRdds();
    Set<RDD<?>> reachedRdds = new HashSet<>(Set.of(rdds.get(rdds.size() - 1)));
    Set<Integer> shuffleIds = new HashSet<>();
    for (int index = rdds.size() - 1; index >= 0; index--) {
      RDD<?> rdd = rdds.get(index);
      if (reachedRdds.contains(rdd) && !rdd.getStorageLevel().isValid()) {
        for (Dependency<?> dependency : lineage.getDependencies(rdd)) {
          reachedRdds.add(dependency.rdd());
          if (dependency instanceof ShuffleDependency<?, ?, ?> shuffle
              && AdaptiveReads.isExchangeRdd(rdd)) {
            shuffleIds.add(shuffle.shuffleId());
          }
        }
      }
    }
    return shuffleIds;
  }

  /** Returns the job's {@code QueryExecution}, which is the same in each run of a Dataset. */
  static @Nullable Object findQuery(Properties properties) {
    String executionId = properties.getProperty("spark.sql.execution.id");
    try {
      return executionId == null
          ? null
          : Class.forName(EXECUTION_CLASS)
              .getMethod("getQueryExecution", long.class)
              .invoke(null, Long.parseLong(executionId));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this version of Faro does not support this Spark SQL", e);
    }
  }
}
