package io.faro.client.internal.write;

import java.time.Duration;

/**
 * The limit on an application's bytes in flight, which keeps its pushes from queuing on the
 * client's own link. In one round trip it doubles if pushes are fast, and is otherwise scaled to
 * what would have taken {@link #TARGET_LATENCY}. Not thread-safe.
 */
final class SendLimit {
  /** Half the age at which a push is hedged. */
  static final Duration TARGET_LATENCY = Duration.ofMillis(250);

  /** The minimum is 32 KiB by default, which takes 0.1 s at the slowest link that was measured. */
  private static final int MIN_LIMIT_DIVISOR = 8;

  private final long minLimitBytes;
  private long limitBytes;

  SendLimit(long initialBytes) {
    this.limitBytes = initialBytes;
    this.minLimitBytes = initialBytes / MIN_LIMIT_DIVISOR;
  }

  long getBytes() {
    return limitBytes;
  }

  long getMinBytes() {
    return minLimitBytes;
  }

  /** Returns the part that one server may take, which is all that two copies leave to each. */
  long getServerBytes() {
    return limitBytes / 2;
  }

  /**
   * Adjusts the limit after a push of {@code byteCount} bytes. It grows only while it is in use.
   *
   * @param inFlightBytes the bytes in flight when the push was sent, including its own
   */
  void recordAcknowledgement(long byteCount, long latencyNanos, long inFlightBytes) {
    double factor = Math.min(2, (double) TARGET_LATENCY.toNanos() / Math.max(1, latencyNanos));
    if (factor < 1 || 2 * inFlightBytes >= getServerBytes()) {
      limitBytes = Math.max(minLimitBytes, limitBytes + (long) (byteCount * (factor - 1)));
    }
  }
}
