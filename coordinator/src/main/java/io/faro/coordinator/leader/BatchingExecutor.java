package io.faro.coordinator.leader;

import io.faro.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs tasks on a loop in batches that are at least an interval apart, so that their changes share
 * one log entry. A task that follows an idle interval runs at once. Thread-safe.
 */
final class BatchingExecutor implements Executor {
  private final EventLoop loop;
  private final Duration interval;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean timerPending;

  BatchingExecutor(EventLoop loop, Duration interval) {
    this.loop = loop;
    this.interval = interval;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(
        () -> {
          tasks.add(task);
          if (!timerPending) {
            runBatch();
          }
        });
  }

  private void runBatch() {
    timerPending = !tasks.isEmpty();
    if (timerPending) {
      loop.schedule(interval, this::runBatch);
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
