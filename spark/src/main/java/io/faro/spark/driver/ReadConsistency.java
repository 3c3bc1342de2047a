package io.faro.spark.driver;

import io.faro.spark.shuffle.ReadDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.apache.spark.MapOutputTrackerMaster;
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
 * outputs are recomputed, and a running job that has delivered results fails.
 *
 * <p>Confined to the scheduler's thread.
 */
final class ReadConsistency {
  private static final Logger LOG = LoggerFactory.getLogger(ReadConsistency.class);

  private final DAGScheduler scheduler;
  private final MapOutputTrackerMaster tracker;
  private final ShuffleRegistry shuffles;

  ReadConsistency(
      DAGScheduler scheduler, MapOutputTrackerMaster tracker, ShuffleRegistry shuffles) {
    this.scheduler = scheduler;
    this.tracker = tracker;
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
    if (discarded.isEmpty()) {
      return;
    }
    // Spark keeps serving an old status after a late task has replaced it.
    tracker.shuffleStatuses().apply(input.getId()).invalidateSerializedMapOutputStatusCache();
    tracker.incrementEpoch();
    if (hasAncestorIn(stage, discarded)) {
      // This task has also read data that was derived from the earlier content.
      if (reader instanceof DriverShuffle output) {
        output.scheduleRollback();
      } else {
        abortJob(stage, input);
      }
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
      if (output.hasOutputs() && discarded.add(output)) {
        LOG.warn(
            "Recomputing shuffle {}, because it depends on shuffle {}, whose content has changed",
            output.getId(),
            cause.getId());
        output.unregisterOutputs();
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
    scheduler.abortStage(
        stage,
        ("Shuffle %d is nondeterministic: recomputed maps wrote other records than their lost"
                + " attempts, which finished tasks of this job have read. The result could miss or"
                + " repeat records. Run the job again, or checkpoint the input of the shuffle (%s).")
            .formatted(cause.getId(), cause.getDependency().rdd().getCreationSite()),
        Option.empty());
  }
}
