package io.faro.testing.harness;

import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Waits for a state of another process. */
public final class Polling {
  private static final long INTERVAL_MILLIS = 20;

  private Polling() {}

  /** Returns when {@code condition} holds. {@code description} names it in the exception. */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException(
            "timed out after " + timeout.toSeconds() + " s waiting for " + description);
      }
      Thread.sleep(INTERVAL_MILLIS);
    }
  }
}
