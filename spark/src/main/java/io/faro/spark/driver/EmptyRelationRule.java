package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.util.List;
import org.apache.spark.MapOutputStatistics;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.analysis.UpdateAttributeNullability$;
import org.apache.spark.sql.catalyst.plans.LeftAnti$;
import org.apache.spark.sql.catalyst.plans.LeftSemi$;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.adaptive.AQEPropagateEmptyRelation$;
import org.apache.spark.sql.execution.adaptive.BroadcastQueryStageExec;
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.adaptive.ShuffleQueryStageExec;
import org.apache.spark.sql.execution.adaptive.TableCacheQueryStageExec;
import scala.Option;

/**
 * Runs Spark's rule that removes operators over empty stages. The new plan {@link EmbeddedContent
 * embeds} the fact that they are empty, so the shuffles below them are marked first.
 */
final class EmptyRelationRule extends Rule<LogicalPlan> {
  private final ShuffleRegistry shuffles;

  EmptyRelationRule(ShuffleRegistry shuffles) {
    this.shuffles = shuffles;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    LogicalPlan reducedPlan = AQEPropagateEmptyRelation$.MODULE$.apply(plan);
    if (reducedPlan.fastEquals(plan)
        || plan.exists(EmptyRelationRule::dependsOnNonEmptyShuffle)
        || !listEmptyStages(plan).stream().allMatch(this::markEmptyStage)) {
      return plan;
    }
    return UpdateAttributeNullability$.MODULE$.apply(reducedPlan);
  }

  /** Spark's rule also removes such a join if its right side has any row. */
  private static boolean dependsOnNonEmptyShuffle(LogicalPlan node) {
    return node instanceof Join join
        && join.condition().isEmpty()
        && (join.joinType() instanceof LeftSemi$ || join.joinType() instanceof LeftAnti$)
        && !(join.right() instanceof LogicalQueryStage right
            && right.physicalPlan() instanceof BroadcastQueryStageExec);
  }

  private static List<QueryStageExec> listEmptyStages(LogicalPlan plan) {
    return SparkVersions.getSequence(plan, "collectLeaves", Object.class).stream()
        .filter(LogicalQueryStage.class::isInstance)
        .map(leaf -> ((LogicalQueryStage) leaf).physicalPlan())
        .flatMap(root -> SparkVersions.getSequence(root, "collectLeaves", Object.class).stream())
        .filter(QueryStageExec.class::isInstance)
        .map(QueryStageExec.class::cast)
        .filter(QueryStageExec::isMaterialized)
        .filter(stage -> stage.getRuntimeStatistics().rowCount().exists(rows -> rows.signum() == 0))
        .toList();
  }

  /** Returns false if the row count of {@code stage} may be outdated. */
  private boolean markEmptyStage(QueryStageExec stage) {
    if (stage instanceof ShuffleQueryStageExec exchange) {
      Option<MapOutputStatistics> statistics = exchange.mapStats();
      // An exchange without maps has no statistics.
      return statistics.isEmpty()
          || shuffles
              .findShuffle(statistics.get().shuffleId())
              .map(this::markEmptyShuffle)
              .orElse(false);
    } else if (stage instanceof TableCacheQueryStageExec) {
      return markInputs(SparkVersions.callGetter(stage.plan(), "baseCacheRDD", RDD.class));
    }
    // The job of a broadcast has marked its inputs.
    return stage instanceof BroadcastQueryStageExec;
  }

  private boolean markEmptyShuffle(DriverShuffle shuffle) {
    return markInputs(shuffle.getDependency().rdd()) && shuffle.getContent().markEmpty();
  }

  private boolean markInputs(RDD<?> rdd) {
    List<ShuffleContent> contents = shuffles.listContents(new Lineage(rdd).getShuffleIds());
    if (contents.stream().anyMatch(content -> content.getLastChange().sequence() > 0)) {
      return false;
    }
    contents.forEach(content -> content.markEmbedded(ContentChange.NONE));
    return true;
  }
}
