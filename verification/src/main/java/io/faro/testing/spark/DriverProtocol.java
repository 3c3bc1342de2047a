package io.faro.testing.spark;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** The Java-serialized messages between a {@link SparkDriver} and its process. */
public final class DriverProtocol {
  private DriverProtocol() {}

  /** Runs the {@code io.faro.jobs.DriverJob} named {@code jobClassName}. */
  public record Request(long id, String jobClassName, Serializable argument)
      implements Serializable {}

  /** The result of a request, or the stack trace of its failure. */
  public record Response(long id, @Nullable Serializable result, @Nullable String stackTrace)
      implements Serializable {}
}
