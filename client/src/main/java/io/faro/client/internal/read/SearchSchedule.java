package io.faro.client.internal.read;

import java.time.Duration;

/**
 * How far a search reaches past the hinted candidates, and when it repeats its queries. The depth
 * doubles up to a limit. While a holder may return, that limit covers the candidates to which
 * repair copies, and one more every ten seconds.
 */
final class SearchSchedule {
  private static final Duration WIDENING_INTERVAL = Duration.ofSeconds(10);

  /** A waiting search repeats its queries after this time plus a quarter of its age. */
  private static final Duration MIN_REPEAT_INTERVAL = Duration.ofMillis(200);

  private static final Duration MAX_REPEAT_INTERVAL = Duration.ofSeconds(4);

  final long startNanos;

  private long lastRepeatNanos;
  private int extraDepth;

  SearchSchedule(long nowNanos) {
    this.startNanos = nowNanos;
    this.lastRepeatNanos = nowNanos;
  }

  int getExtraDepth() {
    return extraDepth;
  }

  /** Returns by how many candidates the wait so far has raised the limit. */
  int countWideningIntervals(long nowNanos) {
    return (int) ((nowNanos - startNanos) / WIDENING_INTERVAL.toNanos());
  }

  /** Raises the depth towards {@code depthLimit}, and returns whether it has risen. */
  boolean tryWiden(int depthLimit) {
    if (extraDepth >= depthLimit) {
      return false;
    }
    extraDepth = Math.min(depthLimit, Math.max(SearchRound.REPAIR_DEPTH, 2 * extraDepth));
    return true;
  }

  void recordRepeat(long nowNanos) {
    lastRepeatNanos = nowNanos;
  }

  boolean isRepeatDue(long nowNanos) {
    long intervalNanos = MIN_REPEAT_INTERVAL.toNanos() + (nowNanos - startNanos) / 4;
    return nowNanos - lastRepeatNanos >= Math.min(MAX_REPEAT_INTERVAL.toNanos(), intervalNanos);
  }
}
