package io.faro.spark.driver;

import io.faro.client.Application;
import io.faro.client.ClusterStatus;
import java.util.Set;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.StageInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests a garbage collection at the start or end of a SQL query, as the {@link CollectionPolicy}
 * decides. Spark then deletes those that are unreachable.
 *
 * <p>It deletes nothing itself: no event shows whether a Dataset or an iterator will be used again,
 * and a recomputed shuffle may have other records. Confined to its listener thread.
 */
final class FinishedQueryCleaner extends SparkListener {
  private static final Logger LOG = LoggerFactory.getLogger(FinishedQueryCleaner.class);

  /** The plugin also runs without Spark SQL. */
  private static final Set<String> QUERY_EVENT_CLASSES =
      Set.of(
          "org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionStart",
          "org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd");

  private final ShuffleRegistry shuffles;
  private final ClusterSession cluster;
  private final int copyCount;
  private final CollectionPolicy policy = new CollectionPolicy(System.nanoTime());

  FinishedQueryCleaner(ShuffleRegistry shuffles, ClusterSession cluster, int copyCount) {
    this.shuffles = shuffles;
    this.cluster = cluster;
    this.copyCount = copyCount;
  }

  @Override
  public void onStageCompleted(SparkListenerStageCompleted event) {
    StageInfo stage = event.stageInfo();
    DriverShuffle output = shuffles.findOutputOf(stage).orElse(null);
    if (output != null && !output.getPlacer().isBuiltIn() && stage.taskMetrics() != null) {
      removeCollectedShuffles();
      policy.addStoredBytes(
          output.getId(), copyCount * stage.taskMetrics().shuffleWriteMetrics().bytesWritten());
    }
  }

  @Override
  public void onOtherEvent(SparkListenerEvent event) {
    if (QUERY_EVENT_CLASSES.contains(event.getClass().getName())
        && cluster
            .findApplication()
            .map(Application::getClusterStatus)
            .filter(this::needsCollection)
            .isPresent()) {
      LOG.info("Requesting a garbage collection, so that Spark deletes unreachable shuffles");
      long startNanos = System.nanoTime();
      System.gc();
      policy.recordCollection(startNanos, System.nanoTime());
    }
  }

  private boolean needsCollection(ClusterStatus status) {
    removeCollectedShuffles();
    return policy.needsCollection(status, System.nanoTime());
  }

  private void removeCollectedShuffles() {
    policy.removeShuffles(shuffleId -> shuffles.findShuffle(shuffleId).isEmpty());
  }
}
