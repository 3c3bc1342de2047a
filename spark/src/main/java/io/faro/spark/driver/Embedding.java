package io.faro.spark.driver;

import org.apache.spark.util.Utils;

/**
 * The bounds of the results that have {@link EmbeddedContent embedded} a shuffle.
 *
 * @param sequence that of the oldest embedded version
 * @param lastCleanRddId RDDs up to this id were created before all of the results
 * @param firstCleanQueryId queries from this id on were created after all of the results
 */
record Embedding(long sequence, int lastCleanRddId, long firstCleanQueryId) {
  static final Embedding NONE = new Embedding(Long.MAX_VALUE, Integer.MAX_VALUE, 0);

  private static final boolean HAS_SPARK_SQL =
      Utils.classIsLoadable("org.apache.spark.sql.execution.QueryExecution");

  /** Describes a result of {@code version} that is complete now. */
  static Embedding create(ContentChange version, int lastCleanRddId) {
    return new Embedding(
        version.sequence(), lastCleanRddId, HAS_SPARK_SQL ? SqlQuery.getNextId() : 0);
  }

  Embedding merge(Embedding other) {
    return new Embedding(
        Math.min(sequence, other.sequence),
        Math.min(lastCleanRddId, other.lastCleanRddId),
        Math.max(firstCleanQueryId, other.firstCleanQueryId));
  }
}
