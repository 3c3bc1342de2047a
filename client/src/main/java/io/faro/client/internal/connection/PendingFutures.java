package io.faro.client.internal.connection;

import io.faro.client.FaroException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The futures of coordinator calls that callers hold. Only a task of the client's loop completes
 * them, so they must fail when the loop ends. Thread-safe.
 */
public final class PendingFutures {
  private final Set<CompletableFuture<?>> futures = new LinkedHashSet<>();
  private @Nullable FaroException closeReason;

  /** Returns {@code future}, which {@link #failAll} fails, even if that has run already. */
  public <T> CompletableFuture<T> add(CompletableFuture<T> future) {
    FaroException reason;
    synchronized (this) {
      reason = closeReason;
      futures.add(future);
    }
    future.whenComplete((result, failure) -> remove(future));
    if (reason != null) {
      future.completeExceptionally(reason);
    }
    return future;
  }

  public void failAll(FaroException reason) {
    List<CompletableFuture<?>> failedFutures;
    synchronized (this) {
      closeReason = reason;
      failedFutures = List.copyOf(futures);
    }
    failedFutures.forEach(future -> future.completeExceptionally(reason));
  }

  private synchronized void remove(CompletableFuture<?> future) {
    futures.remove(future);
  }
}
