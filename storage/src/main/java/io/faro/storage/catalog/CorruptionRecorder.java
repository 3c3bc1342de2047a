package io.faro.storage.catalog;

import io.faro.storage.context.StoreContext;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records unreadable blocks. Locates omit them from then on, which is how repair learns that this
 * server lacks them. Thread-safe.
 */
public final class CorruptionRecorder {
  private CorruptionRecorder() {}

  public static void markCorrupt(StoreContext context, Run run, BitSet entries) {
    context.lock.run(
        () -> {
          BitSet merged = (BitSet) run.getCorruptEntries().clone();
          merged.or(entries);
          int addedCount = merged.cardinality() - run.getCorruptEntries().cardinality();
          run.setCorruptEntries(merged);
          // A run in neither the buffer nor a segment is deleted, or is still being recovered.
          if (addedCount > 0 && (run.getMemory() != null || run.getSegment() != null)) {
            context.reportDataLoss(addedCount + " blocks of " + run + " are corrupt");
          }
        });
  }

  /** Does nothing if {@code run} has left {@code segment}, from which the read failed. */
  public static void markUnreadable(
      StoreContext context, Run run, @Nullable Segment segment, String reason) {
    if (segment != null && segment.getDisk().io.isClosed()) {
      // A stop fails the reads in progress, which says nothing about their data.
      return;
    }
    context.lock.run(
        () -> {
          if (!run.isUnreadable()
              && !run.isDeleted()
              && Objects.equals(run.getSegment(), segment)) {
            run.setUnreadable(true);
            context.reportDataLoss(run + " is unreadable: " + reason);
          }
        });
  }
}
