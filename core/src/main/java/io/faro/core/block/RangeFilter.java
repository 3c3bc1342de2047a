package io.faro.core.block;

import io.faro.core.Limits;
import java.util.BitSet;

/** Selects one index entry for each block of some ranges. Not thread-safe. */
public final class RangeFilter {
  private final BlockRanges ranges;

  /** For each range and for the end, the number of blocks before it. */
  private final int[] blockOffsets;

  private final BitSet selectedBlocks = new BitSet();
  private final BlockIndex entries;
  private int remainingBytes;
  private int previousRange;

  /**
   * Creates a filter whose entries fit in one fetch.
   *
   * @param ranges disjoint, and sorted by partition, attempt id and sequence
   * @param maxBytes entries beyond this many bytes of blocks are not selected
   */
  public RangeFilter(BlockRanges ranges, int maxBytes) {
    Limits.checkRange("maxBytes", maxBytes, 0, Limits.MAX_FETCH_BYTES);
    this.ranges = ranges;
    this.remainingBytes = maxBytes;
    this.blockOffsets = new int[ranges.size() + 1];
    for (int index = 0; index < ranges.size(); index++) {
      blockOffsets[index + 1] = blockOffsets[index] + ranges.getBlockCount(index);
      Limits.checkRange("block count", blockOffsets[index + 1], 0, Limits.MAX_FETCH_BLOCKS);
      if (index > 0
          && compare(
                  index - 1,
                  ranges.getPartition(index),
                  ranges.getAttemptId(index),
                  ranges.getFirstSequence(index))
              >= 0) {
        throw new IllegalArgumentException("range " + index + " does not follow its predecessor");
      }
    }
    this.entries = new BlockIndex(blockOffsets[ranges.size()]);
  }

  /** Returns the selected entries, in the order in which they were added. */
  public BlockIndex getEntries() {
    return entries;
  }

  public boolean isComplete() {
    return entries.size() == blockOffsets[ranges.size()];
  }

  public void addEntries(BlockIndex candidates) {
    for (int index = 0; index < candidates.size() && !isComplete(); index++) {
      int sequence = candidates.getSequence(index);
      int range =
          findRange(candidates.getPartition(index), candidates.getAttemptId(index), sequence);
      if (range < 0 || candidates.getBlockLength(index) > remainingBytes) {
        continue;
      }
      int block = blockOffsets[range] + sequence - ranges.getFirstSequence(range);
      if (!selectedBlocks.get(block)) {
        selectedBlocks.set(block);
        entries.add(candidates, index);
        remainingBytes -= candidates.getBlockLength(index);
      }
    }
  }

  /** A binary search that first tries the range after the previous result. Returns -1 for none. */
  private int findRange(int partition, long attemptId, int sequence) {
    int low = 0;
    int high = ranges.size() - 1;
    for (int range = Math.min(previousRange + 1, high); low <= high; range = (low + high) >>> 1) {
      int order = compare(range, partition, attemptId, sequence);
      if (order == 0) {
        previousRange = range;
        return range;
      }
      low = order < 0 ? range + 1 : low;
      high = order > 0 ? range - 1 : high;
    }
    return -1;
  }

  /** Returns 0 if {@code range} contains the block, and a negative number if it precedes it. */
  private int compare(int range, int partition, long attemptId, int sequence) {
    if (ranges.getPartition(range) != partition) {
      return Integer.compare(ranges.getPartition(range), partition);
    }
    if (ranges.getAttemptId(range) != attemptId) {
      return Long.compare(ranges.getAttemptId(range), attemptId);
    }
    if (ranges.getEndSequence(range) <= sequence) {
      return -1;
    }
    return ranges.getFirstSequence(range) > sequence ? 1 : 0;
  }
}
