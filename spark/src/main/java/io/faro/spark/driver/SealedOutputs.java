package io.faro.spark.driver;

import io.faro.client.ShuffleSeal;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.TaskReport.MapOutput;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.spark.scheduler.MapStatus;
import org.jspecify.annotations.Nullable;

/**
 * Seals a shuffle when Spark has first registered all its maps together. Readers and adaptive
 * execution need a complete shuffle, so everything that they compute derives from the sealed
 * content. Thread-safe.
 */
final class SealedOutputs {
  /** No set of map statuses has this hash. */
  private static final long NO_HASH = 0;

  /** The seal that applies if Spark registers {@code lastMap}. It ignores some late maps. */
  private record Candidate(ShuffleSeal seal, MapOutput lastMap) {}

  private final ShuffleOutputs outputs;
  private final int mapCount;

  /** A built-in location must identify its executor, so it cannot hold a digest. */
  private final Map<Long, Long> builtInDigestsByAttemptId = new HashMap<>();

  /** Outputs with the sealed digest that an attempt from before the seal has replaced. */
  private final Map<Integer, MapStatus> replacedStatusesByMapIndex = new HashMap<>();

  /** Outputs with the sealed digest that were unregistered as lost. Their servers may return. */
  private final Map<Integer, MapStatus> lostStatusesByMapIndex = new HashMap<>();

  /** Lost outputs that a task may register again at any time, and that must not be deleted. */
  private final Set<Long> pinnedAttemptIds = new HashSet<>();

  private @Nullable Candidate candidate;
  private @Nullable ShuffleSeal seal;
  private boolean hasReplacement;
  private long pinnedHash = NO_HASH;

  SealedOutputs(ShuffleOutputs outputs, int mapCount) {
    this.outputs = outputs;
    this.mapCount = mapCount;
  }

  /** Runs on the scheduler's thread, directly before Spark registers or ignores {@code map}. */
  synchronized void recordMap(MapOutput map) {
    resolveCandidate();
    if (map.isBuiltIn()) {
      builtInDigestsByAttemptId.put(map.attemptId(), map.digest());
    }
    MapStatus current = outputs.findStatus(map.mapIndex());
    if (current != null) {
      hasReplacement = true;
      if (seal != null && seal.acceptsDigest(map.mapIndex(), getDigest(current))) {
        replacedStatusesByMapIndex.put(map.mapIndex(), current);
      }
    } else if (seal == null && outputs.getCount() == mapCount - 1) {
      MapStatus[] statuses = outputs.copyStatuses();
      // Another thread may have unregistered an output.
      if (countOutputs(statuses) == mapCount - 1) {
        candidate = new Candidate(createSeal(statuses), map);
        candidate.seal().sealMap(map.mapIndex(), map.digest());
      }
    }
  }

  /**
   * Runs on the scheduler's thread before each stage attempt that uses the shuffle. Removes the
   * outputs that violate the seal, and pins the only ones that the attempt's tasks may read.
   */
  synchronized void enforceSeal() {
    resolveCandidate();
    MapStatus[] statuses = outputs.copyStatuses();
    if (seal == null && countOutputs(statuses) == mapCount) {
      seal = createSeal(statuses);
    }
    if (seal != null) {
      for (int mapIndex = 0; mapIndex < statuses.length; mapIndex++) {
        MapStatus status = statuses[mapIndex];
        if (status != null && !seal.acceptsDigest(mapIndex, getDigest(status))) {
          statuses[mapIndex] = replacedStatusesByMapIndex.get(mapIndex);
          outputs.replaceStatus(mapIndex, status, statuses[mapIndex]);
        }
      }
      if (countOutputs(statuses) == mapCount) {
        pinnedHash = MapLocations.hashStatuses(statuses);
      }
    }
    if (hasReplacement) {
      hasReplacement = false;
      outputs.invalidateExecutorCaches();
    }
    replacedStatusesByMapIndex.clear();
    if (!builtInDigestsByAttemptId.isEmpty()) {
      builtInDigestsByAttemptId
          .keySet()
          .retainAll(
              Arrays.stream(statuses)
                  .filter(Objects::nonNull)
                  .map(MapStatus::mapId)
                  .collect(Collectors.toSet()));
    }
  }

  /** Remembers the sealed outputs that {@code filter} selects, before they are unregistered. */
  synchronized void recordLoss(Predicate<MapStatus> filter) {
    if (seal == null) {
      return;
    }
    MapStatus[] statuses = outputs.copyStatuses();
    for (int mapIndex = 0; mapIndex < statuses.length; mapIndex++) {
      MapStatus status = statuses[mapIndex];
      if (status != null
          && filter.test(status)
          && seal.acceptsDigest(mapIndex, getDigest(status))) {
        lostStatusesByMapIndex.put(mapIndex, status);
      }
    }
  }

  /** Returns the map's last lost output, if any, and keeps it until the shuffle is deleted. */
  synchronized @Nullable MapStatus pinLostOutput(int mapIndex) {
    MapStatus status = lostStatusesByMapIndex.get(mapIndex);
    if (status != null) {
      pinnedAttemptIds.add(status.mapId());
    }
    return status;
  }

  /**
   * Returns whether another attempt that the seal accepts is the map's output. If so, {@link
   * #enforceSeal} and {@link #pinLostOutput} no longer restore {@code attemptId}.
   */
  synchronized boolean releaseIfSuperseded(int mapIndex, long attemptId) {
    MapStatus current = outputs.findStatus(mapIndex);
    if (current == null
        || current.mapId() == attemptId
        || pinnedAttemptIds.contains(attemptId)
        || (seal != null && !seal.acceptsDigest(mapIndex, getDigest(current)))) {
      return false;
    }
    removeAttempt(replacedStatusesByMapIndex, mapIndex, attemptId);
    removeAttempt(lostStatusesByMapIndex, mapIndex, attemptId);
    return true;
  }

  /** Returns the {@link MapLocations#hashStatuses hash} of the statuses that a task may read. */
  synchronized long getPinnedHash() {
    return pinnedHash;
  }

  /** Returns null while any attempt is accepted. The result never changes. */
  synchronized @Nullable ShuffleSeal findSeal() {
    return seal;
  }

  synchronized void removeSeal() {
    candidate = null;
    seal = null;
    pinnedHash = NO_HASH;
    replacedStatusesByMapIndex.clear();
    lostStatusesByMapIndex.clear();
    pinnedAttemptIds.clear();
  }

  private void resolveCandidate() {
    if (candidate != null) {
      if (outputs.wasLastRegistered(
          candidate.lastMap().mapIndex(), candidate.lastMap().attemptId())) {
        seal = candidate.seal();
      }
      candidate = null;
    }
  }

  private ShuffleSeal createSeal(MapStatus[] statuses) {
    ShuffleSeal created = new ShuffleSeal(mapCount);
    for (int mapIndex = 0; mapIndex < statuses.length; mapIndex++) {
      if (statuses[mapIndex] != null) {
        created.sealMap(mapIndex, getDigest(statuses[mapIndex]));
      }
    }
    return created;
  }

  private long getDigest(MapStatus status) {
    return MapLocations.isInFaro(status.location())
        ? MapLocations.parseDigest(status.location())
        : builtInDigestsByAttemptId.getOrDefault(
            status.mapId(), MapOutput.createUniqueDigest(status.mapId()));
  }

  private static void removeAttempt(
      Map<Integer, MapStatus> statusesByMapIndex, int mapIndex, long attemptId) {
    statusesByMapIndex.computeIfPresent(
        mapIndex, (key, status) -> status.mapId() == attemptId ? null : status);
  }

  private static long countOutputs(MapStatus[] statuses) {
    return Arrays.stream(statuses).filter(Objects::nonNull).count();
  }
}
