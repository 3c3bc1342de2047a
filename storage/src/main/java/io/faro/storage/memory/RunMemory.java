package io.faro.storage.memory;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A run's pages: its blocks and, once it is indexed, its index and the location of each entry's
 * block. Guarded by the store lock.
 */
public final class RunMemory {
  public final PagedBytes bytes;
  public final long createdNanos;
  public int locationsOffset;

  /** One for the run itself, and one for each append, read or write that uses the pages. */
  public int referenceCount = 1;

  /** Appends that have space in the run and are still copying. */
  public int pendingCopyCount;

  /** What the run contributes to the buffer's dirty bytes. */
  public long dirtyBytes;

  /** Present once the run is sealed. */
  public @Nullable CompletableFuture<Void> indexed;

  /** Present while a caller waits for the run to be on disk. */
  public @Nullable CompletableFuture<Void> flushed;

  public RunMemory(PagedBytes bytes, long createdNanos) {
    this.bytes = bytes;
    this.createdNanos = createdNanos;
  }

  /**
   * Returns the blocks of some entries as ranges of {@link #bytes}, joining those that are
   * adjacent: the offset and then the length of each range.
   *
   * @param entries maps 0 to {@code count - 1} to entry indexes
   */
  public int[] listExtents(IntUnaryOperator entries, int count) {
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
