package io.faro.storage;

import io.faro.storage.buffer.PagedBytes;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A run's pages: its blocks in arrival order and, once it is indexed, its index and the location of
 * each entry's block. Guarded by the store lock.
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

  /** Returns a block's offset in the high 32 bits and its length in the low 32 bits. */
  long getLocation(int entryIndex) {
    return bytes.getLong(locationsOffset + entryIndex * Long.BYTES);
  }
}
