package io.faro.testing.history;

import io.faro.client.DataLossException;
import io.faro.client.DataUnavailableException;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Futures;
import io.faro.core.runtime.Platform;
import io.faro.testing.history.Event.Failure;
import io.faro.testing.history.Event.Interval;
import java.util.List;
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
    Throwable cause = Futures.unwrapFailure(exception);
    Failure.Type type = Failure.Type.OTHER;
    if (cause instanceof DataLossException) {
      type = Failure.Type.DATA_LOSS;
    } else if (cause instanceof DataUnavailableException) {
      type = Failure.Type.DATA_UNAVAILABLE;
    }
    return new Failure(type, cause.toString());
  }

  public long getTimeMillis() {
    return platform.getEpochMillis();
  }

  public Interval getTimeSince(long startMillis) {
    return new Interval(startMillis, getTimeMillis());
  }
}
