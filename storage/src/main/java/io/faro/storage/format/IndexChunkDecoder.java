package io.faro.storage.format;

import static io.faro.storage.format.IndexDirectory.CHUNK_ENTRIES;

import io.faro.core.Limits;
import io.faro.core.block.BlockFormat;
import java.util.zip.CRC32C;

/** Iterates over the entries of one index chunk at a time. See {@link IndexEncoder}. */
public final class IndexChunkDecoder {
  private final CRC32C crc = new CRC32C();
  private final IndexDirectory directory;
  private final RunSummary summary;
  private byte[] bytes = {};
  private int position;
  private int endPosition;
  private int entryIndex;
  private int endEntryIndex;
  private int partition;
  private long attemptId;
  private int sequence;
  private int dataOffset;
  private int blockLength;
  private boolean last;

  public IndexChunkDecoder(IndexDirectory directory, RunSummary summary) {
    this.directory = directory;
    this.summary = summary;
  }

  /** Moves before the first entry of {@code chunk}, whose bytes start at {@code offset}. */
  public void open(int chunk, byte[] source, int offset) throws CorruptDataException {
    int length = directory.getEnd(chunk) - directory.getStart(chunk);
    clear();
    crc.reset();
    crc.update(source, offset, length);
    if ((int) crc.getValue() != directory.getChecksum(chunk)) {
      throw new CorruptDataException("index chunk " + chunk + " fails its checksum");
    }
    bytes = source;
    position = offset;
    endPosition = offset + length;
    entryIndex = chunk * CHUNK_ENTRIES - 1;
    endEntryIndex = Math.min(summary.blockCount(), (chunk + 1) * CHUNK_ENTRIES);
    partition = directory.getFirstPartition(chunk);
    attemptId = directory.getFirstAttemptId(chunk);
    dataOffset = directory.getDataOffset(chunk);
    blockLength = 0;
  }

  /** Leaves the current chunk, so that {@link #next} returns false. */
  public void clear() {
    endEntryIndex = 0;
  }

  /** Moves to the chunk's next entry, or returns false. */
  public boolean next() throws CorruptDataException {
    if (entryIndex + 1 >= endEntryIndex) {
      return false;
    }
    entryIndex++;
    int partitionDifference = (int) getVarint();
    partition += partitionDifference;
    attemptId = (partitionDifference == 0 ? attemptId : summary.minAttemptId()) + getVarint();
    sequence = (int) getVarint();
    long lengthAndFlag = getVarint();
    last = (lengthAndFlag & 1) != 0;
    dataOffset += blockLength;
    blockLength = BlockFormat.HEADER_BYTES + (int) (lengthAndFlag >>> 1);
    if (lengthAndFlag >>> 1 > Limits.MAX_BLOCK_PAYLOAD_BYTES
        || dataOffset < 0
        || dataOffset > summary.dataBytes() - blockLength) {
      throw new CorruptDataException("index entry " + entryIndex + " is out of bounds");
    }
    return true;
  }

  /** Compares the current entry's key with the given one. */
  public int compareKey(int otherPartition, long otherAttemptId, int otherSequence) {
    if (partition != otherPartition) {
      return Integer.compare(partition, otherPartition);
    }
    return attemptId != otherAttemptId
        ? Long.compare(attemptId, otherAttemptId)
        : Integer.compare(sequence, otherSequence);
  }

  /** Returns the entry's position in the run's index. */
  public int getEntryIndex() {
    return entryIndex;
  }

  public int getPartition() {
    return partition;
  }

  public long getAttemptId() {
    return attemptId;
  }

  public int getSequence() {
    return sequence;
  }

  /** Returns the block's offset among the run's sorted blocks. */
  public int getDataOffset() {
    return dataOffset;
  }

  /** Returns the length of the block's header and payload. */
  public int getBlockLength() {
    return blockLength;
  }

  public boolean isLast() {
    return last;
  }

  private long getVarint() throws CorruptDataException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < endPosition; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new CorruptDataException("index entry " + entryIndex + " is truncated");
  }
}
