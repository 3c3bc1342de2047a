package io.faro.storage.read;

import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.storage.buffer.PinnedRun;
import io.faro.storage.file.FileAccess;
import io.faro.storage.format.IndexChunkDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Some entries of one run's index, in a primitive array. */
public final class Selection {
  private static final int ATTEMPT = 0;
  private static final int PARTITION_AND_SEQUENCE = 1;
  private static final int OFFSET_AND_LENGTH = 2;
  private static final int ENTRY_AND_REQUEST = 3;
  private static final int ROW_LENGTH = 4;
  private static final long LAST_FLAG = 1L << 31;

  public final PinnedRun source;
  private long[] rows = new long[4 * ROW_LENGTH];
  private int size;

  Selection(PinnedRun source) {
    this.source = source;
  }

  /** Adds the decoder's current entry. {@code requestIndex} is the fetch entry that it answers. */
  public void add(IndexChunkDecoder entry, int requestIndex) {
    int row = size++ * ROW_LENGTH;
    if (row == rows.length) {
      rows = Arrays.copyOf(rows, 4 * row);
    }
    rows[row + ATTEMPT] = entry.getAttemptId();
    rows[row + PARTITION_AND_SEQUENCE] = packIntegers(entry.getPartition(), entry.getSequence());
    rows[row + OFFSET_AND_LENGTH] =
        packIntegers(entry.getDataOffset(), entry.getBlockLength())
            | (entry.isLast() ? LAST_FLAG : 0);
    rows[row + ENTRY_AND_REQUEST] = packIntegers(entry.getEntryIndex(), requestIndex);
  }

  public int size() {
    return size;
  }

  void truncate(int newSize) {
    size = Math.min(size, newSize);
  }

  /** Keeps the entries whose request is not answered yet, and marks those requests. */
  void claimRequests(boolean[] answered) {
    int keptCount = 0;
    for (int index = 0; index < size; index++) {
      int requestIndex = (int) rows[index * ROW_LENGTH + ENTRY_AND_REQUEST];
      if (!answered[requestIndex]) {
        answered[requestIndex] = true;
        System.arraycopy(rows, index * ROW_LENGTH, rows, keptCount++ * ROW_LENGTH, ROW_LENGTH);
      }
    }
    size = keptCount;
  }

  /** Splits the entries into selections of at most {@code maxBytes}, which fits each block. */
  public List<Selection> split(int maxBytes) {
    List<Selection> parts = new ArrayList<>();
    for (int first = 0; first < size; ) {
      int end = first + 1;
      for (int byteCount = getBlockLength(first);
          end < size && byteCount + getBlockLength(end) <= maxBytes;
          end++) {
        byteCount += getBlockLength(end);
      }
      parts.add(copyRange(first, end));
      first = end;
    }
    return parts;
  }

  /** Splits the entries of a stored run into selections whose blocks have the same sectors. */
  List<Selection> splitBySectors() {
    List<Selection> parts = new ArrayList<>();
    for (int first = 0; first < size; ) {
      int end = first + 1;
      while (end < size
          && getSector(end, 0) == getSector(first, 0)
          && getSector(end, getBlockLength(end) - 1)
              == getSector(first, getBlockLength(first) - 1)) {
        end++;
      }
      parts.add(copyRange(first, end));
      first = end;
    }
    return parts;
  }

  private long getSector(int index, int blockOffset) {
    return (source.getDataPosition() + getDataOffset(index) + blockOffset) / FileAccess.ALIGNMENT;
  }

  private Selection copyRange(int first, int end) {
    Selection part = new Selection(source);
    part.rows = Arrays.copyOfRange(rows, first * ROW_LENGTH, end * ROW_LENGTH);
    part.size = end - first;
    return part;
  }

  /**
   * Divides {@code selections} into lists that each cost at most {@code maxBytes}, or have one
   * block. A selection costs its blocks plus {@code overheadBytes}.
   */
  static List<List<Selection>> divide(List<Selection> selections, int maxBytes, int overheadBytes) {
    List<List<Selection>> lists = new ArrayList<>();
    int maxBlockBytes = maxBytes - overheadBytes;
    long remainingBytes = 0;
    for (Selection selection : selections) {
      for (Selection part :
          selection.getByteCount() <= maxBlockBytes
              ? List.of(selection)
              : selection.split(maxBlockBytes)) {
        long costBytes = (long) part.getByteCount() + overheadBytes;
        if (costBytes > remainingBytes) {
          lists.add(new ArrayList<>());
          remainingBytes = maxBytes;
        }
        lists.get(lists.size() - 1).add(part);
        remainingBytes -= costBytes;
      }
    }
    return lists;
  }

  int getEntryIndex(int index) {
    return (int) (rows[index * ROW_LENGTH + ENTRY_AND_REQUEST] >>> Integer.SIZE);
  }

  int getDataOffset(int index) {
    return (int) (rows[index * ROW_LENGTH + OFFSET_AND_LENGTH] >>> Integer.SIZE);
  }

  public int getBlockLength(int index) {
    return (int) (rows[index * ROW_LENGTH + OFFSET_AND_LENGTH] & (LAST_FLAG - 1));
  }

  int getByteCount() {
    int byteCount = 0;
    for (int index = 0; index < size; index++) {
      byteCount += getBlockLength(index);
    }
    return byteCount;
  }

  void copyEntry(int index, BlockIndex destination) {
    int row = index * ROW_LENGTH;
    destination.add(
        source.run().getId(),
        rows[row + ATTEMPT],
        (int) (rows[row + PARTITION_AND_SEQUENCE] >>> Integer.SIZE),
        (int) rows[row + PARTITION_AND_SEQUENCE],
        getBlockLength(index) - BlockFormat.HEADER_BYTES,
        (rows[row + OFFSET_AND_LENGTH] & LAST_FLAG) != 0);
  }

  private static long packIntegers(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }
}
