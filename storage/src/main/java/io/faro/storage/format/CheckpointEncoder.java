package io.faro.storage.format;

import io.faro.storage.format.Checkpoint.RunAddress;
import io.faro.storage.format.Checkpoint.SegmentEntry;
import io.faro.storage.format.Checkpoint.Watermark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes a {@link Checkpoint} through a window of fixed size. Not thread-safe. */
public final class CheckpointEncoder {
  /** It holds any one element: a run with a bit for each of its blocks is the largest. */
  static final int WINDOW_BYTES = 256 << 10;

  static final int WATERMARK_BYTES = 20;
  static final int SEGMENT_BYTES = 20;
  static final int RUN_BYTES = 12 + RunDescriptor.BYTES;
  static final int RUN_ADDRESS_BYTES = 16;

  /** The file of a checkpoint. */
  public interface Sink {
    void write(ByteBuffer source, long position) throws IOException;
  }

  private final Sink sink;
  private final ByteBuffer window = Formats.allocate(Checkpoint.MAGIC, WINDOW_BYTES);
  private final CRC32C checksum = new CRC32C();
  private long windowOffset;

  /** {@code segmentCount} calls of {@link #addSegment} must follow. */
  public CheckpointEncoder(
      Sink sink,
      long sequence,
      long stoppedIncarnation,
      List<Long> diskIds,
      List<Watermark> watermarks,
      int segmentCount)
      throws IOException {
    this.sink = sink;
    window.putLong(sequence).putLong(stoppedIncarnation).putInt(diskIds.size());
    for (long diskId : diskIds) {
      reserve(Long.BYTES).putLong(diskId);
    }
    reserve(Integer.BYTES).putInt(watermarks.size());
    for (Watermark watermark : watermarks) {
      reserve(WATERMARK_BYTES)
          .putLong(watermark.shuffle().applicationId())
          .putInt(watermark.shuffle().shuffleId())
          .putLong(watermark.belowAttemptId());
    }
    reserve(Integer.BYTES).putInt(segmentCount);
  }

  public void addSegment(SegmentEntry segment) throws IOException {
    reserve(SEGMENT_BYTES)
        .putLong(segment.segmentId())
        .putLong(segment.length())
        .putInt(segment.runs().size());
    for (StoredRun run : segment.runs()) {
      byte[] corruptEntries = run.corruptEntries().toByteArray();
      run.descriptor().encode(reserve(RUN_BYTES + corruptEntries.length).putLong(run.offset()));
      Formats.putBytes(window, corruptEntries);
    }
  }

  public void finish(List<RunAddress> damagedRuns) throws IOException {
    if (!damagedRuns.isEmpty()) {
      reserve(Integer.BYTES).putInt(damagedRuns.size());
      for (RunAddress run : damagedRuns) {
        reserve(RUN_ADDRESS_BYTES).putLong(run.segmentId()).putLong(run.offset());
      }
    }
    if (windowOffset == 0) {
      sink.write(Formats.seal(window, 0), 0);
      return;
    }
    writeWindow();
    sink.write(window.putInt((int) checksum.getValue()).flip(), Formats.CHECKSUM_OFFSET);
  }

  private ByteBuffer reserve(int byteCount) throws IOException {
    if (window.remaining() < byteCount) {
      writeWindow();
    }
    return window;
  }

  private void writeWindow() throws IOException {
    int byteCount = window.flip().limit();
    checksum.update(window.duplicate().position(windowOffset == 0 ? Formats.VERSION_OFFSET : 0));
    sink.write(window, windowOffset);
    windowOffset += byteCount;
    window.clear();
  }
}
