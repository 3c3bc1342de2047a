package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.rdd.MapPartitionsRDD;
import org.apache.spark.rdd.PartitionwiseSampledRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ResultStage;
import scala.Tuple2;
import scala.Tuple3;

/**
 * Recognizes the jobs whose result Spark embeds in other RDDs and cannot recompute, such as
 * broadcasts, subqueries, checkpoints, and the offsets of {@code zipWithIndex}. No dependency shows
 * which RDDs contain such a result. So the shuffles from which it derives must never change.
 */
final class EmbeddedContent {
  /** A scope is named after a method of the RDD API, or after a capitalized SQL operator. */
  private static final Pattern OPERATOR_SCOPE = Pattern.compile("\"name\":\"\\p{Lu}");

  private static final Pattern METHOD_SCOPE =
      Pattern.compile("zipWithIndex|sampleByKeyExact|histogram|takeSample");

  /** PySpark sets no scope, and no call site while another thread runs an action. */
  private static final Pattern PYTHON_METHOD = Pattern.compile("RDD\\.(zipWithIndex|histogram)");

  /** No function of its own identifies the jobs of PySpark's {@code takeSample}. */
  private static final String TAKE_SAMPLE_CALL_SITE = "takeSample at ";

  /** PySpark's {@code createDataFrame} applies this function only for a schema that it infers. */
  private static final Pattern PYTHON_ROW_CONVERTER =
      Pattern.compile("_create_converter\\.<locals>\\.convert_struct");

  private static final String SPARK_3_READER_CLASS = "org.apache.spark.sql.DataFrameReader";
  private static final String SPARK_4_READER_CLASS = "org.apache.spark.sql.classic.DataFrameReader";
  private static final String SLIDING_CLASS = "org.apache.spark.mllib.rdd.SlidingRDD";
  private static final String PLAN_CLASS = "org.apache.spark.sql.execution.SparkPlan";

  private EmbeddedContent() {}

  /** Returns the shuffles whose content is embedded once the job of {@code stage} has finished. */
  static Set<Integer> listShuffleIds(ResultStage stage, Lineage lineage, Properties properties) {
    RDD<?> rdd = stage.rdd();
    String scope = properties.getProperty("spark.rdd.scope", "");
    boolean isOperatorJob =
        properties.getProperty("spark.job.tags", "").contains("broadcast exchange")
            || (OPERATOR_SCOPE.matcher(scope).find() && !returnsTopKSort(rdd, scope, properties));
    boolean isEmbedded =
        METHOD_SCOPE.matcher(scope).find()
            || stage.name().startsWith(TAKE_SAMPLE_CALL_SITE)
            || runsFunctionOf(rdd, SLIDING_CLASS)
            || collectsPlanWithoutQuery(rdd, properties)
            || findQuery(properties).map(query -> query.collectsPivotValues()).orElse(false)
            || (rdd instanceof PythonRDD python
                && PythonFunctions.mayContainName(python, PYTHON_METHOD))
            || (isOperatorJob && !acceptsAnyResult(stage));
    return isEmbedded
        ? lineage.getShuffleIds()
        : lineage.listShuffleIdsOf(EmbeddedContent::awaitsCheckpoint);
  }

  /** Spark checkpoints such an RDD after the next job that depends on it. */
  static boolean awaitsCheckpoint(RDD<?> rdd) {
    return rdd.checkpointData().isDefined() && !rdd.isCheckpointed();
  }

  /**
   * Throws if {@code rdd} converts changed records to a schema that may have been inferred from the
   * old ones. The inferring job can equal a plain {@code first}, so only this RDD shows it.
   */
  static void checkInferredSchema(RDD<?> rdd, ContentChange version) {
    if (version.sequence() > 0
        && (runsFunctionOf(rdd, SPARK_3_READER_CLASS)
            || runsFunctionOf(rdd, SPARK_4_READER_CLASS)
            || (rdd instanceof PythonRDD python
                && PythonFunctions.mayContainName(python, PYTHON_ROW_CONVERTER)))) {
      throw new ContentConflictException(
          version.describeConflict(
              "may have determined the schema of a DataFrame",
              "Unpersist the shuffled Dataset or RDD and create it again"));
    }
  }

  static ContentConflictException createConflict(ContentChange change) {
    return new ContentConflictException(
        change.describeConflict(
            "a broadcast, subquery, checkpoint, zipWithIndex or similar result contains",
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

  /** The sort's subqueries inherit its scope, but only its own tasks return arrays of rows. */
  private static boolean returnsTopKSort(RDD<?> rdd, String scope, Properties properties) {
    return scope.contains("TakeOrderedAndProject")
        && rdd.elementClassTag().runtimeClass().isArray()
        && findQuery(properties).map(query -> query.returnsTopKSort()).orElse(false);
  }

  /**
   * An action has a query. The analyzer, which embeds the rows of {@code transpose}, has none. Nor
   * has an iterator, but only the tasks that collect or take rows pair them with their count.
   */
  private static boolean collectsPlanWithoutQuery(RDD<?> rdd, Properties properties) {
    return rdd.elementClassTag().runtimeClass() == Tuple2.class
        && runsFunctionOf(rdd, PLAN_CLASS)
        && findQuery(properties).isEmpty();
  }

  /**
   * Identifies a job that has the scope of a plain {@code collect} by the class of its function.
   */
  private static boolean runsFunctionOf(RDD<?> rdd, String className) {
    if (rdd.getClass() != MapPartitionsRDD.class) {
      return false;
    }
    return ScalaFunctions.listWrappedClassNames(SparkVersions.getField(rdd, "f", Object.class))
        .anyMatch(name -> name.startsWith(className + "$"));
  }

  /** Without Spark SQL, no job has this property, and {@link SqlQuery} is never loaded. */
  private static Optional<SqlQuery> findQuery(Properties properties) {
    String executionId = properties.getProperty("spark.sql.execution.id");
    return executionId == null ? Optional.empty() : SqlQuery.findQuery(executionId);
  }
}
