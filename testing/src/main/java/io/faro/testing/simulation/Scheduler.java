package io.faro.testing.simulation;

import io.faro.core.Hashing;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Simulated time: runs events one at a time, in an order that depends only on the seed. */
final class Scheduler {
  private record Event(long timeNanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final RandomGenerator random;
  private long nowNanos;
  private long eventCount;
  private long traceHash;

  Scheduler(long seed) {
    this.random = new SplittableRandom(seed);
  }

  RandomGenerator getRandom() {
    return random;
  }

  long getNanoTime() {
    return nowNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the times of all events so far. Two runs of one seed must agree on it. */
  long getTraceHash() {
    return traceHash;
  }

  /** Runs {@code task} at {@code timeNanos}, after the tasks already scheduled for that time. */
  void scheduleAt(long timeNanos, Runnable task) {
    events.add(new Event(Math.max(nowNanos, timeNanos), eventCount++, task));
  }

  void schedule(Duration delay, Runnable task) {
    scheduleAt(nowNanos + delay.toNanos(), task);
  }

  /** Returns a delay that is log-uniform between the bounds, so that short delays are common. */
  long drawNanos(Duration min, Duration max) {
    double ratio = (double) max.toNanos() / min.toNanos();
    return (long) (min.toNanos() * StrictMath.pow(ratio, random.nextDouble()));
  }

  /** Runs events until {@code condition} holds, and returns false if {@code timeout} passes. */
  boolean runUntil(BooleanSupplier condition, Duration timeout) {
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

  void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }
}
