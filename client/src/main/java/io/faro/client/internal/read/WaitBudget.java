package io.faro.client.internal.read;

import io.faro.client.WaitCause;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerTable;
import io.faro.client.internal.connection.WaitRecorder;
import io.faro.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the total time that the caller of one read waits for unavailable servers. If a failure
 * delays any part of a wait, it counts in full, except for slow transfers and long queues. Confined
 * to the client's loop.
 */
final class WaitBudget {
  /** Keeps a late timer from exceeding the timeout. */
  private static final long TIMER_MARGIN_NANOS = Duration.ofMillis(100).toNanos();

  /** The last tenth of the timeout is for a search of all servers. */
  private static final int FINAL_SEARCH_DIVISOR = 10;

  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final ClientContext context;
  private final WaitRecorder recorder;
  private final BooleanSupplier isProgressing;
  private final Runnable onAlmostExpired;
  private final Runnable onExpired;
  private final List<EventLoop.Timer> timers = new ArrayList<>();

  /** Runs during a wait. */
  private EventLoop.@Nullable Timer sampleTimer;

  private long waitStartNanos;
  private long progressNanos;
  private long usedNanos;

  /**
   * Creates an unused budget.
   *
   * @param isProgressing whether a request of the read waits for a transfer or in an advancing
   *     queue
   */
  WaitBudget(
      ServerTable servers,
      BooleanSupplier isProgressing,
      Runnable onAlmostExpired,
      Runnable onExpired) {
    this.context = servers.getContext();
    this.recorder = servers.getWaitRecorder();
    this.isProgressing = isProgressing;
    this.onAlmostExpired = onAlmostExpired;
    this.onExpired = onExpired;
  }

  Duration getUsedTime() {
    return Duration.ofNanos(usedNanos);
  }

  void startWait() {
    if (sampleTimer == null) {
      sampleTimer = context.loop().scheduleRepeating(SAMPLE_INTERVAL, this::sampleProgress);
      waitStartNanos = context.getNanos();
      progressNanos = 0;
    }
  }

  /** Charges the current wait, if any, to the budget. */
  void markDelayed() {
    if (sampleTimer != null && timers.isEmpty()) {
      scheduleTimers();
    }
  }

  void endWait() {
    if (sampleTimer == null) {
      return;
    }
    sampleTimer.cancel();
    sampleTimer = null;
    long chargedNanos = timers.isEmpty() ? 0 : getChargeableNanos();
    recorder.addWait(WaitCause.FETCH, context.getNanos() - waitStartNanos - chargedNanos);
    if (!timers.isEmpty()) {
      recorder.addWait(WaitCause.READ_UNAVAILABLE, chargedNanos);
      usedNanos += chargedNanos;
      context.metrics().recordReadWait(usedNanos);
      cancelTimers();
    }
  }

  private void sampleProgress() {
    if (isProgressing.getAsBoolean()) {
      progressNanos += SAMPLE_INTERVAL.toNanos();
      if (!timers.isEmpty()) {
        cancelTimers();
        scheduleTimers();
      }
    }
  }

  private long getChargeableNanos() {
    return Math.max(0, context.getNanos() - waitStartNanos - progressNanos);
  }

  private void scheduleTimers() {
    long timeoutNanos = context.settings().readTimeout().toNanos();
    long remainingNanos = timeoutNanos - usedNanos - getChargeableNanos() - TIMER_MARGIN_NANOS;
    scheduleTimer(remainingNanos - timeoutNanos / FINAL_SEARCH_DIVISOR, onAlmostExpired);
    // Even with no time left, a failover to an available replica gets its chance.
    scheduleTimer(Math.max(remainingNanos, TIMER_MARGIN_NANOS), onExpired);
  }

  private void scheduleTimer(long delayNanos, Runnable task) {
    timers.add(context.loop().schedule(Duration.ofNanos(Math.max(0, delayNanos)), task));
  }

  private void cancelTimers() {
    timers.forEach(EventLoop.Timer::cancel);
    timers.clear();
  }
}
