package io.faro.spark.driver;

import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.Placement;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.scheduler.ResultStage;

/**
 * The driver's state of one shuffle. Only its handle references it strongly, because Spark removes
 * a shuffle when its dependency is garbage collected. Thread-safe.
 */
final class DriverShuffle implements FaroShuffleHandle.Owner {
  private final ShuffleDependency<Object, Object, Object> dependency;
  private final ShuffleOutputs outputs;
  private final ShufflePlacer placer;
  private final CachedReaders cachedReaders;

  /**
   * The digest that each consumer's successful tasks have read. A consumer is a result stage, or
   * the {@code DriverShuffle} that a map stage writes, whose outputs outlive the stage.
   */
  private final Map<Object, Long> digestsByConsumer = new WeakHashMap<>();

  private volatile boolean rollbackPending;

  DriverShuffle(
      ShuffleDependency<Object, Object, Object> dependency,
      ShuffleOutputs outputs,
      ShufflePlacer placer) {
    this.dependency = dependency;
    this.outputs = outputs;
    this.placer = placer;
    this.cachedReaders = new CachedReaders(dependency);
  }

  int getId() {
    return outputs.shuffleId();
  }

  ShuffleDependency<Object, Object, Object> getDependency() {
    return dependency;
  }

  ShuffleOutputs getOutputs() {
    return outputs;
  }

  ShufflePlacer getPlacer() {
    return placer;
  }

  CachedReaders getCachedReaders() {
    return cachedReaders;
  }

  @Override
  public Placement prepareStageAttempt() {
    if (rollbackPending) {
      rollbackPending = false;
      outputs.unregisterAll();
    }
    return placer.selectPlacement();
  }

  /** Unregisters all outputs before the next stage attempt that writes or reads them. */
  void scheduleRollback() {
    rollbackPending = true;
  }

  synchronized List<Object> listConsumers() {
    return List.copyOf(digestsByConsumer.keySet());
  }

  synchronized List<Object> listConsumersOfOtherContent(long digest) {
    digestsByConsumer
        .keySet()
        .removeIf(consumer -> consumer instanceof ResultStage stage && stage.activeJob().isEmpty());
    return digestsByConsumer.entrySet().stream()
        .filter(entry -> entry.getValue() != digest)
        .map(Map.Entry::getKey)
        .toList();
  }

  synchronized void recordRead(Object consumer, long digest) {
    digestsByConsumer.put(consumer, digest);
  }
}
