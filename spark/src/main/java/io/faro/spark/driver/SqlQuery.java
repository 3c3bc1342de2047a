package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.UnaryNode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;

/**
 * The query for which a job runs. It reads no optimized or physical plan, because the thread that
 * computes such a plan may hold its lock while it waits for the scheduler.
 */
final class SqlQuery {
  private final QueryExecution execution;

  private SqlQuery(QueryExecution execution) {
    this.execution = execution;
  }

  /**
   * Finds no micro-batch and no command. They can call the job's or a connector's code, whose own
   * jobs then inherit {@code executionId}.
   */
  static Optional<SqlQuery> findQuery(String executionId) {
    return Optional.ofNullable(SQLExecution.getQueryExecution(Long.parseLong(executionId)))
        .filter(execution -> execution.getClass() == QueryExecution.class)
        .filter(execution -> !execution.logical().exists(Command.class::isInstance))
        .map(SqlQuery::new);
  }

  /** Returns whether this is the query with which {@code pivot} finds its columns. */
  boolean collectsPivotValues() {
    return execution.logical() instanceof Sort sort
        && sort.child() instanceof GlobalLimit limit
        && limit.child() instanceof LocalLimit localLimit
        && localLimit.child() instanceof Deduplicate
        && limit.limitExpr() instanceof Literal rowCount
        && Integer.valueOf(getMaxPivotValueCount() + 1).equals(rowCount.value());
  }

  private int getMaxPivotValueCount() {
    // The declared type of the session differs between releases.
    return SparkVersions.callGetter(execution, "sparkSession", SparkSession.class)
        .sessionState()
        .conf()
        .dataFramePivotMaxValues();
  }

  /**
   * Returns whether a top-k sort that runs its own job can only be this query's result. The
   * optimizer may copy a side of a join into a subquery, and a connector may run its own plans.
   */
  boolean returnsTopKSort() {
    LogicalPlan plan = execution.analyzed();
    return hasLimit(plan)
        && !hasSubquery(plan)
        && !plan.exists(node -> node instanceof LogicalRelation && !readsFiles(node))
        && !plan.exists(node -> !(node instanceof UnaryNode) && hasLimit(node));
  }

  private static boolean readsFiles(LogicalPlan relation) {
    return ((LogicalRelation) relation).relation() instanceof HadoopFsRelation;
  }

  private static boolean hasLimit(LogicalPlan plan) {
    return plan.exists(GlobalLimit.class::isInstance);
  }

  private static boolean hasSubquery(LogicalPlan plan) {
    return !SparkVersions.getSequence(plan, "subqueriesAll", Object.class).isEmpty();
  }
}
