package io.faro.storage.format;

import io.faro.core.ShuffleKey;
import java.util.List;

/**
 * The partition-to-disk map of one disk, with the deletion watermarks of the whole store.
 *
 * <pre>
 * the prefix of {@link Formats}
 * int64  sequence
 * int64  stopped incarnation
 * list   int64 disk id
 * list   watermarks: int64 application id, int32 shuffle id, int64 lowest undeleted attempt id
 * list   segments: int64 id, int64 length, list of runs
 * list   damaged runs, absent if empty: int64 segment id, int64 record offset
 * </pre>
 *
 * <p>A run is an int64 record offset, a {@link RunDescriptor}, and a list of bytes in which bit
 * {@code i % 8} of byte {@code i / 8} marks entry {@code i} as corrupt. A start overwrites the
 * incarnation with 0 in place, together with the checksum, before it accepts a push.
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

  /** The blocks of a shuffle's attempts below {@code belowAttemptId} are deleted. */
  public record Watermark(ShuffleKey shuffle, long belowAttemptId) {}

  /** A segment. Any run before {@code length} that is not in {@code runs} is deleted. */
  public record SegmentEntry(long segmentId, long length, List<StoredRun> runs) {}

  /** The position of a run's record. */
  public record RunAddress(long segmentId, long offset) {}

  public Checkpoint withoutSegments() {
    return new Checkpoint(
        sequence, stoppedIncarnation, diskIds, watermarks, List.of(), damagedRuns);
  }
}
