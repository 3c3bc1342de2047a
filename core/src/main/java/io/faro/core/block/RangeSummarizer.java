package io.faro.core.block;

import io.faro.core.Hashing;
import io.faro.core.Limits;

/**
 * Turns index entries into ranges. An entry extends the newest range of its attempt and partition
 * if it follows that range directly; so duplicates give overlapping ranges. Not thread-safe.
 */
public final class RangeSummarizer {
  private final int maxRangeBytes;
  private final BlockRanges ranges = new BlockRanges();

  /** A hash table with linear probing: for each attempt and partition, its newest range plus 1. */
  private int[] slots = new int[16];

  /** Creates a summarizer whose ranges exceed {@code maxRangeBytes} only if they have one block. */
  public RangeSummarizer(int maxRangeBytes) {
    this.maxRangeBytes = Math.min(maxRangeBytes, Limits.MAX_FETCH_BYTES);
  }

  public BlockRanges getRanges() {
    return ranges;
  }

  public void addEntries(BlockIndex entries) {
    for (int index = 0; index < entries.size(); index++) {
      long attemptId = entries.getAttemptId(index);
      int partition = entries.getPartition(index);
      int sequence = entries.getSequence(index);
      int blockBytes = entries.getBlockLength(index);
      int slot = findSlot(attemptId, partition);
      int range = slots[slot] - 1;
      if (range >= 0 && canExtend(range, sequence, blockBytes)) {
        ranges.extend(range, entries.isLast(index), blockBytes);
      } else {
        ranges.add(attemptId, partition, sequence, 1, entries.isLast(index), blockBytes);
        slots[slot] = ranges.size();
        growIfHalfFull();
      }
    }
  }

  private boolean canExtend(int range, int sequence, int blockBytes) {
    return ranges.getEndSequence(range) == sequence
        && !ranges.isLast(range)
        && ranges.getBlockCount(range) < Limits.MAX_FETCH_BLOCKS
        && (long) ranges.getByteCount(range) + blockBytes <= maxRangeBytes;
  }

  private int findSlot(long attemptId, int partition) {
    int mask = slots.length - 1;
    int slot = (int) Hashing.combine(partition, attemptId) & mask;
    while (slots[slot] != 0
        && (ranges.getAttemptId(slots[slot] - 1) != attemptId
            || ranges.getPartition(slots[slot] - 1) != partition)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growIfHalfFull() {
    if (2 * ranges.size() > slots.length) {
      slots = new int[4 * slots.length];
      for (int range = 0; range < ranges.size(); range++) {
        slots[findSlot(ranges.getAttemptId(range), ranges.getPartition(range))] = range + 1;
      }
    }
  }
}
