package io.faro.storage.recovery;

import io.faro.core.ShuffleKey;
import io.faro.storage.RecoveryResult;
import io.faro.storage.ServerIdentity;
import io.faro.storage.StorageException;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Group;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.SegmentTable;
import io.faro.storage.catalog.Shuffle;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.format.Checkpoint;
import io.faro.storage.format.Checkpoint.Watermark;
import io.faro.storage.format.RunDescriptor;
import io.faro.storage.handoff.BufferHandoff;
import io.faro.storage.recovery.DiskRecovery.FoundRun;
import io.faro.storage.write.Checkpointer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Brings disks into a store, at startup or later. There is one path for planned restarts and
 * crashes: they differ only in how much was written after the checkpoint.
 */
public final class Recovery {
  private final StoreContext context;
  private final Catalog catalog;
  private final DiskSet disks;
  private final SegmentTable segments;
  private final Checkpointer checkpointer;
  private final BufferHandoff handoff;
  private boolean adding;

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
    return disks
        .open(problems)
        .thenCompose(
            identified ->
                StorageFutures.collectSuccesses(
                    identified.stream().map(this::readDisk).toList(),
                    failure -> DiskSet.recordProblem(failure, problems)))
        .thenCompose(found -> context.lock.call(() -> finishStartup(found, problems, startNanos)));
  }

  /** Call it with the store lock held. */
  public CompletableFuture<Void> addDisk(Path directory) {
    Disk known = disks.find(directory);
    if (known != null && known.attached) {
      known.draining = false;
      context.reportSpaceFreed();
      return disks.writeIdentities();
    }
    if (adding) {
      throw new StorageException("another disk is being added");
    }
    adding = true;
    Disk disk = known != null ? known : disks.create(directory);
    return disks
        .inspect(disk, /* create= */ true)
        .thenAccept(inspection -> context.lock.run(() -> disks.adopt(inspection)))
        .thenCompose(ignored -> disk.probeWrites())
        .thenCompose(ignored -> readDisk(disk))
        .thenCompose(
            found ->
                context.lock.call(
                    () -> {
                      disk.added = !context.settings.directories().contains(directory);
                      disk.draining = false;
                      checkpointer.skipSequence(found.checkpoint.sequence());
                      installRuns(List.of(found));
                      context.reportSpaceFreed();
                      return disks.writeIdentities();
                    }))
        .whenComplete(
            (ignored, failure) ->
                context.lock.run(
                    () -> {
                      adding = false;
                      if (known == null && !disk.attached) {
                        disks.remove(disk);
                      }
                    }));
  }

  private CompletableFuture<DiskRecovery> readDisk(Disk disk) {
    return disk.io.submit(disk.io.maintenance, () -> DiskRecovery.read(context, disk)).result();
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
    long blockCount = installRuns(found);
    long storedBytes = catalog.getStoredBytes();
    ServerIdentity identity = disks.getIdentity();
    Map<Path, Path> mountPoints = new TreeMap<>();
    disks.getDisks().forEach(disk -> mountPoints.put(disk.directory, disk.getMountPoint()));
    long stoppedIncarnation = getStoppedIncarnation(found);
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
                    restoredBuffer,
                    blockCount,
                    storedBytes,
                    Duration.ofNanos(context.platform.getNanoTime() - startNanos),
                    List.copyOf(problems),
                    mountPoints));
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

  /** Adds the found runs to the catalog, and returns their block count. */
  private long installRuns(List<DiskRecovery> found) {
    List<FoundRun> runs = new ArrayList<>();
    for (DiskRecovery recovery : found) {
      recovery.disk.attached = true;
      recovery.segments.forEach(segments::add);
      for (Watermark watermark : recovery.checkpoint.watermarks()) {
        catalog.deleteShuffle(watermark.shuffle(), watermark.belowAttemptId());
      }
      runs.addAll(recovery.runs);
    }

    // An interrupted compaction leaves two copies of a run. The more trusted one is added first.
    runs.sort(
        Comparator.comparingLong(FoundRun::runId)
            .thenComparing(run -> !run.stored().corruptEntries().isEmpty())
            .thenComparing(run -> !run.checkpointed()));
    if (!runs.isEmpty()) {
      catalog.reserveRunId(runs.get(runs.size() - 1).runId());
    }
    long blockCount = 0;
    for (FoundRun run : runs) {
      blockCount += installRun(run) ? run.stored().descriptor().summary().blockCount() : 0;
    }
    for (DiskRecovery recovery : found) {
      recovery.segments.forEach(
          segment ->
              segment.addDeadBytes(
                  segment.getLength() - segment.getLiveBytes() - segment.getDeadBytes()));
    }
    return blockCount;
  }

  private boolean installRun(FoundRun found) {
    RunDescriptor descriptor = found.stored().descriptor();
    Shuffle shuffle =
        catalog.getOrCreateShuffle(
            new ShuffleKey(descriptor.applicationId(), descriptor.placement().shuffleId()));
    if (descriptor.summary().maxAttemptId() < shuffle.deletedBelowAttemptId) {
      return false;
    }
    Group group = catalog.getOrCreateGroup(shuffle, descriptor.placement());
    catalog.markModified(group, descriptor.singleCopy());
    Run existing = shuffle.findRun(descriptor.runId());
    if (existing != null
        && existing.getGroup().equals(group)
        && isIntactCopy(existing, descriptor)) {
      return false;
    }
    // Different runs share an id if a disk was absent while ids were allocated.
    long runId = existing == null ? descriptor.runId() : catalog.allocateRunId();
    Run run = catalog.addRun(runId, group, descriptor.summary());
    run.setIndex(descriptor.indexBytes(), descriptor.directoryChecksum());
    if (!found.stored().corruptEntries().isEmpty()) {
      run.setCorruptEntries(found.stored().corruptEntries());
    }
    found.segment().add(run, found.stored().offset());
    return true;
  }

  /** The directory's checksum covers those of its chunks, and thereby every block id. */
  private static boolean isIntactCopy(Run run, RunDescriptor descriptor) {
    return run.getSegment() != null
        && run.getCorruptEntries().isEmpty()
        && run.getSummary().equals(descriptor.summary())
        && run.getDirectoryChecksum() == descriptor.directoryChecksum();
  }
}
