package io.faro.cli.command;

import io.faro.transport.Display;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats a request until its response shows that an operation has finished. */
final class Polling {
  private static final long INTERVAL_MILLIS = 200;

  /** Progress is printed for every fifth response, because it may contain a changing count. */
  private static final int POLLS_PER_PROGRESS_LINE = 5;

  private Polling() {}

  /**
   * Returns the first response that satisfies {@code isFinished}, and prints the progress of the
   * others.
   */
  static <R> R pollUntil(
      Supplier<R> request,
      Predicate<R> isFinished,
      Function<R, String> getProgress,
      Duration timeout,
      Output output)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (long pollCount = 0; ; pollCount++) {
      R response = request.get();
      if (isFinished.test(response)) {
        return response;
      }
      String progress = getProgress.apply(response);
      if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
        throw new CommandFailure(
            CommandFailure.EXIT_TIMED_OUT,
            "not finished after " + Display.formatMillis(timeout.toMillis()) + ": " + progress);
      }
      if (pollCount % POLLS_PER_PROGRESS_LINE == 0) {
        output.printProgress(progress);
      }
      Thread.sleep(INTERVAL_MILLIS);
    }
  }
}
