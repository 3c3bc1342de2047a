package io.faro.storage.handoff;

import static java.util.Objects.requireNonNull;

import io.faro.storage.buffer.RunBuffer;
import io.faro.storage.catalog.CachePriority;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Shuffle;
import io.faro.storage.context.StoreContext;
import io.faro.storage.file.FileAccess;
import io.faro.storage.file.SharedMemory;
import io.faro.storage.format.BufferManifest;
import io.faro.storage.format.BufferManifest.CachedRun;
import io.faro.storage.format.CorruptDataException;
import io.faro.storage.format.FileNames;
import io.faro.storage.format.UnsupportedFormatException;
import io.faro.storage.memory.PagePool;
import io.faro.storage.memory.PagedBytes;
import io.faro.storage.memory.RunMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cache across a planned restart. Only flushed runs are handed over, and only to a
 * process that recovers the same planned stop from its checkpoint. That process verifies each run
 * in the background, and reads it from disk until then. So every failure here costs only cache
 * misses. See journal/buffer-handoff.md. Thread-safe.
 */
public final class BufferHandoff {
  private static final Logger LOG = LoggerFactory.getLogger(BufferHandoff.class);

  /** A verifier checks this much in about half a second. A store has 2 to 16. */
  private static final long BUFFER_BYTES_PER_VERIFIER = 4L << 30;

  private record InheritedRun(Run run, boolean retained, PagedBytes pages) {}

  private final StoreContext context;
  private final Catalog catalog;
  private final RunBuffer buffer;
  private final PagePool pool;

  /** One thread, so that the operations on the shared memory happen in order. */
  private final Executor executor;

  /** The most valuable first. Guarded by the store lock, as are the next fields. */
  private final Deque<InheritedRun> unverifiedRuns = new ArrayDeque<>();

  private final CompletableFuture<Void> verified = new CompletableFuture<>();
  private int activeVerifierCount;
  private int corruptRunCount;
  private volatile @Nullable SharedMemory memory;

  public BufferHandoff(StoreContext context, Catalog catalog, RunBuffer buffer) {
    this.context = context;
    this.catalog = catalog;
    this.buffer = buffer;
    this.pool = buffer.getPool();
    this.executor = context.platform.newBlockingExecutor("buffer-handoff", 1);
    buffer.setReclaimer(this::dropUnverifiedRun);
  }

  /** Opens the shared memory, while the disks are being recovered. */
  public void open(FileAccess files) {
    executor.execute(
        () -> {
          try {
            memory =
                files.openSharedMemory(
                    context.settings.directories(), context.settings.bufferBytes());
          } catch (IOException e) {
            LOG.warn("The cache will not survive a restart: {}", e.toString());
          }
        });
  }

  /**
   * Gives the buffer its memory, and starts to verify the runs that {@code incarnation} handed
   * over. Call it before the first append and the first checkpoint. The result is whether there are
   * any.
   *
   * @param incarnation the planned stop that the catalog was recovered from, or 0
   */
  public CompletableFuture<Boolean> restore(long incarnation) {
    return CompletableFuture.supplyAsync(
        () -> {
          SharedMemory shared = memory;
          boolean restored = shared != null && incarnation != 0 && tryClaim(shared, incarnation);
          if (shared != null) {
            pool.setSharedMemory(shared);
            executor.execute(() -> deleteStaleFiles(shared));
          }
          if (!restored) {
            verified.complete(null);
          }
          return restored;
        },
        executor);
  }

  /** Leaves the cached runs to the next process. Call it after the stop of {@code incarnation}. */
  public CompletableFuture<Void> handOver(long incarnation) {
    return CompletableFuture.runAsync(
        () -> {
          SharedMemory shared = memory;
          int slabCount = pool.getSharedSlabCount();
          List<CachedRun> runs = new ArrayList<>();
          List<Path> directories = new ArrayList<>();
          context.lock.run(() -> listCachedRuns(slabCount, runs, directories));
          if (shared == null || runs.isEmpty()) {
            return;
          }
          BufferManifest manifest =
              new BufferManifest(
                  context.settings.bufferBytes(),
                  context.settings.pageBytes(),
                  pool.getSlabBytes(),
                  slabCount,
                  runs);
          try {
            shared.handOver(
                incarnation, manifest.encode(), directories.get(0).resolve(FileNames.CHECKPOINT));
            if (context.lock.call(() -> context.overlapping)) {
              shared.unlock();
            }
            LOG.info("Handed {} cached runs over to the next process", runs.size());
          } catch (IOException e) {
            LOG.warn("Cannot hand the cache over: {}", e.toString());
          }
        },
        executor);
  }

  public CompletableFuture<Void> getVerifiedFuture() {
    return verified;
  }

  /** Call it with the store lock held. */
  public int getUnverifiedRunCount() {
    return unverifiedRuns.size() + activeVerifierCount;
  }

  /** Ends the verification, and deletes the shared memory unless it was handed over. */
  public void close() {
    context.lock.run(unverifiedRuns::clear);
    SharedMemory shared = memory;
    if (shared != null) {
      shared.release();
    }
  }

  private void listCachedRuns(int slabCount, List<CachedRun> runs, List<Path> directories) {
    List<InheritedRun> candidates = new ArrayList<>();
    for (Run run : buffer.getCache().listRuns()) {
      boolean retained = run.getCacheEntry().priority.isRetained();
      candidates.add(new InheritedRun(run, retained, requireNonNull(run.getMemory()).bytes));
    }
    candidates.addAll(unverifiedRuns);
    for (InheritedRun candidate : candidates) {
      Run run = candidate.run;
      int[] pages = candidate.pages.listPages();
      if (run.getSegment() != null && pool.areInFirstSlabs(pages, slabCount)) {
        runs.add(new CachedRun(run.getGroup().shuffle.key, run.getId(), candidate.retained, pages));
        directories.add(run.getSegment().getDisk().directory);
      }
    }
  }

  private boolean tryClaim(SharedMemory shared, long incarnation) {
    try {
      ByteBuffer encoded = shared.readManifest(incarnation);
      if (encoded == null) {
        return false;
      }
      BufferManifest manifest = BufferManifest.decode(encoded);
      if (manifest.bufferBytes() != context.settings.bufferBytes()
          || manifest.pageBytes() != context.settings.pageBytes()
          || manifest.slabBytes() != pool.getSlabBytes()) {
        throw new IOException("its buffer-size or page layout differs");
      }
      List<PagedBytes> pages =
          pool.inherit(
              shared.claim(incarnation, manifest.slabCount(), manifest.slabBytes()),
              manifest.runs().stream().map(CachedRun::pages).toList());
      context.lock.run(() -> startVerification(manifest.runs(), pages));
      return true;
    } catch (IOException | UnsupportedFormatException e) {
      LOG.warn("Ignoring the previous process's buffer: {}", e.getMessage());
      return false;
    }
  }

  private void startVerification(List<CachedRun> runs, List<PagedBytes> pages) {
    for (int index = 0; index < runs.size(); index++) {
      CachedRun cached = runs.get(index);
      Shuffle shuffle = catalog.findShuffle(cached.shuffle());
      Run run = shuffle == null ? null : shuffle.findRun(cached.runId());
      if (run == null) {
        pages.get(index).free();
      } else {
        unverifiedRuns.add(new InheritedRun(run, cached.retained(), pages.get(index)));
      }
    }
    long startNanos = context.platform.getNanoTime();
    int threadCount =
        (int) Math.max(2, Math.min(16, context.settings.bufferBytes() / BUFFER_BYTES_PER_VERIFIER));
    Executor verifiers = context.platform.newBlockingExecutor("buffer-verify", threadCount);
    for (; activeVerifierCount < threadCount; activeVerifierCount++) {
      verifiers.execute(() -> verifyNextRun(verifiers, new RunVerifier(), startNanos));
    }
  }

  private void verifyNextRun(Executor verifiers, RunVerifier verifier, long startNanos) {
    InheritedRun inherited = context.lock.call(() -> takeNextRun(startNanos)).orElse(null);
    if (inherited == null) {
      return;
    }
    try {
      verifier.verify(inherited.run, inherited.pages);
      context.lock.run(() -> addToCache(inherited));
    } catch (CorruptDataException e) {
      LOG.debug("Dropping the inherited copy of {}: {}", inherited.run, e.getMessage());
      inherited.pages.free();
      context.lock.run(() -> corruptRunCount++);
    }
    verifiers.execute(() -> verifyNextRun(verifiers, verifier, startNanos));
  }

  /** Returns nothing when the calling verifier has finished. */
  private Optional<InheritedRun> takeNextRun(long startNanos) {
    if (unverifiedRuns.isEmpty() && --activeVerifierCount == 0) {
      LOG.info(
          "Restored {} cached bytes in {} ms, and dropped {} corrupt runs",
          context.restoredBytes.sum(),
          (context.platform.getNanoTime() - startNanos) / 1_000_000,
          corruptRunCount);
      context.lock.defer(() -> verified.complete(null));
    }
    return Optional.ofNullable(unverifiedRuns.poll());
  }

  private void addToCache(InheritedRun inherited) {
    Run run = inherited.run;
    if (run.isDeleted() || run.getMemory() != null) {
      inherited.pages.free();
      return;
    }
    RunMemory runMemory = new RunMemory(inherited.pages, context.platform.getNanoTime());
    runMemory.locationsOffset = RunVerifier.getLocationsOffset(run);
    buffer.addCached(run, runMemory);
    buffer
        .getCache()
        .setPriority(run, inherited.retained ? CachePriority.PRIMARY : CachePriority.SECONDARY);
    context.restoredBytes.add(run.getSummary().dataBytes());
  }

  /** Frees the pages of the least valuable unverified run, and returns whether there was one. */
  private boolean dropUnverifiedRun() {
    InheritedRun last = unverifiedRuns.pollLast();
    if (last != null) {
      last.pages.free();
    }
    return last != null;
  }

  private static void deleteStaleFiles(SharedMemory shared) {
    try {
      shared.deleteStaleFiles();
    } catch (IOException e) {
      LOG.warn("Cannot delete unused buffer files: {}", e.toString());
    }
  }
}
