package io.faro.storage.format;

import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The partition-to-disk map of one disk, with the deletion watermarks of the whole store.
 *
 * @param sequence the same on each disk for one snapshot, and higher for a later one
 * @param stoppedIncarnation the incarnation whose planned stop wrote it, or 0
 * @param diskIds the disks whose checkpoints make up the snapshot
 * @param damagedRuns the runs that have failed a read, on any disk, since theirs may take no writes
 */
public record Checkpoint(
    long sequence,
    long stoppedIncarnation,
    List<Long> diskIds,
    List<Watermark> watermarks,
    List<SegmentEntry> segments,
    List<RunAddress> damagedRuns) {
  public static final Checkpoint EMPTY =
      new Checkpoint(0, 0, List.of(), List.of(), List.of(), List.of());

  static final int MAGIC = 0xFA20_434B;

  private static final BitSet NO_ENTRIES = new BitSet(0);

  /** The blocks of a shuffle's attempts below {@code belowAttemptId} are deleted. */
  public record Watermark(ShuffleKey shuffle, long belowAttemptId) {}

  /** A segment. Any run before {@code length} that is not in {@code runs} is deleted. */
  public record SegmentEntry(long segmentId, long length, List<StoredRun> runs) {}

  /** The position of a run's record. */
  public record RunAddress(long segmentId, long offset) {}

  public ByteBuffer encode() {
    CheckpointEncoder encoder =
        new CheckpointEncoder(sequence, stoppedIncarnation, diskIds, watermarks, segments.size());
    segments.forEach(encoder::addSegment);
    return encoder.finish(damagedRuns);
  }

  public static Checkpoint decode(ByteBuffer encoded) throws CorruptDataException {
    Map<ByteBuffer, GroupPlacement> placements = new HashMap<>();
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
                Formats.getList(body, segment -> decodeSegment(segment, placements)),
                body.hasRemaining()
                    ? Formats.getList(body, run -> new RunAddress(run.getLong(), run.getLong()))
                    : List.of()));
  }

  /**
   * Sets the stopped incarnation of a valid checkpoint to 0, and returns the bytes at its start
   * that have changed. They lie within one sector, so they can be written in place.
   */
  public static ByteBuffer clearStoppedIncarnation(ByteBuffer encoded) {
    int incarnationOffset = Formats.PREFIX_BYTES + Long.BYTES;
    Formats.seal(encoded.putLong(incarnationOffset, 0).position(encoded.limit()), 0);
    int length = incarnationOffset + Long.BYTES;
    return ByteBuffer.allocate(length).put(0, encoded, 0, length);
  }

  private static Watermark decodeWatermark(ByteBuffer buffer) {
    return new Watermark(new ShuffleKey(buffer.getLong(), buffer.getInt()), buffer.getLong());
  }

  private static SegmentEntry decodeSegment(
      ByteBuffer buffer, Map<ByteBuffer, GroupPlacement> placements) {
    return new SegmentEntry(
        buffer.getLong(),
        getOffset(buffer),
        Formats.getList(buffer, run -> decodeRun(run, placements)));
  }

  private static StoredRun decodeRun(
      ByteBuffer buffer, Map<ByteBuffer, GroupPlacement> placements) {
    return new StoredRun(
        getOffset(buffer), RunDescriptor.decode(buffer, placements), decodeCorruptEntries(buffer));
  }

  private static BitSet decodeCorruptEntries(ByteBuffer buffer) {
    byte[] bytes = Formats.getBytes(buffer);
    return bytes.length == 0 ? NO_ENTRIES : BitSet.valueOf(bytes);
  }

  private static long getOffset(ByteBuffer buffer) {
    long offset = buffer.getLong();
    if (offset < 0 || offset % RecordHeader.ALIGNMENT != 0) {
      throw new IllegalArgumentException("offset " + offset + " is not a record boundary");
    }
    return offset;
  }
}
