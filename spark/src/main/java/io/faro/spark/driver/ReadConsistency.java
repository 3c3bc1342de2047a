package io.faro.spark.driver;

import io.faro.spark.shuffle.ReadDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.DAGScheduler;
import org.apache.spark.scheduler.ResultStage;
import org.apache.spark.scheduler.ShuffleMapStage;
import org.apache.spark.scheduler.Stage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/**
 * Keeps a job from combining two contents of a nondeterministic shuffle. When a task succeeds with
 * another digest than earlier tasks, everything derived from the earlier content is discarded: map
 * outputs and partly cached RDDs are recomputed, and a running job that has delivered results
 * fails.
 *
 * <p>Confined to the scheduler's thread.
 */
final class ReadConsistency {
  private static final Logger LOG = LoggerFactory.getLogger(ReadConsistency.class);

  private final DAGScheduler scheduler;
  private final ShuffleRegistry shuffles;

  ReadConsistency(DAGScheduler scheduler, ShuffleRegistry shuffles) {
    this.scheduler = scheduler;
    this.shuffles = shuffles;
  }

  /** Runs before the scheduler accepts the task that made {@code read}. */
  void checkRead(DriverShuffle input, ReadDigest.Read read) {
    Option<Stage> activeStage = scheduler.stageIdToStage().get(read.stageId());
    if (activeStage.isEmpty()) {
      return;
    }
    Stage stage = activeStage.get();
    Object reader = getConsumer(stage);
    Set<Object> discarded = new HashSet<>();
    input
        .listConsumersOfOtherContent(read.digest())
        .forEach(consumer -> discardResults(consumer, input, discarded));
    input.recordRead(reader, read.digest());
    List<RDD<?>> staleRdds = input.getCachedReaders().recordRead(stage, read);
    if (discarded.isEmpty() && staleRdds.isEmpty()) {
      return;
    }
    input.getOutputs().invalidateExecutorCaches();
    if (!staleRdds.isEmpty() || hasAncestorIn(stage, discarded)) {
      // Tasks of this stage also read data that was derived from the earlier content.
      if (reader instanceof DriverShuffle output) {
        output.scheduleRollback();
      } else {
        abortJob(stage, input);
      }
    }
    for (RDD<?> rdd : staleRdds) {
      LOG.warn(
          "Dropping the cached partitions of RDD {}, because the content of shuffle {} has changed",
          rdd.id(),
          input.getId());
      rdd.context().env().blockManager().master().removeRdd(rdd.id(), true);
    }
  }

  private Object getConsumer(Stage stage) {
    return stage instanceof ShuffleMapStage mapStage
        ? shuffles
            .findShuffle(mapStage.shuffleDep().shuffleId())
            .map(Object.class::cast)
            .orElse(stage)
        : stage;
  }

  private void discardResults(Object consumer, DriverShuffle cause, Set<Object> discarded) {
    if (consumer instanceof DriverShuffle output) {
      if (output.getOutputs().getCount() > 0 && discarded.add(output)) {
        LOG.warn(
            "Recomputing shuffle {}, because it depends on shuffle {}, whose content has changed",
            output.getId(),
            cause.getId());
        output.getOutputs().unregisterAll();
        output.listConsumers().forEach(next -> discardResults(next, cause, discarded));
      }
    } else if (consumer instanceof ResultStage stage && stage.activeJob().isDefined()) {
      discarded.add(stage);
      abortJob(stage, cause);
    }
  }

  private boolean hasAncestorIn(Stage stage, Set<Object> consumers) {
    Set<Stage> visited = new HashSet<>();
    Deque<Stage> pending = new ArrayDeque<>();
    for (Stage next = stage; next != null; next = pending.poll()) {
      next.parents().iterator().foreach(parent -> visited.add(parent) && pending.add(parent));
    }
    return visited.stream().map(this::getConsumer).anyMatch(consumers::contains);
  }

  private void abortJob(Stage stage, DriverShuffle cause) {
    String change =
        cause.getPlacer().isBuiltIn()
            ? "has fallen back to the built-in shuffle, where recomputed maps may write"
            : "is nondeterministic: recomputed maps wrote";
    scheduler.abortStage(
        stage,
        ("Shuffle %d %s other records than their lost attempts, which finished tasks of this job"
                + " have read. The result could miss or repeat records. Run the job again, or"
                + " checkpoint the input of the shuffle (%s).")
            .formatted(cause.getId(), change, cause.getDependency().rdd().getCreationSite()),
        Option.empty());
  }
}
