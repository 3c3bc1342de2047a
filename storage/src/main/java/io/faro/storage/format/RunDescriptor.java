package io.faro.storage.format;

import io.faro.core.Durability;
import io.faro.core.Limits;
import io.faro.core.placement.GroupPlacement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Describes a run, in its record header and in checkpoints.
 *
 * <pre>
 * int64            run id
 * int64, int32     application id, shuffle id
 * int32, int32     the group's first partition, and its end (exclusive)
 * int8, int16      split level, slot
 * int8, 3 x int32  the count of pinned server ids, and the ids, padded with zeros
 * int8             1 for disk durability
 * int8             1 if the group has blocks that were acknowledged without a second copy
 * int32, int32     block count, and the bytes of all blocks
 * int32, int32     lowest and highest partition
 * int64, int64     lowest and highest attempt id
 * int32, int32     the bytes of the index, and the CRC32C of its directory
 * </pre>
 */
public record RunDescriptor(
    long runId,
    long applicationId,
    GroupPlacement placement,
    boolean singleCopy,
    RunSummary summary,
    int indexBytes,
    int directoryChecksum) {
  /** A locate cursor holds a run id and an entry index. */
  public static final long MAX_RUN_ID = 1L << 41;

  static final int BYTES = 86;
  private static final int PLACEMENT_BYTES = 29;
  private static final int MAX_DATA_BYTES = 1 << 30;

  /** Returns the length of the run's record: header, index, blocks and padding. */
  public int getRecordBytes() {
    return RecordHeader.getRecordBytes(indexBytes, summary.dataBytes());
  }

  /** Lets runs share one instance of their equal placements. */
  RunDescriptor withPlacement(GroupPlacement shared) {
    return new RunDescriptor(
        runId, applicationId, shared, singleCopy, summary, indexBytes, directoryChecksum);
  }

  void encode(ByteBuffer buffer) {
    buffer.putLong(runId).putLong(applicationId).putInt(placement.shuffleId());
    buffer.putInt(placement.startPartition()).putInt(placement.endPartition());
    buffer.put((byte) placement.splitLevel()).putShort((short) placement.slot());
    List<Integer> pinnedIds = placement.pinnedServerIds();
    buffer.put((byte) pinnedIds.size());
    for (int index = 0; index < GroupPlacement.PRIMARY_CANDIDATE_COUNT; index++) {
      buffer.putInt(index < pinnedIds.size() ? pinnedIds.get(index) : 0);
    }
    Formats.putBoolean(buffer, placement.durability() == Durability.DISK);
    Formats.putBoolean(buffer, singleCopy);
    buffer.putInt(summary.blockCount()).putInt(summary.dataBytes());
    buffer.putInt(summary.minPartition()).putInt(summary.maxPartition());
    buffer.putLong(summary.minAttemptId()).putLong(summary.maxAttemptId());
    buffer.putInt(indexBytes).putInt(directoryChecksum);
  }

  static RunDescriptor decode(ByteBuffer buffer) {
    return decode(buffer, new HashMap<>());
  }

  /** Runs with equal placements share one, which {@code placements} finds by its encoding. */
  static RunDescriptor decode(ByteBuffer buffer, Map<ByteBuffer, GroupPlacement> placements) {
    RunDescriptor run =
        new RunDescriptor(
            buffer.getLong(),
            buffer.getLong(),
            decodePlacement(buffer, placements),
            buffer.get() != 0,
            new RunSummary(
                buffer.getInt(),
                buffer.getInt(),
                buffer.getInt(),
                buffer.getInt(),
                buffer.getLong(),
                buffer.getLong()),
            buffer.getInt(),
            buffer.getInt());
    int blockCount = run.summary.blockCount();
    Limits.checkRange("runId", run.runId, 1, MAX_RUN_ID);
    Limits.checkRange("blockCount", blockCount, 1, RunSummary.MAX_BLOCKS);
    Limits.checkRange("dataBytes", run.summary.dataBytes(), blockCount, MAX_DATA_BYTES);
    Limits.checkRange(
        "indexBytes",
        run.indexBytes,
        IndexDirectory.getByteCount(blockCount),
        IndexEncoder.getMaxBytes(blockCount));
    return run;
  }

  private static GroupPlacement decodePlacement(
      ByteBuffer buffer, Map<ByteBuffer, GroupPlacement> placements) {
    int start = buffer.position();
    buffer.position(start + PLACEMENT_BYTES);
    ByteBuffer encoded = buffer.slice(start, PLACEMENT_BYTES);
    GroupPlacement placement = placements.get(encoded);
    if (placement == null) {
      placement = decodePlacement(encoded.duplicate());
      // The key is a copy, because the caller reuses its buffer.
      placements.put(ByteBuffer.allocate(PLACEMENT_BYTES).put(encoded).flip(), placement);
    }
    return placement;
  }

  private static GroupPlacement decodePlacement(ByteBuffer buffer) {
    int shuffleId = buffer.getInt();
    int startPartition = buffer.getInt();
    int endPartition = buffer.getInt();
    int splitLevel = buffer.get();
    int slot = buffer.getShort();
    int pinnedCount = buffer.get();
    List<Integer> pinnedIds = new ArrayList<>();
    for (int index = 0; index < GroupPlacement.PRIMARY_CANDIDATE_COUNT; index++) {
      int serverId = buffer.getInt();
      if (index < pinnedCount) {
        pinnedIds.add(serverId);
      }
    }
    Durability durability = buffer.get() != 0 ? Durability.DISK : Durability.REPLICATED;
    return new GroupPlacement(
        shuffleId, startPartition, endPartition, splitLevel, slot, pinnedIds, durability);
  }
}
