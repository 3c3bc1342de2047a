package io.faro.client;

import io.faro.core.placement.GroupPlans;

/**
 * The encoding of an attempt's commit record in 19 bits: bits 0 to 7 hold the number of leading
 * candidates that it used, bit {@code 8 + n} is set if it used split level {@code n}, and bits 16
 * to 18 hold the index of its {@linkplain GroupPlans plan}. A wrong hint costs only time.
 */
public final class LocationHint {
  /** The hint of an attempt without blocks. It is also valid for any other attempt. */
  public static final int NONE = 0;

  private static final int MAX_DEPTH = 0xFF;
  private static final int LEVEL_SHIFT = 8;
  private static final int PLAN_SHIFT = 16;

  private LocationHint() {}

  /** Returns {@code hint} extended by one candidate of one split level. */
  public static int addLocation(int hint, int splitLevel, int candidateIndex) {
    int depth = Math.max(getCandidateDepth(hint), Math.min(candidateIndex + 1, MAX_DEPTH));
    return (hint & ~MAX_DEPTH) | (1 << (LEVEL_SHIFT + splitLevel)) | depth;
  }

  /** Returns one more than the highest candidate index that the attempt used in any group. */
  public static int getCandidateDepth(int hint) {
    return hint & MAX_DEPTH;
  }

  /** Returns {@code hint}, which has no plan yet, with the plan of {@code planIndex}. */
  public static int addPlan(int hint, int planIndex) {
    return hint | planIndex << PLAN_SHIFT;
  }

  public static int getPlanIndex(int hint) {
    return hint >> PLAN_SHIFT & GroupPlans.MAX_PLAN_INDEX;
  }

  public static boolean usesSplitLevel(int hint, int splitLevel) {
    return (hint & (1 << (LEVEL_SHIFT + splitLevel))) != 0;
  }
}
