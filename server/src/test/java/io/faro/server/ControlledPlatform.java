package io.faro.server;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A real platform on which a test can run the store's maintenance ticks itself. The store measures
 * the age of a disk operation in those ticks, so the age then does not depend on the machine's
 * load.
 */
final class ControlledPlatform implements Platform {
  private final Platform delegate = new SystemPlatform();
  private final StorageLoop storageLoop = new StorageLoop(delegate.newEventLoop("storage"));
  private volatile boolean ticksPaused;

  void pauseStorageTicks() {
    ticksPaused = true;
    CompletableFuture.runAsync(() -> {}, storageLoop).join();
  }

  void resumeStorageTicks() {
    ticksPaused = false;
  }

  /** Runs the ticks that are due in {@code duration}, and returns after the last one. */
  void advanceStorageTime(Duration duration) {
    for (long count = duration.dividedBy(storageLoop.tickInterval); count > 0; count--) {
      CompletableFuture.runAsync(storageLoop.tick, storageLoop).join();
    }
  }

  @Override
  public long getNanoTime() {
    return delegate.getNanoTime();
  }

  @Override
  public long getEpochMillis() {
    return delegate.getEpochMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public EventLoop newEventLoop(String name) {
    return name.equals("storage") ? storageLoop : delegate.newEventLoop(name);
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    return delegate.newBlockingExecutor(name, threadCount);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private final class StorageLoop implements EventLoop {
    private final EventLoop loop;
    private volatile Runnable tick = () -> {};
    private volatile Duration tickInterval = Duration.ZERO;

    StorageLoop(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return loop.schedule(delay, task);
    }

    @Override
    public Timer scheduleRepeating(Duration interval, Runnable task) {
      tick = task;
      tickInterval = interval;
      return loop.scheduleRepeating(
          interval,
          () -> {
            if (!ticksPaused) {
              task.run();
            }
          });
    }
  }
}
