package io.faro.core.runtime;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Combines futures, and extracts their failures. */
public final class Futures {
  private Futures() {}

  /** As {@link CompletableFuture#allOf}, for a collection. */
  public static CompletableFuture<Void> allOf(Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns {@code failure} without the exceptions in which futures wrap it. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return isWrapper && cause != null ? unwrapFailure(cause) : failure;
  }

  /** Returns the message of the unwrapped {@code failure}, or its type if it has no message. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    String message = cause.getMessage();
    return message == null || message.isEmpty() ? cause.toString() : message;
  }
}
