package io.faro.spark.driver;

import io.faro.spark.compat.SparkVersions;
import java.util.Map;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.dynalloc.ExecutorMonitor;
import scala.Option;

/**
 * Limits dynamic allocation's shuffle tracking to the shuffles that have fallen back. Spark keeps
 * every executor that has run a map task, so this removes each shuffle in Faro from the executor's
 * tracker as soon as the monitor has added it.
 *
 * <p>It must listen on the executor management queue, whose thread owns the monitor's state and
 * passes each event to the monitor first.
 */
final class ExecutorReleaser extends SparkListener {
  private final ShuffleRegistry shuffles;
  private final Map<?, ?> trackersByExecutorId;
  private final scala.collection.Map<Object, Object> shuffleIdsByStageId;

  @SuppressWarnings("unchecked") // Both the keys and the values are boxed integers.
  ExecutorReleaser(ShuffleRegistry shuffles, ExecutorMonitor monitor) {
    this.shuffles = shuffles;
    this.trackersByExecutorId = SparkVersions.getField(monitor, "executors", Map.class);
    this.shuffleIdsByStageId =
        SparkVersions.getField(monitor, "stageToShuffleID", scala.collection.Map.class);
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd task) {
    Option<Object> shuffleId = shuffleIdsByStageId.get(task.stageId());
    if (shuffleId.isDefined()
        && !isBuiltIn((Integer) shuffleId.get())
        && trackersByExecutorId.get(task.taskInfo().executorId())
            instanceof ExecutorMonitor.Tracker tracker) {
      tracker.removeShuffle((Integer) shuffleId.get());
    }
  }

  private boolean isBuiltIn(int shuffleId) {
    return shuffles
        .findShuffle(shuffleId)
        .filter(found -> found.getPlacer().isBuiltIn())
        .isPresent();
  }
}
