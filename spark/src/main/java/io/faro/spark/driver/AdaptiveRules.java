package io.faro.spark.driver;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Turns off the rules of adaptive execution that remove an operator because of a finished stage's
 * row count. Such a plan is wrong for recomputed maps that write other rows, and neither its RDDs
 * nor their dependencies show that it was made.
 */
final class AdaptiveRules {
  private static final String EXCLUDED_RULES_KEY = "spark.sql.adaptive.optimizer.excludedRules";

  private static final List<String> ROW_COUNT_RULES =
      List.of(
          "org.apache.spark.sql.execution.adaptive.AQEPropagateEmptyRelation",
          "org.apache.spark.sql.catalyst.optimizer.EliminateLimits",
          "org.apache.spark.sql.catalyst.optimizer.OptimizeOneRowPlan");

  /**
   * A top-k sort allocates two references for each row of its limit, however few rows it has. A
   * limit above this gets an ordinary sort, since no rule removes it any more.
   */
  private static final String MAX_TOP_K_ROW_COUNT = "1000000";

  private AdaptiveRules() {}

  /** Sets the default of every session. */
  static void excludeInApplication(SparkConf conf) {
    conf.set(EXCLUDED_RULES_KEY, addRules(conf.get(EXCLUDED_RULES_KEY, "")));
    conf.setIfMissing("spark.sql.execution.topKSortFallbackThreshold", MAX_TOP_K_ROW_COUNT);
  }

  /** A session may have replaced the default. The caller must be a thread that plans its query. */
  static void excludeInActiveSession() {
    SQLConf conf = SQLConf.get();
    conf.setConfString(EXCLUDED_RULES_KEY, addRules(conf.getConfString(EXCLUDED_RULES_KEY, "")));
  }

  private static String addRules(String excludedRules) {
    return Stream.concat(Arrays.stream(excludedRules.split(",")), ROW_COUNT_RULES.stream())
        .map(String::strip)
        .filter(rule -> !rule.isEmpty())
        .distinct()
        .collect(Collectors.joining(","));
  }
}
