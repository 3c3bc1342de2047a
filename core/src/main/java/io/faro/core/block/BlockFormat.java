package io.faro.core.block;

import io.faro.core.Hashing;
import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The encoding of a block, which is the same in pushes, in memory, on disk and in reads.
 *
 * <pre>
 *  0  int32  checksum: CRC32C of bytes 4 to the end, XOR a hash of application and shuffle id
 *  4  int32  payload length; the sign bit flags the last block of its (attempt, partition)
 *  8  int64  attempt id
 * 16  int32  partition
 * 20  int32  sequence, from 0 in each (attempt, partition)
 * 24  payload
 * </pre>
 *
 * <p>Buffers must be big-endian. Offsets are absolute, and no method moves a buffer's position or
 * limit.
 */
public final class BlockFormat {
  public static final int HEADER_BYTES = 24;

  static final int LAST_FLAG = Integer.MIN_VALUE;

  private static final int LENGTH_OFFSET = 4;
  private static final int ATTEMPT_OFFSET = 8;
  private static final int PARTITION_OFFSET = 16;
  private static final int SEQUENCE_OFFSET = 20;

  private BlockFormat() {}

  /** Writes every header field except the checksum, which {@link Checksummer#seal} adds. */
  public static void writeHeader(
      ByteBuffer buffer,
      int offset,
      long attemptId,
      int partition,
      int sequence,
      int payloadLength,
      boolean last) {
    buffer.putInt(offset + LENGTH_OFFSET, last ? payloadLength | LAST_FLAG : payloadLength);
    buffer.putLong(offset + ATTEMPT_OFFSET, attemptId);
    buffer.putInt(offset + PARTITION_OFFSET, partition);
    buffer.putInt(offset + SEQUENCE_OFFSET, sequence);
  }

  public static int getPayloadLength(ByteBuffer buffer, int offset) {
    return buffer.getInt(offset + LENGTH_OFFSET) & ~LAST_FLAG;
  }

  /** Returns the length of header and payload. */
  public static int getBlockLength(ByteBuffer buffer, int offset) {
    return HEADER_BYTES + getPayloadLength(buffer, offset);
  }

  public static boolean isLast(ByteBuffer buffer, int offset) {
    return buffer.getInt(offset + LENGTH_OFFSET) < 0;
  }

  public static long getAttemptId(ByteBuffer buffer, int offset) {
    return buffer.getLong(offset + ATTEMPT_OFFSET);
  }

  public static int getPartition(ByteBuffer buffer, int offset) {
    return buffer.getInt(offset + PARTITION_OFFSET);
  }

  public static int getSequence(ByteBuffer buffer, int offset) {
    return buffer.getInt(offset + SEQUENCE_OFFSET);
  }

  /** Returns whether a block of legal length starts at {@code offset} and ends by {@code end}. */
  public static boolean isInBounds(ByteBuffer buffer, int offset, int end) {
    if (end - offset < HEADER_BYTES) {
      return false;
    }
    int payloadLength = getPayloadLength(buffer, offset);
    return payloadLength <= Limits.MAX_BLOCK_PAYLOAD_BYTES
        && payloadLength <= end - offset - HEADER_BYTES;
  }

  /** Computes the checksums of one shuffle's blocks in one buffer. Not thread-safe. */
  public static final class Checksummer {
    private final CRC32C crc = new CRC32C();
    private final ByteBuffer view;
    private final int salt;

    public Checksummer(ShuffleKey shuffle, ByteBuffer buffer) {
      this.view = buffer.duplicate().clear();
      this.salt = (int) Hashing.combine(shuffle.applicationId(), shuffle.shuffleId()) | 1;
    }

    /** Stores the checksum of the block at {@code offset}, whose other bytes are complete. */
    public void seal(int offset) {
      view.putInt(offset, computeChecksum(offset));
    }

    /** Returns whether the block at {@code offset} ends by {@code end} and matches its checksum. */
    public boolean isValid(int offset, int end) {
      return isInBounds(view, offset, end) && view.getInt(offset) == computeChecksum(offset);
    }

    private int computeChecksum(int offset) {
      view.limit(offset + getBlockLength(view, offset)).position(offset + LENGTH_OFFSET);
      crc.reset();
      crc.update(view);
      view.clear();
      return (int) crc.getValue() ^ salt;
    }
  }
}
