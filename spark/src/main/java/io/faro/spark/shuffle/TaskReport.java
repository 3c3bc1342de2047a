package io.faro.spark.shuffle;

import io.faro.spark.compat.SparkVersions;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.spark.TaskContext;
import org.apache.spark.util.AccumulatorV2;
import org.jspecify.annotations.Nullable;

/**
 * Tells the driver that a task has succeeded whose stage reads or writes one shuffle.
 *
 * <p>It is an accumulator because the scheduler merges those on its own thread, only for successful
 * tasks, and before it accepts the task's result or map output.
 */
public final class TaskReport extends AccumulatorV2<Long, Optional<TaskReport.Success>> {
  private static final long serialVersionUID = 1L;

  /**
   * A successful task.
   *
   * @param builtInDigest the digest of its output, if it has written to the built-in shuffle
   */
  public record Success(int stageId, int stageAttempt, long attemptId, @Nullable Long builtInDigest)
      implements Serializable {}

  private final int shuffleId;
  private final transient Consumer<Success> driverAction;
  private volatile @Nullable Success success;

  /** Creates an accumulator that passes each successful task to {@code driverAction}. */
  public TaskReport(int shuffleId, Consumer<Success> driverAction) {
    this.shuffleId = shuffleId;
    this.driverAction = driverAction;
  }

  /** Returns the shuffles that a task's stage reads or writes. Each handle has one accumulator. */
  public static Set<Integer> listShuffleIds(TaskContext context) {
    return SparkVersions.getSequence(context.taskMetrics(), "accumulators", Object.class).stream()
        .filter(TaskReport.class::isInstance)
        .map(accumulator -> ((TaskReport) accumulator).shuffleId)
        .collect(Collectors.toSet());
  }

  public int getShuffleId() {
    return shuffleId;
  }

  @Override
  public boolean isZero() {
    return success == null;
  }

  @Override
  public TaskReport copy() {
    TaskReport copy = new TaskReport(shuffleId, driverAction);
    copy.success = success;
    return copy;
  }

  @Override
  public void reset() {
    success = null;
  }

  /** Sets the digest of the task's output in the built-in shuffle. */
  @Override
  public void add(Long builtInDigest) {
    Success task = success;
    if (task != null) {
      success = new Success(task.stageId(), task.stageAttempt(), task.attemptId(), builtInDigest);
    }
  }

  @Override
  public void merge(AccumulatorV2<Long, Optional<Success>> other) {
    other.value().ifPresent(driverAction);
  }

  @Override
  public Optional<Success> value() {
    return Optional.ofNullable(success);
  }

  /** A task that reads only cached partitions calls nothing else of the plugin. */
  private void readObject(ObjectInputStream input) throws IOException, ClassNotFoundException {
    input.defaultReadObject();
    TaskContext task = TaskContext.get();
    if (success == null && task != null) {
      success = new Success(task.stageId(), task.stageAttemptNumber(), task.taskAttemptId(), null);
    }
  }
}
