package io.faro.storage;

import io.faro.storage.buffer.PagedBytes;
import java.io.IOException;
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

  /** Receives a range of {@link #bytes}. */
  interface ExtentConsumer {
    void accept(int offset, int length) throws IOException;
  }

  /**
   * Passes the blocks of some entries to {@code consumer}, joining those that are adjacent.
   *
   * @param entries maps 0 to {@code count - 1} to entry indexes
   */
  void forEachExtent(IntUnaryOperator entries, int count, ExtentConsumer consumer)
      throws IOException {
    int start = 0;
    int end = 0;
    for (int index = 0; index < count; index++) {
      long location = bytes.getLong(locationsOffset + entries.applyAsInt(index) * Long.BYTES);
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
