package io.faro.spark.driver;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.scheduler.dynalloc.ExecutorMonitor;

/**
 * Limits dynamic allocation's shuffle tracking to the shuffles that have fallen back. Spark keeps
 * every executor that has run a map task, so this reports each shuffle in Faro as removed from the
 * executors. Confined to its listener thread.
 */
final class ExecutorReleaser extends SparkListener {
  /** Each report visits every executor. */
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record RunningStage(StageInfo info, long nextReportNanos) {}

  private final ShuffleRegistry shuffles;
  private final ExecutorMonitor monitor;
  private final Map<Integer, RunningStage> runningStages = new HashMap<>();

  ExecutorReleaser(ShuffleRegistry shuffles, ExecutorMonitor monitor) {
    this.shuffles = shuffles;
    this.monitor = monitor;
  }

  @Override
  public void onStageSubmitted(SparkListenerStageSubmitted event) {
    StageInfo info = event.stageInfo();
    runningStages.put(info.stageId(), new RunningStage(info, System.nanoTime()));
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd task) {
    RunningStage stage = runningStages.get(task.stageId());
    long nowNanos = System.nanoTime();
    if (stage != null && nowNanos - stage.nextReportNanos() >= 0) {
      runningStages.put(
          task.stageId(), new RunningStage(stage.info(), nowNanos + REPORT_INTERVAL_NANOS));
      releaseExecutors(stage.info());
    }
  }

  @Override
  public void onStageCompleted(SparkListenerStageCompleted event) {
    runningStages.remove(event.stageInfo().stageId());
    releaseExecutors(event.stageInfo());
  }

  private void releaseExecutors(StageInfo stage) {
    shuffles
        .findOutputOf(stage)
        .filter(shuffle -> !shuffle.getPlacer().isBuiltIn())
        .ifPresent(shuffle -> monitor.shuffleCleaned(shuffle.getId()));
  }
}
