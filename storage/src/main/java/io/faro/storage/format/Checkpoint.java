package io.faro.storage.format;

import io.faro.core.ShuffleKey;
import java.util.List;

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
