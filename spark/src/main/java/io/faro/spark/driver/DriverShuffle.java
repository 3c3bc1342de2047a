package io.faro.spark.driver;

import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.Placement;
import org.apache.spark.ShuffleDependency;

/**
 * The driver's state of one shuffle. Only its handle references it strongly, because Spark removes
 * a shuffle when its dependency is garbage collected. Thread-safe.
 */
final class DriverShuffle implements FaroShuffleHandle.Owner {
  private final ShuffleDependency<Object, Object, Object> dependency;
  private final ShuffleOutputs outputs;
  private final ShufflePlacer placer;
  private final StageAttempts attempts;
  private final ShuffleContent content;

  DriverShuffle(
      ShuffleDependency<Object, Object, Object> dependency,
      ShuffleOutputs outputs,
      ShufflePlacer placer,
      StageAttempts attempts) {
    this.dependency = dependency;
    this.outputs = outputs;
    this.placer = placer;
    this.attempts = attempts;
    this.content = new ShuffleContent(outputs);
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

  ShuffleContent getContent() {
    return content;
  }

  @Override
  public Placement prepareStageAttempt() {
    attempts.onHandleSerialized(getId());
    return placer.selectPlacement();
  }

  @Override
  public long getPinnedHash() {
    return content.getPinnedHash();
  }
}
