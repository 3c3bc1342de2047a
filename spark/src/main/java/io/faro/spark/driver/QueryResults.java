package io.faro.spark.driver;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.PartitionwiseSampledRDD;
import org.apache.spark.rdd.RDD;
import org.jspecify.annotations.Nullable;
import scala.Tuple3;

/**
 * The results that SQL queries have collected from one shuffle. If the same query then runs another
 * job, such a result is a broadcast or a subquery, which the query's plan keeps for all its later
 * runs. Confined to the scheduler's thread.
 */
final class QueryResults {
  private static final int MAX_RESULT_COUNT = 256;

  /** The result of one job. It references no RDD, so that Spark can delete the job's shuffles. */
  record Result(String executionId, int rddId, Set<Integer> lineageRddIds, ContentChange change) {
    /** A late task of an earlier stage attempt has computed {@code version}, before the change. */
    Result limitTo(ContentChange version) {
      return change.sequence() <= version.sequence()
          ? this
          : new Result(executionId, rddId, lineageRddIds, ContentChange.NONE);
    }
  }

  private final int shuffleId;
  private final Deque<Result> results = new ArrayDeque<>();

  QueryResults(int shuffleId) {
    this.shuffleId = shuffleId;
  }

  /**
   * Returns false for the jobs that only fill a cache, write a checkpoint, or sample the bounds of
   * a sort. Any bounds give a right answer.
   */
  static boolean canBeEmbedded(RDD<?> rdd) {
    return !rdd.getStorageLevel().isValid()
        && rdd.checkpointData().isEmpty()
        && !(rdd instanceof PartitionwiseSampledRDD)
        && rdd.elementClassTag().runtimeClass() != Tuple3.class;
  }

  static Set<Integer> listRddIds(Lineage lineage) {
    return lineage.getRdds().stream().map(RDD::id).collect(Collectors.toSet());
  }

  void addResult(Result result) {
    results.add(result);
    if (results.size() > MAX_RESULT_COUNT) {
      results.remove();
    }
  }

  /**
   * Marks the RDDs of a stage that belong to a plan with earlier results.
   *
   * @param executionId null for the jobs of {@code toLocalIterator}, which run after their query's
   *     execution has ended
   */
  void markPlan(
      RDD<?> root, Lineage lineage, @Nullable String executionId, EmbeddedContent embedded) {
    if (results.isEmpty()) {
      return;
    }
    String query = executionId != null ? executionId : results.getLast().executionId();
    for (Result result : results) {
      if (result.executionId().equals(query) && result.rddId() != root.id()) {
        for (RDD<?> rdd : listPlanRdds(root, lineage, result, executionId != null)) {
          embedded.addContent(rdd, Map.of(shuffleId, result.change()));
        }
      }
    }
  }

  /**
   * Returns the shuffle's descendants, without those that {@code result} was computed from, such as
   * a cache that other queries share. The exception is an exchange's own RDD, which may be the only
   * one that a plan reuses in its next run.
   */
  private Set<RDD<?>> listPlanRdds(
      RDD<?> root, Lineage lineage, Result result, boolean isInExecution) {
    Set<RDD<?>> descendants = new HashSet<>();
    for (RDD<?> rdd : lineage.getRdds()) {
      for (Dependency<?> dependency : lineage.getDependencies(rdd)) {
        if (descendants.contains(dependency.rdd())
            || (dependency instanceof ShuffleDependency<?, ?, ?> shuffle
                && shuffle.shuffleId() == shuffleId)) {
          descendants.add(rdd);
        }
      }
    }
    Set<RDD<?>> planRdds = new HashSet<>();
    Deque<RDD<?>> pending = new ArrayDeque<>();
    for (RDD<?> rdd = root; rdd != null; rdd = pending.poll()) {
      boolean isShared = result.lineageRddIds().contains(rdd.id());
      if (isShared && !isInExecution && rdd.getStorageLevel().isValid()) {
        // A job outside a query that shares a cache with the result belongs to another plan.
        return Set.of();
      }
      if (descendants.contains(rdd)
          && (!isShared || AdaptiveReads.isExchangeRdd(rdd))
          && planRdds.add(rdd)
          && !isShared) {
        lineage.getDependencies(rdd).forEach(dependency -> pending.add(dependency.rdd()));
      }
    }
    return planRdds;
  }
}
