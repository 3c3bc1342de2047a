package io.faro.storage.buffer;

import static java.util.Objects.requireNonNull;

import io.faro.storage.StorageException;
import io.faro.storage.catalog.Run;
import io.faro.storage.context.StoreContext;
import io.faro.storage.format.IndexDirectory;
import io.faro.storage.memory.HeaderTable;
import io.faro.storage.memory.PagePool;
import io.faro.storage.memory.PagedBytes;
import io.faro.storage.memory.RunMemory;
import io.faro.storage.memory.RunSorter;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The off-heap buffer: dirty runs, and flushed runs as a cache in the remaining pages. Call it with
 * the store lock held, unless noted.
 */
public final class RunBuffer {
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
  private final RunCache cache;
  private BooleanSupplier reclaimer = () -> false;
  private long dirtyBytes;

  public RunBuffer(StoreContext context) {
    this.context = context;
    this.capacityBytes = context.settings.bufferBytes();
    this.pool = new PagePool(capacityBytes, context.settings.pageBytes());
    this.indexers = context.platform.newBlockingExecutor("indexer", INDEXER_THREADS);
    this.cache = new RunCache(context);
  }

  /** Needs no lock. */
  public PagePool getPool() {
    return pool;
  }

  public RunCache getCache() {
    return cache;
  }

  /**
   * Sets what frees pages that belong to no run, before any eviction. It returns whether it did.
   */
  public void setReclaimer(BooleanSupplier reclaimer) {
    this.reclaimer = reclaimer;
  }

  public long getDirtyBytes() {
    return dirtyBytes;
  }

  /** Frees {@code byteCount} bytes of pages for an append, so that {@link #extend} cannot fail. */
  public void prepareAppend(long byteCount) {
    if (dirtyBytes + byteCount > capacityBytes + MAX_EXCESS_BYTES) {
      throw new StorageException(
          "the push needs " + byteCount + " bytes of pages, and " + dirtyBytes + " are dirty");
    }
    ensureCapacity(byteCount);
  }

  public void open(Run run) {
    run.setMemory(new RunMemory(new PagedBytes(pool), context.platform.getNanoTime()));
  }

  /** Returns the offset of new space in an open run. Fill it, then call {@link #finishCopy}. */
  public int extend(Run run, int byteCount) {
    RunMemory memory = requireNonNull(run.getMemory());
    int offset = memory.bytes.extend(byteCount);
    memory.referenceCount++;
    memory.pendingCopyCount++;
    long indexBytes = (long) ESTIMATED_INDEX_BYTES * run.getSummary().blockCount();
    setDirtyBytes(run, memory, memory.bytes.getAllocatedBytes() + indexBytes);
    return offset;
  }

  public void finishCopy(Run run, RunMemory memory) {
    if (--memory.pendingCopyCount == 0 && memory.indexed != null) {
      startIndexing(run, memory);
    }
    release(memory);
  }

  /**
   * Ends appends to a buffered run. The result completes, with no lock held, when it is indexed.
   */
  public CompletableFuture<Void> seal(Run run, RunMemory memory) {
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
  public void sealInSequence(Iterator<Run> runs) {
    while (runs.hasNext()) {
      Run run = runs.next();
      if (run.isOpen()) {
        seal(run, requireNonNull(run.getMemory()))
            .thenRun(() -> context.lock.run(() -> sealInSequence(runs)));
        return;
      }
    }
  }

  /** Turns a dirty run into a cached one. */
  public void markFlushed(Run run, RunMemory memory) {
    setDirtyBytes(run, memory, 0);
    cache.add(run);
  }

  /** Turns a cached run into a dirty one. */
  public void markDirty(Run run, RunMemory memory) {
    cache.remove(run);
    setDirtyBytes(run, memory, memory.bytes.getAllocatedBytes());
  }

  /** Returns whether {@code byteCount} more bytes fit without an eviction. */
  public boolean hasFreeBytes(long byteCount) {
    return pool.getUsedBytes() + byteCount <= capacityBytes;
  }

  /** Caches a stored run, whose blocks, index and locations are in {@code memory}. */
  public void addCached(Run run, RunMemory memory) {
    memory.indexed = CompletableFuture.completedFuture(null);
    run.setMemory(memory);
    cache.add(run);
  }

  /** Removes a run from the buffer. Its pages are freed once nothing uses them. */
  public void evict(Run run) {
    cache.recordEviction(run);
    RunMemory memory = run.getMemory();
    if (memory != null) {
      run.setMemory(null);
      setDirtyBytes(run, memory, 0);
      release(memory);
    }
  }

  public void release(RunMemory memory) {
    if (--memory.referenceCount == 0) {
      memory.bytes.free();
    }
  }

  /** Evicts flushed runs until {@code byteCount} more bytes fit, or none is left. */
  public void ensureCapacity(long byteCount) {
    while (!hasFreeBytes(byteCount)) {
      if (reclaimer.getAsBoolean()) {
        continue;
      }
      Run victim = cache.findVictim();
      if (victim == null) {
        break;
      }
      evict(victim);
    }
    pool.ensureFree(byteCount);
  }

  private void setDirtyBytes(Run run, RunMemory memory, long byteCount) {
    long difference = byteCount - memory.dirtyBytes;
    memory.dirtyBytes = byteCount;
    dirtyBytes += difference;
    run.getGroup().shuffle.application.dirtyBytes += difference;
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
    HeaderTable headers = RunSorter.sort(memory.bytes, run.getSummary());
    ByteBuffer index = headers.encodeIndex();
    ByteBuffer locations = headers.encodeLocations();
    int directoryChecksum = IndexDirectory.computeChecksum(index, run.getSummary().blockCount());
    int indexOffset = run.getSummary().dataBytes();
    int locationsOffset = (indexOffset + index.limit() + Long.BYTES - 1) & -Long.BYTES;
    int byteCount = locationsOffset + locations.limit() - indexOffset;
    context.lock.run(
        () -> {
          ensureCapacity(pool.roundUp(byteCount));
          memory.bytes.extend(byteCount);
          memory.locationsOffset = locationsOffset;
          run.setIndex(index.limit(), directoryChecksum);
          if (!run.isDeleted()) {
            setDirtyBytes(run, memory, memory.bytes.getAllocatedBytes());
          }
        });
    memory.bytes.write(indexOffset, index, 0, index.limit());
    memory.bytes.write(locationsOffset, locations, 0, locations.limit());
  }
}
