package io.faro.core.placement;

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

  /** The holders of a group check their copies when one of this many live candidates fails. */
  public static final int WATCHED = 12;

  private CandidateDepths() {}
}
