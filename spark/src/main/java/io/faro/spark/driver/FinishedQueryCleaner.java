package io.faro.spark.driver;

import io.faro.client.Application;
import io.faro.client.ClusterStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.StageInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests a garbage collection at the start or end of a SQL query, when recent shuffles exceed a
 * share of the quota. Spark then deletes those that are unreachable.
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

  /** Recent shuffles may use the quota divided by this. */
  private static final int QUOTA_DIVISOR = 10;

  /** A shuffle that survives this many collections is retained, and causes no further one. */
  private static final int MAX_COLLECTION_COUNT = 3;

  /** While space is short, retained shuffles cause a collection at most this often. */
  private static final long SHORTAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Usage {
    long writtenBytes;
    int collectionCount;
  }

  private final ShuffleRegistry shuffles;
  private final ClusterSession cluster;
  private final int copyCount;
  private final Map<Integer, Usage> usagesByShuffleId = new HashMap<>();
  private long lastCollectionNanos = System.nanoTime() - SHORTAGE_INTERVAL_NANOS;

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
      usagesByShuffleId.computeIfAbsent(output.getId(), ignored -> new Usage()).writtenBytes +=
          stage.taskMetrics().shuffleWriteMetrics().bytesWritten();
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
      System.gc();
      lastCollectionNanos = System.nanoTime();
      usagesByShuffleId.values().forEach(usage -> usage.collectionCount++);
    }
  }

  private boolean needsCollection(ClusterStatus status) {
    removeCollectedShuffles();
    long recentBytes =
        usagesByShuffleId.values().stream()
            .filter(usage -> usage.collectionCount < MAX_COLLECTION_COUNT)
            .mapToLong(usage -> usage.writtenBytes * copyCount)
            .sum();
    return (status.quotaBytes() > 0 && recentBytes > status.quotaBytes() / QUOTA_DIVISOR)
        || ((status.disksFull() || status.isOverQuota())
            && !usagesByShuffleId.isEmpty()
            && System.nanoTime() - lastCollectionNanos >= SHORTAGE_INTERVAL_NANOS);
  }

  private void removeCollectedShuffles() {
    usagesByShuffleId.keySet().removeIf(shuffleId -> shuffles.findShuffle(shuffleId).isEmpty());
  }
}
