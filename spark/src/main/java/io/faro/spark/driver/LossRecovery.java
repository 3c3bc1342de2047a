package io.faro.spark.driver;

import io.faro.client.FaroClient;
import io.faro.client.ShuffleHandle;
import io.faro.client.engine.LossSearch;
import io.faro.spark.compat.SparkVersions;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.PartitionLayout;
import io.faro.spark.shuffle.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unregisters the map outputs that have lost blocks, so that Spark recomputes exactly those.
 *
 * <p>Spark aborts a stage after four failed attempts. So the first report starts a search of all
 * the stage's shuffles, which also finds the losses that no reader has reached yet. It reads no
 * blocks, and so misses corrupt ones. A stage that has used all its attempts therefore gets {@link
 * ExtraAttempts more}, and all maps of the shuffle with the loss run again.
 *
 * <p>A shuffle has at most one search, which all its reports share. Thread-safe.
 */
final class LossRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LossRecovery.class);

  /** It bounds the memory of their requests. */
  private static final int MAX_CONCURRENT_SEARCHES = 8;

  private static final int IDLE_THREAD_TIMEOUT_SECONDS = 10;

  /** A search, the attempts that tasks have reported meanwhile, and the end of both. */
  private record Recovery(Set<Long> reportedAttemptIds, CompletableFuture<Void> completion) {}

  private final Executor executor =
      ThreadUtils.newDaemonCachedThreadPool(
          "faro-loss-search", MAX_CONCURRENT_SEARCHES, IDLE_THREAD_TIMEOUT_SECONDS);
  private final Map<Integer, Recovery> recoveriesByShuffleId = new HashMap<>();
  private final FaroClient client;
  private final ShuffleRegistry shuffles;
  private final boolean digestEnabled;
  private final ExtraAttempts extraAttempts;

  LossRecovery(
      FaroClient client,
      ShuffleRegistry shuffles,
      boolean digestEnabled,
      ExtraAttempts extraAttempts) {
    this.client = client;
    this.shuffles = shuffles;
    this.digestEnabled = digestEnabled;
    this.extraAttempts = extraAttempts;
  }

  /**
   * Starts no search if none of the reported attempts is still registered. The result completes
   * normally, when no shuffle of the reporting stage has a search.
   */
  synchronized CompletableFuture<Void> unregisterLostMaps(DriverEndpoint.LossReport report) {
    DriverShuffle reported = shuffles.findShuffle(report.shuffleId()).orElse(null);
    if (reported == null) {
      return CompletableFuture.completedFuture(null);
    }
    boolean isNewLoss = countMaps(reported.getOutputs().copyStatuses(), report.attemptIds()) > 0;
    if (!isNewLoss) {
      // A late task may have replaced them.
      reported.getOutputs().invalidateExecutorCaches();
    } else if (extraAttempts.recordLoss(
        report.stageId(), report.stageAttempt(), report.shuffleId())) {
      LOG.warn(
          "Stage {} has used all its attempts, so all maps of shuffle {} run again for one more",
          report.stageId(),
          reported.getId());
      reported
          .getPlacer()
          .getRecomputations()
          .recordLoss("stage " + report.stageId() + " has used all its attempts on lost blocks");
      unregisterAllOutputs(reported);
    }
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    for (DriverShuffle shuffle : listSearchedShuffles(report, reported)) {
      if (isNewLoss) {
        recoveriesByShuffleId.computeIfAbsent(shuffle.getId(), id -> startRecovery(shuffle));
      }
      Recovery recovery = recoveriesByShuffleId.get(shuffle.getId());
      if (recovery != null) {
        // Attempt ids are unique in an application, so those of another shuffle match no map.
        recovery.reportedAttemptIds().addAll(report.attemptIds());
        completions.add(recovery.completion());
      }
    }
    return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
  }

  private List<DriverShuffle> listSearchedShuffles(
      DriverEndpoint.LossReport report, DriverShuffle reported) {
    return Stream.concat(Stream.of(report.shuffleId()), report.stageShuffleIds().stream())
        .distinct()
        .flatMap(id -> shuffles.findShuffle(id).stream())
        // Early releases of Spark 3.5 roll back only the shuffle that a fetch failure names.
        .filter(
            shuffle ->
                digestEnabled
                    || shuffle.equals(reported)
                    || !isIndeterminate(shuffle.getDependency()))
        .toList();
  }

  private Recovery startRecovery(DriverShuffle shuffle) {
    LossSearch search = new LossSearch(client, System.nanoTime());
    Recovery recovery = new Recovery(new HashSet<>(), new CompletableFuture<>());
    executor.execute(
        () -> {
          try {
            finishRecovery(shuffle, recovery, searchShuffle(shuffle, recovery, search));
          } catch (RuntimeException e) {
            LOG.warn("Cannot unregister the lost maps of shuffle {}", shuffle.getId(), e);
          } finally {
            removeRecovery(shuffle, recovery);
            recovery.completion().complete(null);
          }
        });
    return recovery;
  }

  private Set<Long> searchShuffle(DriverShuffle shuffle, Recovery recovery, LossSearch search) {
    Set<Long> reportedAttemptIds;
    synchronized (this) {
      reportedAttemptIds = Set.copyOf(recovery.reportedAttemptIds());
    }
    Placement placement = shuffle.getPlacer().findLivePlacement().orElse(null);
    if (placement == null || placement.isBuiltIn()) {
      return Set.of();
    }
    ShuffleHandle handle = placement.decodeClientHandle();
    // In Spark's order, even a search that times out has sampled every group's servers.
    PartitionLayout layout = new PartitionLayout(handle.getPartitionCount());
    return search.findLostAttempts(
        handle,
        Arrays.stream(shuffle.getOutputs().copyStatuses())
            .filter(status -> status != null && placement.canRead(status))
            .filter(status -> !reportedAttemptIds.contains(status.mapId()))
            .map(LossRecovery::toAttempt)
            .toList(),
        layout::toStoredPartition);
  }

  private static LossSearch.Attempt toAttempt(MapStatus status) {
    return new LossSearch.Attempt(
        status.mapId(),
        MapLocations.getLocationHint(status.location()),
        partition -> status.getSizeForBlock(partition) > 0);
  }

  private synchronized void finishRecovery(
      DriverShuffle shuffle, Recovery recovery, Set<Long> foundAttemptIds) {
    removeRecovery(shuffle, recovery);
    Set<Long> lostAttemptIds = new HashSet<>(foundAttemptIds);
    lostAttemptIds.addAll(recovery.reportedAttemptIds());
    ShuffleOutputs outputs = shuffle.getOutputs();
    MapStatus[] statuses = outputs.copyStatuses();
    if (shuffle.getPlacer().isBuiltIn()) {
      // A single executor is left to Spark, which ignores the failures of earlier stage attempts.
      if (!digestEnabled || addMapsOfSameExecutors(statuses, lostAttemptIds) < 2) {
        return;
      }
    }
    long lostMapCount = countMaps(statuses, lostAttemptIds);
    if (lostMapCount == 0) {
      return;
    }
    LOG.warn(
        "Shuffle {} has lost blocks of {} of its {} map outputs",
        shuffle.getId(),
        lostMapCount,
        statuses.length);
    shuffle
        .getPlacer()
        .getRecomputations()
        .recordLoss(
            "%s have lost blocks of %d of its %d map outputs"
                .formatted(
                    shuffle.getPlacer().isBuiltIn() ? "executors" : "servers",
                    lostMapCount,
                    statuses.length));
    if (mustRunMapsTogether(shuffle.getDependency())) {
      unregisterAllOutputs(shuffle);
    } else {
      Predicate<MapStatus> isLost = status -> lostAttemptIds.contains(status.mapId());
      shuffle.recordLoss(isLost);
      outputs.unregisterIf(isLost);
    }
  }

  private static void unregisterAllOutputs(DriverShuffle shuffle) {
    shuffle.recordLoss(status -> true);
    shuffle.getOutputs().unregisterAll();
  }

  /** Returns the number of executors with one of {@code attemptIds}. */
  private static int addMapsOfSameExecutors(MapStatus[] statuses, Set<Long> attemptIds) {
    List<MapStatus> outputs = Arrays.stream(statuses).filter(Objects::nonNull).toList();
    Set<BlockManagerId> locations = new HashSet<>();
    outputs.stream()
        .filter(status -> attemptIds.contains(status.mapId()))
        .forEach(status -> locations.add(status.location()));
    outputs.stream()
        .filter(status -> locations.contains(status.location()))
        .forEach(status -> attemptIds.add(status.mapId()));
    return locations.size();
  }

  private synchronized void removeRecovery(DriverShuffle shuffle, Recovery recovery) {
    recoveriesByShuffleId.remove(shuffle.getId(), recovery);
  }

  private static boolean mustRunMapsTogether(ShuffleDependency<?, ?, ?> dependency) {
    return dependency.rdd().isBarrier() || isIndeterminate(dependency);
  }

  private static boolean isIndeterminate(ShuffleDependency<?, ?, ?> dependency) {
    return dependency.rdd().outputDeterministicLevel().equals(DeterministicLevel.INDETERMINATE())
        && !SparkVersions.retriesOnChecksumMismatch(dependency);
  }

  private static long countMaps(MapStatus[] statuses, Set<Long> attemptIds) {
    return Arrays.stream(statuses)
        .filter(status -> status != null && attemptIds.contains(status.mapId()))
        .count();
  }
}
