package io.faro.core.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** How many leading entries of a {@link CandidateOrder} writers, readers and repair use. */
public final class CandidateDepths {
  /** Repair copies a block to one of this many live candidates, not counting the holder. */
  public static final int REPAIR_TARGETS = 6;

  /** A reader that misses a block asks this many live candidates: the targets and the holder. */
  public static final int REPAIR_SEARCH = REPAIR_TARGETS + 1;

  /**
   * A writer bypasses a slow primary with a candidate below this index. Less than {@link #WATCHED}.
   */
  public static final int WRITE_SPARES = 8;

  /** Repair counts a copy only on this many live candidates, so readers search no further. */
  public static final int WATCHED = 12;

  /** The rest of {@link #WATCHED} can take the second copy of a holder in that rack. */
  private static final int MAX_WATCHED_PER_RACK = 8;

  private CandidateDepths() {}

  /**
   * Returns the length of the shortest prefix of {@code order} with {@link #WATCHED} live members,
   * of which at most {@link #MAX_WATCHED_PER_RACK} are counted in each rack.
   */
  public static int countWatched(List<Member> order, Predicate<Member> isLive) {
    Map<Integer, Integer> liveCountsByRack = new HashMap<>();
    int length = 0;
    for (int liveCount = 0; length < order.size() && liveCount < WATCHED; length++) {
      Member member = order.get(length);
      if (isLive.test(member)
          && (member.rackHash() == 0
              || liveCountsByRack.merge(member.rackHash(), 1, Integer::sum)
                  <= MAX_WATCHED_PER_RACK)) {
        liveCount++;
      }
    }
    return length;
  }
}
