package io.faro.server.flow;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** A platform that has only a clock, which the test advances. */
final class ManualClock implements Platform {
  private long nanoTime;

  void advance(Duration duration) {
    nanoTime += duration.toNanos();
  }

  @Override
  public long getNanoTime() {
    return nanoTime;
  }

  @Override
  public long getEpochMillis() {
    return nanoTime / 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException();
  }

  @Override
  public EventLoop newEventLoop(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
