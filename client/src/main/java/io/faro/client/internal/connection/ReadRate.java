package io.faro.client.internal.connection;

import java.time.Duration;

/**
 * The rate at which a server has delivered blocks from its disks while this client had requests
 * there. Times are those of the {@link ActiveClock}. Not thread-safe.
 */
final class ReadRate {
  /** After this time a slow server gets another request, which renews its rate. */
  private static final Duration MAX_AGE = Duration.ofSeconds(30);

  /** Equal servers differ by less, although parallel requests tend to end together. */
  private static final int SLOW_FACTOR = 3;

  /** A disk transfers about this much in the time of a seek. */
  private static final int REQUEST_BYTES = 128 << 10;

  private static final double DECAY_PER_FETCH = 0.8;

  private double byteCount;
  private double busyNanos;
  private long lastEndNanos;

  void recordFetch(long fetchedBytes, long startNanos, long nowNanos) {
    double weight = isKnown(nowNanos) ? DECAY_PER_FETCH : 0;
    byteCount = weight * byteCount + fetchedBytes + REQUEST_BYTES;
    busyNanos = weight * busyNanos + (nowNanos - Math.max(startNanos, lastEndNanos));
    lastEndNanos = nowNanos;
  }

  /**
   * Records a fetch that another server has answered first. The server may have been about to
   * finish one.
   */
  void recordCancelledFetch(long requestedBytes, long startNanos, long nowNanos) {
    double weight = isKnown(nowNanos) ? 1 : 0;
    byteCount = Math.max(weight * byteCount, (double) requestedBytes + REQUEST_BYTES);
    busyNanos = weight * busyNanos + (nowNanos - Math.max(startNanos, lastEndNanos));
    lastEndNanos = nowNanos;
  }

  /** Returns false unless both rates are known. */
  boolean isMuchLowerThan(ReadRate other, long nowNanos) {
    return isKnown(nowNanos)
        && other.isKnown(nowNanos)
        && SLOW_FACTOR * byteCount * other.busyNanos < other.byteCount * busyNanos;
  }

  private boolean isKnown(long nowNanos) {
    return nowNanos - lastEndNanos < MAX_AGE.toNanos();
  }
}
