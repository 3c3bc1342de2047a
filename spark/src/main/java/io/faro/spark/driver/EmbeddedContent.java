package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.spark.api.python.PythonFunction;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.rdd.PartitionwiseSampledRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ResultStage;
import scala.Tuple3;

/**
 * Recognizes the jobs whose result Spark embeds in other RDDs and cannot recompute: broadcasts,
 * subqueries, checkpoints, and the offsets of {@code zipWithIndex}. No dependency shows which RDDs
 * contain such a result, so the shuffles from which it derives must never change.
 */
final class EmbeddedContent {
  /** A scope is named after a method of the RDD API, or after a capitalized SQL operator. */
  private static final Pattern OPERATOR_SCOPE = Pattern.compile("\"name\":\"\\p{Lu}");

  private static final String ZIP_METHOD_NAME = "zipWithIndex";

  /** A pickled broadcast is only a call of {@code _from_id}. Any function takes more bytes. */
  private static final int MAX_BROADCAST_PICKLE_BYTES = 256;

  private EmbeddedContent() {}

  /** Returns the shuffles whose content is embedded once the job of {@code stage} has finished. */
  static Set<Integer> listShuffleIds(ResultStage stage, Lineage lineage, Properties properties) {
    String scope = properties.getProperty("spark.rdd.scope", "");
    boolean isOperatorJob =
        OPERATOR_SCOPE.matcher(scope).find()
            || properties.getProperty("spark.job.tags", "").contains("broadcast exchange");
    boolean isEmbedded =
        scope.contains(ZIP_METHOD_NAME)
            || countsPythonOffsets(stage)
            || (isOperatorJob && !acceptsAnyResult(stage));
    return isEmbedded
        ? lineage.getShuffleIds()
        : lineage.listShuffleIdsOf(EmbeddedContent::awaitsCheckpoint);
  }

  /** Spark checkpoints such an RDD after the next job that depends on it. */
  static boolean awaitsCheckpoint(RDD<?> rdd) {
    return rdd.checkpointData().isDefined() && !rdd.isCheckpointed();
  }

  static ContentConflictException createConflict(ContentChange change) {
    return new ContentConflictException(
        change.describeConflict(
            "a broadcast, subquery, checkpoint or zipWithIndex has read",
            "Unpersist the shuffled Dataset or RDD and create it again"));
  }

  /**
   * Operators also sample the bounds of a sort, and fill caches. One that counts a cache for {@code
   * zipWithIndex} omits the last partition.
   */
  private static boolean acceptsAnyResult(ResultStage stage) {
    RDD<?> rdd = stage.rdd();
    return rdd instanceof PartitionwiseSampledRDD
        || rdd.elementClassTag().runtimeClass() == Tuple3.class
        || (rdd.getStorageLevel().isValid() && stage.partitions().length == rdd.getNumPartitions());
  }

  /**
   * PySpark sets no call site while another thread runs an action, so this looks for the method's
   * name in the pickled function. PySpark broadcasts a large function, which may be any.
   */
  private static boolean countsPythonOffsets(ResultStage stage) {
    if (!(stage.rdd() instanceof PythonRDD rdd)) {
      return false;
    }
    StringBuilder pickle = new StringBuilder();
    SparkVersions.getSequence(
            SparkVersions.getField(rdd, "func", PythonFunction.class), "command", Byte.class)
        .forEach(value -> pickle.append((char) value.byteValue()));
    return pickle.indexOf(ZIP_METHOD_NAME) >= 0
        || (pickle.length() <= MAX_BROADCAST_PICKLE_BYTES && pickle.indexOf("_from_id") >= 0);
  }
}
