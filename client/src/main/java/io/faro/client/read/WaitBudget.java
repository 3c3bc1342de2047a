package io.faro.client.read;

import io.faro.client.WaitCause;
import io.faro.client.session.ClientContext;
import io.faro.client.session.ServerTable;
import io.faro.client.session.WaitRecorder;
import io.faro.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Limits the total time that the caller of one read waits for unavailable servers. A wait counts in
 * full if a failure delays any part of it. Confined to the client's loop.
 */
final class WaitBudget {
  /** Keeps a late timer from exceeding the timeout. */
  private static final long TIMER_MARGIN_NANOS = Duration.ofMillis(100).toNanos();

  /** The last tenth of the timeout is for a search of all servers. */
  private static final int FINAL_SEARCH_DIVISOR = 10;

  private final ClientContext context;
  private final WaitRecorder recorder;
  private final Runnable onAlmostExpired;
  private final Runnable onExpired;
  private final List<EventLoop.Timer> timers = new ArrayList<>();
  private boolean waiting;
  private long waitStartNanos;
  private long usedNanos;

  WaitBudget(ServerTable servers, Runnable onAlmostExpired, Runnable onExpired) {
    this.context = servers.getContext();
    this.recorder = servers.getWaitRecorder();
    this.onAlmostExpired = onAlmostExpired;
    this.onExpired = onExpired;
  }

  Duration getUsedTime() {
    return Duration.ofNanos(usedNanos);
  }

  void startWait() {
    if (!waiting) {
      waiting = true;
      waitStartNanos = context.getNanos();
    }
  }

  /** Charges the current wait, if any, to the budget. */
  void markDelayed() {
    if (waiting && timers.isEmpty()) {
      long timeoutNanos = context.settings().readTimeout().toNanos();
      long remainingNanos =
          timeoutNanos - usedNanos - (context.getNanos() - waitStartNanos) - TIMER_MARGIN_NANOS;
      scheduleTimer(remainingNanos - timeoutNanos / FINAL_SEARCH_DIVISOR, onAlmostExpired);
      // Even with no time left, a failover to an available replica gets its chance.
      scheduleTimer(Math.max(remainingNanos, TIMER_MARGIN_NANOS), onExpired);
    }
  }

  void endWait() {
    if (!waiting) {
      return;
    }
    waiting = false;
    long waitNanos = context.getNanos() - waitStartNanos;
    recorder.addWait(timers.isEmpty() ? WaitCause.FETCH : WaitCause.READ_UNAVAILABLE, waitNanos);
    if (!timers.isEmpty()) {
      usedNanos += waitNanos;
      context.metrics().recordReadWait(usedNanos);
      timers.forEach(EventLoop.Timer::cancel);
      timers.clear();
    }
  }

  private void scheduleTimer(long delayNanos, Runnable task) {
    timers.add(context.loop().schedule(Duration.ofNanos(Math.max(0, delayNanos)), task));
  }
}
