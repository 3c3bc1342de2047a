package io.faro.storage.disk;

/**
 * Estimates a disk's read or write bandwidth from the time in which it had such work, syncs
 * included. Not thread-safe.
 */
public final class BandwidthMeter {
  /**
   * The estimate starts low, at 4 MiB/s, because an underestimate only flushes earlier and divides
   * reads further.
   */
  private double weightedBytes = 64 << 10;

  private double weightedSeconds = 1.0 / 64;
  private final long windowBytes;
  private final long minSampleBytes;
  private int activeCount;
  private long intervalStartNanos;

  /**
   * Samples lose their weight over about {@code windowBytes} of transfers. Those under {@code
   * minSampleBytes} are ignored.
   */
  BandwidthMeter(long windowBytes, long minSampleBytes) {
    this.minSampleBytes = minSampleBytes;
    this.windowBytes = windowBytes;
  }

  public void start(long nowNanos) {
    if (activeCount++ == 0) {
      intervalStartNanos = nowNanos;
    }
  }

  public void finish(long nowNanos, long byteCount) {
    if (byteCount >= minSampleBytes) {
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
