package io.faro.storage.disk;

/**
 * Estimates a disk's write bandwidth from the time in which it had a batch to write, syncs
 * included. Not thread-safe.
 */
public final class BandwidthMeter {
  /** The estimate starts low, at 4 MiB/s, because an underestimate only flushes earlier. */
  private double weightedBytes = 64 << 10;

  private double weightedSeconds = 1.0 / 64;
  private final long windowBytes;
  private int activeCount;
  private long intervalStartNanos;

  /** Samples lose their weight over about {@code windowBytes} of writes. */
  BandwidthMeter(long windowBytes) {
    this.windowBytes = windowBytes;
  }

  public void start(long nowNanos) {
    if (activeCount++ == 0) {
      intervalStartNanos = nowNanos;
    }
  }

  public void finish(long nowNanos, long byteCount) {
    // The time of a small batch is that of its sync, which says little about bandwidth.
    if (byteCount >= Math.min(256 << 10, windowBytes / 8)) {
      double decay = (double) windowBytes / (windowBytes + byteCount);
      weightedBytes = weightedBytes * decay + byteCount;
      weightedSeconds =
          weightedSeconds * decay + Math.max(1000, nowNanos - intervalStartNanos) / 1e9;
      intervalStartNanos = nowNanos;
    }
    activeCount--;
  }

  public long getBytesPerSecond() {
    return (long) (weightedBytes / weightedSeconds);
  }
}
