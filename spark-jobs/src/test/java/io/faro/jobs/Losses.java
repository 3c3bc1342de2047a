package io.faro.jobs;

import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.shuffle.FetchFailedException;

/** Causes the scheduler's part of a loss, which is faster than erasing servers. */
final class Losses {
  private Losses() {}

  static MapOutputTrackerMaster getTracker(JavaSparkContext context) {
    return (MapOutputTrackerMaster) context.env().mapOutputTracker();
  }

  /** Unregisters every map output of the application, as the driver does after a loss. */
  static void loseAllShuffles(JavaSparkContext context) {
    MapOutputTrackerMaster tracker = getTracker(context);
    for (int shuffleId = context.sc().newShuffleId() - 1; shuffleId >= 0; shuffleId--) {
      if (tracker.containsShuffle(shuffleId)) {
        tracker.unregisterAllMapAndMergeOutput(shuffleId);
      }
    }
  }

  /** In a task, starts another attempt of its stage. The other tasks continue as late attempts. */
  static void failStageAttempt(int shuffleId) throws FetchFailedException {
    throw new FetchFailedException(null, shuffleId, -1, -1, 0, "planned failure", null);
  }
}
