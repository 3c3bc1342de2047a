package io.faro.storage.catalog;

import io.faro.storage.format.RecordHeader;
import io.faro.storage.format.RunDescriptor;
import io.faro.storage.format.RunSummary;
import io.faro.storage.memory.RunMemory;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of one group that are indexed, flushed and deleted together. A run is open while it takes
 * appends, and immutable once sealed. It is in the buffer, in a segment, or both.
 *
 * <p>Guarded by the store lock. The summary, the index fields and the descriptor may be read
 * without it once the run is indexed.
 */
public final class Run {
  private static final BitSet NO_ENTRIES = new BitSet(0);

  private final long id;
  private final Group group;
  private final CacheEntry cacheEntry;
  private RunSummary summary;
  private int indexBytes;
  private int directoryChecksum;
  private @Nullable RunMemory memory;
  private @Nullable Segment segment;
  private long segmentOffset;
  private int indexInSegment;
  private boolean deleted;

  /** Its index is corrupt or a read failed. It is omitted until its disk passes a probe. */
  private boolean unreadable;

  /** Replaced, never modified. */
  private volatile BitSet corruptEntries = NO_ENTRIES;

  public Run(long id, Group group, RunSummary summary) {
    this.id = id;
    this.group = group;
    this.cacheEntry = new CacheEntry(group.storedBytes);
    this.summary = summary;
  }

  public long getId() {
    return id;
  }

  public Group getGroup() {
    return group;
  }

  public CacheEntry getCacheEntry() {
    return cacheEntry;
  }

  public RunSummary getSummary() {
    return summary;
  }

  void setSummary(RunSummary summary) {
    this.summary = summary;
  }

  public int getIndexBytes() {
    return indexBytes;
  }

  public int getDirectoryChecksum() {
    return directoryChecksum;
  }

  public void setIndex(int indexBytes, int directoryChecksum) {
    this.indexBytes = indexBytes;
    this.directoryChecksum = directoryChecksum;
  }

  public @Nullable RunMemory getMemory() {
    return memory;
  }

  public void setMemory(@Nullable RunMemory memory) {
    this.memory = memory;
  }

  public @Nullable Segment getSegment() {
    return segment;
  }

  public long getSegmentOffset() {
    return segmentOffset;
  }

  int getIndexInSegment() {
    return indexInSegment;
  }

  void setLocation(@Nullable Segment segment, int indexInSegment, long segmentOffset) {
    this.indexInSegment = indexInSegment;
    this.segment = segment;
    this.segmentOffset = segmentOffset;
  }

  public boolean isDeleted() {
    return deleted;
  }

  void markDeleted() {
    deleted = true;
  }

  public boolean isUnreadable() {
    return unreadable;
  }

  public void setUnreadable(boolean unreadable) {
    this.unreadable = unreadable;
  }

  public BitSet getCorruptEntries() {
    return corruptEntries;
  }

  public void setCorruptEntries(BitSet corruptEntries) {
    this.corruptEntries = corruptEntries;
  }

  public boolean isOpen() {
    return memory != null && memory.indexed == null && !deleted;
  }

  /** Returns whether the run is unreadable now, but may become readable when its disk recovers. */
  public boolean isUnavailable() {
    return unreadable
        && segment != null
        && (segment.getDisk().isFailed() || segment.getDisk().isHung());
  }

  public int getRecordBytes() {
    return RecordHeader.getRecordBytes(indexBytes, summary.dataBytes());
  }

  public RunDescriptor getDescriptor() {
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
