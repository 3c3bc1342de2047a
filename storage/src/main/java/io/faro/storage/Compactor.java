package io.faro.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * Reclaims disk space: deletes segments without live runs, and moves the live runs out of segments
 * that are mostly dead or on a draining, failed or hung disk. Call it with the store lock held.
 */
final class Compactor {
  private final StoreContext context;
  private final DiskSet disks;
  private final BatchWriter writer;
  private final Checkpointer checkpointer;

  /** One batch at a time leaves most of the bandwidth to flushes and reads. */
  private boolean relocating;

  Compactor(StoreContext context, DiskSet disks, BatchWriter writer, Checkpointer checkpointer) {
    this.context = context;
    this.disks = disks;
    this.writer = writer;
    this.checkpointer = checkpointer;
  }

  void tick() {
    // The checkpoint of a planned stop is whole only while its segments exist.
    if (checkpointer.isStopped()) {
      return;
    }
    for (Disk disk : disks.getDisks()) {
      for (Segment segment : List.copyOf(disk.segments)) {
        if (segment.runs.isEmpty()
            && segment.referenceCount == 0
            && !disk.isFailed()
            && !disk.isHung()) {
          deleteSegment(segment);
        } else if (isMostlyDead(segment)) {
          // New runs would keep it from becoming empty.
          disk.idleSegments.remove(segment);
          segment.mostlyDeadTickCount++;
        }
      }
    }
    relocateNext();
  }

  /** Starts each segment's delay again, which leaves the disks to the flushes before a restart. */
  void postponeCompaction() {
    disks.getDisks().stream()
        .flatMap(disk -> disk.segments.stream())
        .forEach(segment -> segment.mostlyDeadTickCount = 0);
  }

  private void deleteSegment(Segment segment) {
    Disk disk = segment.disk;
    disk.idleSegments.remove(segment);
    segment.referenceCount++;
    disk.io
        .maintain(() -> disk.io.delete(segment.file))
        .whenComplete(
            (ignored, failure) ->
                context.lock.run(
                    () -> {
                      segment.referenceCount--;
                      if (failure == null) {
                        disk.segments.remove(segment);
                      }
                    }));
  }

  private void relocateNext() {
    if (relocating || checkpointer.isStopped()) {
      return;
    }
    for (Disk disk : disks.getDisks()) {
      for (Segment segment : disk.segments) {
        if (needsRelocation(segment) && relocateRuns(segment)) {
          return;
        }
      }
    }
  }

  private boolean needsRelocation(Segment segment) {
    Disk disk = segment.disk;
    return disk.draining
        || disk.isHung()
        || disk.isFailed()
        || (isMostlyDead(segment) && (disk.isMoreThanHalfFull() || isCompactionDue(segment)));
  }

  private boolean isMostlyDead(Segment segment) {
    return segment.deadBytes >= 2 * segment.liveBytes
        && segment.deadBytes >= context.settings.runBytes();
  }

  /**
   * The last runs of a segment are usually deleted soon after the others, and copying them would
   * delay flushes and a restarted server's reads. See journal/wave-duration.md.
   */
  private boolean isCompactionDue(Segment segment) {
    StorageSettings settings = context.settings;
    long delayTicks = settings.maxDirtyAge().dividedBy(settings.maintenanceInterval()) / 2;
    return segment.mostlyDeadTickCount > delayTicks
        && !segment.disk.activeWrites.contains(WriteKind.BACKGROUND);
  }

  private boolean relocateRuns(Segment segment) {
    List<Run> runs = new ArrayList<>();
    Disk target = null;
    long byteCount = 0;
    for (Run run : segment.runs) {
      if (run.unreadable) {
        continue;
      }
      byteCount += BatchWriter.getMaxRecordBytes(run);
      if (target == null) {
        target = writer.chooseDisk(WriteKind.RELOCATION, byteCount, /* stopping= */ false);
        if (target == null) {
          return false;
        }
      } else if (byteCount > writer.getBatchBytes(target)) {
        break;
      }
      runs.add(run);
    }
    if (target == null) {
      return false;
    }
    segment.disk.idleSegments.remove(segment);
    relocating = true;
    writer.start(
        WriteKind.RELOCATION,
        target,
        segment.owner,
        runs,
        written -> {
          relocating = false;
          if (written) {
            relocateNext();
          }
        });
    return true;
  }
}
