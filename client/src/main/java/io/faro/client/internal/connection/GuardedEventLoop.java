package io.faro.client.internal.connection;

import io.faro.core.runtime.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;

/** Passes what a task throws to {@code onFailure}, on the loop, before {@code loop} reports it. */
public record GuardedEventLoop(EventLoop loop, Consumer<Throwable> onFailure) implements EventLoop {
  @Override
  public void execute(Runnable task) {
    loop.execute(guard(task));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, guard(task));
  }

  @Override
  public Timer scheduleRepeating(Duration interval, Runnable task) {
    return loop.scheduleRepeating(interval, guard(task));
  }

  private Runnable guard(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        onFailure.accept(failure);
        throw failure;
      }
    };
  }
}
