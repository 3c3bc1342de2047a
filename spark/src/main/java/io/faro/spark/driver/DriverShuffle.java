package io.faro.spark.driver;

import io.faro.client.ShuffleHandle;
import io.faro.spark.shuffle.FaroShuffleHandle;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.scheduler.ResultStage;

/**
 * The driver's state of one shuffle. Only its handle references it strongly, because Spark removes
 * a shuffle when its dependency is garbage collected. Thread-safe.
 */
final class DriverShuffle implements FaroShuffleHandle.Owner {
  private final int id;
  private final ShuffleDependency<Object, Object, Object> dependency;
  private final MapOutputTrackerMaster tracker;
  private final ShuffleHandle clientHandle;
  private final byte[] encodedClientHandle;

  /**
   * The digest that each consumer's successful tasks have read. A consumer is a result stage, or
   * the {@code DriverShuffle} that a map stage writes, whose outputs outlive the stage.
   */
  private final Map<Object, Long> digestsByConsumer = new WeakHashMap<>();

  private volatile boolean rollbackPending;

  DriverShuffle(
      int id,
      ShuffleDependency<Object, Object, Object> dependency,
      MapOutputTrackerMaster tracker,
      ShuffleHandle clientHandle) {
    this.id = id;
    this.dependency = dependency;
    this.tracker = tracker;
    this.clientHandle = clientHandle;
    this.encodedClientHandle = clientHandle.encode();
  }

  int getId() {
    return id;
  }

  ShuffleDependency<Object, Object, Object> getDependency() {
    return dependency;
  }

  ShuffleHandle getClientHandle() {
    return clientHandle;
  }

  @Override
  public byte[] prepareStageAttempt() {
    if (rollbackPending) {
      rollbackPending = false;
      unregisterOutputs();
    }
    return encodedClientHandle;
  }

  /** Unregisters all outputs before the next stage attempt that writes or reads them. */
  void scheduleRollback() {
    rollbackPending = true;
  }

  boolean hasOutputs() {
    return tracker.getNumAvailableOutputs(id) > 0;
  }

  /** Returns the status of each map, or null where it has no output. */
  MapStatus[] copyStatuses() {
    return tracker
        .shuffleStatuses()
        .get(id)
        .fold(() -> new MapStatus[0], status -> status.withMapStatuses(array -> array.clone()));
  }

  void unregisterOutputs() {
    if (hasOutputs()) {
      tracker.unregisterAllMapAndMergeOutput(id);
    }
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
