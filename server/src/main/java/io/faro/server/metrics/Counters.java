package io.faro.server.metrics;

import java.util.concurrent.atomic.AtomicLongArray;

/** The value of each {@link Counter}. Thread-safe. */
public final class Counters {
  private final AtomicLongArray values = new AtomicLongArray(Counter.values().length);

  public void reset() {
    for (int index = 0; index < values.length(); index++) {
      values.set(index, 0);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal never leaves this object.
  public void add(Counter counter, long amount) {
    values.addAndGet(counter.ordinal(), amount);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal never leaves this object.
  public long get(Counter counter) {
    return values.get(counter.ordinal());
  }
}
