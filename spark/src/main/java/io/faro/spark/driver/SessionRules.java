package io.faro.spark.driver;

import static io.faro.spark.driver.AdaptiveRules.EXCLUDED_RULES_KEY;

import java.util.Objects;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.InvalidAQEPlanException;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.unsafe.Platform;

/**
 * Keeps the {@link AdaptiveRules} excluded in a session that replaces the setting. One thread
 * creates a query's stages, and optimizes its plan again whenever one of them has finished.
 */
public final class SessionRules {
  /** The instance of the setting's value that this thread has last found to exclude the rules. */
  private static final ThreadLocal<String> CHECKED_VALUE = new ThreadLocal<>();

  private SessionRules() {}

  public static void injectRules(SparkSessionExtensions extensions, FaroDriver driver) {
    if (driver.isDigestEnabled()) {
      SparkEnv env = SparkEnv.get();
      extensions.injectQueryStageOptimizerRule(
          session -> restrictRule(new RestoreExclusions(session), session, env));
      extensions.injectRuntimeOptimizerRule(
          session -> restrictRule(new CheckExclusions(session), session, env));
      extensions.injectRuntimeOptimizerRule(
          session ->
              restrictRule(new EmptyRelationRule(driver.getShuffleRegistry()), session, env));
      extensions.injectRuntimeOptimizerRule(
          session -> restrictRule(new LargeLimitRule(), session, env));
    }
  }

  /** A builder of Spark 3.5 keeps its extensions for the sessions of later applications. */
  private static <T extends TreeNode<T>> Rule<T> restrictRule(
      Rule<T> rule, SparkSession session, SparkEnv env) {
    if (session.sparkContext().env().equals(env)) {
      return rule;
    }
    return new Rule<>() {
      @Override
      public T apply(T plan) {
        return plan;
      }
    };
  }

  /** Returns whether the setting has kept its value since this thread's last call. */
  @SuppressWarnings("ReferenceEquality") // Another thread may have restored an equal value.
  private static boolean restoreExclusions(SparkSession session) {
    SQLConf conf = session.sessionState().conf();
    String currentValue = conf.getConfString(EXCLUDED_RULES_KEY, "");
    String restoredValue = AdaptiveRules.addRules(currentValue);
    if (restoredValue != currentValue) {
      conf.setConfString(EXCLUDED_RULES_KEY, restoredValue);
    }
    // A subquery that only reuses stages has created none on its thread.
    String checkedValue = Objects.requireNonNullElse(CHECKED_VALUE.get(), restoredValue);
    CHECKED_VALUE.set(restoredValue);
    return checkedValue == currentValue;
  }

  /** Runs when a stage is created, also one that scans a cache. */
  private static final class RestoreExclusions extends Rule<SparkPlan> {
    private final SparkSession session;

    RestoreExclusions(SparkSession session) {
      this.session = session;
    }

    @Override
    public SparkPlan apply(SparkPlan plan) {
      restoreExclusions(session);
      return plan;
    }
  }

  /** Runs after Spark's rules. If the setting has changed meanwhile, the query keeps its plan. */
  private static final class CheckExclusions extends Rule<LogicalPlan> {
    private final SparkSession session;

    CheckExclusions(SparkSession session) {
      this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      if (!restoreExclusions(session)) {
        Platform.throwException(
            new InvalidAQEPlanException<>(EXCLUDED_RULES_KEY + " has changed", plan));
      }
      return plan;
    }
  }
}
