package io.faro.jobs;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/** Records the tasks that end in one application. */
final class TaskLog extends SparkListener {
  private final SparkContext context;
  private final Queue<SparkListenerTaskEnd> tasks = new ConcurrentLinkedQueue<>();

  private TaskLog(SparkContext context) {
    this.context = context;
  }

  static TaskLog attach(JavaSparkContext context) throws TimeoutException {
    // A new listener would also get the queued events of earlier jobs.
    context.sc().listenerBus().waitUntilEmpty();
    TaskLog log = new TaskLog(context.sc());
    context.sc().addSparkListener(log);
    return log;
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd task) {
    tasks.add(task);
  }

  List<SparkListenerTaskEnd> getTasks() throws TimeoutException {
    context.listenerBus().waitUntilEmpty();
    return List.copyOf(tasks);
  }

  /** Returns the map index of each successful map task, with one element per execution. */
  List<Integer> getSuccessfulMapIndexes() throws TimeoutException {
    return getTasks().stream()
        .filter(task -> task.taskType().equals("ShuffleMapTask"))
        .filter(task -> !(task.reason() instanceof TaskFailedReason))
        .map(task -> task.taskInfo().partitionId())
        .toList();
  }

  /** Returns how many stage attempts had a failed task. */
  long countFailedStageAttempts() throws TimeoutException {
    return getTasks().stream()
        .filter(task -> task.reason() instanceof TaskFailedReason)
        .map(task -> List.of(task.stageId(), task.stageAttemptId()))
        .distinct()
        .count();
  }

  List<String> getFailures() throws TimeoutException {
    return getTasks().stream()
        .filter(task -> task.reason() instanceof TaskFailedReason)
        .map(task -> ((TaskFailedReason) task.reason()).toErrorString())
        .toList();
  }
}
