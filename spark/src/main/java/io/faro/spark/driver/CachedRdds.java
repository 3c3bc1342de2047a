package io.faro.spark.driver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.Schedulable;
import org.apache.spark.scheduler.Stage;
import org.apache.spark.scheduler.TaskSetManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/**
 * Drops the cached partitions that were computed from an earlier content of a shuffle. Any task can
 * cache a partition, even one that fails, so the tasks that use such an RDD must end first.
 * Confined to the scheduler's thread.
 */
final class CachedRdds {
  private static final Logger LOG = LoggerFactory.getLogger(CachedRdds.class);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final SparkContext context;
  private final Map<RDD<?>, ContentChange> versionsByRdd = new WeakHashMap<>();

  /** The cached RDDs that each stage's tasks use. Those tasks can outlive their job. */
  private final Map<Integer, Set<Integer>> rddIdsByStageId = new HashMap<>();

  CachedRdds(SparkContext context) {
    this.context = context;
  }

  /** Ensures that the next attempt of {@code stage} finds only partitions of {@code versions}. */
  void prepareAttempt(Stage stage, Lineage lineage, Function<RDD<?>, ContentChange> versions) {
    List<RDD<?>> cachedRdds =
        lineage.getRdds().stream().filter(rdd -> rdd.getStorageLevel().isValid()).toList();
    for (RDD<?> rdd : cachedRdds) {
      ContentChange version = versions.apply(rdd);
      ContentChange cachedVersion = versionsByRdd.getOrDefault(rdd, version);
      // The blocks of a local checkpoint cannot be recomputed.
      if (cachedVersion.sequence() < version.sequence() && !rdd.isCheckpointed()) {
        dropPartitions(rdd, version);
      }
      versionsByRdd.put(rdd, ContentChange.selectLatest(version, cachedVersion));
    }
    Set<Integer> usedRddIds =
        cachedRdds.stream().filter(lineage::isInStage).map(RDD::id).collect(Collectors.toSet());
    if (!usedRddIds.isEmpty()) {
      rddIdsByStageId
          .keySet()
          .retainAll(
              listTaskSets().stream().map(TaskSetManager::stageId).collect(Collectors.toSet()));
      rddIdsByStageId.put(stage.id(), usedRddIds);
    }
  }

  private void dropPartitions(RDD<?> rdd, ContentChange change) {
    LOG.warn(
        "Dropping the cached partitions of RDD {}, because the content of shuffle {} has changed",
        rdd.id(),
        change.shuffleId());
    String error =
        change.describeConflict(
            "running tasks use through cached RDD " + rdd.id(), "Run the job again");
    for (TaskSetManager taskSet : listUsers(rdd)) {
      synchronized (context.taskScheduler()) {
        if (!taskSet.isZombie()) {
          taskSet.abort(error, Option.empty());
        }
      }
      context.taskScheduler().killAllTaskAttempts(taskSet.stageId(), true, error);
    }
    long deadlineNanos = System.nanoTime() + KILL_TIMEOUT.toNanos();
    while (hasRunningUser(rdd)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new ContentConflictException(error);
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    context.env().blockManager().master().removeRdd(rdd.id(), true);
  }

  private boolean hasRunningUser(RDD<?> rdd) {
    synchronized (context.taskScheduler()) {
      return listUsers(rdd).stream().anyMatch(taskSet -> taskSet.runningTasks() > 0);
    }
  }

  private List<TaskSetManager> listUsers(RDD<?> rdd) {
    return listTaskSets().stream()
        .filter(
            taskSet -> rddIdsByStageId.getOrDefault(taskSet.stageId(), Set.of()).contains(rdd.id()))
        .toList();
  }

  /** Includes the attempts of failed and finished stages that still have running tasks. */
  private List<TaskSetManager> listTaskSets() {
    List<TaskSetManager> taskSets = new ArrayList<>();
    addTaskSets(context.taskScheduler().rootPool(), taskSets);
    return taskSets;
  }

  private static void addTaskSets(Schedulable schedulable, List<TaskSetManager> taskSets) {
    if (schedulable instanceof TaskSetManager taskSet) {
      taskSets.add(taskSet);
    } else {
      schedulable.schedulableQueue().forEach(child -> addTaskSets(child, taskSets));
    }
  }
}
