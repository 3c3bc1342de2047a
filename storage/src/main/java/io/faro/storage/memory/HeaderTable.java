package io.faro.storage.memory;

import io.faro.core.block.BlockFormat;
import io.faro.storage.format.IndexEncoder;
import io.faro.storage.format.RunSummary;
import java.nio.ByteBuffer;

/** Block headers of one run, with the blocks' offsets, in a primitive array that can be sorted. */
public final class HeaderTable {
  private static final int ATTEMPT = 0;
  private static final int PARTITION_AND_SEQUENCE = 1;

  /** The offset in the high half; the length and {@link #LAST_FLAG} in the low half. */
  private static final int LOCATION = 2;

  private static final int ROW_LENGTH = 3;
  private static final long LAST_FLAG = 1L << 31;

  /** A sort key has a row number in its low bits, and a part of the row's key above. */
  private static final int ROW_BITS = Integer.numberOfTrailingZeros(RunSummary.MAX_BLOCKS);

  private static final int MAX_DIGIT_BITS = 11;

  private final RunSummary summary;
  private final long[] rows;
  private long[] keys;
  private long[] scratchKeys;
  private int size;
  private int sequenceMask;

  HeaderTable(RunSummary summary, int capacity) {
    this.summary = summary;
    rows = new long[capacity * ROW_LENGTH];
    keys = new long[capacity];
    scratchKeys = new long[capacity];
  }

  /** Returns the offset and the length of each block in the buffer. */
  public ByteBuffer encodeLocations() {
    ByteBuffer locations = ByteBuffer.allocate(size * Long.BYTES);
    for (int index = 0; index < size; index++) {
      locations.putLong(index * Long.BYTES, getField(index, LOCATION) & ~LAST_FLAG);
    }
    return locations;
  }

  public ByteBuffer encodeIndex() {
    IndexEncoder encoder = new IndexEncoder(summary);
    for (int index = 0; index < size; index++) {
      long partitionAndSequence = getField(index, PARTITION_AND_SEQUENCE);
      encoder.add(
          (int) (partitionAndSequence >>> Integer.SIZE),
          getField(index, ATTEMPT),
          (int) partitionAndSequence,
          getLength(index) - BlockFormat.HEADER_BYTES,
          (getField(index, LOCATION) & LAST_FLAG) != 0);
    }
    return encoder.finish();
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  /** Adds the header at {@code headerOffset} of {@code source}, for a block at {@code offset}. */
  void add(ByteBuffer source, int headerOffset, int offset) {
    int row = size * ROW_LENGTH;
    int sequence = BlockFormat.getSequence(source, headerOffset);
    rows[row + ATTEMPT] = BlockFormat.getAttemptId(source, headerOffset);
    rows[row + PARTITION_AND_SEQUENCE] =
        (long) BlockFormat.getPartition(source, headerOffset) << Integer.SIZE | sequence;
    rows[row + LOCATION] =
        (long) offset << Integer.SIZE
            | BlockFormat.getBlockLength(source, headerOffset)
            | (BlockFormat.isLast(source, headerOffset) ? LAST_FLAG : 0);
    sequenceMask |= sequence;
    keys[size] = size;
    size++;
  }

  int getOffset(int index) {
    return (int) (getField(index, LOCATION) >>> Integer.SIZE);
  }

  int getLength(int index) {
    return (int) (getField(index, LOCATION) & (LAST_FLAG - 1));
  }

  /** Sorts into index order. */
  void sort() {
    sortBy(PARTITION_AND_SEQUENCE, 0, 0, countBits(sequenceMask));
    int attemptBits = countBits(summary.maxAttemptId() - summary.minAttemptId());
    for (int shift = 0; shift < attemptBits; shift += Integer.SIZE) {
      sortBy(ATTEMPT, summary.minAttemptId(), shift, Math.min(Integer.SIZE, attemptBits - shift));
    }
    sortBy(
        PARTITION_AND_SEQUENCE,
        (long) summary.minPartition() << Integer.SIZE,
        Integer.SIZE,
        countBits(summary.maxPartition() - summary.minPartition()));
  }

  /** A stable radix sort by {@code bitCount} bits, from {@code shift}, of a field less its base. */
  private void sortBy(int field, long base, int shift, int bitCount) {
    if (bitCount == 0) {
      return;
    }
    long mask = (1L << bitCount) - 1;
    for (int index = 0; index < size; index++) {
      long value = ((getField(index, field) - base) >>> shift) & mask;
      keys[index] = value << ROW_BITS | (keys[index] & (RunSummary.MAX_BLOCKS - 1));
    }
    int digitBits = Math.min(bitCount, MAX_DIGIT_BITS);
    for (int sortedBits = 0; sortedBits < bitCount; sortedBits += digitBits) {
      sortByDigit(ROW_BITS + sortedBits, (1 << digitBits) - 1);
    }
  }

  private void sortByDigit(int shift, int digitMask) {
    long[] unsorted = keys;
    long[] sorted = scratchKeys;
    int[] positions = new int[digitMask + 2];
    for (int index = 0; index < size; index++) {
      positions[((int) (unsorted[index] >>> shift) & digitMask) + 1]++;
    }
    for (int digit = 0; digit <= digitMask; digit++) {
      positions[digit + 1] += positions[digit];
    }
    for (int index = 0; index < size; index++) {
      long key = unsorted[index];
      sorted[positions[(int) (key >>> shift) & digitMask]++] = key;
    }
    keys = sorted;
    scratchKeys = unsorted;
  }

  private long getField(int index, int field) {
    return rows[((int) keys[index] & (RunSummary.MAX_BLOCKS - 1)) * ROW_LENGTH + field];
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
