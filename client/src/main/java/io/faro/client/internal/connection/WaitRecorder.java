package io.faro.client.internal.connection;

import io.faro.client.WaitCause;
import io.faro.transport.WaitSum;
import io.faro.transport.proto.WaitEntry;
import io.faro.transport.proto.WaitTimes;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Collects one application's wait times for the statistics and for operators. Thread-safe. */
public final class WaitRecorder {
  private final ClientMetrics metrics;
  private final Map<WaitCause, Long> unreportedNanos = new EnumMap<>(WaitCause.class);
  private final Map<Integer, Long> nanosByShuffleId = new HashMap<>();
  private final Map<Integer, Long> nanosByServerId = new HashMap<>();
  private final Set<LongSupplier> delayedReads = new LinkedHashSet<>();

  WaitRecorder(ClientMetrics metrics) {
    this.metrics = metrics;
  }

  /**
   * Records that a task waited for blocks of {@code shuffleId}.
   *
   * @param serverId the server that delayed the task most; 0 if none is known
   */
  public synchronized void addWait(WaitCause cause, int shuffleId, int serverId, long nanos) {
    metrics.addWait(cause, nanos);
    unreportedNanos.merge(cause, nanos, Long::sum);
    WaitSum.addEntry(nanosByShuffleId, shuffleId, nanos);
    if (serverId != 0) {
      WaitSum.addEntry(nanosByServerId, serverId, nanos);
    }
  }

  /**
   * Reports a read of disk durability that has used part of its {@code read.timeout}, so that the
   * coordinator admits no restart that would use the rest.
   *
   * @param remainingNanos called on the client's loop, until {@link #removeDelayedRead}
   */
  public synchronized void addDelayedRead(LongSupplier remainingNanos) {
    delayedReads.add(remainingNanos);
  }

  public synchronized void removeDelayedRead(LongSupplier remainingNanos) {
    delayedReads.remove(remainingNanos);
  }

  synchronized boolean hasUnreported() {
    return !unreportedNanos.isEmpty() || !delayedReads.isEmpty();
  }

  /** Returns the times since the previous call. It must run on the client's loop. */
  synchronized WaitTimes takeUnreported() {
    WaitTimes.Builder times = WaitTimes.newBuilder();
    delayedReads.stream()
        .mapToLong(read -> TimeUnit.NANOSECONDS.toMillis(read.getAsLong()))
        .min()
        .ifPresent(times::setMinRemainingReadMillis);
    return times
        .addAllMillisByShuffleId(takeEntries(nanosByShuffleId))
        .addAllMillisByServerId(takeEntries(nanosByServerId))
        .setPushMillis(takeMillis(WaitCause.PUSH))
        .setFlowControlMillis(takeMillis(WaitCause.FLOW_CONTROL))
        .setWriteRedirectMillis(takeMillis(WaitCause.WRITE_REDIRECT))
        .setFetchMillis(takeMillis(WaitCause.FETCH))
        .setReadUnavailableMillis(takeMillis(WaitCause.READ_UNAVAILABLE))
        .build();
  }

  private static List<WaitEntry> takeEntries(Map<Integer, Long> nanosById) {
    Map<Integer, Long> millisById = new HashMap<>(nanosById);
    nanosById.clear();
    millisById.replaceAll((id, nanos) -> TimeUnit.NANOSECONDS.toMillis(nanos));
    millisById.values().removeIf(millis -> millis == 0);
    return WaitSum.toEntries(millisById);
  }

  private long takeMillis(WaitCause cause) {
    return TimeUnit.NANOSECONDS.toMillis(
        Objects.requireNonNullElse(unreportedNanos.remove(cause), 0L));
  }
}
