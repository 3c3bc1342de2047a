package io.faro.spark.driver;

import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.spark.scheduler.Stage;

/**
 * Grants one more attempt to a stage that has found lost blocks and has only one attempt left. A
 * costly recovery can thus wait until Spark would have aborted the stage. Thread-safe.
 */
final class ExtraAttempts {
  private static final int MAX_STAGE_COUNT = 1024;

  /** With fewer attempts, the application has asked for an early failure. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  private static final int NOT_GRANTED = -1;

  /** For each stage with a loss, the attempt that would have been its last. */
  private final Map<Integer, Integer> lastAttemptsByStageId =
      new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Integer, Integer> eldest) {
          return size() > MAX_STAGE_COUNT;
        }
      };

  /** Returns whether the attempt that follows {@code stageAttempt} is the granted one. */
  synchronized boolean recordLoss(int stageId, int stageAttempt) {
    return lastAttemptsByStageId.computeIfAbsent(stageId, ignored -> NOT_GRANTED) == stageAttempt;
  }

  /** Runs on the scheduler's thread, before the tasks of an attempt are created. */
  synchronized void prepareAttempt(Stage stage) {
    int maxAttemptCount = stage.rdd().conf().getInt("spark.stage.maxConsecutiveAttempts", 4);
    if (stage.failedAttemptIds().isEmpty()) {
      lastAttemptsByStageId.remove(stage.id());
    } else if (maxAttemptCount >= MIN_ATTEMPT_COUNT
        && stage.failedAttemptIds().size() == maxAttemptCount - 1
        && lastAttemptsByStageId.replace(
            stage.id(), NOT_GRANTED, stage.latestInfo().attemptNumber())) {
      stage.failedAttemptIds().remove(stage.failedAttemptIds().iterator().next());
    }
  }
}
