package io.faro.storage;

import static java.util.Objects.requireNonNull;

import io.faro.storage.format.RecordHeader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A run whose bytes stay where they are, even if it is evicted, moved or deleted meanwhile. They
 * may be read without the store lock once {@code indexed} is complete.
 *
 * @param memory the pages to read, or null to read {@code segment} at {@code segmentOffset}
 */
record PinnedRun(
    Run run,
    @Nullable RunMemory memory,
    @Nullable Segment segment,
    long segmentOffset,
    CompletableFuture<Void> indexed) {

  /** Seals and pins {@code run}. Call it with the store lock held. */
  static PinnedRun pin(Run run, RunBuffer buffer) {
    RunMemory memory = run.memory;
    if (memory == null) {
      Segment segment = requireNonNull(run.segment);
      segment.referenceCount++;
      return ofSegment(run, segment, run.segmentOffset);
    }
    memory.referenceCount++;
    return new PinnedRun(run, memory, null, 0, buffer.seal(run, memory));
  }

  /** Returns a view of a stored run, without pinning its segment. */
  static PinnedRun ofSegment(Run run, Segment segment, long offset) {
    return new PinnedRun(run, null, segment, offset, CompletableFuture.completedFuture(null));
  }

  /** Call it with the store lock held. */
  void unpin(RunBuffer buffer) {
    if (memory != null) {
      buffer.release(memory);
    } else {
      requireNonNull(segment).referenceCount--;
    }
  }

  /** Returns the position of the run's first block in the segment. */
  long getDataPosition() {
    return segmentOffset + RecordHeader.BYTES + run.indexBytes;
  }

  /** Returns the disk that reading takes, or null. */
  @Nullable Disk getDisk() {
    return segment == null ? null : segment.disk;
  }
}
