package io.faro.spark.driver;

import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.rules.Rule;

/**
 * Avoids a top-k sort where the {@link AdaptiveRules excluded} {@code EliminateLimits} would have
 * removed a very large limit. That sort allocates two references for each row of its limit, however
 * few rows it has. The limit stays, but a filter that accepts all rows separates it from the sort.
 */
final class LargeLimitRule extends Rule<LogicalPlan> {
  private static final int MIN_ROW_LIMIT = 1_000_000;

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    LogicalPlan node = plan.mapChildren(this::apply);
    if (node instanceof LocalLimit limit
        && limit.limitExpr() instanceof Literal literal
        && literal.value() instanceof Integer rowLimit
        && rowLimit >= MIN_ROW_LIMIT
        && isSort(limit.child())
        && limit.child().maxRows().exists(rowCount -> (Long) rowCount <= rowLimit)) {
      return node.mapChildren(child -> new Filter(Literal.TrueLiteral(), child));
    }
    return node;
  }

  private static boolean isSort(LogicalPlan plan) {
    return (plan instanceof Project project ? project.child() : plan) instanceof Sort sort
        && sort.global();
  }
}
