package io.faro.storage;

import io.faro.storage.buffer.PagedBytes;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A run's pages: its blocks and, once it is indexed, its index and the location of each entry's
 * block. Guarded by the store lock.
 */
final class RunMemory {
  final PagedBytes bytes;
  final long createdNanos;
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

  /**
   * Returns the blocks of some entries as ranges of {@link #bytes}, joining those that are
   * adjacent: the offset and then the length of each range.
   *
   * @param entries maps 0 to {@code count - 1} to entry indexes
   */
  int[] listExtents(IntUnaryOperator entries, int count) {
    int[] extents = new int[16];
    int size = 0;
    int end = -1;
    for (int index = 0; index < count; index++) {
      long location = bytes.getLong(locationsOffset + entries.applyAsInt(index) * Long.BYTES);
      int offset = (int) (location >>> Integer.SIZE);
      if (offset != end) {
        extents = size < extents.length ? extents : Arrays.copyOf(extents, 4 * size);
        extents[size] = offset;
        size += 2;
      }
      extents[size - 1] += (int) location;
      end = offset + (int) location;
    }
    return Arrays.copyOf(extents, size);
  }
}
