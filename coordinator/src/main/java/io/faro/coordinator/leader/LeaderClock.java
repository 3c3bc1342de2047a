package io.faro.coordinator.leader;

import io.faro.core.runtime.Platform;

/**
 * Milliseconds since this coordinator became the leader, less the time in which it did not run. A
 * failover or a pause of the leader therefore expires nothing.
 */
final class LeaderClock {
  /** The leader reads the clock at every tick, so a longer step is a pause. */
  private static final long MAX_STEP_NANOS = Leader.TICK_INTERVAL.multipliedBy(2).toNanos();

  private final Platform platform;
  private long lastReadNanos;
  private long elapsedNanos;

  LeaderClock(Platform platform) {
    this.platform = platform;
    this.lastReadNanos = platform.getNanoTime();
  }

  long getMillis() {
    long nowNanos = platform.getNanoTime();
    elapsedNanos += Math.min(nowNanos - lastReadNanos, MAX_STEP_NANOS);
    lastReadNanos = nowNanos;
    return elapsedNanos / 1_000_000;
  }

  long getEpochMillis() {
    return platform.getEpochMillis();
  }
}
