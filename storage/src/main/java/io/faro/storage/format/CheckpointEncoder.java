package io.faro.storage.format;

import io.faro.storage.format.Checkpoint.RunAddress;
import io.faro.storage.format.Checkpoint.SegmentEntry;
import io.faro.storage.format.Checkpoint.Watermark;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes a {@link Checkpoint} one segment at a time. Not thread-safe. */
public final class CheckpointEncoder {
  private static final int SEGMENT_BYTES = 20;
  private static final int RUN_BYTES = 12 + RunDescriptor.BYTES;

  private ByteBuffer buffer;

  /** {@code segmentCount} calls of {@link #addSegment} must follow. */
  public CheckpointEncoder(
      long sequence,
      long stoppedIncarnation,
      List<Long> diskIds,
      List<Watermark> watermarks,
      int segmentCount) {
    buffer = Formats.allocate(Checkpoint.MAGIC, 28 + 8 * diskIds.size() + 20 * watermarks.size());
    buffer.putLong(sequence).putLong(stoppedIncarnation).putInt(diskIds.size());
    diskIds.forEach(buffer::putLong);
    buffer.putInt(watermarks.size());
    for (Watermark watermark : watermarks) {
      buffer.putLong(watermark.shuffle().applicationId()).putInt(watermark.shuffle().shuffleId());
      buffer.putLong(watermark.belowAttemptId());
    }
    buffer.putInt(segmentCount);
  }

  public void addSegment(SegmentEntry segment) {
    ensureRemaining(SEGMENT_BYTES);
    buffer.putLong(segment.segmentId()).putLong(segment.length()).putInt(segment.runs().size());
    for (StoredRun run : segment.runs()) {
      byte[] corruptEntries = run.corruptEntries().toByteArray();
      ensureRemaining(RUN_BYTES + corruptEntries.length);
      run.descriptor().encode(buffer.putLong(run.offset()));
      Formats.putBytes(buffer, corruptEntries);
    }
  }

  public ByteBuffer finish(List<RunAddress> damagedRuns) {
    if (!damagedRuns.isEmpty()) {
      ensureRemaining(Integer.BYTES + 2 * Long.BYTES * damagedRuns.size());
      buffer.putInt(damagedRuns.size());
      damagedRuns.forEach(run -> buffer.putLong(run.segmentId()).putLong(run.offset()));
    }
    return Formats.seal(buffer, 0);
  }

  private void ensureRemaining(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer =
          ByteBuffer.allocate(Math.toIntExact(buffer.capacity() * 3L / 2 + byteCount))
              .put(buffer.flip());
    }
  }
}
