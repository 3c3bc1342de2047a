package io.faro.client.internal.connection;

import io.faro.client.ClientStatistics;
import io.faro.client.WaitCause;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/** The counters behind {@link ClientStatistics}. Thread-safe. */
public final class ClientMetrics {
  /** A total of {@link ClientStatistics}. */
  public enum Counter {
    PUSHED_BYTES,
    FETCHED_BYTES,
    SINGLE_COPY_SLICES,
    DUPLICATE_BLOCKS,
    CORRUPT_BLOCKS,
    COORDINATOR_REQUESTS
  }

  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  private final Map<WaitCause, Duration> waitTimes = new EnumMap<>(WaitCause.class);
  private long redirectedSliceCount;
  private long maxWriteRedirectNanos;
  private long maxReadWaitNanos;

  ClientMetrics() {
    for (WaitCause cause : WaitCause.values()) {
      waitTimes.put(cause, Duration.ZERO);
    }
  }

  public synchronized void add(Counter counter, long amount) {
    counts.merge(counter, amount, Long::sum);
  }

  public synchronized void recordWriteRedirect(long nanos) {
    redirectedSliceCount++;
    maxWriteRedirectNanos = Math.max(maxWriteRedirectNanos, nanos);
  }

  /** Records the total that one read has so far waited for unavailable servers. */
  public synchronized void recordReadWait(long nanos) {
    maxReadWaitNanos = Math.max(maxReadWaitNanos, nanos);
  }

  public synchronized ClientStatistics getStatistics() {
    return new ClientStatistics(
        Collections.unmodifiableMap(new EnumMap<>(waitTimes)),
        Duration.ofNanos(maxWriteRedirectNanos),
        Duration.ofNanos(maxReadWaitNanos),
        getCount(Counter.PUSHED_BYTES),
        getCount(Counter.FETCHED_BYTES),
        redirectedSliceCount,
        getCount(Counter.SINGLE_COPY_SLICES),
        getCount(Counter.DUPLICATE_BLOCKS),
        getCount(Counter.CORRUPT_BLOCKS),
        getCount(Counter.COORDINATOR_REQUESTS));
  }

  synchronized void addWait(WaitCause cause, long nanos) {
    waitTimes.merge(cause, Duration.ofNanos(nanos), Duration::plus);
  }

  private long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }
}
