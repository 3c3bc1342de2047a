package io.faro.storage.format;

import io.faro.core.Hashing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a record in a segment. Its checksum is salted with the segment's random id and the
 * record's offset, so that a scan never takes a block's payload or stale bytes for a header.
 *
 * <pre>
 *  0  the prefix of {@link Formats}
 *  9  int64  durable offset
 * 17  int8   flags: 1 if a run follows, 2 if it is damaged
 * 18  the {@link RunDescriptor}, or zeros
 * </pre>
 *
 * <p>A segment is named after its id, and is a sequence of records with zeros in between. A run's
 * header is followed by its index and its blocks, both in (partition, attempt, sequence) order. A
 * commit record follows the sync of a background batch, so that recovery need not verify that
 * batch. Batches start and end at multiples of 4,096 bytes, and a segment takes none after a
 * restart or a failed write.
 *
 * @param durableOffset the segment's runs before this offset were synced before this was written
 * @param run null in a commit record, which only carries {@code durableOffset}
 * @param damaged the run was copied with blocks that were known to be corrupt
 */
public record RecordHeader(long durableOffset, @Nullable RunDescriptor run, boolean damaged) {
  public static final int BYTES = Formats.PREFIX_BYTES + Long.BYTES + 1 + RunDescriptor.BYTES;

  /** Records start at multiples of this. */
  public static final int ALIGNMENT = 8;

  static final int MAGIC = 0xFA20_5243;

  private static final int RUN_FLAG = 1;
  private static final int DAMAGED_FLAG = 2;

  /** Returns the length of a run's record: header, index, blocks and padding. */
  public static int getRecordBytes(int indexBytes, int dataBytes) {
    return (BYTES + indexBytes + dataBytes + ALIGNMENT - 1) & -ALIGNMENT;
  }

  public ByteBuffer encode(long segmentId, long offset) {
    ByteBuffer buffer = Formats.allocate(MAGIC, BYTES - Formats.PREFIX_BYTES);
    buffer.putLong(durableOffset);
    buffer.put((byte) ((run != null ? RUN_FLAG : 0) | (damaged ? DAMAGED_FLAG : 0)));
    if (run != null) {
      run.encode(buffer);
    }
    return Formats.seal(buffer.position(BYTES), getSalt(segmentId, offset));
  }

  static RecordHeader decode(ByteBuffer buffer, long segmentId, long offset)
      throws CorruptDataException {
    return Formats.decode(
        buffer,
        MAGIC,
        getSalt(segmentId, offset),
        body -> {
          long durableOffset = body.getLong();
          byte flags = body.get();
          RunDescriptor run = (flags & RUN_FLAG) != 0 ? RunDescriptor.decode(body) : null;
          return new RecordHeader(durableOffset, run, (flags & DAMAGED_FLAG) != 0);
        });
  }

  private static int getSalt(long segmentId, long offset) {
    return (int) Hashing.combine(segmentId, offset);
  }
}
