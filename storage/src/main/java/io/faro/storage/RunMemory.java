package io.faro.storage;

import io.faro.storage.buffer.PagedBytes;
import io.faro.storage.format.RunSummary;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A run's pages: its blocks and, once it is indexed, its index. If the blocks are not sorted, the
 * location of each entry's block follows. Guarded by the store lock.
 */
final class RunMemory {
  final long createdNanos;

  /** Indexing may replace it. */
  PagedBytes bytes;

  /** Whether the blocks are in index order, so that the index has their offsets. */
  boolean sorted;

  int locationsOffset;

  /** One for the run itself, and one for each append, read or write that uses the pages. */
  int referenceCount = 1;

  /** Appends that have space in the run and are still copying. */
  int pendingCopyCount;

  /** What the run contributes to the buffer's dirty bytes. */
  long dirtyBytes;

  /** Present once the run is sealed. */
  @Nullable CompletableFuture<Void> indexed;

  /** Present while a caller waits for the run to be on disk. */
  @Nullable CompletableFuture<Void> flushed;

  RunMemory(PagedBytes bytes, long createdNanos) {
    this.bytes = bytes;
    this.createdNanos = createdNanos;
  }

  /** Receives a range of {@link #bytes}. */
  interface ExtentConsumer {
    void accept(int offset, int length) throws IOException;
  }

  /** Passes all blocks to {@code consumer} in index order, joining those that are adjacent. */
  void forEachExtent(RunSummary summary, ExtentConsumer consumer) throws IOException {
    if (sorted) {
      consumer.accept(0, summary.dataBytes());
    } else {
      joinExtents(this::getLocation, summary.blockCount(), consumer);
    }
  }

  /** Passes the selected blocks to {@code consumer}, joining those that are adjacent. */
  void forEachExtent(Selection selection, ExtentConsumer consumer) throws IOException {
    joinExtents(
        sorted ? selection::getDataRange : index -> getLocation(selection.getEntryIndex(index)),
        selection.size(),
        consumer);
  }

  private long getLocation(int entryIndex) {
    return bytes.getLong(locationsOffset + entryIndex * Long.BYTES);
  }

  /** {@code locations} maps an index to an offset in the high half and a length in the low half. */
  private static void joinExtents(IntToLongFunction locations, int count, ExtentConsumer consumer)
      throws IOException {
    int start = 0;
    int end = 0;
    for (int index = 0; index < count; index++) {
      long location = locations.applyAsLong(index);
      int offset = (int) (location >>> Integer.SIZE);
      if (offset != end) {
        consumer.accept(start, end - start);
        start = offset;
      }
      end = offset + (int) location;
    }
    consumer.accept(start, end - start);
  }
}
