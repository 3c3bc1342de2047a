package io.faro.client.internal.connection;

import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a slow request of one kind gets a duplicate at another server: after three times the
 * median latency of that kind, at least 500 ms, and only within a budget. The caller cancels the
 * slower of the two. Not thread-safe.
 *
 * <p>The budget limits the duplicates that lose. If all servers are slow, they add at most 1/32 to
 * the load. If one is, they win and cost nothing, because the original is cancelled.
 */
public final class HedgePolicy {
  public static final Duration DEFAULT_MIN_DELAY = Duration.ofMillis(500);

  private static final int MEDIAN_FACTOR = 3;
  private static final int SAMPLE_COUNT = 63;
  private static final int BYTES_PER_BUDGET_BYTE = 32;

  /** Covers the requests that one task has in flight when a server becomes slow. */
  private static final long MAX_BUDGET_BYTES = 16 << 20;

  /** The cost of a request beyond its payload. */
  private static final int REQUEST_COST_BYTES = 16 << 10;

  private final long[] latenciesNanos = new long[SAMPLE_COUNT];
  private final Duration minDelay;
  private int nextSampleIndex;
  private long budgetBytes = MAX_BUDGET_BYTES;

  /** Null if a sample has arrived since it was computed. */
  private @Nullable Duration delay;

  public HedgePolicy() {
    this(DEFAULT_MIN_DELAY);
  }

  /** Creates the policy of a kind of request that normally takes up to {@code minDelay}. */
  public HedgePolicy(Duration minDelay) {
    this.minDelay = minDelay;
  }

  /** Records that a request for {@code byteCount} bytes succeeded after {@code latencyNanos}. */
  public void recordResponse(long byteCount, long latencyNanos) {
    latenciesNanos[nextSampleIndex] = latencyNanos;
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    delay = null;
    addBudget((byteCount + REQUEST_COST_BYTES) / BYTES_PER_BUDGET_BYTE);
  }

  /** Returns the age at which a request is overdue. */
  public Duration getDelay() {
    if (delay == null) {
      delay = Duration.ofNanos(Math.max(minDelay.toNanos(), MEDIAN_FACTOR * computeMedianNanos()));
    }
    return delay;
  }

  /** Returns whether a request that was sent {@code ageNanos} ago is slow enough for a hedge. */
  public boolean isOverdue(long ageNanos) {
    return ageNanos >= getDelay().toNanos();
  }

  /** Returns whether a response took so little time that its server cannot be saturated. */
  public boolean isFast(long latencyNanos) {
    return latencyNanos < minDelay.toNanos();
  }

  /** Charges a duplicate to the budget and returns true, if it is due and the budget allows it. */
  public boolean tryStartHedge(long byteCount, long ageNanos) {
    if (budgetBytes <= 0 || !isOverdue(ageNanos)) {
      return false;
    }
    budgetBytes -= byteCount + REQUEST_COST_BYTES;
    return true;
  }

  /** Refunds a duplicate that made its original unnecessary, or that transferred nothing. */
  public void recordWin(long byteCount) {
    addBudget(byteCount + REQUEST_COST_BYTES);
  }

  private void addBudget(long byteCount) {
    budgetBytes = Math.min(MAX_BUDGET_BYTES, budgetBytes + byteCount);
  }

  /** Absent samples count as 0, so a few slow responses do not delay the first hedges. */
  private long computeMedianNanos() {
    long[] sortedNanos = latenciesNanos.clone();
    Arrays.sort(sortedNanos);
    return sortedNanos[SAMPLE_COUNT / 2];
  }
}
