package io.faro.spark.shuffle;

import io.faro.spark.compat.SparkVersions;
import java.io.Serializable;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.spark.TaskContext;
import org.apache.spark.util.AccumulatorV2;
import org.jspecify.annotations.Nullable;

/**
 * Tells the driver which content of a shuffle a task has read.
 *
 * <p>It is an accumulator because the scheduler merges those on its own thread, only for successful
 * tasks, and before it accepts the task's result or map output.
 */
public final class ReadDigest extends AccumulatorV2<ReadDigest.Read, Optional<ReadDigest.Read>> {
  private static final long serialVersionUID = 1L;

  /** A read by a task of a stage. {@code digest} covers all maps of the shuffle. */
  public record Read(int stageId, long digest) implements Serializable {}

  private final int shuffleId;
  private final transient Consumer<Read> driverAction;
  private volatile @Nullable Read read;

  /** Creates an accumulator that passes each successful task's read to {@code driverAction}. */
  public ReadDigest(int shuffleId, Consumer<Read> driverAction) {
    this.shuffleId = shuffleId;
    this.driverAction = driverAction;
  }

  /** Returns the shuffles that a task's stage reads or writes. Each handle has one accumulator. */
  public static Set<Integer> listShuffleIds(TaskContext context) {
    return SparkVersions.getSequence(context.taskMetrics(), "accumulators", Object.class).stream()
        .filter(ReadDigest.class::isInstance)
        .map(accumulator -> ((ReadDigest) accumulator).shuffleId)
        .collect(Collectors.toSet());
  }

  public int getShuffleId() {
    return shuffleId;
  }

  @Override
  public boolean isZero() {
    return read == null;
  }

  @Override
  public ReadDigest copy() {
    ReadDigest copy = new ReadDigest(shuffleId, driverAction);
    copy.read = read;
    return copy;
  }

  @Override
  public void reset() {
    read = null;
  }

  @Override
  public void add(Read newRead) {
    read = newRead;
  }

  @Override
  public void merge(AccumulatorV2<Read, Optional<Read>> other) {
    other.value().ifPresent(driverAction);
  }

  @Override
  public Optional<Read> value() {
    return Optional.ofNullable(read);
  }
}
