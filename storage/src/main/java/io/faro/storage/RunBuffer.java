package io.faro.storage;

import static java.util.Objects.requireNonNull;

import io.faro.storage.buffer.HeaderTable;
import io.faro.storage.buffer.PagePool;
import io.faro.storage.buffer.PagedBytes;
import io.faro.storage.buffer.RunSorter;
import io.faro.storage.format.IndexDirectory;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The off-heap buffer: dirty runs, and flushed runs as a cache in the remaining pages. Call it with
 * the store lock held, unless noted.
 */
final class RunBuffer {
  private static final int INDEXER_THREADS = 4;

  /** Charged for each block until its run is indexed: a location and a typical index entry. */
  private static final int ESTIMATED_INDEX_BYTES = 16;

  /**
   * Reservations exclude indexes and partly filled pages, which may exceed the capacity by this.
   */
  private static final long MAX_EXCESS_BYTES = 64 << 20;

  private final StoreContext context;
  private final long capacityBytes;
  private final PagePool pool;
  private final Executor indexers;

  /** In flush order. Each block is read about once, so a read does not renew a run. */
  private final Set<Run> cachedRuns = new LinkedHashSet<>();

  private long dirtyBytes;

  RunBuffer(StoreContext context) {
    this.context = context;
    this.capacityBytes = context.settings.bufferBytes();
    this.pool = new PagePool(capacityBytes, context.settings.pageBytes());
    this.indexers = context.platform.newBlockingExecutor("indexer", INDEXER_THREADS);
  }

  /** Needs no lock. */
  PagePool getPool() {
    return pool;
  }

  long getDirtyBytes() {
    return dirtyBytes;
  }

  /** Frees {@code byteCount} bytes of pages for an append, so that {@link #extend} cannot fail. */
  void prepareAppend(long byteCount) {
    if (dirtyBytes + byteCount > capacityBytes + MAX_EXCESS_BYTES) {
      throw new StorageException(
          "the push needs " + byteCount + " bytes of pages, and " + dirtyBytes + " are dirty");
    }
    ensureCapacity(byteCount);
  }

  void open(Run run) {
    run.memory = new RunMemory(new PagedBytes(pool), context.platform.getNanoTime());
  }

  /** Returns the offset of new space in an open run. Fill it, then call {@link #finishCopy}. */
  int extend(Run run, int byteCount) {
    RunMemory memory = requireNonNull(run.memory);
    int offset = memory.bytes.extend(byteCount);
    memory.referenceCount++;
    memory.pendingCopyCount++;
    long indexBytes = (long) ESTIMATED_INDEX_BYTES * run.summary.blockCount();
    setDirtyBytes(run, memory, memory.bytes.getAllocatedBytes() + indexBytes);
    return offset;
  }

  void finishCopy(Run run, RunMemory memory) {
    if (--memory.pendingCopyCount == 0 && memory.indexed != null) {
      startIndexing(run, memory);
    }
    release(memory);
  }

  /**
   * Ends appends to a buffered run. The result completes, with no lock held, when it is indexed.
   */
  CompletableFuture<Void> seal(Run run, RunMemory memory) {
    CompletableFuture<Void> indexed = memory.indexed;
    if (indexed == null || indexed.isCompletedExceptionally()) {
      indexed = new CompletableFuture<>();
      memory.indexed = indexed;
      if (memory.pendingCopyCount == 0) {
        startIndexing(run, memory);
      }
    }
    return indexed;
  }

  /** Seals those of {@code runs} that are open, one at a time, which leaves indexers for others. */
  void sealInSequence(Iterator<Run> runs) {
    while (runs.hasNext()) {
      Run run = runs.next();
      if (run.isOpen()) {
        seal(run, requireNonNull(run.memory))
            .thenRun(() -> context.lock.run(() -> sealInSequence(runs)));
        return;
      }
    }
  }

  /** Turns a dirty run into a cached one. */
  void markFlushed(Run run, RunMemory memory) {
    setDirtyBytes(run, memory, 0);
    cachedRuns.add(run);
  }

  /** Returns whether {@code byteCount} more bytes fit without an eviction. */
  boolean hasFreeBytes(long byteCount) {
    return pool.getUsedBytes() + byteCount <= capacityBytes;
  }

  /** Caches a stored run, whose blocks, index and locations are in {@code memory}. */
  void addCached(Run run, RunMemory memory) {
    memory.indexed = CompletableFuture.completedFuture(null);
    run.memory = memory;
    cachedRuns.add(run);
  }

  /** Removes a run from the buffer. Its pages are freed once nothing uses them. */
  void evict(Run run) {
    RunMemory memory = run.memory;
    if (memory != null) {
      run.memory = null;
      cachedRuns.remove(run);
      setDirtyBytes(run, memory, 0);
      release(memory);
    }
  }

  void release(RunMemory memory) {
    if (--memory.referenceCount == 0) {
      memory.bytes.free();
    }
  }

  private void ensureCapacity(long byteCount) {
    while (!hasFreeBytes(byteCount) && !cachedRuns.isEmpty()) {
      evict(cachedRuns.iterator().next());
    }
    pool.ensureFree(byteCount);
  }

  private void setDirtyBytes(Run run, RunMemory memory, long byteCount) {
    long difference = byteCount - memory.dirtyBytes;
    memory.dirtyBytes = byteCount;
    dirtyBytes += difference;
    run.group.shuffle.application.dirtyBytes += difference;
  }

  private void startIndexing(Run run, RunMemory memory) {
    CompletableFuture<Void> indexed = requireNonNull(memory.indexed);
    memory.referenceCount++;
    indexers.execute(
        () -> {
          try {
            buildIndex(run, memory);
            indexed.complete(null);
          } catch (RuntimeException | Error e) {
            indexed.completeExceptionally(new StorageException("cannot index " + run, e));
            throw e;
          } finally {
            context.lock.run(() -> release(memory));
          }
        });
  }

  /** Runs with no lock held. */
  private void buildIndex(Run run, RunMemory memory) {
    HeaderTable headers = RunSorter.sort(memory.bytes, run.summary);
    ByteBuffer index = headers.encodeIndex();
    ByteBuffer locations = headers.encodeLocations();
    int directoryChecksum = IndexDirectory.computeChecksum(index, run.summary.blockCount());
    int indexOffset = run.summary.dataBytes();
    int locationsOffset = (indexOffset + index.limit() + Long.BYTES - 1) & -Long.BYTES;
    int byteCount = locationsOffset + locations.limit() - indexOffset;
    context.lock.run(
        () -> {
          ensureCapacity(pool.roundUp(byteCount));
          memory.bytes.extend(byteCount);
          memory.locationsOffset = locationsOffset;
          run.indexBytes = index.limit();
          run.directoryChecksum = directoryChecksum;
          if (!run.deleted) {
            setDirtyBytes(run, memory, memory.bytes.getAllocatedBytes());
          }
        });
    memory.bytes.write(indexOffset, index, 0, index.limit());
    memory.bytes.write(locationsOffset, locations, 0, locations.limit());
  }
}
