package io.faro.storage.format;

import io.faro.core.Checksums;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * The start of a run's block index: one fixed-size row for each chunk of entries, so that a lookup
 * decodes only the chunks that it needs. Immutable.
 *
 * <pre>
 *  0  int32, int64, int32  partition, attempt id and sequence of the chunk's first entry
 * 16  int32                the offset of that entry's block among the run's blocks
 * 20  int32                the offset in the index at which the chunk ends
 * 24  int32                CRC32C of the chunk
 * </pre>
 *
 * <p>The chunks follow the rows; see {@link IndexEncoder}.
 */
public final class IndexDirectory {
  /** The entry count of each chunk but the last. */
  public static final int CHUNK_ENTRIES = 64;

  static final int ROW_BYTES = 28;
  static final int PARTITION_OFFSET = 0;
  static final int ATTEMPT_OFFSET = 4;
  static final int SEQUENCE_OFFSET = 12;
  static final int DATA_OFFSET = 16;
  static final int END_OFFSET = 20;
  static final int CHECKSUM_OFFSET = 24;

  private final ByteBuffer rows;
  private final int chunkCount;

  /** Wraps the start of an index that has passed {@link #verify}. */
  public IndexDirectory(byte[] index, int blockCount) {
    this.rows = ByteBuffer.wrap(index);
    this.chunkCount = countChunks(blockCount);
  }

  public static int countChunks(int blockCount) {
    return (blockCount + CHUNK_ENTRIES - 1) / CHUNK_ENTRIES;
  }

  public static int getByteCount(int blockCount) {
    return countChunks(blockCount) * ROW_BYTES;
  }

  /** Returns the checksum of the directory at the start of {@code index}. */
  public static int computeChecksum(ByteBuffer index, int blockCount) {
    return Checksums.computeCrc32c(index, 0, getByteCount(blockCount));
  }

  /** Checks the checksum, and that each chunk lies within an index of {@code indexBytes}. */
  public void verify(int expectedChecksum, int indexBytes) throws CorruptDataException {
    if (Checksums.computeCrc32c(rows, 0, chunkCount * ROW_BYTES) != expectedChecksum) {
      throw new CorruptDataException("the index directory fails its checksum");
    }
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      if (getEnd(chunk) < getStart(chunk) || getEnd(chunk) > indexBytes) {
        throw new CorruptDataException("index chunk " + chunk + " is out of bounds");
      }
    }
  }

  /** Returns whether the wrapped bytes are a whole index that passes all its checksums. */
  public boolean isWholeIndexIntact(int expectedChecksum) {
    try {
      verify(expectedChecksum, rows.limit());
    } catch (CorruptDataException e) {
      return false;
    }
    return IntStream.range(0, chunkCount)
        .allMatch(
            chunk ->
                Checksums.computeCrc32c(rows, getStart(chunk), getEnd(chunk) - getStart(chunk))
                    == getChecksum(chunk));
  }

  public int getChunkCount() {
    return chunkCount;
  }

  /** Returns the first chunk that can hold an entry at or after the given key. */
  public int findChunk(int partition, long attemptId, int sequence) {
    int low = 0;
    int high = chunkCount - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (startsBefore(middle, partition, attemptId, sequence)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns whether the first entry of {@code chunk} sorts before the given key. */
  public boolean startsBefore(int chunk, int partition, long attemptId, int sequence) {
    if (getFirstPartition(chunk) != partition) {
      return getFirstPartition(chunk) < partition;
    }
    if (getFirstAttemptId(chunk) != attemptId) {
      return getFirstAttemptId(chunk) < attemptId;
    }
    return rows.getInt(chunk * ROW_BYTES + SEQUENCE_OFFSET) < sequence;
  }

  public int getFirstPartition(int chunk) {
    return rows.getInt(chunk * ROW_BYTES + PARTITION_OFFSET);
  }

  public long getFirstAttemptId(int chunk) {
    return rows.getLong(chunk * ROW_BYTES + ATTEMPT_OFFSET);
  }

  /** Returns the offset in the index at which {@code chunk} starts. */
  public int getStart(int chunk) {
    return chunk == 0 ? chunkCount * ROW_BYTES : getEnd(chunk - 1);
  }

  public int getEnd(int chunk) {
    return rows.getInt(chunk * ROW_BYTES + END_OFFSET);
  }

  int getDataOffset(int chunk) {
    return rows.getInt(chunk * ROW_BYTES + DATA_OFFSET);
  }

  int getChecksum(int chunk) {
    return rows.getInt(chunk * ROW_BYTES + CHECKSUM_OFFSET);
  }
}
