package io.faro.spark.shuffle;

import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.unsafe.Platform;
import org.jspecify.annotations.Nullable;

/** Makes Spark start a new attempt of a task's stage. */
public final class FetchFailures {
  private FetchFailures() {}

  /**
   * Throws a fetch failure that unregisters no output. Such a failure could name only one map or
   * all maps of an executor, so the driver unregisters the lost maps beforehand.
   *
   * @return nothing; it lets the caller write a {@code throw} statement
   */
  public static AssertionError failTask(
      int shuffleId, int partition, String message, @Nullable Throwable cause) {
    // The constructor marks the task as failed, even if a deserializer wraps the exception.
    Platform.throwException(
        new FetchFailedException(null, shuffleId, -1, -1, partition, message, cause));
    return new AssertionError("unreachable");
  }
}
