package io.faro.spark.driver;

import io.faro.client.Application;
import io.faro.client.ClusterStatus;
import io.faro.spark.compat.SparkVersions;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.storage.RDDInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.Product;

/**
 * Deletes the shuffles of the oldest finished SQL queries when all of them together exceed a share
 * of the quota. Spark would keep them until the driver's garbage collector finds them unreachable.
 *
 * <p>It leaves a shuffle to Spark if parts of a result may still be computed from it, because a
 * nondeterministic recomputation would not match the other parts. Confined to its listener thread.
 */
final class FinishedQueryCleaner extends SparkListener {
  private static final Logger LOG = LoggerFactory.getLogger(FinishedQueryCleaner.class);
  private static final String EXECUTION_ID_KEY = "spark.sql.execution.root.id";
  private static final String END_EVENT_CLASS =
      "org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd";

  /** Finished queries may keep the quota divided by this, so that small Datasets stay reusable. */
  private static final int QUOTA_DIVISOR = 10;

  private static final class Usage {
    final Set<String> runningExecutionIds = new HashSet<>();

    /** Read by a cached RDD, or by a job outside a query, such as one of toLocalIterator. */
    boolean retained;

    /** Whether its last job computed a result, rather than only maps for adaptive execution. */
    boolean consumed;

    long finishSequence;
    long writtenBytes;

    boolean isFinished() {
      return !retained && consumed && runningExecutionIds.isEmpty();
    }
  }

  private final ShuffleRegistry shuffles;
  private final ClusterSession cluster;
  private final int copyCount;
  private final Map<DriverShuffle, Usage> usages = new WeakHashMap<>();
  private long finishedQueryCount;

  FinishedQueryCleaner(ShuffleRegistry shuffles, ClusterSession cluster, int copyCount) {
    this.shuffles = shuffles;
    this.cluster = cluster;
    this.copyCount = copyCount;
  }

  @Override
  public void onJobStart(SparkListenerJobStart job) {
    String executionId =
        job.properties() == null ? null : job.properties().getProperty(EXECUTION_ID_KEY);
    List<StageInfo> stages = SparkVersions.getSequence(job, "stageInfos", StageInfo.class);
    boolean computesResult = stages.stream().anyMatch(stage -> stage.shuffleDepId().isEmpty());
    Set<Integer> cacheInputStageIds = new HashSet<>();
    for (StageInfo stage : stages) {
      if (SparkVersions.getSequence(stage, "rddInfos", RDDInfo.class).stream()
          .anyMatch(rdd -> rdd.storageLevel().isValid())) {
        cacheInputStageIds.addAll(SparkVersions.getSequence(stage, "parentIds", Integer.class));
      }
    }
    for (StageInfo stage : stages) {
      findUsage(stage)
          .ifPresent(
              usage -> {
                usage.consumed = computesResult;
                usage.retained |=
                    executionId == null || cacheInputStageIds.contains(stage.stageId());
                if (executionId != null) {
                  usage.runningExecutionIds.add(executionId);
                }
              });
    }
  }

  @Override
  public void onStageCompleted(SparkListenerStageCompleted event) {
    StageInfo stage = event.stageInfo();
    if (stage.taskMetrics() != null) {
      long writtenBytes = stage.taskMetrics().shuffleWriteMetrics().bytesWritten();
      findUsage(stage).ifPresent(usage -> usage.writtenBytes += writtenBytes);
    }
  }

  /** The plugin also runs without Spark SQL, so it reads that module's event by position. */
  @Override
  public void onOtherEvent(SparkListenerEvent event) {
    if (event instanceof Product end && event.getClass().getName().equals(END_EVENT_CLASS)) {
      String executionId = end.productElement(0).toString();
      boolean failed =
          end.productElement(2) instanceof Option<?> error
              && error.exists(text -> !"".equals(text));
      finishedQueryCount++;
      for (Usage usage : usages.values()) {
        if (usage.runningExecutionIds.remove(executionId)) {
          usage.consumed |= failed;
          usage.finishSequence = finishedQueryCount;
        }
      }
      cluster.findApplication().map(Application::getClusterStatus).ifPresent(this::deleteOldest);
    }
  }

  private Optional<Usage> findUsage(StageInfo stage) {
    return shuffles
        .findOutputOf(stage)
        .map(shuffle -> usages.computeIfAbsent(shuffle, ignored -> new Usage()));
  }

  /** Deletes whole queries, so that a rerun does not mix old and recomputed shuffles. */
  private void deleteOldest(ClusterStatus status) {
    if (status.quotaBytes() == 0) {
      return;
    }
    long remainingBytes =
        status.disksFull() || status.isOverQuota() ? 0 : status.quotaBytes() / QUOTA_DIVISOR;
    List<Map.Entry<DriverShuffle, Usage>> newestFirst =
        Map.copyOf(usages).entrySet().stream()
            .filter(
                entry -> entry.getValue().isFinished() && !entry.getKey().getPlacer().isBuiltIn())
            .sorted(Comparator.comparingLong(entry -> -entry.getValue().finishSequence))
            .toList();
    long lastDeletedSequence = 0;
    for (int index = 0; index < newestFirst.size() && remainingBytes >= 0; index++) {
      Usage usage = newestFirst.get(index).getValue();
      remainingBytes -= usage.writtenBytes * copyCount;
      lastDeletedSequence = remainingBytes < 0 ? usage.finishSequence : 0;
    }
    for (Map.Entry<DriverShuffle, Usage> entry : newestFirst) {
      if (entry.getValue().finishSequence <= lastDeletedSequence) {
        LOG.info("Deleting shuffle {} of a finished query", entry.getKey().getId());
        entry.getKey().getPlacer().deleteOutputs();
        usages.remove(entry.getKey());
      }
    }
  }
}
