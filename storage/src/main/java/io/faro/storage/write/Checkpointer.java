package io.faro.storage.write;

import io.faro.storage.StorageException;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Segment;
import io.faro.storage.catalog.SegmentTable;
import io.faro.storage.context.StorageFutures;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import io.faro.storage.disk.DiskSet;
import io.faro.storage.format.Checkpoint;
import io.faro.storage.format.Checkpoint.RunAddress;
import io.faro.storage.format.Checkpoint.SegmentEntry;
import io.faro.storage.format.Checkpoint.Watermark;
import io.faro.storage.format.CheckpointEncoder;
import io.faro.storage.format.FileNames;
import io.faro.storage.format.StoredRun;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes checkpoints, and keeps the store from changing while one claims a planned stop: after a
 * crash that claim would suppress the repair of later blocks. Call it with the store lock held.
 */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  private final StoreContext context;
  private final Catalog catalog;
  private final DiskSet disks;
  private final SegmentTable segments;
  private final Flusher flusher;
  private long sequence;
  private long lastStartNanos;
  private int pendingCount;

  /** A change starts a checkpoint, so that a crash does not discard the record of damage. */
  private long lastDataLossCount;

  private boolean stopped;
  private long resumeCount;

  /** The sequence of a planned stop's checkpoint that no later one has replaced, or 0. */
  private long stopSequence;

  public Checkpointer(
      StoreContext context,
      Catalog catalog,
      DiskSet disks,
      SegmentTable segments,
      Flusher flusher) {
    this.context = context;
    this.catalog = catalog;
    this.disks = disks;
    this.segments = segments;
    this.flusher = flusher;
    this.lastStartNanos = context.platform.getNanoTime();
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Returns whether the checkpoint of this process's planned stop is written or in progress. */
  boolean claimsStop() {
    return stopped && stopSequence != 0;
  }

  public boolean allowsAppends() {
    return !stopped && stopSequence == 0 && !context.overlapping;
  }

  /** Continues after a recovered checkpoint. */
  public void restore(Checkpoint checkpoint) {
    if (checkpoint.sequence() > sequence) {
      sequence = checkpoint.sequence();
      stopSequence = checkpoint.stoppedIncarnation() == 0 ? 0 : sequence;
    }
  }

  /** Allows appends, because the recovered checkpoint no longer claims a planned stop. */
  public void onStopRevoked() {
    stopSequence = 0;
  }

  /** Keeps later checkpoints newer than that of a disk that was added. */
  public void skipSequence(long usedSequence) {
    sequence = Math.max(sequence, usedSequence);
  }

  public void tick() {
    long ageNanos = context.platform.getNanoTime() - lastStartNanos;
    if (!stopped
        && pendingCount == 0
        && (stopSequence != 0
            || lastDataLossCount != context.dataLossCount.sum()
            || ageNanos >= context.settings.checkpointInterval().toNanos())) {
      catalog.expireWatermarks();
      tryWrite(0);
    }
  }

  public CompletableFuture<Void> stop(long incarnation) {
    stopped = true;
    flusher.setStopping(true);
    long expectedResumeCount = resumeCount;
    return flusher
        .flush(run -> true)
        .thenCompose(
            ignored ->
                context.lock.call(
                    () -> {
                      if (resumeCount != expectedResumeCount) {
                        throw new StorageException("the store resumed before it had stopped");
                      }
                      // The next start may find runs there, which repair must then check.
                      boolean unscanned =
                          disks.getDisks().stream()
                              .anyMatch(disk -> disk.unscannedSegmentCount > 0);
                      return tryWrite(unscanned ? 0 : incarnation);
                    }));
  }

  public CompletableFuture<Void> resume() {
    stopped = false;
    flusher.setStopping(false);
    resumeCount++;
    return stopSequence == 0 ? CompletableFuture.completedFuture(null) : write(0);
  }

  /** Rejects appends for good. */
  public void close() {
    stopped = true;
    resumeCount++;
  }

  /** As {@link #write}, but a failure is only logged: a missing checkpoint costs no data. */
  public CompletableFuture<Void> tryWrite(long stoppedIncarnation) {
    return write(stoppedIncarnation)
        .exceptionally(
            failure -> {
              LOG.warn(
                  "Cannot write a checkpoint: {}",
                  StorageFutures.toStorageException(failure).getMessage());
              return null;
            });
  }

  private CompletableFuture<Void> write(long stoppedIncarnation) {
    long writtenSequence = ++sequence;
    lastStartNanos = context.platform.getNanoTime();
    lastDataLossCount = context.dataLossCount.sum();
    if (stoppedIncarnation != 0) {
      stopSequence = writtenSequence;
    }
    List<Disk> targets =
        disks.getDisks().stream()
            .filter(disk -> disk.isWritable() || disk.storedBytes > 0)
            .toList();
    List<Long> diskIds = targets.stream().map(disk -> disk.id).toList();
    List<Watermark> watermarks = catalog.listWatermarks();
    List<RunAddress> damagedRuns = listDamagedRuns();
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    for (Disk disk : targets) {
      List<Segment> listed = List.copyOf(segments.getSegments(disk));
      writes.add(
          disk.io.submitMaintenanceTask(
              () -> {
                disk.checkMounted();
                // After a planned stop, the recovery or the resume checks the segments.
                if (stoppedIncarnation == 0) {
                  disk.checkContent();
                }
                disk.io.replaceFile(
                    FileNames.CHECKPOINT,
                    file -> {
                      CheckpointEncoder encoder =
                          new CheckpointEncoder(
                              file::write,
                              writtenSequence,
                              stoppedIncarnation,
                              diskIds,
                              watermarks,
                              listed.size());
                      for (Segment segment : listed) {
                        encoder.addSegment(readEntry(segment));
                      }
                      encoder.finish(damagedRuns);
                    });
                disk.checkMounted();
              }));
    }
    pendingCount++;
    return StorageFutures.requireAny(writes)
        .whenComplete(
            (ignored, failure) ->
                context.lock.run(
                    () -> {
                      pendingCount--;
                      if (failure == null && stopSequence != 0 && writtenSequence > stopSequence) {
                        stopSequence = 0;
                        context.reportSpaceFreed();
                      }
                    }));
  }

  private List<RunAddress> listDamagedRuns() {
    return disks.getDisks().stream()
        .flatMap(disk -> segments.getSegments(disk).stream())
        .filter(Segment::hasDamagedRun)
        .flatMap(
            segment ->
                segment.getRuns().stream()
                    .filter(run -> run.getDamage() != Run.Damage.NONE)
                    .map(run -> new RunAddress(segment.getId(), run.getSegmentOffset())))
        .toList();
  }

  /**
   * Holds the store lock only to copy the segment's length and run list. A run that moves between
   * two such copies is listed twice, or lies beyond a listed length, where recovery scans for it.
   */
  private SegmentEntry readEntry(Segment segment) {
    Segment.Snapshot snapshot = context.lock.call(segment::takeSnapshot);
    List<StoredRun> runs =
        new AbstractList<>() {
          @Override
          public StoredRun get(int index) {
            Run run = snapshot.runs()[index];
            return new StoredRun(
                snapshot.offsets()[index], run.getDescriptor(), run.getCorruptEntries());
          }

          @Override
          public int size() {
            return snapshot.runs().length;
          }
        };
    return new SegmentEntry(segment.getId(), snapshot.length(), runs);
  }
}
