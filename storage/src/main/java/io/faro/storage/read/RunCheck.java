package io.faro.storage.read;

import io.faro.storage.buffer.PinnedRun;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Segment;
import io.faro.storage.catalog.SegmentFiles;
import io.faro.storage.context.StoreContext;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;

/**
 * Verifies the record of one run on its disk, past every cache, in steps that run one at a time and
 * with no lock held. It changes nothing in the catalog.
 */
final class RunCheck {
  /** Bounds the heap of a check to 512 KiB. */
  private static final int MAX_SELECTED_ENTRIES = 1 << 14;

  final Run run;
  final Segment segment;
  private final StoreContext context;

  /** Refers to a copy of {@link #run}, which collects the corrupt entries. */
  private final PinnedRun record;

  private final Deque<Selection> remainingParts = new ArrayDeque<>();
  private int nextEntry;

  /** Call it with the store lock held. The bytes that it reads are counted in {@code context}. */
  RunCheck(StoreContext context, Run run, Segment segment) {
    this.context = context;
    this.run = run;
    this.segment = segment;
    Run copy = new Run(run.getId(), run.getGroup(), run.getSummary());
    copy.setIndex(run.getIndexBytes(), run.getDirectoryChecksum());
    copy.setCorruptEntries(run.getCorruptEntries());
    this.record = PinnedRun.ofSegment(copy, segment, run.getSegmentOffset());
  }

  /** Returns whether the run is still at the location that is being checked. */
  boolean isCurrent() {
    return segment.equals(run.getSegment()) && run.getSegmentOffset() == record.segmentOffset();
  }

  /** Returns the corrupt entries that the catalog lacks. */
  BitSet listNewCorruptEntries() {
    BitSet entries = (BitSet) record.run().getCorruptEntries().clone();
    entries.andNot(run.getCorruptEntries());
    return entries;
  }

  /** Reads about {@code stepBytes} of blocks, and returns whether the whole run is checked. */
  boolean checkNextPart(int stepBytes) throws IOException {
    int blockCount = run.getSummary().blockCount();
    try (SegmentFiles files = new SegmentFiles(true)) {
      if (remainingParts.isEmpty()) {
        Selection entries =
            new IndexSearch(context, new RunPartCache(0), files, record)
                .select(BlockFilter.ALL, 0, nextEntry, MAX_SELECTED_ENTRIES);
        nextEntry =
            entries.size() < MAX_SELECTED_ENTRIES
                ? blockCount
                : entries.getEntryIndex(entries.size() - 1) + 1;
        remainingParts.addAll(entries.split(stepBytes));
      }
      if (!remainingParts.isEmpty()) {
        checkBlocks(remainingParts.remove(), files);
      }
    }
    return remainingParts.isEmpty() && nextEntry == blockCount;
  }

  private void checkBlocks(Selection part, SegmentFiles files) throws IOException {
    int byteCount = part.getByteCount();
    ByteBuf blocks = context.allocator.directBuffer(byteCount, byteCount);
    try {
      new BlockLoader(context).load(part, files, true, blocks.nioBuffer(0, byteCount).slice(), 0);
    } finally {
      blocks.release();
    }
  }
}
