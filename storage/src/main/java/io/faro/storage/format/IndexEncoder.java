package io.faro.storage.format;

import static io.faro.storage.format.IndexDirectory.CHUNK_ENTRIES;
import static io.faro.storage.format.IndexDirectory.ROW_BYTES;

import io.faro.core.Checksums;
import io.faro.core.block.BlockFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes a run's block index from entries in (partition, attempt, sequence) order.
 *
 * <p>An entry is four unsigned LEB128 values: the partition's difference from the previous entry;
 * the attempt's difference from the previous entry, or from the run's lowest attempt if the
 * partition changed; the sequence; and twice the payload length plus the last-block flag. A chunk's
 * first entry is relative to its directory row.
 */
public final class IndexEncoder {
  private static final int MAX_ENTRY_BYTES = 4 + 9 + 5 + 4;
  private static final int TYPICAL_ENTRY_BYTES = 6;

  private final RunSummary summary;
  private final ByteBuffer rows;
  private byte[] bytes;
  private int position;
  private int chunkStart;
  private int entryCount;
  private int dataOffset;
  private int previousPartition;
  private long previousAttemptId;

  public IndexEncoder(RunSummary summary) {
    this.summary = summary;
    position = IndexDirectory.getByteCount(summary.blockCount());
    rows = ByteBuffer.allocate(position);
    bytes = new byte[position + summary.blockCount() * TYPICAL_ENTRY_BYTES + MAX_ENTRY_BYTES];
  }

  static int getMaxBytes(int blockCount) {
    return IndexDirectory.getByteCount(blockCount) + blockCount * MAX_ENTRY_BYTES;
  }

  public void add(int partition, long attemptId, int sequence, int payloadLength, boolean last) {
    if (bytes.length - position < MAX_ENTRY_BYTES) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    int row = entryCount / CHUNK_ENTRIES * ROW_BYTES;
    if (entryCount % CHUNK_ENTRIES == 0) {
      rows.putInt(row + IndexDirectory.PARTITION_OFFSET, partition);
      rows.putLong(row + IndexDirectory.ATTEMPT_OFFSET, attemptId);
      rows.putInt(row + IndexDirectory.SEQUENCE_OFFSET, sequence);
      rows.putInt(row + IndexDirectory.DATA_OFFSET, dataOffset);
      chunkStart = position;
      previousPartition = partition;
      previousAttemptId = attemptId;
    }
    putVarint(partition - previousPartition);
    putVarint(
        attemptId - (partition == previousPartition ? previousAttemptId : summary.minAttemptId()));
    putVarint(sequence);
    putVarint(2L * payloadLength + (last ? 1 : 0));
    previousPartition = partition;
    previousAttemptId = attemptId;
    dataOffset += BlockFormat.HEADER_BYTES + payloadLength;
    entryCount++;
    if (entryCount % CHUNK_ENTRIES == 0 || entryCount == summary.blockCount()) {
      int checksum =
          Checksums.computeCrc32c(ByteBuffer.wrap(bytes), chunkStart, position - chunkStart);
      rows.putInt(row + IndexDirectory.END_OFFSET, position);
      rows.putInt(row + IndexDirectory.CHECKSUM_OFFSET, checksum);
    }
  }

  /** Returns the directory and the chunks. */
  public ByteBuffer finish() {
    return ByteBuffer.wrap(bytes, 0, position).put(0, rows.array());
  }

  private void putVarint(long value) {
    long remaining = value;
    for (; remaining > 0x7F; remaining >>>= 7) {
      bytes[position++] = (byte) (remaining | 0x80);
    }
    bytes[position++] = (byte) remaining;
  }
}
