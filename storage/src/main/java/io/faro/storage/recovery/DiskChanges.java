package io.faro.storage.recovery;

import io.faro.storage.StorageException;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Segment;
import io.faro.storage.catalog.SegmentLengthCheck;
import io.faro.storage.catalog.SegmentTable;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.disk.Inspection;
import io.faro.storage.format.IdentityFile.DrainState;
import io.faro.storage.write.Checkpointer;
import io.faro.storage.write.Flusher;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Attaches and detaches the disks of a running store, and scans the segments that recovery could
 * not. Call it with the store lock held.
 */
public final class DiskChanges {
  private final StoreContext context;
  private final Catalog catalog;
  private final DiskSet disks;
  private final SegmentTable segments;
  private final Flusher flusher;
  private final Checkpointer checkpointer;
  private final Set<Disk> rescanningDisks = new HashSet<>();
  private final Set<Disk> recheckingDisks = new HashSet<>();
  private boolean adding;
  private long tickCount;

  public DiskChanges(
      StoreContext context,
      Catalog catalog,
      DiskSet disks,
      SegmentTable segments,
      Flusher flusher,
      Checkpointer checkpointer) {
    this.context = context;
    this.catalog = catalog;
    this.disks = disks;
    this.segments = segments;
    this.flusher = flusher;
    this.checkpointer = checkpointer;
  }

  public void tick() {
    List<Disk> drained = disks.advanceDrains();
    if (!adding) {
      drained.forEach(this::detachDisk);
    }
    disks.getDisks().forEach(this::recheckTruncatedSegments);
    if (++tickCount % Disk.TICKS_PER_PROBE == 0) {
      for (Disk disk : disks.getDisks()) {
        if (disk.unscannedSegmentCount > 0 && !disk.isOffline() && rescanningDisks.add(disk)) {
          rescanSegments(disk);
        }
      }
    }
  }

  public CompletableFuture<Void> addDisk(Path directory) {
    checkNotAdding();
    adding = true;
    Disk known = disks.find(directory);
    CompletableFuture<Void> added;
    if (known == null) {
      added = attachDisk(disks.create(directory), /* listed= */ false);
    } else if (known.isHung()) {
      // Its threads may never return.
      added = attachDisk(detachDisk(known), /* listed= */ true);
    } else {
      added = known.attached ? reuseOrReplaceDisk(known) : attachDisk(known, /* listed= */ true);
    }
    return added.whenComplete((ignored, failure) -> context.lock.run(() -> adding = false));
  }

  public CompletableFuture<Void> drainDisk(Path directory) {
    if (disks.get(directory).attached && checkpointer.isStopped()) {
      throw new StorageException(
          "cannot drain %s now: a server moves no data under a maintenance lock or in a planned stop; repeat the command after the release or the restart"
              .formatted(directory));
    }
    return disks.drain(directory);
  }

  public CompletableFuture<Void> discardDisk(Path directory) {
    checkNotAdding();
    Disk disk = disks.get(directory);
    boolean works = !disk.isFailed() && !disk.isHung() && disk.damagedRunCount == 0;
    if (disk.attached && works && !disk.isDraining()) {
      throw new StorageException(
          "data directory %s works, so its blocks can be moved; drain it without --force"
              .formatted(directory));
    }
    if (disk.drainState.mayHaveBlocks()) {
      disk.drainState = DrainState.DISCARDED;
    }
    detachDisk(disk);
    return disks.getDisks().stream().anyMatch(other -> other.attached)
        ? disks.writeIdentities()
        : CompletableFuture.completedFuture(null);
  }

  private void checkNotAdding() {
    if (adding) {
      throw new StorageException("another disk is being added");
    }
  }

  private CompletableFuture<Void> reuseOrReplaceDisk(Disk disk) {
    return (disk.isFailed() ? disk.tryRevive() : disk.io.submitMaintenanceTask(disk::checkMounted))
        .handle(
            (ignored, failure) ->
                context.lock.call(
                    () -> {
                      if (disk.attached && disk.isUnmounted()) {
                        return attachDisk(detachDisk(disk), /* listed= */ true);
                      } else if (failure != null) {
                        throw StorageFutures.toStorageException(failure);
                      }
                      disk.drainState = DrainState.NONE;
                      return startWriting(disk);
                    }))
        .thenCompose(added -> added);
  }

  /** {@code listed} is whether the path stays in the list of disks after a failure. */
  private CompletableFuture<Void> attachDisk(Disk disk, boolean listed) {
    return disks
        .inspectForAddition(disk)
        .thenCompose(
            inspection -> {
              context.lock.run(() -> disks.checkAdoptable(inspection));
              // A disk of this server is worth reading even if it takes no writes.
              return (inspection.identity() == null
                      ? disk.probeWrites()
                      : CompletableFuture.<Void>completedFuture(null))
                  .thenCompose(ignored -> DiskRecovery.start(context, disk))
                  .thenCompose(found -> context.lock.call(() -> installDisk(inspection, found)));
            })
        .whenComplete(
            (ignored, failure) ->
                context.lock.run(
                    () -> {
                      if (!disk.attached && listed) {
                        disks.release(disk);
                      } else if (!disk.attached) {
                        disks.remove(disk);
                      }
                    }));
  }

  private CompletableFuture<Void> installDisk(Inspection inspection, DiskRecovery found) {
    if (found.disk.io.isClosed()) {
      throw new StorageException("the store is closed");
    }
    disks.attach(inspection);
    checkpointer.skipSequence(found.checkpoint.sequence());
    found.segments.forEach(segments::add);
    installRuns(found);
    return startWriting(found.disk);
  }

  private CompletableFuture<Void> startWriting(Disk disk) {
    return disks
        .writeIdentities()
        .thenRun(
            () -> {
              context.lock.run(() -> disks.checkListed(disk));
              context.reportSpaceFreed();
            });
  }

  private void installRuns(DiskRecovery found) {
    if (new RunInstaller(catalog, segments).installLater(found)) {
      context.reportBlocksReturned("runs were recovered in data directory " + found.disk.directory);
    }
  }

  /** Runs at each tick, also in a stop, because readers get the loss error for the missing runs. */
  private void recheckTruncatedSegments(Disk disk) {
    List<Segment> truncated =
        segments.getSegments(disk).stream().filter(Segment::isTruncated).toList();
    if (!truncated.isEmpty() && !disk.isOffline() && recheckingDisks.add(disk)) {
      disk.io
          .submitMaintenanceTask(() -> SegmentLengthCheck.recheckSegments(context, truncated))
          .whenComplete((ignored, failure) -> context.lock.run(() -> recheckingDisks.remove(disk)));
    }
  }

  private void rescanSegments(Disk disk) {
    List<Segment> unscanned =
        segments.getSegments(disk).stream().filter(Segment::isUnscanned).toList();
    disk.io
        .submit(disk.io.maintenance, () -> DiskRecovery.rescan(context, disk, unscanned))
        .result()
        .whenComplete(
            (found, failure) ->
                context.lock.run(
                    () -> {
                      rescanningDisks.remove(disk);
                      if (failure == null && disk.attached) {
                        installRuns(found);
                      }
                    }));
  }

  /**
   * Takes a disk out of use, and returns the absent disk that has its entry. Its files stay as they
   * are, and its cached runs are written to the other disks.
   */
  private Disk detachDisk(Disk disk) {
    // First, so that no checkpoint in progress can record the removal of the runs on this disk.
    Disk absent = disks.detach(disk);
    List<Run> uncachedRuns = new ArrayList<>();
    for (Segment segment : segments.getSegments(disk)) {
      for (Run run : List.copyOf(segment.getRuns())) {
        if (run.getMemory() == null) {
          uncachedRuns.add(run);
        } else {
          segment.remove(run);
          flusher.rewrite(run);
        }
      }
    }
    catalog.removeRuns(uncachedRuns);
    segments.removeAll(disk);
    if (!uncachedRuns.isEmpty()) {
      context.reportDataLoss(
          uncachedRuns.size() + " runs are in the detached data directory " + disk.directory);
    }
    return absent;
  }
}
