package io.faro.testing.harness;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs blocking calls at the same time, each on its own thread. */
public final class Parallel {
  private Parallel() {}

  /** Returns the result of {@code function} for each of {@code elements}, in their order. */
  public static <T, R> List<R> mapAll(List<T> elements, Function<T, R> function) {
    List<CompletableFuture<R>> results =
        elements.stream()
            .map(
                element ->
                    CompletableFuture.supplyAsync(
                        () -> function.apply(element), task -> new Thread(task).start()))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }
}
