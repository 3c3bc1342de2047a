package io.faro.spark.driver;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.SparkConf;

/**
 * Turns off the rules of adaptive execution that remove an operator because of a finished stage's
 * row count. Such a plan is wrong for recomputed maps that write other rows, and neither its RDDs
 * nor their dependencies show that it was made. This class also loads without Spark SQL.
 */
final class AdaptiveRules {
  static final String EXCLUDED_RULES_KEY = "spark.sql.adaptive.optimizer.excludedRules";

  private static final String EXTENSIONS_KEY = "spark.sql.extensions";
  private static final String EXTENSION_CLASS = "io.faro.spark.FaroSqlExtension";

  private static final String EMPTY_RELATION_RULE =
      "org.apache.spark.sql.execution.adaptive.AQEPropagateEmptyRelation";

  private static final List<String> ROW_COUNT_RULES =
      List.of(
          EMPTY_RELATION_RULE,
          "org.apache.spark.sql.catalyst.optimizer.EliminateLimits",
          "org.apache.spark.sql.catalyst.optimizer.OptimizeOneRowPlan");

  private AdaptiveRules() {}

  /** Sets the default of every session, and installs the extension that restores it. */
  static void excludeInApplication(SparkConf conf) {
    conf.set(EXCLUDED_RULES_KEY, addRules(conf.get(EXCLUDED_RULES_KEY, "")));
    Set<String> extensions = splitNames(conf.get(EXTENSIONS_KEY, ""));
    extensions.add(EXTENSION_CLASS);
    conf.set(EXTENSIONS_KEY, String.join(",", extensions));
  }

  /** Returns {@code excludedRules} itself if it lacks none of the rules. */
  static String addRules(String excludedRules) {
    Set<String> rules = splitNames(excludedRules);
    // The extension's name marks a value in which the plugin, not the user, has listed the rules.
    boolean isUserValue = rules.add(EXTENSION_CLASS);
    if (isUserValue && rules.contains(EMPTY_RELATION_RULE)) {
      rules.add("io.faro.spark.driver.EmptyRelationRule");
    }
    return rules.addAll(ROW_COUNT_RULES) || isUserValue ? String.join(",", rules) : excludedRules;
  }

  private static Set<String> splitNames(String names) {
    return Arrays.stream(names.split(","))
        .map(String::strip)
        .filter(name -> !name.isEmpty())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
