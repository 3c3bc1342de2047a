package io.faro.spark.driver;

import io.faro.core.Durability;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/**
 * Counts the output of successful maps towards the application's quota. If Spark drops an event,
 * the servers' totals still limit the application. Confined to its listener thread.
 */
final class CommitRecorder extends SparkListener {
  private final ShuffleRegistry shuffles;
  private final ClusterSession cluster;
  private final Durability durability;
  private final Map<Integer, Integer> shuffleIdsByStageId = new HashMap<>();

  CommitRecorder(ShuffleRegistry shuffles, ClusterSession cluster, Durability durability) {
    this.shuffles = shuffles;
    this.cluster = cluster;
    this.durability = durability;
  }

  @Override
  public void onStageSubmitted(SparkListenerStageSubmitted event) {
    shuffles
        .findOutputOf(event.stageInfo())
        .ifPresent(output -> shuffleIdsByStageId.put(event.stageInfo().stageId(), output.getId()));
  }

  @Override
  public void onStageCompleted(SparkListenerStageCompleted event) {
    shuffleIdsByStageId.remove(event.stageInfo().stageId());
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd task) {
    Integer shuffleId = shuffleIdsByStageId.get(task.stageId());
    if (shuffleId == null
        || !task.taskInfo().successful()
        || task.taskMetrics() == null
        || shuffles
            .findShuffle(shuffleId)
            .filter(found -> !found.getPlacer().isBuiltIn())
            .isEmpty()) {
      return;
    }
    long byteCount = task.taskMetrics().shuffleWriteMetrics().bytesWritten();
    cluster
        .findApplication()
        .ifPresent(
            application ->
                application.recordCommit(
                    shuffleId, durability, task.taskInfo().taskId(), byteCount));
  }
}
