package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A platform with one event loop, whose time advances only as its tasks run. */
final class VirtualTime implements Platform, EventLoop {
  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final RandomGenerator random;
  long epochOffsetMillis;
  private long nowNanos;
  private long eventCount;

  VirtualTime(long seed) {
    this.random = new SplittableRandom(seed);
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = nowNanos + Duration.ofHours(2).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(nowNanos).as("virtual time before the condition held").isLessThan(deadlineNanos);
      Event event = events.remove();
      nowNanos = Math.max(nowNanos, event.timeNanos());
      event.task().run();
    }
  }

  void runFor(Duration duration) {
    AtomicBoolean elapsed = new AtomicBoolean();
    schedule(duration, () -> elapsed.set(true));
    runUntil(elapsed::get);
  }

  /** Advances the clock without running any task, as SIGSTOP does. */
  void pauseFor(Duration duration) {
    nowNanos += duration.toNanos();
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Event event = new Event(nowNanos + delay.toNanos(), eventCount++, task);
    events.add(event);
    return () -> events.remove(event);
  }

  @Override
  public Timer scheduleRepeating(Duration interval, Runnable task) {
    AtomicBoolean cancelled = new AtomicBoolean();
    repeat(interval, task, cancelled);
    return () -> cancelled.set(true);
  }

  private void repeat(Duration interval, Runnable task, AtomicBoolean cancelled) {
    schedule(
        interval,
        () -> {
          if (!cancelled.get()) {
            task.run();
            repeat(interval, task, cancelled);
          }
        });
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return 1_800_000_000_000L + epochOffsetMillis + nowNanos / 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public EventLoop newEventLoop(String name) {
    return this;
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    return this;
  }

  @Override
  public void close() {
    events.clear();
  }
}
