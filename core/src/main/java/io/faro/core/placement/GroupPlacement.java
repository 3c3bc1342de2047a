package io.faro.core.placement;

import io.faro.core.Durability;
import io.faro.core.Limits;
import java.util.List;

/**
 * One candidate list of a partition group.
 *
 * <p>Split level 0 has one list, whose first servers the driver pins. Level {@code n} has {@code
 * 3^n} lists, called slots, without pinned servers; an attempt id selects one. {@link
 * CandidateOrder} expands a placement to the full list.
 *
 * @param startPartition inclusive
 * @param endPartition exclusive
 */
public record GroupPlacement(
    int shuffleId,
    int startPartition,
    int endPartition,
    int splitLevel,
    int slot,
    List<Integer> pinnedServerIds,
    Durability durability) {
  public static final int MAX_SPLIT_LEVEL = 5;

  /** The number of leading candidates that hold a group's blocks through a rolling upgrade. */
  public static final int PRIMARY_CANDIDATE_COUNT = 3;

  public GroupPlacement {
    pinnedServerIds = List.copyOf(pinnedServerIds);
    if (startPartition < 0
        || startPartition >= endPartition
        || endPartition > Limits.MAX_PARTITIONS) {
      throw new IllegalArgumentException(
          "invalid partition range [" + startPartition + ", " + endPartition + ")");
    }
    if (splitLevel < 0
        || splitLevel > MAX_SPLIT_LEVEL
        || slot < 0
        || slot >= getSlotCount(splitLevel)) {
      throw new IllegalArgumentException("invalid slot " + slot + " of split level " + splitLevel);
    }
    if (pinnedServerIds.size() > PRIMARY_CANDIDATE_COUNT) {
      throw new IllegalArgumentException("too many pinned servers: " + pinnedServerIds.size());
    }
  }

  /** Returns the number of candidate lists of {@code splitLevel}. */
  public static int getSlotCount(int splitLevel) {
    int slotCount = 1;
    for (int level = 0; level < splitLevel; level++) {
      slotCount *= 3;
    }
    return slotCount;
  }

  /** Returns the list that {@code attemptId} uses at {@code level}. Call it on a level 0 list. */
  public GroupPlacement forAttempt(int level, long attemptId) {
    if (level == 0) {
      return this;
    }
    int attemptSlot = (int) (attemptId % getSlotCount(level));
    return new GroupPlacement(
        shuffleId, startPartition, endPartition, level, attemptSlot, List.of(), durability);
  }

  /** Returns whether {@code attemptId} selects this list at this list's split level. */
  public boolean isUsedBy(long attemptId) {
    return attemptId % getSlotCount(splitLevel) == slot;
  }
}
