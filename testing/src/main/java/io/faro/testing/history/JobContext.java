package io.faro.testing.history;

import io.faro.client.DataLossException;
import io.faro.client.DataUnavailableException;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.testing.history.Event.Failure;
import io.faro.testing.history.Event.Interval;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What recorded jobs share.
 *
 * @param loop runs the jobs' own steps
 * @param clients each task runs on a random one
 */
public record JobContext(
    Platform platform, EventLoop loop, List<RecordingClient> clients, Consumer<Event> history) {
  /** Returns the history's form of {@code exception}. */
  public static @Nullable Failure toFailure(@Nullable Throwable exception) {
    if (exception == null) {
      return null;
    }
    if (exception instanceof CompletionException && exception.getCause() != null) {
      return toFailure(exception.getCause());
    }
    Failure.Type type = Failure.Type.OTHER;
    if (exception instanceof DataLossException) {
      type = Failure.Type.DATA_LOSS;
    } else if (exception instanceof DataUnavailableException) {
      type = Failure.Type.DATA_UNAVAILABLE;
    }
    return new Failure(type, exception.toString());
  }

  public long getTimeMillis() {
    return platform.getEpochMillis();
  }

  public Interval getTimeSince(long startMillis) {
    return new Interval(startMillis, getTimeMillis());
  }
}
