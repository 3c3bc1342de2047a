package io.faro.storage.format;

import io.faro.core.placement.GroupPlacement;
import io.faro.storage.file.FileAccess.OpenFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists the runs in a segment from their headers. After padding or a corrupt header it searches for
 * the next valid one, so damage hides no later run.
 */
public final class SegmentScanner {
  private static final int WINDOW_BYTES = 32 << 10;

  /**
   * What a scan found.
   *
   * @param suspectRuns the runs that may be torn or were damaged, and are not in {@code runs}
   * @param corrupt nonzero bytes in the synced part belong to no record
   */
  public record Result(List<StoredRun> runs, List<StoredRun> suspectRuns, boolean corrupt) {}

  private SegmentScanner() {}

  /** Scans from {@code startOffset}, a record boundary, to {@code endOffset}. */
  public static Result scan(OpenFile file, long segmentId, long startOffset, long endOffset)
      throws IOException {
    List<StoredRun> runs = new ArrayList<>();
    List<StoredRun> suspectRuns = new ArrayList<>();
    Map<GroupPlacement, GroupPlacement> placements = new HashMap<>();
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
            (header.damaged() ? suspectRuns : runs)
                .add(
                    new StoredRun(
                        offset,
                        run.withPlacement(
                            placements.computeIfAbsent(run.placement(), first -> first)),
                        StoredRun.NO_ENTRIES));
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
    while (!runs.isEmpty() && runs.get(runs.size() - 1).offset() >= durableOffset) {
      suspectRuns.add(runs.remove(runs.size() - 1));
    }
    return new Result(runs, suspectRuns, firstInvalidOffset < durableOffset);
  }
}
