package io.faro.storage.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.faro.core.Limits;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockIndex;
import io.faro.storage.ReadControl;
import io.faro.storage.StorageException;
import io.faro.storage.buffer.RunBuffer;
import io.faro.storage.catalog.CachePriority;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Shuffle;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.WriteKind;
import io.faro.storage.disk.WriteLane;
import io.faro.storage.disk.WritePriority;
import io.faro.storage.format.RunSummary;
import io.faro.storage.memory.RunMemory;
import io.faro.storage.read.Reader;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes runs again without the blocks of deleted attempts. A copy is built in the buffer, outside
 * the catalog, and replaces its original only when it is synced. A failure thus changes nothing.
 */
public final class RunRewriter {
  private final StoreContext context;
  private final Catalog catalog;
  private final RunBuffer buffer;
  private final Reader reader;
  private final BatchWriter writer;
  private final Checkpointer checkpointer;

  /** Guarded by the store lock. */
  private static final class Rewrite {
    final Run original;
    @Nullable Run copy;

    Rewrite(Run original) {
      this.original = original;
    }

    Run getCopy() {
      return requireNonNull(copy);
    }
  }

  private record PendingWrite(
      Shuffle shuffle, List<Rewrite> rewrites, CompletableFuture<Void> finished) {}

  /** Copies that wait for a disk, which writes one relocation at a time. */
  private @Nullable PendingWrite pendingWrite;

  public RunRewriter(
      StoreContext context,
      Catalog catalog,
      RunBuffer buffer,
      Reader reader,
      BatchWriter writer,
      Checkpointer checkpointer) {
    this.context = context;
    this.catalog = catalog;
    this.buffer = buffer;
    this.reader = reader;
    this.writer = writer;
    this.checkpointer = checkpointer;
  }

  /** Rewrites what it can of {@code runs}, which are of one shuffle. Call it with no lock held. */
  CompletableFuture<Void> rewriteRuns(List<Run> runs, EntryPages pages) {
    Shuffle shuffle = runs.get(0).getGroup().shuffle;
    AttemptSet deleted = context.lock.call(shuffle::getAllDeletedAttempts);
    List<Rewrite> built = new ArrayList<>();
    CompletableFuture<Void> previous = completedFuture(null);
    for (Run run : runs) {
      Rewrite rewrite = new Rewrite(run);
      previous =
          previous
              .thenComposeAsync(
                  ignored -> {
                    context.lock.run(() -> checkCapacity(run));
                    return pages.visitEntries(
                        run, page -> copyBlocks(rewrite, page, 0, deleted, pages));
                  },
                  pages.executor())
              .handle(
                  (ignored, failure) -> {
                    if (failure == null && rewrite.copy != null) {
                      built.add(rewrite);
                    } else if (rewrite.copy != null) {
                      context.lock.run(() -> buffer.evict(rewrite.getCopy()));
                    }
                    return null;
                  });
    }
    PendingWrite write = new PendingWrite(shuffle, built, new CompletableFuture<>());
    previous.thenRun(
        () ->
            context.lock.run(
                () -> {
                  pendingWrite = write;
                  startPendingWrite();
                }));
    return write.finished;
  }

  /** A copy leaves a full buffer to pushes, and is not built without room on a disk. */
  private void checkCapacity(Run run) {
    long byteCount = BatchWriter.getMaxRecordBytes(run) - run.getObsoleteBytes();
    if (buffer.getDirtyBytes() > context.settings.bufferBytes() / 4 * 3
        || !hasDiskSpace(byteCount)) {
      throw new StorageException("no space for " + byteCount + " bytes of a copy of " + run);
    }
  }

  /** A copy frees nothing by itself, so like a flush it leaves the compactor its reserve. */
  private boolean hasDiskSpace(long byteCount) {
    return writer.canWrite(WriteKind.BACKGROUND, byteCount, /* stopping= */ false);
  }

  /** Appends the live blocks of {@code page} from entry {@code start} on, one fetch at a time. */
  private CompletableFuture<Void> copyBlocks(
      Rewrite rewrite, BlockIndex page, int start, AttemptSet deleted, EntryPages pages) {
    BlockIndex entries = new BlockIndex();
    int end = start;
    for (int byteCount = 0; end < page.size(); end++) {
      if (!deleted.contains(page.getAttemptId(end))) {
        byteCount += page.getBlockLength(end);
        if (byteCount > Limits.MAX_FETCH_BYTES) {
          break;
        }
        entries.add(page, end);
      }
    }
    if (entries.size() == 0) {
      return completedFuture(null);
    }
    int nextStart = end;
    return reader
        .fetch(rewrite.original.getGroup().shuffle.key, entries, true, ReadControl.DEFAULT)
        .thenComposeAsync(
            blocks -> {
              try {
                appendBlocks(rewrite, entries, blocks);
              } finally {
                blocks.release();
              }
              return copyBlocks(rewrite, page, nextStart, deleted, pages);
            },
            pages.executor());
  }

  private void appendBlocks(Rewrite rewrite, BlockIndex entries, ByteBuf blocks) {
    RunSummary summary = RunSummary.summarizeSorted(entries);
    int byteCount = summary.dataBytes();
    if (blocks.readableBytes() != byteCount) {
      throw new StorageException("cannot read every block of " + rewrite.original);
    }
    ByteBuffer source = blocks.nioBuffer().slice();
    buffer.getPool().preallocate(byteCount);
    int offset = context.lock.call(() -> extendCopy(rewrite, summary));
    RunMemory memory = requireNonNull(rewrite.getCopy().getMemory());
    memory.bytes.write(offset, source, 0, byteCount);
    context.lock.run(() -> buffer.finishCopy(rewrite.getCopy(), memory));
  }

  private int extendCopy(Rewrite rewrite, RunSummary addition) {
    if (!checkpointer.allowsAppends()) {
      throw new StorageException("the store is stopped");
    }
    buffer.prepareAppend(buffer.getPool().roundUp(addition.dataBytes()));
    if (rewrite.copy == null) {
      rewrite.copy = rewrite.original.newCopy(catalog.allocateRunId(), addition);
      buffer.open(rewrite.copy);
    } else {
      rewrite.copy.addBlocks(addition);
    }
    return buffer.extend(rewrite.copy, addition.dataBytes());
  }

  /** Call it with the store lock held. */
  void startPendingWrite() {
    PendingWrite write = pendingWrite;
    if (write == null) {
      return;
    }
    List<Run> copies = write.rewrites.stream().map(Rewrite::getCopy).toList();
    long byteCount = copies.stream().mapToLong(BatchWriter::getMaxRecordBytes).sum();
    if (copies.isEmpty() || !checkpointer.allowsAppends() || !hasDiskSpace(byteCount)) {
      pendingWrite = null;
      finishWrite(write, /* written= */ false);
      return;
    }
    Disk disk = writer.chooseDisk(WriteLane.RELOCATION, byteCount, /* stopping= */ false);
    if (disk != null) {
      pendingWrite = null;
      writer.start(
          WriteLane.RELOCATION,
          () -> WritePriority.MAINTENANCE,
          disk,
          // In a shared segment, the copies would keep the dead runs of others.
          write.shuffle.key,
          copies,
          () -> !checkpointer.claimsStop(),
          written -> finishWrite(write, written));
    }
  }

  private void finishWrite(PendingWrite write, boolean written) {
    List<Run> originals = new ArrayList<>();
    List<Run> copies = new ArrayList<>();
    for (Rewrite rewrite : write.rewrites) {
      Run original = rewrite.original;
      Run copy = rewrite.getCopy();
      if (written && !original.isDeleted()) {
        originals.add(original);
        copies.add(copy);
        inheritCacheEntry(original, copy);
      } else {
        if (written) {
          requireNonNull(copy.getSegment()).remove(copy);
        }
        buffer.evict(copy);
      }
    }
    catalog.replaceRuns(originals, copies);
    context.reportSpaceFreed();
    context.lock.defer(() -> write.finished.complete(null));
  }

  private void inheritCacheEntry(Run original, Run copy) {
    CachePriority priority = original.getCacheEntry().priority;
    if (original.getMemory() == null) {
      buffer.evict(copy);
    } else {
      copy.getCacheEntry().readBytes = original.getCacheEntry().readBytes;
      buffer.getCache().setPriority(copy, priority);
      buffer.markFlushed(copy, requireNonNull(copy.getMemory()));
    }
  }
}
