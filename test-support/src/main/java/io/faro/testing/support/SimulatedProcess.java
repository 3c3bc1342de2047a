package io.faro.testing.support;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One incarnation of a process. Each of its threads keeps its own order, and random delays
 * interleave the threads. A killed process runs nothing more.
 */
public final class SimulatedProcess implements Platform {
  private static final Duration MIN_DELAY = Duration.ofNanos(1000);
  private static final Duration MAX_LOOP_DELAY = Duration.ofMillis(1);
  private static final Duration MAX_DISK_DELAY = Duration.ofMillis(60);

  /** Unwinds the stack of a task whose process was killed while it ran. */
  public static final class KilledError extends Error {
    private static final long serialVersionUID = 1L;

    public KilledError() {
      super("the process was killed", null, false, false);
    }
  }

  private final Scheduler scheduler;
  private final String name;
  private final long clockOffsetNanos;
  private final List<Runnable> exitListeners = new ArrayList<>();
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;

  public SimulatedProcess(Scheduler scheduler, String name) {
    this.scheduler = scheduler;
    this.name = name;
    // As with System.nanoTime, the origin is arbitrary and may be negative.
    this.clockOffsetNanos = scheduler.getRandom().nextLong(-1L << 50, 1L << 50);
  }

  public String getName() {
    return name;
  }

  public boolean isAlive() {
    return alive;
  }

  public void addExitListener(Runnable listener) {
    exitListeners.add(listener);
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    deferredTasks.forEach(task -> scheduler.schedule(Duration.ZERO, task));
    deferredTasks.clear();
  }

  @Override
  public long getNanoTime() {
    return scheduler.getNanoTime() + clockOffsetNanos;
  }

  @Override
  public long getEpochMillis() {
    return 1_800_000_000_000L + scheduler.getNanoTime() / 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    return scheduler.getRandom();
  }

  @Override
  public EventLoop newEventLoop(String loopName) {
    return new SimulatedThreads(1, MAX_LOOP_DELAY);
  }

  @Override
  public Executor newBlockingExecutor(String executorName, int threadCount) {
    return new SimulatedThreads(threadCount, MAX_DISK_DELAY);
  }

  /** Ends the process, as an exit or SIGKILL does. */
  @Override
  public void close() {
    if (alive) {
      alive = false;
      deferredTasks.clear();
      exitListeners.forEach(Runnable::run);
    }
  }

  /** A task queue that {@code threadCount} threads serve. */
  private final class SimulatedThreads implements EventLoop {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Duration maxDelay;
    private int idleThreadCount;

    SimulatedThreads(int threadCount, Duration maxDelay) {
      this.idleThreadCount = threadCount;
      this.maxDelay = maxDelay;
    }

    @Override
    public void execute(Runnable task) {
      if (alive) {
        tasks.add(task);
        startNextTask();
      }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return startTimer(delay, task, false);
    }

    @Override
    public Timer scheduleRepeating(Duration interval, Runnable task) {
      return startTimer(interval, task, true);
    }

    private Timer startTimer(Duration delay, Runnable task, boolean repeating) {
      SimulatedTimer timer = new SimulatedTimer(this, delay, task, repeating);
      timer.start();
      return timer;
    }

    private void startNextTask() {
      if (idleThreadCount > 0 && !tasks.isEmpty()) {
        idleThreadCount--;
        Runnable task = tasks.remove();
        long delayNanos = scheduler.drawNanos(MIN_DELAY, maxDelay);
        scheduler.scheduleAt(scheduler.getNanoTime() + delayNanos, () -> runTask(task));
      }
    }

    private void runTask(Runnable task) {
      if (!alive) {
        return;
      }
      if (paused) {
        deferredTasks.add(() -> runTask(task));
        return;
      }
      SimulationLog.setSource(scheduler.getNanoTime(), name);
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        // What a task throws after its process was killed is part of the crash.
        if (alive) {
          throw e;
        }
      }
      idleThreadCount++;
      startNextTask();
    }
  }

  private final class SimulatedTimer implements EventLoop.Timer {
    private final Executor loop;
    private final Duration delay;
    private final Runnable task;
    private final boolean repeating;
    private boolean cancelled;

    SimulatedTimer(Executor loop, Duration delay, Runnable task, boolean repeating) {
      this.loop = loop;
      this.delay = delay;
      this.task = task;
      this.repeating = repeating;
    }

    void start() {
      scheduler.schedule(
          delay,
          () -> {
            if (!cancelled) {
              loop.execute(this::runUnlessCancelled);
            }
          });
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    private void runUnlessCancelled() {
      if (!cancelled) {
        task.run();
        if (repeating) {
          start();
        }
      }
    }
  }
}
