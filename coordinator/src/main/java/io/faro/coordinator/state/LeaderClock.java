package io.faro.coordinator.state;

import io.faro.core.runtime.Platform;
import java.time.Duration;

/**
 * Milliseconds since this coordinator became the leader, less the time in which it did not run. A
 * failover or a pause of the leader therefore expires nothing.
 */
public final class LeaderClock {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** The leader reads the clock at every tick, so a longer step is a pause. */
  private static final long MAX_STEP_NANOS = TICK_INTERVAL.multipliedBy(2).toNanos();

  private final Platform platform;
  private long lastReadNanos;
  private long elapsedNanos;

  public LeaderClock(Platform platform) {
    this.platform = platform;
    this.lastReadNanos = platform.getNanoTime();
  }

  public long getMillis() {
    long nowNanos = platform.getNanoTime();
    elapsedNanos += Math.min(nowNanos - lastReadNanos, MAX_STEP_NANOS);
    lastReadNanos = nowNanos;
    return elapsedNanos / 1_000_000;
  }

  public long getEpochMillis() {
    return platform.getEpochMillis();
  }
}
