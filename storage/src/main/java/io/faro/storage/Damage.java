package io.faro.storage;

import java.util.BitSet;
import java.util.Objects;

/**
 * Records unreadable blocks. Locates omit them from then on, which is how repair learns that this
 * server lacks them. Thread-safe.
 */
final class Damage {
  private Damage() {}

  static void markCorrupt(StoreContext context, Run run, BitSet entries) {
    context.lock.run(
        () -> {
          BitSet merged = (BitSet) run.corruptEntries.clone();
          merged.or(entries);
          int addedCount = merged.cardinality() - run.corruptEntries.cardinality();
          run.corruptEntries = merged;
          // A run in neither the buffer nor a segment is deleted, or is still being recovered.
          if (addedCount > 0 && (run.memory != null || run.segment != null)) {
            context.reportDataLoss(addedCount + " blocks of " + run + " are corrupt");
          }
        });
  }

  static void markUnreadable(StoreContext context, PinnedRun pin, String reason) {
    Run run = pin.run();
    context.lock.run(
        () -> {
          if (!run.unreadable && !run.deleted && Objects.equals(run.segment, pin.segment())) {
            run.unreadable = true;
            context.reportDataLoss(run + " is unreadable: " + reason);
          }
        });
  }
}
