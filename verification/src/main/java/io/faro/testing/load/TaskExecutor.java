package io.faro.testing.load;

import io.faro.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs any number of asynchronous tasks on one thread per processor. */
final class TaskExecutor implements Executor, AutoCloseable {
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(Runtime.getRuntime().availableProcessors());

  @Override
  public void execute(Runnable task) {
    threads.execute(task);
  }

  /** Returns a future that completes on this executor after {@code delayMillis}. */
  CompletableFuture<Void> startTimer(long delayMillis) {
    CompletableFuture<Void> timer = new CompletableFuture<>();
    if (delayMillis == 0) {
      timer.complete(null);
    } else {
      threads.schedule(() -> timer.complete(null), delayMillis, TimeUnit.MILLISECONDS);
    }
    return timer;
  }

  /**
   * Runs tasks 0 to {@code taskCount - 1}. Slot {@code s} runs tasks {@code s}, {@code s +
   * slotCount} and so on, one after the other, until one fails.
   */
  CompletableFuture<Void> runTasks(
      int taskCount, int slotCount, IntFunction<CompletableFuture<Void>> task) {
    return Futures.allOf(
        IntStream.range(0, Math.min(slotCount, taskCount))
            .mapToObj(slot -> runSlot(slot, taskCount, slotCount, task))
            .toList());
  }

  private CompletableFuture<Void> runSlot(
      int index, int taskCount, int slotCount, IntFunction<CompletableFuture<Void>> task) {
    CompletableFuture<Void> result =
        CompletableFuture.completedFuture(index).thenComposeAsync(task::apply, this);
    return index + slotCount >= taskCount
        ? result
        : result.thenCompose(done -> runSlot(index + slotCount, taskCount, slotCount, task));
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
