package io.faro.core.block;

import io.faro.core.Limits;
import java.nio.ByteBuffer;

/**
 * A list of block locations on one server, as exchanged in locate and fetch messages.
 *
 * <p>Each entry has 28 big-endian bytes: run id (8), attempt id (8), partition (4), sequence (4),
 * and the payload length with the last-block flag (4). The run id tells the server where to look;
 * clients pass it back unchanged. Not thread-safe.
 */
public final class BlockIndex {
  public static final int ENTRY_BYTES = 28;

  private ByteBuffer entries;

  /** Creates an empty index that grows as entries are added. */
  public BlockIndex() {
    this(ByteBuffer.allocate(0));
  }

  /** Creates an empty index with room for {@code entryCount} entries. */
  public BlockIndex(int entryCount) {
    this(ByteBuffer.allocate(entryCount * ENTRY_BYTES));
  }

  private BlockIndex(ByteBuffer entries) {
    this.entries = entries;
  }

  /** Returns a view of the remaining bytes of {@code encoded}. */
  public static BlockIndex decode(ByteBuffer encoded) {
    if (encoded.remaining() % ENTRY_BYTES != 0) {
      throw new IllegalArgumentException(
          "block index length " + encoded.remaining() + " is not a multiple of " + ENTRY_BYTES);
    }
    return new BlockIndex(encoded.slice().position(encoded.remaining()));
  }

  /** Returns a view of the encoded entries. */
  public ByteBuffer encode() {
    return entries.slice(0, entries.position());
  }

  public void add(
      long runId, long attemptId, int partition, int sequence, int payloadLength, boolean last) {
    if (entries.remaining() < ENTRY_BYTES) {
      int capacity = Math.max(16 * ENTRY_BYTES, Math.multiplyExact(2, entries.capacity()));
      entries = ByteBuffer.allocate(capacity).put(encode());
    }
    entries.putLong(runId).putLong(attemptId).putInt(partition).putInt(sequence);
    entries.putInt(last ? payloadLength | BlockFormat.LAST_FLAG : payloadLength);
  }

  /** Adds entry {@code index} of {@code source}. */
  public void add(BlockIndex source, int index) {
    add(
        source.getRunId(index),
        source.getAttemptId(index),
        source.getPartition(index),
        source.getSequence(index),
        source.getPayloadLength(index),
        source.isLast(index));
  }

  public int size() {
    return entries.position() / ENTRY_BYTES;
  }

  public long getRunId(int index) {
    return entries.getLong(index * ENTRY_BYTES);
  }

  public long getAttemptId(int index) {
    return entries.getLong(index * ENTRY_BYTES + 8);
  }

  public int getPartition(int index) {
    return entries.getInt(index * ENTRY_BYTES + 16);
  }

  public int getSequence(int index) {
    return entries.getInt(index * ENTRY_BYTES + 20);
  }

  public int getPayloadLength(int index) {
    return entries.getInt(index * ENTRY_BYTES + 24) & ~BlockFormat.LAST_FLAG;
  }

  /** Returns the length of header and payload. */
  public int getBlockLength(int index) {
    return (int)
        Math.min(Integer.MAX_VALUE, (long) BlockFormat.HEADER_BYTES + getPayloadLength(index));
  }

  public long sumBlockLengths() {
    long byteCount = 0;
    for (int index = 0; index < size(); index++) {
      byteCount += getBlockLength(index);
    }
    return byteCount;
  }

  /** Requires the entries to fit in one fetch, and returns the bytes of their blocks. */
  public long checkFetchSize() {
    long byteCount = sumBlockLengths();
    if (size() > Limits.MAX_FETCH_BLOCKS || byteCount > Limits.MAX_FETCH_BYTES) {
      throw new IllegalArgumentException(
          "a fetch of %d blocks and %d bytes exceeds the limit of %d blocks and %d bytes"
              .formatted(size(), byteCount, Limits.MAX_FETCH_BLOCKS, Limits.MAX_FETCH_BYTES));
    }
    return byteCount;
  }

  public boolean isLast(int index) {
    return entries.getInt(index * ENTRY_BYTES + 24) < 0;
  }
}
