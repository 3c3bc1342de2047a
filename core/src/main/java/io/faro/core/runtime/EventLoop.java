package io.faro.core.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * One thread that runs tasks in submission order and owns the state they touch. Tasks must not
 * block. Tasks submitted after the platform is closed are dropped.
 */
public interface EventLoop extends Executor {
  /** Runs {@code task} on this loop after {@code delay}. */
  Timer schedule(Duration delay, Runnable task);

  /**
   * Runs {@code task} on this loop repeatedly, with {@code interval} before each run. A run that
   * throws is reported, and the later runs still happen.
   */
  Timer scheduleRepeating(Duration interval, Runnable task);

  /** A scheduled task. */
  interface Timer {
    /** Prevents the runs that have not started. */
    void cancel();
  }
}
