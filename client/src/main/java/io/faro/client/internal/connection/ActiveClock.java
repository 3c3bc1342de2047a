package io.faro.client.internal.connection;

import io.faro.core.runtime.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time in which the client's loop has kept up with its tasks. It stops while a timer is
 * overdue, because responses may then be waiting too. So a client that is paused or short of CPU
 * does not take its servers for slow. Confined to that loop.
 *
 * <p>It must not date anything that a server or a caller relies on, such as a timeout's promise.
 */
public final class ActiveClock {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** The timers of an idle machine are late by less than the difference to the interval. */
  private static final long MAX_TICK_NANOS = TICK_INTERVAL.plusMillis(5).toNanos();

  /** Whatever waits for a server reads the clock more often than this. */
  private static final int MAX_UNREAD_TICKS = 10;

  private final EventLoop loop;
  private final LongSupplier realClock;
  private EventLoop.@Nullable Timer timer;
  private long tickNanos;
  private long lagNanos;
  private int unreadTickCount;

  ActiveClock(EventLoop loop, LongSupplier realClock) {
    this.loop = loop;
    this.realClock = realClock;
  }

  /** Returns monotonic time on a scale where 0 is older than any timeout. */
  public long getNanos() {
    long realNanos = realClock.getAsLong();
    if (timer == null) {
      tickNanos = realNanos;
      timer = loop.scheduleRepeating(TICK_INTERVAL, this::onTick);
    }
    unreadTickCount = 0;
    return Math.min(realNanos, tickNanos + MAX_TICK_NANOS) - lagNanos;
  }

  public long getNanosSince(long startNanos) {
    return getNanos() - startNanos;
  }

  public boolean hasElapsed(long startNanos, Duration duration) {
    return getNanosSince(startNanos) >= duration.toNanos();
  }

  private void onTick() {
    long realNanos = realClock.getAsLong();
    lagNanos += Math.max(0, realNanos - tickNanos - MAX_TICK_NANOS);
    tickNanos = realNanos;
    if (++unreadTickCount > MAX_UNREAD_TICKS && timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
