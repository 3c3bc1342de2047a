package io.faro.storage.write;

import static java.util.Objects.requireNonNull;

import io.faro.core.ShuffleKey;
import io.faro.core.runtime.Futures;
import io.faro.storage.StorageException;
import io.faro.storage.buffer.RunBuffer;
import io.faro.storage.buffer.RunCache;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Shuffle;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.disk.WriteKind;
import io.faro.storage.memory.RunMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when dirty runs are written: when they are full, old or requested, or when too much is
 * dirty. A run stays open until a disk takes it, so a busy disk gets larger runs.
 *
 * <p>Runs that would stay cached are written last, because that frees no memory. If the disks
 * cannot write everything, some of these are deleted unwritten. Call it with the store lock held.
 */
public final class Flusher {
  /** Dirty runs may displace unread cached runs up to this part of the buffer. */
  private static final int MIN_DIRTY_DIVISOR = 16;

  /** Beyond that, they leave this part of the buffer to bursts and other replicas' runs. */
  private static final int SLACK_DIVISOR = 4;

  /** Flushing ahead leaves dirty what takes this long to write, so that it writes no tiny runs. */
  private static final Duration FLUSH_AHEAD_RESIDUE = Duration.ofMillis(250);

  private final StoreContext context;
  private final RunBuffer buffer;
  private final DiskSet disks;
  private final BatchWriter writer;

  /** Every dirty run, in creation order. It is in one of the queues below, or being written. */
  private final Set<Run> dirtyRuns = new LinkedHashSet<>();

  private final Set<Run> waitingRuns = new LinkedHashSet<>();
  private final Set<Run> dueRuns = new LinkedHashSet<>();
  private final Set<Run> syncRuns = new LinkedHashSet<>();
  private final Set<Run> prioritySyncRuns = new LinkedHashSet<>();

  /** The waiting runs that are full or old, and become due when no other run is. */
  private final Set<Run> deferredRuns = new LinkedHashSet<>();

  private long writingBytes;
  private boolean flushingAhead;
  private boolean stopping;

  /** Set by a failure that no disk state explains, so that it is not retried in a tight loop. */
  private boolean pausedUntilTick;

  public Flusher(StoreContext context, RunBuffer buffer, DiskSet disks, BatchWriter writer) {
    this.context = context;
    this.buffer = buffer;
    this.disks = disks;
    this.writer = writer;
  }

  public void add(Run run, boolean sync) {
    dirtyRuns.add(run);
    (sync ? syncRuns : waitingRuns).add(run);
  }

  /** Writes a cached run again, whose segment is gone. */
  public void rewrite(Run run) {
    if (dirtyRuns.add(run)) {
      buffer.markDirty(run, requireNonNull(run.getMemory()));
      dueRuns.add(run);
    }
  }

  /** Sets whether a planned stop is in progress, which writes more batches at once. */
  void setStopping(boolean stopping) {
    this.stopping = stopping;
  }

  public boolean isFlushingAhead() {
    return flushingAhead;
  }

  /** Sets whether a restart is near, so that all spare bandwidth goes to dirty runs. */
  public void setFlushingAhead(boolean enabled) {
    if (enabled && !flushingAhead) {
      List.copyOf(waitingRuns).forEach(this::markComplete);
    }
    flushingAhead = enabled;
    dispatch();
  }

  /** Queues a run that gains nothing from further appends. */
  void markComplete(Run run) {
    if (!run.getCacheEntry().priority.isRetained()) {
      markDue(run);
    } else if (waitingRuns.contains(run)) {
      deferredRuns.add(run);
    }
  }

  private void markDue(Run run) {
    if (waitingRuns.remove(run)) {
      deferredRuns.remove(run);
      dueRuns.add(run);
    }
  }

  void prioritizeSync(Run run) {
    if (syncRuns.remove(run)) {
      prioritySyncRuns.add(run);
    }
  }

  /** Forgets a deleted run. Whoever waits for it has nothing left to wait for. */
  public void remove(Run run) {
    if (dirtyRuns.remove(run)) {
      waitingRuns.remove(run);
      deferredRuns.remove(run);
      dueRuns.remove(run);
      syncRuns.remove(run);
      prioritySyncRuns.remove(run);
      notifyWaiters(run, null);
    }
  }

  /** Flushes the dirty runs that match {@code filter}. */
  public CompletableFuture<Void> flush(Predicate<Run> filter) {
    List<Run> runs = dirtyRuns.stream().filter(filter).toList();
    runs.forEach(this::markDue);
    CompletableFuture<Void> flushed = getFlushFuture(runs);
    dispatch();
    return flushed;
  }

  /** Returns a future that completes when the dirty {@code runs} are on disk. */
  CompletableFuture<Void> getFlushFuture(List<Run> runs) {
    List<CompletableFuture<Void>> futures = new ArrayList<>(runs.size());
    for (Run run : runs) {
      RunMemory memory = requireNonNull(run.getMemory());
      if (memory.flushed == null) {
        memory.flushed = new CompletableFuture<>();
      }
      futures.add(memory.flushed);
    }
    return Futures.allOf(futures);
  }

  /** Starts a flush after a reservation was refused, unless one is in progress. */
  public void flushLargestRuns() {
    if (writingBytes == 0 && dueRuns.isEmpty()) {
      promoteLargest();
      dispatch();
    }
  }

  public void tick() {
    pausedUntilTick = false;
    long nowNanos = context.platform.getNanoTime();
    long maxAgeNanos = context.settings.maxDirtyAge().toNanos();
    waitingRuns.stream()
        .takeWhile(run -> nowNanos - requireNonNull(run.getMemory()).createdNanos >= maxAgeNanos)
        .toList()
        .forEach(this::markComplete);
    dispatch();
  }

  /** Starts as many batches as the disks can take. */
  void dispatch() {
    boolean started = !pausedUntilTick;
    while (started) {
      if (dueRuns.isEmpty() && buffer.getDirtyBytes() - writingBytes > getDirtyLimit()) {
        promoteLargest();
      } else if (dueRuns.isEmpty() && !deferredRuns.isEmpty()) {
        promoteFirst(deferredRuns.stream().sorted(RunCache.EVICTION_ORDER).toList());
      }
      started =
          startBatch(WriteKind.SYNC, prioritySyncRuns)
              || startBatch(WriteKind.SYNC, syncRuns)
              || startBatch(WriteKind.BACKGROUND, dueRuns);
    }
  }

  /** Fails every waiter. The runs stay dirty. */
  public void failWaiters(String reason) {
    StorageException failure = new StorageException(reason);
    dirtyRuns.forEach(run -> notifyWaiters(run, failure));
  }

  private long getDirtyLimit() {
    long bufferBytes = context.settings.bufferBytes();
    long unusedBytes =
        bufferBytes - bufferBytes / SLACK_DIVISOR - buffer.getCache().getRetainedBytes();
    long memoryLimit =
        Math.min(bufferBytes / 2, Math.max(bufferBytes / MIN_DIRTY_DIVISOR, unusedBytes));
    Duration duration = flushingAhead ? FLUSH_AHEAD_RESIDUE : context.settings.maxFlushDuration();
    return Math.min(memoryLimit, (long) (disks.getBytesPerSecond() * (duration.toMillis() / 1e3)));
  }

  /**
   * Selects among the runs that are evicted first. The largest of them free the most memory for
   * each write and make the largest extents.
   */
  private void promoteLargest() {
    List<Run> runs = waitingRuns.stream().sorted(RunCache.EVICTION_ORDER).toList();
    long candidateBytes =
        Math.max(getDirtyLimit(), context.settings.bufferBytes() / MIN_DIRTY_DIVISOR);
    promoteFirst(
        RunCache.takeBytes(runs, candidateBytes).stream()
            .sorted(Comparator.comparingLong(Flusher::getDirtyBytes).reversed())
            .toList());
  }

  private void promoteFirst(List<Run> runs) {
    RunCache.takeBytes(runs, (context.settings.runBytes() + 1) / 2).forEach(this::markDue);
  }

  private boolean startBatch(WriteKind kind, Set<Run> queue) {
    if (queue.isEmpty()) {
      return false;
    }
    Run first = queue.iterator().next();
    Disk disk = writer.chooseDisk(kind, BatchWriter.getMaxRecordBytes(first), stopping);
    if (disk == null) {
      if (!writer.canWrite(kind, first, stopping)) {
        StorageException failure =
            new StorageException("no disk can take the flush: " + disks.describe());
        queue.forEach(run -> notifyWaiters(run, failure));
      }
      return false;
    }
    ShuffleKey owner = getOwner(kind, first);
    List<Run> runs = new ArrayList<>();
    long remainingBytes = Math.max(1, writer.getBatchBytes(kind, disk, stopping));
    for (Iterator<Run> iterator = queue.iterator(); iterator.hasNext() && remainingBytes > 0; ) {
      Run run = iterator.next();
      long recordBytes = BatchWriter.getMaxRecordBytes(run);
      if (runs.isEmpty()
          || (recordBytes <= remainingBytes && Objects.equals(owner, getOwner(kind, run)))) {
        iterator.remove();
        runs.add(run);
        remainingBytes -= recordBytes;
      }
    }

    long byteCount = runs.stream().mapToLong(Flusher::getDirtyBytes).sum();
    writingBytes += byteCount;
    writer.start(
        kind,
        disk,
        owner,
        runs,
        () -> true,
        written -> {
          writingBytes -= byteCount;
          pausedUntilTick |= !written && disk.getWritableBytes(kind, false) > 0;
          finishBatch(runs, written, queue);
        });
    return true;
  }

  private void finishBatch(List<Run> runs, boolean written, Set<Run> queue) {
    for (Run run : runs) {
      if (run.isDeleted()) {
        continue;
      }
      if (written) {
        dirtyRuns.remove(run);
        notifyWaiters(run, null);
        buffer.markFlushed(run, requireNonNull(run.getMemory()));
      } else {
        queue.add(run);
      }
    }
    if (written) {
      context.reportSpaceFreed();
    }
    dispatch();
  }

  /** Group commits always share a segment, so that one sync serves every shuffle. */
  private @Nullable ShuffleKey getOwner(WriteKind kind, Run run) {
    Shuffle shuffle = run.getGroup().shuffle;
    return kind == WriteKind.BACKGROUND && shuffle.storedBytes >= context.settings.runBytes()
        ? shuffle.key
        : null;
  }

  private void notifyWaiters(Run run, @Nullable StorageException failure) {
    RunMemory memory = requireNonNull(run.getMemory());
    CompletableFuture<Void> flushed = memory.flushed;
    if (flushed != null) {
      memory.flushed = null;
      context.lock.defer(() -> StorageFutures.complete(flushed, failure));
    }
  }

  private static long getDirtyBytes(Run run) {
    return requireNonNull(run.getMemory()).dirtyBytes;
  }
}
