package io.faro.client.internal.write;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.time.Duration;

/**
 * The recent latency of an application's pushes, without waits for credits. It is high only if
 * several servers are slow, as when the client's own link is saturated. Confined to the client's
 * loop.
 */
final class PushLatencies {
  private static final int SERVER_COUNT = 3;
  private static final Duration MIN_STALL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration MIN_SYNC_STALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int STALL_LATENCY_MULTIPLE = 3;

  private final Samples memorySamples = new Samples();
  private final Samples syncSamples = new Samples();

  void recordLatency(int serverId, boolean sync, long latencyNanos) {
    (sync ? syncSamples : memorySamples).add(serverId, latencyNanos);
  }

  /** Returns the lowest of the latest latencies of the last servers, or 0 without two of them. */
  long getBaselineNanos(boolean sync) {
    return (sync ? syncSamples : memorySamples).baselineNanos;
  }

  /** Returns the age at which a push is unusually slow. */
  Duration getStallTimeout(boolean sync) {
    Duration minTimeout = sync ? MIN_SYNC_STALL_TIMEOUT : MIN_STALL_TIMEOUT;
    return Duration.ofNanos(
        Math.max(minTimeout.toNanos(), STALL_LATENCY_MULTIPLE * getBaselineNanos(sync)));
  }

  private static final class Samples {
    private final Int2LongLinkedOpenHashMap nanosByServerId = new Int2LongLinkedOpenHashMap();
    private long baselineNanos;

    void add(int serverId, long latencyNanos) {
      nanosByServerId.putAndMoveToLast(serverId, latencyNanos);
      if (nanosByServerId.size() > SERVER_COUNT) {
        nanosByServerId.removeFirstLong();
      }
      baselineNanos =
          nanosByServerId.size() < 2
              ? 0
              : nanosByServerId.values().longStream().min().orElseThrow();
    }
  }
}
