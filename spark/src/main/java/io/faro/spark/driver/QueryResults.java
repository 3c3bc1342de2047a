package io.faro.spark.driver;

import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.ZippedWithIndexRDD;
import org.jspecify.annotations.Nullable;

/**
 * The results that Spark has collected from one shuffle in order to build other RDDs. No dependency
 * shows which RDDs contain such a result, so this assumes it of every RDD of the right kind that
 * was created between the result and the shuffle's change. Confined to the scheduler's thread.
 */
final class QueryResults {
  enum Kind {
    /** A broadcast or subquery of the plan that the shuffle belongs to. */
    OWN_PLAN,
    /** A broadcast or subquery over a cache or an RDD, which other plans may share. */
    SHARED_INPUT,
    ZIP_WITH_INDEX
  }

  /**
   * The result of one job. It references no RDD, so that Spark can delete the job's shuffles.
   *
   * @param change the shuffle's last change when the job has read it
   */
  record Result(Kind kind, int rddId, ContentChange change) {
    /** A late task of an earlier stage attempt has computed {@code version}, before the change. */
    Result limitTo(ContentChange version) {
      return change.sequence() <= version.sequence()
          ? this
          : new Result(kind, rddId, ContentChange.NONE);
    }
  }

  private record Key(Kind kind, ContentChange change) {}

  private final Map<Key, Integer> firstRddIds = new HashMap<>();

  /** A plan keeps its results for all later runs, which may create new RDDs. */
  private final Map<Object, ContentChange> changesByQuery = new WeakHashMap<>();

  void addResult(Result result, @Nullable Object query) {
    firstRddIds.merge(new Key(result.kind(), result.change()), result.rddId(), Math::min);
    if (query != null && result.kind() != Kind.ZIP_WITH_INDEX) {
      changesByQuery.putIfAbsent(query, result.change());
    }
  }

  /** Returns whether a job of {@code query} may contain a result from before {@code lastChange}. */
  boolean hasStaleResult(Lineage lineage, @Nullable Object query, ContentChange lastChange) {
    if (!changesByQuery.getOrDefault(query, lastChange).equals(lastChange)) {
      return true;
    }
    return firstRddIds.entrySet().stream()
        .filter(entry -> !entry.getKey().change().equals(lastChange))
        .anyMatch(
            entry ->
                entry.getKey().kind() == Kind.OWN_PLAN
                    || lineage.getRdds().stream()
                        .filter(rdd -> rdd.id() > entry.getValue())
                        .filter(rdd -> rdd.id() < lastChange.nextRddId())
                        .anyMatch(rdd -> canContain(rdd, entry.getKey().kind())));
  }

  private static boolean canContain(RDD<?> rdd, Kind kind) {
    return rdd.isCheckpointed()
        || (kind == Kind.ZIP_WITH_INDEX
            ? rdd instanceof ZippedWithIndexRDD || rdd instanceof PythonRDD
            : SqlJobs.isOperatorRdd(rdd));
  }
}
