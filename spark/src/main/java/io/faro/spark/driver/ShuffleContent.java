package io.faro.spark.driver;

import io.faro.core.Hashing;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.TaskReport;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.scheduler.MapStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of one shuffle's records, and that of the input from which its maps have computed
 * them. Only the scheduler's thread changes it, except that a query's thread can mark it as
 * embedded.
 */
final class ShuffleContent {
  private static final Logger LOG = LoggerFactory.getLogger(ShuffleContent.class);

  /** No set of map statuses has this hash. */
  private static final long NO_HASH = 0;

  private static final long EMPTY_DIGEST = MapLocations.shortenDigest(0);

  private final ShuffleOutputs outputs;

  /** A built-in location must identify its executor, so it cannot hold a digest. */
  private Map<Long, Long> builtInDigestsByAttemptId = new HashMap<>();

  private final Set<Long> staleAttemptIds = new HashSet<>();
  private ContentChange inputVersion = ContentChange.NONE;
  private volatile ContentChange lastChange = ContentChange.NONE;

  /** The sequence of the oldest version that has {@link EmbeddedContent embedded} this shuffle. */
  private long embeddedSequence = Long.MAX_VALUE;

  /** Whether a plan relies on an empty shuffle, and whether any pinned content was not empty. */
  private boolean assumedEmpty;

  private boolean hadRecords;

  private long contentHash = NO_HASH;
  private long attemptIdHash = NO_HASH;
  private volatile long pinnedHash = NO_HASH;

  ShuffleContent(ShuffleOutputs outputs) {
    this.outputs = outputs;
  }

  /** Returns the {@link MapLocations#hashStatuses hash} of the statuses that a task may read. */
  long getPinnedHash() {
    return pinnedHash;
  }

  ContentChange getLastChange() {
    return lastChange;
  }

  /** Records that a result, which has {@code version}, is embedded in other RDDs. */
  synchronized void markEmbedded(ContentChange version) {
    embeddedSequence = Math.min(embeddedSequence, version.sequence());
  }

  /**
   * Records that a plan relies on this shuffle being empty, which no stage may have pinned yet.
   * Returns false, and records nothing, if it has had other content.
   */
  synchronized boolean markEmpty() {
    if (hadRecords || lastChange.sequence() > 0) {
      return false;
    }
    assumedEmpty = true;
    markEmbedded(ContentChange.NONE);
    return true;
  }

  synchronized boolean hasChangedSinceEmbedding() {
    return lastChange.sequence() > embeddedSequence;
  }

  /** Unregisters the outputs that were not computed from {@code version} of the input. */
  void discardStaleOutputs(ContentChange version) {
    if (version.sequence() > inputVersion.sequence()) {
      if (outputs.getCount() > 0) {
        LOG.warn(
            "Recomputing shuffle {}, because it depends on shuffle {}, whose content has changed",
            outputs.shuffleId(),
            version.shuffleId());
      }
      inputVersion = version;
      // The recomputed outputs are part of this change. A second one would fail the job's rerun.
      lastChange = version;
      contentHash = NO_HASH;
      pinnedHash = NO_HASH;
      outputs.unregisterAll();
    } else if (!staleAttemptIds.isEmpty()) {
      outputs.unregisterIf(status -> staleAttemptIds.contains(status.mapId()));
    }
    staleAttemptIds.clear();
  }

  /** Records a map that has read {@code version} of the input. Spark registers it regardless. */
  void recordMap(TaskReport.Success map, ContentChange version) {
    if (version.sequence() < inputVersion.sequence()) {
      staleAttemptIds.add(map.attemptId());
    }
    if (map.builtInDigest() != null) {
      builtInDigestsByAttemptId.put(map.attemptId(), map.builtInDigest());
    }
  }

  /**
   * Makes the registered outputs, if they are complete, the only ones that later stage attempts may
   * read. Takes a change from {@code changeSupplier} if their records differ from those pinned
   * before.
   *
   * @return the outputs, or none if they are incomplete
   */
  synchronized MapStatus[] pinOutputs(Supplier<ContentChange> changeSupplier) {
    MapStatus[] statuses = outputs.copyStatuses();
    if (Arrays.asList(statuses).contains(null) || statuses.length == 0) {
      return new MapStatus[0];
    }
    long newContentHash = 1;
    long newAttemptIdHash = 1;
    Map<Long, Long> usedDigests = new HashMap<>();
    boolean hasRecords = false;
    for (MapStatus status : statuses) {
      long digest = getDigest(status, usedDigests);
      hasRecords |= digest != EMPTY_DIGEST;
      newContentHash = Hashing.combine(newContentHash, digest);
      newAttemptIdHash = Hashing.combine(newAttemptIdHash, status.mapId());
    }
    if ((contentHash != NO_HASH && contentHash != newContentHash)
        || (assumedEmpty && hasRecords && !hadRecords)) {
      lastChange = changeSupplier.get();
    }
    hadRecords |= hasRecords;
    if (attemptIdHash != NO_HASH && attemptIdHash != newAttemptIdHash) {
      outputs.invalidateExecutorCaches();
    }
    builtInDigestsByAttemptId = usedDigests;
    contentHash = newContentHash;
    attemptIdHash = newAttemptIdHash;
    pinnedHash = MapLocations.hashStatuses(statuses);
    return statuses;
  }

  /** An attempt without a digest equals only itself. */
  private long getDigest(MapStatus status, Map<Long, Long> usedDigests) {
    if (MapLocations.isInFaro(status.location())) {
      return MapLocations.getDigest(status.location());
    }
    long digest = builtInDigestsByAttemptId.getOrDefault(status.mapId(), ~status.mapId());
    usedDigests.put(status.mapId(), digest);
    return MapLocations.shortenDigest(digest);
  }
}
