package io.faro.spark.memory;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.memory.ExecutionMemoryPool;
import org.apache.spark.storage.BlockInfoManager;
import org.apache.spark.util.ThreadUtils;

/**
 * Detects that a reservation may have caused a deadlock. A task that computes a cached block holds
 * its lock while it waits for execution memory, and the task that has reserved that memory may wait
 * for the same block. Spark has no timeout for either wait, and reports neither.
 */
final class DeadlockMonitor {
  private static final long CHECK_INTERVAL_SECONDS = 5;

  /** Both waits are within a few frames of the top of the stack. */
  private static final int MAX_STACK_DEPTH = 16;

  private static final ScheduledExecutorService TIMER =
      ThreadUtils.newDaemonSingleThreadScheduledExecutor("faro-deadlock-monitor");

  private DeadlockMonitor() {}

  /** Runs {@code action} whenever threads of this JVM wait for memory and for a block's lock. */
  static Future<?> scheduleChecks(Runnable action) {
    return TIMER.scheduleWithFixedDelay(
        () -> {
          ThreadInfo[] threads =
              ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, MAX_STACK_DEPTH);
          if (hasWaiter(threads, ExecutionMemoryPool.class)
              && hasWaiter(threads, BlockInfoManager.class)) {
            action.run();
          }
        },
        CHECK_INTERVAL_SECONDS,
        CHECK_INTERVAL_SECONDS,
        TimeUnit.SECONDS);
  }

  private static boolean hasWaiter(ThreadInfo[] threads, Class<?> waitingClass) {
    return Arrays.stream(threads)
        .filter(thread -> thread.getThreadState() == Thread.State.WAITING)
        .flatMap(thread -> Arrays.stream(thread.getStackTrace()))
        .anyMatch(frame -> frame.getClassName().equals(waitingClass.getName()));
  }
}
