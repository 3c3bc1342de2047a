package io.faro.core;

import java.time.Duration;

/** A sum whose terms decay exponentially. At a steady rate it equals the rate times its period. */
public final class DecayingSum {
  private final long periodNanos;
  private double sum;
  private long updateNanos;

  public DecayingSum(Duration period) {
    this.periodNanos = period.toNanos();
  }

  public synchronized double get(long nowNanos) {
    return sum == 0 ? 0 : sum * StrictMath.exp((double) (updateNanos - nowNanos) / periodNanos);
  }

  /** Adds {@code value} and returns the new sum. */
  public synchronized double add(double value, long nowNanos) {
    sum = get(nowNanos) + value;
    updateNanos = nowNanos;
    return sum;
  }
}
