package io.faro.client.internal.read;

import io.faro.core.block.BlockRanges;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The blocks that a server has listed but not delivered. Its later listings of them are ignored, so
 * that the search reaches other servers. Not thread-safe.
 */
final class RejectedLocations {
  private final RangeTable table;
  private final Map<Integer, LongSet> omittedBlocksByServerId = new HashMap<>();

  /** These may have been damaged only in transit. */
  private final Map<Integer, LongSet> corruptBlocksByServerId = new HashMap<>();

  RejectedLocations(RangeTable table) {
    this.table = table;
  }

  /** Removes the sequences from the table, and ignores {@code serverId} for them until cleared. */
  void reject(int serverId, int stream, int start, int end, boolean corrupt) {
    table.remove(stream, start, end);
    LongSet blocks =
        (corrupt ? corruptBlocksByServerId : omittedBlocksByServerId)
            .computeIfAbsent(serverId, key -> new LongOpenHashSet());
    for (int sequence = start; sequence < end; sequence++) {
      blocks.add(toBlockKey(stream, sequence));
    }
  }

  /**
   * Adds the expected blocks of {@code ranges} to the table, except for the rejected ones. Returns
   * whether it has added all.
   */
  boolean addAcceptedRanges(int serverId, BlockRanges ranges) {
    LongSet omitted = omittedBlocksByServerId.getOrDefault(serverId, LongSet.of());
    LongSet corrupt = corruptBlocksByServerId.getOrDefault(serverId, LongSet.of());
    boolean hasRejections = !omitted.isEmpty() || !corrupt.isEmpty();
    boolean addedAll = true;
    for (int index = 0; index < ranges.size(); index++) {
      int stream =
          table.getRequest().findStream(ranges.getAttemptId(index), ranges.getPartition(index));
      if (stream < 0) {
        continue;
      }
      int start = ranges.getFirstSequence(index);
      int end = ranges.getEndSequence(index);
      int byteCount = ranges.getByteCount(index);
      for (int sequence = start; hasRejections && sequence < end; sequence++) {
        long block = toBlockKey(stream, sequence);
        if (omitted.contains(block) || corrupt.contains(block)) {
          if (start < sequence) {
            table.add(stream, start, sequence, false, byteCount, serverId);
          }
          start = sequence + 1;
          addedAll = false;
        }
      }
      if (start < end) {
        table.add(stream, start, end, ranges.isLast(index), byteCount, serverId);
      }
    }
    return addedAll;
  }

  /** Returns whether a missing block may be intact on a server from which it arrived corrupt. */
  boolean hasMissingCorruptBlock() {
    return corruptBlocksByServerId.values().stream()
        .flatMapToLong(LongSet::longStream)
        .anyMatch(
            block ->
                table.findRange((int) (block >>> Integer.SIZE), (int) block)
                    == RangeTable.NO_RANGE);
  }

  void clearCorruptBlocks() {
    corruptBlocksByServerId.clear();
  }

  void clearOmittedBlocks() {
    omittedBlocksByServerId.clear();
  }

  private static long toBlockKey(int stream, int sequence) {
    return (long) stream << Integer.SIZE | sequence;
  }
}
