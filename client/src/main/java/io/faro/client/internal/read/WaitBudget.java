package io.faro.client.internal.read;

import io.faro.client.ShuffleHandle;
import io.faro.client.WaitCause;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerTable;
import io.faro.client.internal.connection.WaitRecorder;
import io.faro.core.Durability;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the total time that the caller of one read waits for unavailable servers. Confined to the
 * client's loop.
 *
 * <p>A wait counts once a needed block has no location on an available server. It then counts in
 * full, except for the time in which a server that holds the needed blocks showed that their queue
 * advances. That time is credited afterwards, at each sign of progress. A pause of this process
 * does not count.
 */
final class WaitBudget {
  /** The start time of a wait while the caller does not wait. */
  static final long NO_WAIT = 0;

  /** The progress time of a read that has no queued request. */
  static final long NOT_QUEUED = -1;

  /** A server reports progress for up to this long after it has ceased, so this much counts. */
  private static final long MAX_FALSE_PROGRESS_NANOS = Duration.ofSeconds(5).toNanos();

  /** Keeps a late check from exceeding the timeout, and gives a last failover its chance. */
  private static final long MARGIN_NANOS = 2 * BlockLocator.TICK_INTERVAL.toNanos();

  /** A longer gap between two samples is a pause of this process or of its loop. */
  private static final long MAX_SAMPLE_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** The last tenth of the timeout is for a search of all servers. */
  private static final int FINAL_SEARCH_DIVISOR = 10;

  private final ClientContext context;
  private final WaitRecorder recorder;
  private final ShuffleHandle handle;
  private final LongSupplier waitStartNanos;
  private final LongSupplier remainingNanos = this::getRemainingNanos;
  private long usedNanos;
  private long lastSampleNanos;

  // Of the current wait.
  private long delayStartNanos = NO_WAIT;
  private long creditedNanos;
  private long uncreditedNanos;
  private long pausedNanos;
  private int slowServerId;

  /** {@code waitStartNanos} tells since when the caller waits, or returns {@link #NO_WAIT}. */
  WaitBudget(ServerTable servers, ShuffleHandle handle, LongSupplier waitStartNanos) {
    this.context = servers.getContext();
    this.recorder = servers.getWaitRecorder();
    this.handle = handle;
    this.waitStartNanos = waitStartNanos;
  }

  Duration getUsedTime() {
    return Duration.ofNanos(usedNanos);
  }

  boolean isAlmostExpired() {
    return delayStartNanos != NO_WAIT
        && getRemainingNanos() <= context.settings().readTimeout().toNanos() / FINAL_SEARCH_DIVISOR;
  }

  boolean isExpired() {
    return delayStartNanos != NO_WAIT
        && getRemainingNanos() <= MARGIN_NANOS
        && context.getNanos() - delayStartNanos >= MARGIN_NANOS;
  }

  /** Makes the current wait, if any, count. */
  void markDelayed() {
    if (delayStartNanos == NO_WAIT && isWaiting()) {
      delayStartNanos = context.getNanos();
      if (handle.getDurability() == Durability.DISK) {
        recorder.addDelayedRead(remainingNanos);
      }
    }
  }

  /** {@code progressNanos} is the last progress of a queued request, or {@link #NOT_QUEUED}. */
  void addSample(long progressNanos) {
    long nowNanos = context.getNanos();
    long startNanos = waitStartNanos.getAsLong();
    long newPausedNanos = computeNewPausedNanos();
    pausedNanos += newPausedNanos;
    if (progressNanos == NOT_QUEUED || startNanos == NO_WAIT) {
      uncreditedNanos = 0;
    } else {
      uncreditedNanos += nowNanos - Math.max(startNanos, lastSampleNanos) - newPausedNanos;
      if (progressNanos >= lastSampleNanos) {
        creditedNanos += uncreditedNanos;
        uncreditedNanos = 0;
      }
    }
    lastSampleNanos = nowNanos;
  }

  /** Attributes the current wait to {@code serverId}, unless another server has delayed it. */
  void recordSlowServer(int serverId) {
    slowServerId = slowServerId == 0 ? serverId : slowServerId;
  }

  /** Ends the current wait, if any. {@code lastServerId} is the server that answered last. */
  void endWait(int lastServerId) {
    long startNanos = waitStartNanos.getAsLong();
    if (startNanos != NO_WAIT) {
      int shuffleId = handle.getKey().shuffleId();
      int serverId = slowServerId != 0 ? slowServerId : lastServerId;
      long chargedNanos = getChargedNanos();
      recorder.addWait(
          WaitCause.FETCH, shuffleId, serverId, context.getNanos() - startNanos - chargedNanos);
      if (delayStartNanos != NO_WAIT) {
        recorder.addWait(WaitCause.READ_UNAVAILABLE, shuffleId, serverId, chargedNanos);
        usedNanos += chargedNanos;
        context.metrics().recordReadWait(usedNanos);
      }
    }
    delayStartNanos = NO_WAIT;
    creditedNanos = 0;
    uncreditedNanos = 0;
    pausedNanos = 0;
    slowServerId = 0;
  }

  void close() {
    recorder.removeDelayedRead(remainingNanos);
  }

  private boolean isWaiting() {
    return waitStartNanos.getAsLong() != NO_WAIT;
  }

  private long getRemainingNanos() {
    return context.settings().readTimeout().toNanos() - usedNanos - getChargedNanos();
  }

  /** Returns the part of the current wait since the last sample that was a pause. */
  private long computeNewPausedNanos() {
    long startNanos = waitStartNanos.getAsLong();
    long gapNanos = context.getNanos() - Math.max(startNanos, lastSampleNanos);
    return startNanos != NO_WAIT && gapNanos > MAX_SAMPLE_GAP_NANOS ? gapNanos : 0;
  }

  private long getChargedNanos() {
    long exemptNanos =
        Math.max(0, creditedNanos - MAX_FALSE_PROGRESS_NANOS)
            + pausedNanos
            + computeNewPausedNanos();
    return delayStartNanos == NO_WAIT || !isWaiting()
        ? 0
        : Math.max(0, context.getNanos() - waitStartNanos.getAsLong() - exemptNanos);
  }
}
