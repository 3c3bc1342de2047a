package io.faro.client.internal.connection;

import io.faro.client.FaroException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The futures of coordinator calls that callers hold. Only a task of the client's loop completes
 * them, so they must fail when the loop ends. Thread-safe.
 */
public final class PendingFutures {
  private final Map<Object, CompletableFuture<?>> futuresByKey = new LinkedHashMap<>();
  private @Nullable FaroException closeReason;

  /** Returns {@code future}, which {@link #failAll} fails, even if that has run already. */
  public <T> CompletableFuture<T> add(CompletableFuture<T> future) {
    Object key = new Object();
    FaroException reason;
    synchronized (this) {
      reason = closeReason;
      futuresByKey.put(key, future);
    }
    future.whenComplete((result, failure) -> remove(key));
    if (reason != null) {
      future.completeExceptionally(reason);
    }
    return future;
  }

  public void failAll(FaroException reason) {
    List<CompletableFuture<?>> failedFutures;
    synchronized (this) {
      closeReason = reason;
      failedFutures = List.copyOf(futuresByKey.values());
    }
    failedFutures.forEach(future -> future.completeExceptionally(reason));
  }

  private synchronized void remove(Object key) {
    futuresByKey.remove(key);
  }
}
