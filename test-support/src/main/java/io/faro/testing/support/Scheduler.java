package io.faro.testing.support;

import io.faro.core.Hashing;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Simulated time: runs events one at a time, in an order that depends only on the seed. */
public final class Scheduler {
  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final RandomGenerator random;
  private long nowNanos;
  private long eventCount;
  private long traceHash;

  public Scheduler(long seed) {
    this.random = new SplittableRandom(seed);
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public long getNanoTime() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the times of all events so far. Two runs of one seed must agree on it. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Runs {@code task} at {@code timeNanos}, after the tasks already scheduled for that time. */
  public void scheduleAt(long timeNanos, Runnable task) {
    events.add(new Event(Math.max(nowNanos, timeNanos), eventCount++, task));
  }

  public void schedule(Duration delay, Runnable task) {
    scheduleAt(nowNanos + delay.toNanos(), task);
  }

  /** Returns a delay that is log-uniform between the bounds, so that short delays are common. */
  public long drawNanos(Duration min, Duration max) {
    double ratio = (double) max.toNanos() / min.toNanos();
    return (long) (min.toNanos() * StrictMath.pow(ratio, random.nextDouble()));
  }

  /** Runs events until {@code condition} holds, and returns false if {@code timeout} passes. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.timeNanos();
      traceHash = Hashing.combine(traceHash, nowNanos);
      event.task().run();
    }
    return true;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }
}
