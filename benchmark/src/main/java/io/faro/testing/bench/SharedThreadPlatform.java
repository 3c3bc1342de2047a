package io.faro.testing.bench;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/**
 * A platform whose blocking executors borrow their threads from one pool. With threads of their
 * own, 1,000 servers need 30,000, which is about Linux's default limit.
 */
final class SharedThreadPlatform implements Platform {
  private final SystemPlatform delegate = new SystemPlatform();
  private final ExecutorService threads = Executors.newCachedThreadPool();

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
    return delegate.newEventLoop(name);
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    return new LimitedExecutor(threadCount);
  }

  @Override
  public void close() {
    delegate.close();
    threads.shutdown();
  }

  /** Starts its tasks in order, and runs a limited number at once. */
  private final class LimitedExecutor implements Executor {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int freeSlotCount;

    LimitedExecutor(int slotCount) {
      this.freeSlotCount = slotCount;
    }

    @Override
    public synchronized void execute(Runnable task) {
      tasks.add(task);
      startTask();
    }

    private synchronized void startTask() {
      if (freeSlotCount > 0 && !tasks.isEmpty() && !threads.isShutdown()) {
        freeSlotCount--;
        Runnable task = tasks.remove();
        threads.execute(() -> runTask(task));
      }
    }

    private void runTask(Runnable task) {
      try {
        task.run();
      } finally {
        synchronized (this) {
          freeSlotCount++;
          startTask();
        }
      }
    }
  }
}
