package io.faro.storage;

import io.faro.storage.format.RecordHeader;
import io.faro.storage.format.RunDescriptor;
import io.faro.storage.format.RunSummary;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of one group that are indexed, flushed and deleted together. A run is open while it takes
 * appends, and immutable once sealed. It is in the buffer, in a segment, or both.
 *
 * <p>Guarded by the store lock. The summary and the index fields may be read without it once the
 * run is indexed.
 */
final class Run {
  private static final BitSet NO_ENTRIES = new BitSet(0);

  final long id;
  final Group group;
  RunSummary summary;
  int indexBytes;
  int directoryChecksum;
  @Nullable RunMemory memory;
  @Nullable Segment segment;
  long segmentOffset;
  boolean deleted;

  /** Its index is corrupt or a read failed. It is omitted until its disk passes a probe. */
  boolean unreadable;

  /** Replaced, never modified. */
  volatile BitSet corruptEntries = NO_ENTRIES;

  Run(long id, Group group, RunSummary summary) {
    this.id = id;
    this.group = group;
    this.summary = summary;
  }

  boolean isOpen() {
    return memory != null && memory.indexed == null && !deleted;
  }

  /** Returns whether the run is unreadable now, but may become readable when its disk recovers. */
  boolean isUnavailable() {
    return unreadable && segment != null && (segment.disk.isFailed() || segment.disk.isHung());
  }

  int getRecordBytes() {
    return RecordHeader.getRecordBytes(indexBytes, summary.dataBytes());
  }

  RunDescriptor getDescriptor() {
    return new RunDescriptor(
        id,
        group.shuffle.key.applicationId(),
        group.placement,
        group.singleCopyVersion != 0,
        summary,
        indexBytes,
        directoryChecksum);
  }

  @Override
  public String toString() {
    return "run "
        + id
        + " of application "
        + group.shuffle.key.applicationId()
        + ", shuffle "
        + group.shuffle.key.shuffleId();
  }
}
