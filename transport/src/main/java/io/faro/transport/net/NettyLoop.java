package io.faro.transport.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.faro.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts one of Netty's I/O threads to {@link EventLoop}. */
record NettyLoop(ScheduledExecutorService executor) implements EventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      // The network is closed, and EventLoop drops later tasks.
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return toTimer(() -> executor.schedule(logFailure(task), delay.toNanos(), NANOSECONDS));
  }

  @Override
  public Timer scheduleRepeating(Duration interval, Runnable task) {
    long nanos = interval.toNanos();
    return toTimer(
        () -> executor.scheduleWithFixedDelay(logFailure(task), nanos, nanos, NANOSECONDS));
  }

  /** Netty logs only for {@link #execute}. It cancels a timer that throws, without a message. */
  private static Runnable logFailure(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        LOG.error("Timer on thread {} failed", Thread.currentThread().getName(), failure);
      }
    };
  }

  private static Timer toTimer(Supplier<Future<?>> scheduler) {
    try {
      Future<?> future = scheduler.get();
      return () -> future.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }
}
