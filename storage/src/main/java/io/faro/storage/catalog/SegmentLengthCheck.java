package io.faro.storage.catalog;

import io.faro.storage.catalog.Run.Damage;
import io.faro.storage.context.StoreContext;
import io.faro.storage.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/**
 * Finds the runs that a disk has lost without an I/O error, as when an older snapshot with the same
 * disk id is mounted at its path. Segments only grow and their names are never reused, so a file's
 * size shows which runs it has. Its methods block; call them with no lock held.
 */
public final class SegmentLengthCheck {
  private SegmentLengthCheck() {}

  /** Checks each segment of {@code disk}, on its maintenance thread. */
  public static void checkDisk(StoreContext context, SegmentTable segments, Disk disk)
      throws IOException {
    for (Segment segment : context.lock.call(() -> List.copyOf(segments.getSegments(disk)))) {
      // Read before the file size, which a concurrent batch increases first.
      long expectedBytes = segment.getLength();
      OptionalLong fileBytes = disk.io.findFileSize(segment.getFile());
      if (fileBytes.isPresent() && fileBytes.getAsLong() < expectedBytes) {
        markMissingRuns(context, segment, fileBytes.getAsLong(), expectedBytes);
      } else if (fileBytes.isPresent()) {
        context.lock.run(() -> restoreRuns(context, segment));
      }
    }
  }

  /** Restores the runs of those {@code truncatedSegments} that have their length again. */
  public static void recheckSegments(StoreContext context, List<Segment> truncatedSegments)
      throws IOException {
    for (Segment segment : truncatedSegments) {
      if (segment.getDisk().io.findFileSize(segment.getFile()).orElse(0) >= segment.getLength()) {
        context.lock.run(() -> restoreRuns(context, segment));
      }
    }
  }

  /**
   * Throws if a file of {@code fileBytes} is shorter than {@code segment}. An append would leave a
   * hole there, after which no check or recovery could see that its runs are missing.
   */
  public static void checkAppendable(StoreContext context, Segment segment, long fileBytes)
      throws IOException {
    long expectedBytes = segment.getLength();
    if (fileBytes < expectedBytes) {
      markMissingRuns(context, segment, fileBytes, expectedBytes);
      throw new IOException(describeSize(segment, fileBytes, expectedBytes));
    }
  }

  private static void markMissingRuns(
      StoreContext context, Segment segment, long fileBytes, long expectedBytes)
      throws IOException {
    // Below the mount point, every segment is absent.
    segment.getDisk().checkMounted();
    context.lock.run(
        () -> {
          segment.setTruncated(true);
          int missingCount = 0;
          for (Run run : segment.getRuns()) {
            if (run.getDamage() != Damage.LOST
                && run.getSegmentOffset() < expectedBytes
                && run.getSegmentOffset() + run.getRecordBytes() > fileBytes) {
              run.setDamage(Damage.LOST);
              missingCount++;
            }
          }
          if (missingCount > 0) {
            context.reportDataLoss(
                missingCount
                    + " runs are missing: "
                    + describeSize(segment, fileBytes, expectedBytes));
          }
        });
  }

  /**
   * Lets reads try the lost runs of a segment that has its length again, because the current disk
   * has replaced the snapshot. A read marks a run again that is lost for another reason.
   */
  private static void restoreRuns(StoreContext context, Segment segment) {
    if (!segment.isTruncated()) {
      return;
    }
    segment.setTruncated(false);
    for (Run run : segment.getRuns()) {
      if (run.getDamage() == Damage.LOST) {
        run.setDamage(Damage.UNVERIFIED);
      }
    }
    context.reportBlocksReturned(segment.getFile() + " has its full length again");
  }

  private static String describeSize(Segment segment, long fileBytes, long expectedBytes) {
    return "%s has %d of %d bytes".formatted(segment.getFile(), fileBytes, expectedBytes);
  }
}
