package io.faro.client.internal.read;

import io.faro.client.ShuffleHandle;
import io.faro.client.WaitCause;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.client.internal.connection.WaitRecorder;
import io.faro.core.Durability;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the total time that the caller of one read waits for unavailable servers. Confined to the
 * client's loop.
 *
 * <p>A wait counts once a needed block has no location on an available server. It then counts in
 * full, except for the time in which the needed blocks were queued at a server that holds them.
 */
final class WaitBudget {
  /** The start time of a wait while the caller does not wait. */
  static final long NO_WAIT = 0;

  /** A request is queued once it has taken this long. */
  static final Duration MIN_QUEUE_TIME = Duration.ofMillis(500);

  /** The longest time that it takes to detect a silent server or a stalled disk. */
  private static final Duration FAILURE_DETECTION_TIME = Duration.ofMillis(2500);

  /** The same for a hung disk, after which a server answers without its blocks. */
  static final Duration HANG_DETECTION_TIME = Duration.ofSeconds(21);

  /** Keeps a late check from exceeding the timeout, and gives a last failover its chance. */
  private static final long MARGIN_NANOS = 2 * BlockLocator.TICK_INTERVAL.toNanos();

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
  private long queuedNanos;
  private long consecutiveQueuedNanos;
  private int slowServerId;

  /** {@code waitStartNanos} tells since when the caller waits, or returns {@link #NO_WAIT}. */
  WaitBudget(ServerTable servers, ShuffleHandle handle, LongSupplier waitStartNanos) {
    this.context = servers.getContext();
    this.recorder = servers.getWaitRecorder();
    this.handle = handle;
    this.waitStartNanos = waitStartNanos;
  }

  static Duration getDetectionTime(RpcException failure) {
    return failure.getCode() == ErrorCode.ERROR_CODE_TIMEOUT
        ? ServerLink.MAX_QUEUE_TIME
        : FAILURE_DETECTION_TIME;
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
        && consecutiveQueuedNanos == 0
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

  /** Records the state of the needed blocks since the previous sample. */
  void addSample(boolean queued) {
    long nowNanos = context.getNanos();
    long startNanos = waitStartNanos.getAsLong();
    if (queued && startNanos != NO_WAIT) {
      long sampleNanos = nowNanos - Math.max(startNanos, lastSampleNanos);
      queuedNanos += sampleNanos;
      consecutiveQueuedNanos += sampleNanos;
    } else {
      consecutiveQueuedNanos = 0;
    }
    lastSampleNanos = nowNanos;
  }

  /** Counts up to {@code detectionTime} of a failed request, in which it only seemed queued. */
  void chargeFailedRequest(long startNanos, Duration detectionTime) {
    if (context.hasElapsed(startNanos, MIN_QUEUE_TIME)) {
      queuedNanos -= Math.min(consecutiveQueuedNanos, detectionTime.toNanos());
      consecutiveQueuedNanos = 0;
    }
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
    queuedNanos = 0;
    consecutiveQueuedNanos = 0;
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

  private long getChargedNanos() {
    return delayStartNanos == NO_WAIT || !isWaiting()
        ? 0
        : Math.max(0, context.getNanos() - waitStartNanos.getAsLong() - queuedNanos);
  }
}
