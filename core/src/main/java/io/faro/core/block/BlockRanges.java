package io.faro.core.block;

import io.faro.core.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A list of ranges, as exchanged in locate and fetch messages. A range is consecutive blocks of one
 * attempt and partition.
 *
 * <p>Each has 24 big-endian bytes: attempt id (8), partition (4), first sequence (4), block count
 * with the last-block flag (4), and the blocks' bytes with their headers (4). Not thread-safe.
 */
public final class BlockRanges {
  public static final int RANGE_BYTES = 24;

  private static final int PARTITION_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 12;
  private static final int BLOCK_COUNT_OFFSET = 16;
  private static final int BYTE_COUNT_OFFSET = 20;

  private ByteBuffer ranges;

  /** Creates an empty list that grows as ranges are added. */
  public BlockRanges() {
    this(ByteBuffer.allocate(0));
  }

  private BlockRanges(ByteBuffer ranges) {
    this.ranges = ranges;
  }

  /** Returns a view of the remaining bytes of {@code encoded}. Each range must fit in one fetch. */
  public static BlockRanges decode(ByteBuffer encoded) {
    if (encoded.remaining() % RANGE_BYTES != 0) {
      throw new IllegalArgumentException(
          "block ranges length " + encoded.remaining() + " is not a multiple of " + RANGE_BYTES);
    }
    BlockRanges decoded = new BlockRanges(encoded.slice().position(encoded.remaining()));
    for (int index = 0; index < decoded.size(); index++) {
      int blockCount = decoded.getBlockCount(index);
      Limits.checkRange("partition", decoded.getPartition(index), 0, Limits.MAX_PARTITIONS - 1);
      Limits.checkRange("block count", blockCount, 1, Limits.MAX_FETCH_BLOCKS);
      Limits.checkRange(
          "first sequence", decoded.getFirstSequence(index), 0, Integer.MAX_VALUE - 2 - blockCount);
      Limits.checkRange("byte count", decoded.getByteCount(index), 0, Limits.MAX_FETCH_BYTES);
    }
    return decoded;
  }

  /** Returns a view of the encoded ranges. */
  public ByteBuffer encode() {
    return ranges.slice(0, ranges.position());
  }

  public void add(
      long attemptId,
      int partition,
      int firstSequence,
      int blockCount,
      boolean last,
      int byteCount) {
    if (ranges.remaining() < RANGE_BYTES) {
      int capacity = Math.max(16 * RANGE_BYTES, Math.multiplyExact(2, ranges.capacity()));
      ranges = ByteBuffer.allocate(capacity).put(encode());
    }
    ranges.putLong(attemptId).putInt(partition).putInt(firstSequence);
    ranges.putInt(last ? blockCount | BlockFormat.LAST_FLAG : blockCount).putInt(byteCount);
  }

  /** Appends one block of {@code blockBytes} to range {@code index}. */
  public void extend(int index, boolean last, int blockBytes) {
    int offset = index * RANGE_BYTES;
    int blockCount = getBlockCount(index) + 1;
    ranges.putInt(
        offset + BLOCK_COUNT_OFFSET, last ? blockCount | BlockFormat.LAST_FLAG : blockCount);
    ranges.putInt(offset + BYTE_COUNT_OFFSET, getByteCount(index) + blockBytes);
  }

  public int size() {
    return ranges.position() / RANGE_BYTES;
  }

  public long getAttemptId(int index) {
    return ranges.getLong(index * RANGE_BYTES);
  }

  public int getPartition(int index) {
    return ranges.getInt(index * RANGE_BYTES + PARTITION_OFFSET);
  }

  public int getFirstSequence(int index) {
    return ranges.getInt(index * RANGE_BYTES + SEQUENCE_OFFSET);
  }

  /** Returns the sequence after the range's final block. */
  public int getEndSequence(int index) {
    return getFirstSequence(index) + getBlockCount(index);
  }

  public int getBlockCount(int index) {
    return ranges.getInt(index * RANGE_BYTES + BLOCK_COUNT_OFFSET) & ~BlockFormat.LAST_FLAG;
  }

  /** Returns whether the range's final block ends its attempt and partition. */
  public boolean isLast(int index) {
    return ranges.getInt(index * RANGE_BYTES + BLOCK_COUNT_OFFSET) < 0;
  }

  public int getByteCount(int index) {
    return ranges.getInt(index * RANGE_BYTES + BYTE_COUNT_OFFSET);
  }

  public AttemptSet toAttemptSet() {
    return AttemptSet.of(IntStream.range(0, size()).mapToLong(this::getAttemptId).toArray());
  }

  /** Returns the partitions of sorted ranges, as ascending pairs of start and end. */
  public List<Integer> toPartitionRanges() {
    return toPartitionRanges(IntStream.range(0, size()).map(this::getPartition).toArray());
  }

  /** Returns {@code sortedPartitions}, which may repeat, as ascending pairs of start and end. */
  public static List<Integer> toPartitionRanges(int[] sortedPartitions) {
    List<Integer> boundaries = new ArrayList<>();
    int rangeEnd = -1;
    for (int partition : sortedPartitions) {
      if (partition > rangeEnd) {
        boundaries.add(partition);
        boundaries.add(partition + 1);
      } else if (partition == rangeEnd) {
        boundaries.set(boundaries.size() - 1, partition + 1);
      }
      rangeEnd = partition + 1;
    }
    return boundaries;
  }
}
