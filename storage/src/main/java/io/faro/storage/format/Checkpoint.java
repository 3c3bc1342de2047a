package io.faro.storage.format;

import io.faro.core.ShuffleKey;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * The partition-to-disk map of one disk, with the deletion watermarks of the whole store.
 *
 * @param sequence the same on each disk for one snapshot, and higher for a later one
 * @param stoppedIncarnation the incarnation whose planned stop wrote it, or 0
 * @param diskIds the disks whose checkpoints make up the snapshot
 */
public record Checkpoint(
    long sequence,
    long stoppedIncarnation,
    List<Long> diskIds,
    List<Watermark> watermarks,
    List<SegmentEntry> segments) {
  public static final Checkpoint EMPTY = new Checkpoint(0, 0, List.of(), List.of(), List.of());

  private static final int MAGIC = 0xFA20_434B;

  /** The blocks of a shuffle's attempts below {@code belowAttemptId} are deleted. */
  public record Watermark(ShuffleKey shuffle, long belowAttemptId) {}

  /** A segment. Any run before {@code length} that is not in {@code runs} is deleted. */
  public record SegmentEntry(long segmentId, long length, List<StoredRun> runs) {}

  public ByteBuffer encode() {
    long byteCount = 28 + 8L * diskIds.size() + 20L * watermarks.size() + 20L * segments.size();
    for (SegmentEntry segment : segments) {
      for (StoredRun run : segment.runs) {
        byteCount += 12 + RunDescriptor.BYTES + (run.corruptEntries().length() + 7) / 8;
      }
    }
    ByteBuffer buffer = Formats.allocate(MAGIC, Math.toIntExact(byteCount));
    buffer.putLong(sequence).putLong(stoppedIncarnation).putInt(diskIds.size());
    diskIds.forEach(buffer::putLong);
    buffer.putInt(watermarks.size());
    for (Watermark watermark : watermarks) {
      buffer.putLong(watermark.shuffle.applicationId()).putInt(watermark.shuffle.shuffleId());
      buffer.putLong(watermark.belowAttemptId);
    }
    buffer.putInt(segments.size());
    for (SegmentEntry segment : segments) {
      buffer.putLong(segment.segmentId).putLong(segment.length).putInt(segment.runs.size());
      for (StoredRun run : segment.runs) {
        run.descriptor().encode(buffer.putLong(run.offset()));
        Formats.putBytes(buffer, run.corruptEntries().toByteArray());
      }
    }
    return Formats.seal(buffer, 0);
  }

  public static Checkpoint decode(ByteBuffer encoded) throws CorruptDataException {
    return Formats.decode(
        encoded,
        MAGIC,
        0,
        body ->
            new Checkpoint(
                body.getLong(),
                body.getLong(),
                Formats.getList(body, ByteBuffer::getLong),
                Formats.getList(body, Checkpoint::decodeWatermark),
                Formats.getList(body, Checkpoint::decodeSegment)));
  }

  private static Watermark decodeWatermark(ByteBuffer buffer) {
    return new Watermark(new ShuffleKey(buffer.getLong(), buffer.getInt()), buffer.getLong());
  }

  private static SegmentEntry decodeSegment(ByteBuffer buffer) {
    return new SegmentEntry(
        buffer.getLong(), getOffset(buffer), Formats.getList(buffer, Checkpoint::decodeRun));
  }

  private static StoredRun decodeRun(ByteBuffer buffer) {
    return new StoredRun(
        getOffset(buffer), RunDescriptor.decode(buffer), BitSet.valueOf(Formats.getBytes(buffer)));
  }

  private static long getOffset(ByteBuffer buffer) {
    long offset = buffer.getLong();
    if (offset < 0 || offset % RecordHeader.ALIGNMENT != 0) {
      throw new IllegalArgumentException("offset " + offset + " is not a record boundary");
    }
    return offset;
  }
}
