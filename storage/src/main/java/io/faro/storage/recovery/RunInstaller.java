package io.faro.storage.recovery;

import io.faro.core.Durability;
import io.faro.core.ShuffleKey;
import io.faro.storage.RepairTable;
import io.faro.storage.catalog.Catalog;
import io.faro.storage.catalog.Group;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.Segment;
import io.faro.storage.catalog.SegmentTable;
import io.faro.storage.catalog.Shuffle;
import io.faro.storage.format.Checkpoint.RunAddress;
import io.faro.storage.format.Checkpoint.Watermark;
import io.faro.storage.format.RunDescriptor;
import io.faro.storage.recovery.DiskRecovery.FoundRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the runs that one recovery found to the catalog. Call it with the store lock held.
 *
 * <p>A relocation or a failed flush leaves two copies of a run, and the older may be on a dying
 * disk. A copy is dropped only if the store is known to have given it up. Otherwise both are kept,
 * and readers discard the duplicate blocks.
 */
final class RunInstaller {
  private final Catalog catalog;
  private final SegmentTable segments;
  private final Set<RunAddress> damagedRuns = new HashSet<>();

  RunInstaller(Catalog catalog, SegmentTable segments) {
    this.catalog = catalog;
    this.segments = segments;
  }

  /**
   * With {@code stopped}, the newest checkpoint is the last state of a planned stop. Returns the
   * block count.
   */
  long installAtStart(List<DiskRecovery> found, boolean stopped) {
    ArrayList<FoundRun> runs = new ArrayList<>();
    long newestSequence = 0;
    for (DiskRecovery recovery : found) {
      recovery.segments.forEach(segments::add);
      applyCheckpoint(recovery);
      runs.addAll(recovery.takeRuns());
      newestSequence = Math.max(newestSequence, recovery.checkpoint.sequence());
    }
    runs.sort(
        Comparator.comparingLong(FoundRun::getRunId)
            .thenComparingLong(run -> -run.checkpointSequence()));
    if (!runs.isEmpty()) {
      catalog.reserveRunId(runs.get(runs.size() - 1).getRunId());
    }
    long blockCount = 0;
    FoundRun first = null;
    // Each found run is released as it is installed, so a start needs little more heap than the
    // catalog.
    Collections.reverse(runs);
    while (!runs.isEmpty()) {
      FoundRun run = runs.remove(runs.size() - 1);
      if (Integer.bitCount(runs.size()) == 1) {
        runs.trimToSize();
      }
      boolean duplicateId = first != null && first.getRunId() == run.getRunId();
      boolean isFinal = stopped && first != null && first.checkpointSequence() == newestSequence;
      if (isDeleted(run) || (first != null && duplicateId && supersedes(first, run, isFinal))) {
        continue;
      }
      // Different runs also share an id if a disk was absent while ids were allocated.
      installRun(run, duplicateId ? catalog.allocateRunId() : run.getRunId());
      first = duplicateId ? first : run;
      blockCount += run.stored().descriptor().summary().blockCount();
    }
    found.forEach(RunInstaller::finishSegments);
    return blockCount;
  }

  /**
   * Adds the runs of a disk or of rescanned segments to a running store, and returns whether there
   * was any. They get new ids, which are unique and follow every paging cursor.
   */
  boolean installLater(DiskRecovery recovery) {
    applyCheckpoint(recovery);
    List<FoundRun> runs =
        recovery.takeRuns().stream()
            .filter(run -> !isDeleted(run) && !hasSafeCopy(run))
            .sorted(Comparator.comparingLong(FoundRun::getRunId))
            .toList();
    runs.forEach(run -> installRun(run, catalog.allocateRunId()));
    finishSegments(recovery);
    return !runs.isEmpty();
  }

  private void applyCheckpoint(DiskRecovery recovery) {
    damagedRuns.addAll(recovery.checkpoint.damagedRuns());
    for (Watermark watermark : recovery.checkpoint.watermarks()) {
      catalog.deleteShuffle(watermark.shuffle(), watermark.belowAttemptId());
    }
  }

  /** An unscanned segment keeps its length, so that the next start scans it again. */
  private static void finishSegments(DiskRecovery recovery) {
    for (Segment segment : recovery.segments) {
      Long length = recovery.scannedLengths.get(segment);
      segment.setUnscanned(length == null);
      segment.setLength(length == null ? segment.getLength() : length);
      segment.addDeadBytes(segment.getLength() - segment.getLiveBytes() - segment.getDeadBytes());
    }
  }

  /**
   * Returns whether the store had moved a run from {@code other} to {@code kept}. With {@code
   * isFinal}, it stopped with the run at {@code kept}.
   */
  private boolean supersedes(FoundRun kept, FoundRun other, boolean isFinal) {
    return kept.checkpointSequence() > other.checkpointSequence()
        && (isFinal || other.checkpointSequence() != 0)
        && kept.stored().corruptEntries().isEmpty()
        && !isDamaged(kept)
        && haveSameBlocks(kept.stored().descriptor(), other.stored().descriptor());
  }

  private boolean hasSafeCopy(FoundRun found) {
    Shuffle shuffle = findShuffle(found);
    Run run = shuffle == null ? null : shuffle.findRun(found.getRunId());
    return run != null
        && run.getSegment() != null
        && run.isSafeCopy()
        && run.getCorruptEntries().isEmpty()
        && haveSameBlocks(run.getDescriptor(), found.stored().descriptor());
  }

  /** The directory's checksum covers those of its chunks, and thereby every block id. */
  private static boolean haveSameBlocks(RunDescriptor first, RunDescriptor second) {
    return first.applicationId() == second.applicationId()
        && first.placement().equals(second.placement())
        && first.summary().equals(second.summary())
        && first.directoryChecksum() == second.directoryChecksum();
  }

  private boolean isDeleted(FoundRun found) {
    Shuffle shuffle = findShuffle(found);
    return shuffle != null
        && found.stored().descriptor().summary().maxAttemptId() < shuffle.deletedBelowAttemptId;
  }

  private boolean isDamaged(FoundRun found) {
    return found.unverified()
        || damagedRuns.contains(new RunAddress(found.segment().getId(), found.stored().offset()));
  }

  private @Nullable Shuffle findShuffle(FoundRun found) {
    return catalog.findShuffle(getShuffleKey(found.stored().descriptor()));
  }

  private static ShuffleKey getShuffleKey(RunDescriptor descriptor) {
    return new ShuffleKey(descriptor.applicationId(), descriptor.placement().shuffleId());
  }

  private void installRun(FoundRun found, long runId) {
    RunDescriptor descriptor = found.stored().descriptor();
    Group group =
        catalog.getOrCreateGroup(
            catalog.getOrCreateShuffle(getShuffleKey(descriptor)), descriptor.placement());
    catalog.markModified(group, descriptor.singleCopy());
    Run run = catalog.addRun(runId, group, descriptor.summary());
    if (descriptor.placement().durability() == Durability.REPLICATED) {
      catalog.addPeers(group, List.of(RepairTable.UNKNOWN_PEER_ID));
    }
    run.setIndex(descriptor.indexBytes(), descriptor.directoryChecksum());
    if (!found.stored().corruptEntries().isEmpty()) {
      run.setCorruptEntries(found.stored().corruptEntries());
    }
    found.segment().add(run, found.stored().offset());
    if (isDamaged(found)) {
      run.setDamage(Run.Damage.READ_ERROR);
    }
  }
}
