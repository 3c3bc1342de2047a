package io.faro.storage.format;

import io.faro.storage.file.FileAccess.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Lists the runs in a segment from their headers. After padding or a corrupt header it searches for
 * the next valid one, so damage hides no later run.
 */
public final class SegmentScanner {
  private static final int WINDOW_BYTES = 32 << 10;

  /**
   * What a scan found.
   *
   * @param durableOffset runs at or after this offset may be torn
   * @param corrupt nonzero bytes before {@code durableOffset} belong to no record
   */
  public record Result(List<StoredRun> runs, long durableOffset, boolean corrupt) {}

  private SegmentScanner() {}

  /** Scans from {@code startOffset}, a record boundary, to {@code endOffset}. */
  public static Result scan(OpenFile file, long segmentId, long startOffset, long endOffset)
      throws IOException {
    List<StoredRun> runs = new ArrayList<>();
    ByteBuffer window = ByteBuffer.allocate(WINDOW_BYTES).limit(0);
    long windowOffset = 0;
    long durableOffset = startOffset;
    long firstInvalidOffset = Long.MAX_VALUE;
    for (long offset = startOffset; offset <= endOffset - RecordHeader.BYTES; ) {
      if (offset + RecordHeader.BYTES > windowOffset + window.limit()) {
        windowOffset = offset;
        file.read(window.clear().limit((int) Math.min(WINDOW_BYTES, endOffset - offset)), offset);
      }
      int position = (int) (offset - windowOffset);
      int byteCount = RecordHeader.ALIGNMENT;
      boolean valid = window.getLong(position) == 0;
      if (window.getInt(position) == RecordHeader.MAGIC) {
        try {
          RecordHeader header =
              RecordHeader.decode(window.slice(position, RecordHeader.BYTES), segmentId, offset);
          RunDescriptor run = header.run();
          byteCount = run == null ? RecordHeader.BYTES : run.getRecordBytes();
          durableOffset = Math.max(durableOffset, header.durableOffset());
          valid = offset + byteCount <= endOffset;
          if (valid && run != null) {
            runs.add(new StoredRun(offset, run, new BitSet(0)));
          }
        } catch (CorruptDataException e) {
          valid = false;
        }
      }
      if (!valid) {
        firstInvalidOffset = Math.min(firstInvalidOffset, offset);
      }
      offset += byteCount;
    }
    return new Result(runs, durableOffset, firstInvalidOffset < durableOffset);
  }
}
