package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Workload;
import io.faro.testing.harness.ClusterOptions;

/** The targets of the upgrade scenario that depend on its load and on the restart delay. */
record UpgradeTargets(double delayP99Seconds, double delayMaxSeconds, double durationSeconds) {
  /** Up to this read delay, the fleet's buffers hold one copy of the unread data at peak load. */
  private static final double MAX_CACHED_READ_DELAY_SECONDS = 120;

  private static final double MAX_DURATION_SECONDS = 3_600;

  static UpgradeTargets selectTargets(
      Workload workload, double restartDelaySeconds, int serverCount) {
    if (workload.fault() != null) {
      return new UpgradeTargets(1, 5, MAX_DURATION_SECONDS);
    }
    if (restartDelaySeconds > 0
        || workload.readDelaySeconds() > MAX_CACHED_READ_DELAY_SECONDS
        || workload.megabytesPerSecondPerServer() > ClusterOptions.PEAK_BYTES_PER_SECOND / 1e6) {
      return new UpgradeTargets(1, Double.POSITIVE_INFINITY, MAX_DURATION_SECONDS);
    }
    // Over 400 servers need more than 20 waves of 20.
    double durationSeconds =
        serverCount > 400
            ? 300
            : serverCount > 20 ? 120 : workload.readDelaySeconds() > 0 ? 100 : 40;
    return workload.readDelaySeconds() == 0
        ? new UpgradeTargets(0.03, Double.POSITIVE_INFINITY, durationSeconds)
        : new UpgradeTargets(0.1, 2, durationSeconds);
  }
}
