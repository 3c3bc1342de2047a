package io.faro.core.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The platform of a real process: system clocks and daemon threads. */
public final class SystemPlatform implements Platform {
  private static final Logger LOG = LoggerFactory.getLogger(SystemPlatform.class);

  private final SecureRandom random = new SecureRandom();
  private final List<ThreadPoolExecutor> executors = new CopyOnWriteArrayList<>();
  private final Thread.UncaughtExceptionHandler failureHandler;

  /** Creates a platform that logs what a task throws. */
  public SystemPlatform() {
    this((thread, failure) -> LOG.error("Task on thread {} failed", thread.getName(), failure));
  }

  /** Creates a platform that passes what a task throws to {@code failureHandler}. */
  public SystemPlatform(Thread.UncaughtExceptionHandler failureHandler) {
    this.failureHandler = failureHandler;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public EventLoop newEventLoop(String name) {
    ScheduledThreadPoolExecutor executor =
        registerExecutor(new ScheduledThreadPoolExecutor(1), name);
    executor.setRemoveOnCancelPolicy(true);
    return new EventLoop() {
      @Override
      public void execute(Runnable task) {
        executor.execute(reportFailure(task));
      }

      @Override
      public Timer schedule(Duration delay, Runnable task) {
        return toTimer(executor.schedule(reportFailure(task), delay.toNanos(), NANOSECONDS));
      }

      @Override
      public Timer scheduleRepeating(Duration interval, Runnable task) {
        long nanos = interval.toNanos();
        return toTimer(
            executor.scheduleWithFixedDelay(reportFailure(task), nanos, nanos, NANOSECONDS));
      }
    };
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount, threadCount, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
    registerExecutor(executor, name);
    return task -> executor.execute(reportFailure(task));
  }

  @Override
  public void close() {
    for (ThreadPoolExecutor executor : executors) {
      // shutdownNow would interrupt a running task, which closes any FileChannel that it uses.
      executor.getQueue().clear();
      executor.shutdown();
    }
  }

  private <T extends ThreadPoolExecutor> T registerExecutor(T executor, String name) {
    executor.setThreadFactory(newThreadFactory(name));
    executor.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    executors.add(executor);
    return executor;
  }

  private Runnable reportFailure(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        failureHandler.uncaughtException(Thread.currentThread(), failure);
      }
    };
  }

  private static EventLoop.Timer toTimer(Future<?> future) {
    return () -> future.cancel(false);
  }

  private static ThreadFactory newThreadFactory(String name) {
    AtomicInteger threadCount = new AtomicInteger();
    return task -> {
      Thread thread = new Thread(task, "faro-" + name + "-" + threadCount.getAndIncrement());
      thread.setDaemon(true);
      return thread;
    };
  }
}
