package io.faro.client.write;

import java.time.Duration;
import java.util.Arrays;

/**
 * The recent latency of an application's pushes to all servers, without waits for credits. It is
 * high if the client's own link is saturated. Confined to the client's loop.
 */
final class PushLatencies {
  private static final int SAMPLE_COUNT = 8;
  private static final Duration MIN_STALL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration MIN_SYNC_STALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int STALL_LATENCY_MULTIPLE = 3;

  private final Samples memorySamples = new Samples();
  private final Samples syncSamples = new Samples();

  void recordLatency(boolean sync, long latencyNanos) {
    (sync ? syncSamples : memorySamples).add(latencyNanos);
  }

  /** Returns the lower quartile, since one slow server can receive half of the pushes. */
  long getTypicalNanos(boolean sync) {
    return (sync ? syncSamples : memorySamples).quartileNanos;
  }

  /** Returns the age at which a push is unusually slow. */
  Duration getStallTimeout(boolean sync) {
    Duration minTimeout = sync ? MIN_SYNC_STALL_TIMEOUT : MIN_STALL_TIMEOUT;
    return Duration.ofNanos(
        Math.max(minTimeout.toNanos(), STALL_LATENCY_MULTIPLE * getTypicalNanos(sync)));
  }

  private static final class Samples {
    private final long[] sampleNanos = new long[SAMPLE_COUNT];
    private int nextIndex;
    private long quartileNanos;

    void add(long latencyNanos) {
      sampleNanos[nextIndex] = latencyNanos;
      nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
      long[] sortedNanos = sampleNanos.clone();
      Arrays.sort(sortedNanos);
      quartileNanos = sortedNanos[SAMPLE_COUNT / 4];
    }
  }
}
