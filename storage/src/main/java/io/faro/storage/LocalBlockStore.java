package io.faro.storage;

import static java.util.Objects.requireNonNull;

import io.faro.core.FeatureLevel;
import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.TenantTable;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockIndex;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Futures;
import io.faro.core.runtime.Platform;
import io.faro.storage.buffer.RunBuffer;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Group;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.SegmentLengthCheck;
import io.faro.storage.catalog.SegmentTable;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.context.StoreLock;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.file.FileAccess;
import io.faro.storage.handoff.BufferHandoff;
import io.faro.storage.object.ObjectStore;
import io.faro.storage.read.ObjectReader;
import io.faro.storage.read.Reader;
import io.faro.storage.read.Scrubber;
import io.faro.storage.read.StandbyLoader;
import io.faro.storage.recovery.DiskChanges;
import io.faro.storage.recovery.Recovery;
import io.faro.storage.tier.ReferenceFile;
import io.faro.storage.tier.StoreObjectTier;
import io.faro.storage.write.Appender;
import io.faro.storage.write.AttemptSweeper;
import io.faro.storage.write.BatchWriter;
import io.faro.storage.write.Checkpointer;
import io.faro.storage.write.Compactor;
import io.faro.storage.write.Flusher;
import io.faro.storage.write.RunRewriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A block store in an off-heap buffer and in local data directories. */
public final class LocalBlockStore implements BlockStore {
  private final StoreContext context;
  private final StoreLock lock;
  private final RunBuffer buffer;
  private final DiskSet disks;
  private final Flusher flusher;
  private final Catalog catalog;
  private final Checkpointer checkpointer;
  private final Compactor compactor;
  private final Appender appender;
  private final Reader reader;
  private final AttemptSweeper sweeper;
  private final BufferHandoff handoff;
  private final Recovery recovery;
  private final DiskChanges diskChanges;
  private final StandbyLoader standbyLoader;
  private final Scrubber scrubber;
  private final @Nullable StoreObjectTier tier;
  private EventLoop.@Nullable Timer timer;
  private volatile @Nullable RecoveryResult recoveryResult;
  private final AtomicLong reservedBytes = new AtomicLong();
  private volatile long freeBytes;
  private volatile boolean closed;

  private LocalBlockStore(StoreContext context, FileAccess files, @Nullable ObjectStore objects) {
    this.context = context;
    lock = context.lock;
    buffer = new RunBuffer(context);
    SegmentTable segments = new SegmentTable(context);
    disks =
        new DiskSet(context, files, disk -> SegmentLengthCheck.checkDisk(context, segments, disk));
    BatchWriter writer = new BatchWriter(context, buffer, disks, segments);
    catalog = new Catalog(context, this::releaseRun);
    flusher = new Flusher(context, buffer, disks, writer, catalog::computeDirtyShares);
    checkpointer = new Checkpointer(context, catalog, disks, segments, flusher);
    compactor = new Compactor(context, disks, segments, writer, checkpointer);
    appender = new Appender(context, catalog, buffer, disks, flusher, checkpointer);
    ObjectReader objectReader = objects == null ? null : new ObjectReader(context, objects);
    reader = new Reader(context, catalog, buffer, disks, objectReader, this::mayLackObjects);
    sweeper =
        new AttemptSweeper(
            context,
            catalog,
            reader,
            new RunRewriter(context, catalog, buffer, reader, writer, checkpointer),
            () -> checkpointer.allowsAppends() && !flusher.isFlushingAhead());
    handoff = new BufferHandoff(context, catalog, buffer);
    recovery = new Recovery(context, catalog, disks, segments, checkpointer, handoff);
    diskChanges = new DiskChanges(context, catalog, disks, segments, flusher, checkpointer);
    standbyLoader = new StandbyLoader(context, catalog, buffer);
    scrubber = new Scrubber(context, catalog, disks, segments);
    tier =
        objects == null
            ? null
            : new StoreObjectTier(
                context,
                catalog,
                disks,
                segments,
                flusher,
                checkpointer,
                reader,
                buffer::getDirtyBytes,
                objects,
                requireNonNull(objectReader));
    lock.setPublisher(this::publishFreeBytes);
  }

  /**
   * Locks and recovers the data directories. Fails if none is usable, or if one is locked, belongs
   * to another server or has a newer format.
   *
   * @param allocator for read results and staging; the buffer itself does not come from it
   */
  public static CompletableFuture<BlockStore> open(
      StorageSettings settings,
      Platform platform,
      FileAccess files,
      ByteBufAllocator allocator,
      Listener listener) {
    return open(
        settings,
        platform,
        files,
        /* objects= */ null,
        allocator,
        listener,
        /* overlapping= */ false);
  }

  /**
   * As the other method, with the initial value of {@link #setOverlapping}. It also fails if the
   * directories reference objects that are not in {@code objects}, which the caller closes.
   */
  public static CompletableFuture<BlockStore> open(
      StorageSettings settings,
      Platform platform,
      FileAccess files,
      @Nullable ObjectStore objects,
      ByteBufAllocator allocator,
      Listener listener,
      boolean overlapping) {
    LocalBlockStore store =
        new LocalBlockStore(
            new StoreContext(settings, platform, allocator, listener), files, objects);
    store.setOverlapping(overlapping);
    store.handoff.open(files);
    return store
        .lock
        .call(store::start)
        .handle(
            (result, failure) -> {
              if (failure != null) {
                store.close();
                throw StorageFutures.toStorageException(failure);
              }
              store.recoveryResult = result;
              return store;
            });
  }

  @Override
  public RecoveryResult getRecoveryResult() {
    return requireNonNull(recoveryResult);
  }

  @Override
  public CompletableFuture<Void> assignIdentity(ServerIdentity identity) {
    return callAsync(() -> disks.assignIdentity(identity));
  }

  @Override
  public FeatureLevel getFeatureLevel() {
    return disks.getFeatureLevel();
  }

  @Override
  public CompletableFuture<Void> raiseFeatureLevel(FeatureLevel level) {
    return callAsync(() -> disks.raiseFeatureLevel(level));
  }

  @Override
  public List<GroupKey> listCachedGroups(long maxBytes) {
    return lock.call(() -> buffer.getCache().listNextReadRuns(maxBytes)).stream()
        .map(Run::getGroup)
        .distinct()
        .map(Group::getKey)
        .toList();
  }

  @Override
  public void setStandbyGroups(int peerId, List<GroupKey> groups) {
    lock.run(() -> standbyLoader.setGroups(peerId, groups));
  }

  @Override
  public void setFlushingAhead(boolean enabled) {
    lock.run(
        () -> {
          if (enabled) {
            compactor.postponeCompaction();
          }
          flusher.setFlushingAhead(enabled);
        });
  }

  @Override
  public long getAvailableBytes() {
    return Math.max(0, freeBytes - reservedBytes.get());
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  @Override
  public long getDiskBytesPerSecond() {
    return lock.call(disks::getBytesPerSecond);
  }

  @Override
  public TenantTable getTenants() {
    return context.tenants;
  }

  @Override
  public SpaceShares computeDirtyShares() {
    return lock.call(catalog::computeDirtyShares);
  }

  @Override
  public boolean hasSuspectedDisk() {
    return lock.call(disks::isAnySuspected);
  }

  @Override
  public boolean isFlushStalled() {
    return lock.call(disks::areAllWritableStalled);
  }

  @Override
  public boolean mayHideBlocks() {
    return lock.call(() -> disks.mayHideBlocks() || context.hasUnreportedReturn());
  }

  @Override
  public boolean mayHaveUnlistedBlocks() {
    return lock.call(disks::mayHaveUnknownRuns);
  }

  @Override
  public boolean tryReserve(long byteCount) {
    Limits.checkRange("byteCount", byteCount, 0, Long.MAX_VALUE);
    if (reservedBytes.addAndGet(byteCount) <= freeBytes) {
      return true;
    }
    reservedBytes.addAndGet(-byteCount);
    lock.run(flusher::flushLargestRuns);
    return false;
  }

  @Override
  public void release(long byteCount) {
    Limits.checkRange("byteCount", byteCount, 0, reservedBytes.get());
    reservedBytes.addAndGet(-byteCount);
  }

  @Override
  public AppendResult append(
      long applicationId, List<PayloadSlice> slices, ByteBuffer payload, boolean sync) {
    return appender.append(applicationId, slices, payload, sync);
  }

  @Override
  public CompletableFuture<LocateResult> locate(LocateQuery query, ReadControl control) {
    return closed ? failClosed() : reader.locate(query, control);
  }

  @Override
  public CompletableFuture<ByteBuf> fetch(
      ShuffleKey shuffle, BlockIndex entries, ReadControl control) {
    return closed ? failClosed() : reader.fetch(shuffle, entries, false, control);
  }

  @Override
  public CompletableFuture<Void> checkBlocks(ShuffleKey shuffle, BlockIndex entries) {
    return closed
        ? failClosed()
        : reader.fetch(shuffle, entries, true, ReadControl.DEFAULT).thenAccept(ByteBuf::release);
  }

  @Override
  public CompletableFuture<Void> checkFlushedBlocks(ShuffleKey shuffle, BlockIndex entries) {
    return closed ? failClosed() : reader.checkFlushedBlocks(shuffle, entries);
  }

  @Override
  public void scrubFirst(GroupKey group) {
    lock.run(() -> scrubber.checkFirst(group));
  }

  @Override
  public void deleteShuffle(ShuffleKey shuffle, long belowAttemptId) {
    lock.run(() -> catalog.deleteShuffle(shuffle, belowAttemptId));
    context.reportSpaceFreed();
  }

  @Override
  public void deleteAttempts(ShuffleKey shuffle, AttemptSet attempts) {
    lock.run(() -> catalog.deleteAttempts(shuffle, attempts));
  }

  @Override
  public void deleteApplication(long applicationId) {
    lock.run(() -> catalog.deleteApplication(applicationId));
    context.reportSpaceFreed();
  }

  @Override
  public List<StoredShuffle> listShuffles() {
    return lock.call(catalog::listShuffles);
  }

  @Override
  public void scanGroups(Consumer<List<StoredGroup>> pageConsumer) {
    catalog.scanGroups(pageConsumer);
  }

  @Override
  public RepairTable getRepairTable() {
    return catalog.getRepairTable();
  }

  @Override
  public @Nullable ObjectTier getObjectTier() {
    return tier;
  }

  @Override
  public CompletableFuture<Void> flush(ShuffleKey shuffle) {
    return callAsync(() -> flusher.flush(run -> run.getGroup().shuffle.key.equals(shuffle)));
  }

  @Override
  public CompletableFuture<Void> flushAll() {
    return callAsync(() -> flusher.flush(run -> true));
  }

  @Override
  public CompletableFuture<Void> stop(long incarnation) {
    return callAsync(
        () -> {
          if (tier != null) {
            tier.prepareStop();
          }
          return checkpointer.stop(incarnation);
        });
  }

  @Override
  public CompletableFuture<Void> handOverBuffer(long incarnation) {
    return handoff.handOver(incarnation);
  }

  @Override
  public void setOverlapping(boolean overlapping) {
    lock.run(() -> context.overlapping = overlapping);
  }

  @Override
  public CompletableFuture<Void> getCacheVerifiedFuture() {
    return handoff.getVerifiedFuture();
  }

  @Override
  public CompletableFuture<Void> resume() {
    return callAsync(checkpointer::resume);
  }

  @Override
  public CompletableFuture<Void> verifyDisks() {
    return callAsync(
        () -> {
          List<Disk> writable = disks.getDisks().stream().filter(Disk::isWritable).toList();
          if (writable.isEmpty()) {
            throw new StorageException("no disk is writable: " + disks.describe());
          }
          return Futures.allOf(writable.stream().map(Disk::probe).toList());
        });
  }

  @Override
  public List<DiskStatus> listDisks() {
    return lock.call(
        () -> disks.listStatuses(buffer.getDirtyBytes(), tier != null && tier.expectsFreeSpace()));
  }

  @Override
  public List<DiskMount> listMounts() {
    return lock.call(disks::listMounts);
  }

  @Override
  public void checkMounted(Path directory) throws IOException {
    lock.call(() -> Optional.ofNullable(disks.find(directory)).filter(disk -> disk.attached))
        .orElseThrow(() -> new IOException("data directory " + directory + " is not in use"))
        .checkMounted();
  }

  @Override
  public CompletableFuture<Void> drainDisk(Path directory) {
    return changeDisks(() -> diskChanges.drainDisk(directory.toAbsolutePath().normalize()));
  }

  @Override
  public CompletableFuture<Void> discardDisk(Path directory) {
    return changeDisks(() -> diskChanges.discardDisk(directory.toAbsolutePath().normalize()));
  }

  @Override
  public CompletableFuture<Void> addDisk(Path directory) {
    if (!directory.isAbsolute()) {
      throw new IllegalArgumentException("directory " + directory + " is not an absolute path");
    }
    return changeDisks(() -> diskChanges.addDisk(directory.normalize()));
  }

  @Override
  public StorageStatistics getStatistics() {
    return lock.call(
        () ->
            new StorageStatistics(
                context.settings.bufferBytes(),
                buffer.getPool().getUsedBytes(),
                buffer.getCache().getRetainedBytes(),
                standbyLoader.isLoading(),
                buffer.getDirtyBytes(),
                reservedBytes.get(),
                getAvailableBytes(),
                catalog.getStoredBytes(),
                catalog.getGroupCount(),
                disks.getBytesPerSecond(),
                context.appendedBlockCount.sum(),
                context.flushedBytes.sum(),
                context.relocatedBytes.sum(),
                context.memoryReadBytes.sum(),
                context.diskReadBytes.sum(),
                context.restoredBytes.sum(),
                handoff.getUnverifiedRunCount(),
                context.dataLossCount.sum(),
                scrubber.getScrubbedBytes(),
                scrubber.getOldestUncheckedAge(),
                tier == null ? ObjectTierStatistics.NONE : tier.getStatistics()));
  }

  @Override
  public void close() {
    lock.run(
        () -> {
          closed = true;
          if (timer != null) {
            timer.cancel();
          }
          checkpointer.close();
          disks.getDisks().forEach(Disk::close);
          flusher.failWaiters("the store is closed");
        });
    handoff.close();
  }

  private CompletableFuture<RecoveryResult> start() {
    timer =
        context
            .platform
            .newEventLoop("storage")
            .scheduleRepeating(context.settings.maintenanceInterval(), () -> lock.run(this::tick));
    return recovery
        .recoverAll()
        .thenCompose(result -> lock.call(this::restoreReferences).thenApply(ignored -> result));
  }

  private CompletableFuture<Void> restoreReferences() {
    return ReferenceFile.load(disks, tier == null ? "" : tier.getUri())
        .thenAccept(
            contents -> {
              if (tier != null) {
                lock.run(() -> tier.restore(contents));
              }
            });
  }

  private boolean mayLackObjects(long removalVersion) {
    return tier != null && tier.mayLackObjects(removalVersion);
  }

  private void publishFreeBytes() {
    long limit = Math.min(context.settings.bufferBytes(), disks.getBlockCapacityBytes());
    long byteCount = checkpointer.allowsAppends() ? Math.max(0, limit - buffer.getDirtyBytes()) : 0;
    if (byteCount != freeBytes) {
      freeBytes = byteCount;
    }
  }

  private void tick() {
    if (closed) {
      return;
    }
    disks.getDisks().forEach(Disk::tick);
    if (recoveryResult != null && !context.overlapping) {
      diskChanges.tick();
      buffer.getCache().expirePriorities();
      standbyLoader.tick();
      flusher.tick();
      boolean full = disks.isFull(buffer.getDirtyBytes());
      sweeper.tick(full);
      if (tier != null) {
        tier.tick();
      }
      compactor.tick(full, tier != null && tier.isEmptyingSegments());
      checkpointer.tick();
      scrubber.tick(/* paused= */ checkpointer.isStopped() || flusher.isFlushingAhead());
    }
  }

  private void releaseRun(Run run) {
    flusher.remove(run);
    buffer.evict(run);
    if (tier != null && run.getObjectKey() != null) {
      tier.deleteObject(run);
    }
  }

  private CompletableFuture<Void> changeDisks(Supplier<CompletableFuture<Void>> change) {
    return callAsync(
        () -> {
          if (context.overlapping) {
            throw new StorageException("the server is restarting; repeat the command");
          }
          return change.get();
        });
  }

  /** Starts {@code action} under the lock. Callbacks on the result never run under it. */
  private CompletableFuture<Void> callAsync(Supplier<CompletableFuture<Void>> action) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    try {
      lock.call(() -> closed ? LocalBlockStore.<Void>failClosed() : action.get())
          .whenComplete(
              (ignored, failure) -> lock.defer(() -> StorageFutures.complete(result, failure)));
    } catch (StorageException e) {
      result.completeExceptionally(e);
    }
    return result;
  }

  private static <T> CompletableFuture<T> failClosed() {
    return CompletableFuture.failedFuture(new StorageException("the store is closed"));
  }
}
