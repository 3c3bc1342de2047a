package io.faro.storage.context;

import io.faro.core.runtime.Futures;
import io.faro.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Combines the futures of several disks or runs. */
public final class StorageFutures {
  private StorageFutures() {}

  /**
   * Waits for all futures, and returns the values of those that succeeded, in order. The others go
   * to {@code failureHandler}, which may throw to fail the result.
   */
  public static <T> CompletableFuture<List<T>> collectSuccesses(
      List<CompletableFuture<T>> futures, Consumer<StorageException> failureHandler) {
    return Futures.allOf(futures)
        .handle(
            (ignored, firstFailure) -> {
              List<T> values = new ArrayList<>(futures.size());
              for (CompletableFuture<T> future : futures) {
                try {
                  values.add(future.getNow(null));
                } catch (CompletionException e) {
                  failureHandler.accept(toStorageException(e));
                }
              }
              return values;
            });
  }

  /** Waits for all futures, and fails unless one succeeded. */
  public static CompletableFuture<Void> requireAny(List<CompletableFuture<Void>> futures) {
    List<String> messages = new ArrayList<>();
    return collectSuccesses(futures, failure -> messages.add(String.valueOf(failure.getMessage())))
        .thenAccept(
            values -> {
              if (values.isEmpty()) {
                throw new StorageException("no disk is writable: " + messages);
              }
            });
  }

  public static void complete(CompletableFuture<Void> future, @Nullable Throwable failure) {
    if (failure == null) {
      future.complete(null);
    } else {
      future.completeExceptionally(toStorageException(failure));
    }
  }

  public static StorageException toStorageException(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    return cause instanceof StorageException storageFailure
        ? storageFailure
        : new StorageException(cause.toString(), cause);
  }
}
