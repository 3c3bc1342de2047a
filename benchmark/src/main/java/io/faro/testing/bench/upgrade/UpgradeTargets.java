package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Workload;
import io.faro.testing.harness.ClusterOptions;

/** The targets of the upgrade scenario that depend on its load and on the restart delay. */
record UpgradeTargets(double delayP99Seconds, double delayMaxSeconds, double durationSeconds) {
  /** Up to this read delay, the fleet's buffers hold one copy of the unread data at peak load. */
  private static final double MAX_CACHED_READ_DELAY_SECONDS = 120;

  private static final int WAVE_COUNT = 20;

  static UpgradeTargets selectTargets(Workload workload, double restartDelaySeconds) {
    if (workload.readDelaySeconds() == 0) {
      return new UpgradeTargets(
          0.5, Double.POSITIVE_INFINITY, 120 + WAVE_COUNT * restartDelaySeconds);
    }
    boolean readsFromMemory =
        restartDelaySeconds == 0
            && workload.readDelaySeconds() <= MAX_CACHED_READ_DELAY_SECONDS
            && workload.megabytesPerSecondPerServer() <= ClusterOptions.PEAK_BYTES_PER_SECOND / 1e6;
    return readsFromMemory
        ? new UpgradeTargets(0.5, 10, 600)
        : new UpgradeTargets(2, Double.POSITIVE_INFINITY, 3600);
  }
}
