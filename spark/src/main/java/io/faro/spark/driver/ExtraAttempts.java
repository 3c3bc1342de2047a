package io.faro.spark.driver;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.spark.scheduler.Stage;

/**
 * Grants more attempts to a stage that has found lost blocks and has only one attempt left: one,
 * and another for each shuffle that then runs again entirely. That costly recovery can thus wait
 * until Spark would have aborted the stage, and spares the intact shuffles. Thread-safe.
 */
final class ExtraAttempts {
  private static final int MAX_STAGE_COUNT = 1024;

  /** With fewer attempts, the application has asked for an early failure. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  private static final class StageLosses {
    final Set<Integer> rerunShuffleIds = new HashSet<>();

    /** The latest attempt that would have been the last without a grant, or -1. */
    int extendedAttempt = -1;

    boolean grantPending = true;
  }

  private final Map<Integer, StageLosses> lossesByStageId =
      new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Integer, StageLosses> eldest) {
          return size() > MAX_STAGE_COUNT;
        }
      };

  /** Returns whether all maps of the shuffle must run again before the stage's next attempt. */
  synchronized boolean recordLoss(int stageId, int stageAttempt, int shuffleId) {
    StageLosses losses = lossesByStageId.computeIfAbsent(stageId, ignored -> new StageLosses());
    boolean reruns =
        losses.extendedAttempt == stageAttempt && losses.rerunShuffleIds.add(shuffleId);
    losses.grantPending |= reruns;
    return reruns;
  }

  /** Runs on the scheduler's thread, before the tasks of an attempt are created. */
  synchronized void prepareAttempt(Stage stage) {
    int maxAttemptCount = stage.rdd().conf().getInt("spark.stage.maxConsecutiveAttempts", 4);
    StageLosses losses = lossesByStageId.get(stage.id());
    if (stage.failedAttemptIds().isEmpty()) {
      lossesByStageId.remove(stage.id());
    } else if (maxAttemptCount >= MIN_ATTEMPT_COUNT
        && stage.failedAttemptIds().size() == maxAttemptCount - 1
        && losses != null
        && losses.grantPending) {
      losses.grantPending = false;
      losses.extendedAttempt = stage.latestInfo().attemptNumber();
      stage.failedAttemptIds().remove(stage.failedAttemptIds().iterator().next());
    }
  }
}
