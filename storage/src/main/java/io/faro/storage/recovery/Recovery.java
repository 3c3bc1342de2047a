package io.faro.storage.recovery;

import io.faro.storage.RecoveryResult;
import io.faro.storage.ServerIdentity;
import io.faro.storage.StorageException;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.SegmentTable;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.DiskDiscovery;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.format.Checkpoint;
import io.faro.storage.handoff.BufferHandoff;
import io.faro.storage.write.Checkpointer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Brings the disks into a store at startup. There is one path for planned restarts and crashes:
 * they differ only in how much was written after the checkpoint.
 */
public final class Recovery {
  private final StoreContext context;
  private final Catalog catalog;
  private final DiskSet disks;
  private final SegmentTable segments;
  private final Checkpointer checkpointer;
  private final BufferHandoff handoff;

  public Recovery(
      StoreContext context,
      Catalog catalog,
      DiskSet disks,
      SegmentTable segments,
      Checkpointer checkpointer,
      BufferHandoff handoff) {
    this.context = context;
    this.catalog = catalog;
    this.disks = disks;
    this.segments = segments;
    this.checkpointer = checkpointer;
    this.handoff = handoff;
  }

  /** Call it with the store lock held. */
  public CompletableFuture<RecoveryResult> recoverAll() {
    long startNanos = context.platform.getNanoTime();
    List<String> problems = Collections.synchronizedList(new ArrayList<>());
    return new DiskDiscovery(context, disks)
        .open(problems)
        .thenCompose(
            identified ->
                StorageFutures.collectSuccesses(
                    identified.stream().map(disk -> DiskRecovery.start(context, disk)).toList(),
                    failure -> DiskSet.recordProblem(failure, problems)))
        .thenCompose(found -> context.lock.call(() -> finishStartup(found, problems, startNanos)));
  }

  private CompletableFuture<RecoveryResult> finishStartup(
      List<DiskRecovery> found, List<String> problems, long startNanos) {
    if (found.isEmpty()) {
      throw new StorageException("no data directory is usable: " + problems);
    }
    for (DiskRecovery recovery : found) {
      problems.addAll(recovery.problems);
      checkpointer.restore(recovery.checkpoint);
    }
    found.forEach(recovery -> recovery.disk.attached = true);
    long checkpointedIncarnation = getStoppedIncarnation(found);
    long blockCount =
        new RunInstaller(catalog, segments).installAtStart(found, checkpointedIncarnation != 0);
    long storedBytes = catalog.getStoredBytes();
    ServerIdentity identity = disks.getIdentity();
    List.copyOf(disks.getDisks()).stream().filter(disk -> !disk.attached).forEach(disks::release);
    long stoppedIncarnation = hasReturnedDisk(found) ? 0 : checkpointedIncarnation;
    CompletableFuture<Boolean> restored = handoff.restore(stoppedIncarnation);
    // A store whose disks are all full or read-only still starts, and serves reads.
    return disks
        .writeIdentities()
        .exceptionally(failure -> null)
        .thenCompose(ignored -> restored)
        .thenCompose(ignored -> context.lock.call(() -> renewCheckpoints(found)))
        .thenCombine(
            restored,
            (ignored, restoredBuffer) ->
                new RecoveryResult(
                    identity,
                    stoppedIncarnation,
                    findNewestCheckpoint(found).stoppedIncarnation(),
                    restoredBuffer,
                    blockCount,
                    storedBytes,
                    Duration.ofNanos(context.platform.getNanoTime() - startNanos),
                    List.copyOf(problems)));
  }

  /**
   * Completes when no checkpoint claims a planned stop any more. A start does not wait for a new
   * checkpoint if it found one on each disk, because that takes a second for a million runs.
   */
  private CompletableFuture<Void> renewCheckpoints(List<DiskRecovery> found) {
    Checkpoint newest = findNewestCheckpoint(found);
    if (newest.sequence() == 0
        || found.stream()
            .anyMatch(recovery -> recovery.checkpoint.sequence() != newest.sequence())) {
      return checkpointer.tryWrite(0);
    }
    return StorageFutures.requireAny(
            found.stream()
                .map(recovery -> recovery.disk.io.submitMaintenanceTask(recovery::revokeStop))
                .toList())
        .handle(
            (ignored, failure) -> {
              if (failure == null) {
                context.lock.run(checkpointer::onStopRevoked);
              }
              return null;
            });
  }

  private static Checkpoint findNewestCheckpoint(List<DiskRecovery> found) {
    return found.stream()
        .map(recovery -> recovery.checkpoint)
        .max(Comparator.comparingLong(Checkpoint::sequence))
        .orElseThrow();
  }

  /** Returns the incarnation of the newest snapshot, if each of its disks has all its runs. */
  private static long getStoppedIncarnation(List<DiskRecovery> found) {
    Checkpoint newest = findNewestCheckpoint(found);
    List<Long> completeDiskIds =
        found.stream()
            .filter(recovery -> recovery.checkpointComplete)
            .filter(recovery -> recovery.checkpoint.sequence() == newest.sequence())
            .filter(
                recovery -> recovery.checkpoint.stoppedIncarnation() == newest.stoppedIncarnation())
            .map(recovery -> recovery.disk.id)
            .toList();
    return completeDiskIds.containsAll(newest.diskIds()) ? newest.stoppedIncarnation() : 0;
  }

  /**
   * Returns whether a disk has runs that the process which stopped, and its repair, did not see.
   */
  private static boolean hasReturnedDisk(List<DiskRecovery> found) {
    List<Long> checkpointedIds = findNewestCheckpoint(found).diskIds();
    return found.stream()
        .anyMatch(
            recovery ->
                recovery.disk.storedBytes > 0 && !checkpointedIds.contains(recovery.disk.id));
  }
}
