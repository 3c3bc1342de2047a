package io.faro.client.internal.write;

import io.faro.client.internal.connection.HedgePolicy;
import java.time.Duration;

/**
 * The limit on an application's bytes in flight, which keeps its pushes from queuing on the
 * client's own link. In one round trip it doubles if pushes are fast, and is otherwise scaled to
 * what would have taken {@link #TARGET_LATENCY} longer than the round trip. Not thread-safe.
 */
final class SendLimit {
  /** Half the age at which a push is hedged. */
  static final Duration TARGET_LATENCY = HedgePolicy.MIN_DELAY.dividedBy(2);

  /** The minimum is 32 KiB by default, which takes 0.1 s at the slowest link that was measured. */
  private static final int MIN_LIMIT_DIVISOR = 8;

  /** A connection that opens on a saturated link may carry only 100 kbit/s at first. */
  private static final int FIRST_SERVER_BYTES = 32 << 10;

  private final long minLimitBytes;
  private long limitBytes;
  private long timelyBytes;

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

  /**
   * Returns the part that one server may take: the half that two copies leave to each, once as much
   * has been acknowledged in time.
   */
  long getServerBytes() {
    return Math.min(limitBytes / 2, FIRST_SERVER_BYTES + timelyBytes);
  }

  /**
   * Adjusts the limit after a push of {@code byteCount} bytes. It grows only while it is in use.
   *
   * @param inFlightBytes the bytes in flight when the push was sent, including its own
   */
  void recordAcknowledgement(
      long byteCount, long latencyNanos, long roundTripNanos, long inFlightBytes) {
    double targetNanos = TARGET_LATENCY.toNanos() + roundTripNanos;
    double factor = Math.min(2, targetNanos / Math.max(1, latencyNanos));
    timelyBytes += factor < 1 ? 0 : byteCount;
    if (factor < 1 || 4 * inFlightBytes >= limitBytes) {
      limitBytes = Math.max(minLimitBytes, limitBytes + (long) (byteCount * (factor - 1)));
    }
  }
}
