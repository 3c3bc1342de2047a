package io.faro.core.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The clocks, random source and threads of one process. All protocol logic gets them here and never
 * blocks on another thread, so that it also runs on the single thread of a seeded simulation.
 */
public interface Platform extends AutoCloseable {
  /** Returns monotonic time, as {@link System#nanoTime}. */
  long getNanoTime();

  /** Returns wall-clock time, for display only. */
  long getEpochMillis();

  /** Returns a thread-safe source that is fit for nonces and keys in production. */
  RandomGenerator getRandom();

  EventLoop newEventLoop(String name);

  /**
   * Returns an executor for tasks that block on a disk. With one thread it runs them in submission
   * order. Its threads are never interrupted, and its callers bound its queue.
   */
  Executor newBlockingExecutor(String name, int threadCount);

  /** Stops every loop and executor without waiting for queued tasks. */
  @Override
  void close();
}
