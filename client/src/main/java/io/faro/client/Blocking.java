package io.faro.client;

import io.faro.core.runtime.Futures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits for the client's futures. It must not run on the client's event loop. */
public final class Blocking {
  private static final long CANCELLATION_CHECK_MILLIS = 100;

  private Blocking() {}

  /** Waits for {@code future} without a cancellation check. */
  public static <T> T await(CompletableFuture<T> future) throws IOException {
    return await(future, () -> {});
  }

  /**
   * Returns the value of {@code future}, or throws its {@link FaroException}.
   *
   * @param cancellationCheck runs on this thread before the wait and every 100 ms, and throws to
   *     end the wait
   * @throws InterruptedIOException if the thread is interrupted; its interrupt status stays set
   */
  public static <T> T await(CompletableFuture<T> future, Runnable cancellationCheck)
      throws IOException {
    while (true) {
      if (!future.isDone()) {
        cancellationCheck.run();
      }
      try {
        return future.get(CANCELLATION_CHECK_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        // The next iteration checks for cancellation.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for Faro");
      } catch (ExecutionException e) {
        Throwable cause = Futures.unwrapFailure(e);
        throw cause instanceof FaroException failure
            ? failure
            : new FaroException(cause.toString(), cause);
      }
    }
  }
}
