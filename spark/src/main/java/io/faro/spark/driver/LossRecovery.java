package io.faro.spark.driver;

import io.faro.client.Blocking;
import io.faro.client.FaroClient;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.spark.compat.SparkVersions;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.PartitionLayout;
import io.faro.spark.shuffle.Placement;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unregisters the map outputs that have lost blocks, so that Spark recomputes exactly those.
 *
 * <p>Spark aborts a stage after four failed attempts. So the first report starts a search of all
 * the stage's shuffles, which also finds the losses that no reader has reached yet. It reads no
 * blocks, and so misses corrupt ones. A stage that has used all its attempts therefore gets {@link
 * ExtraAttempts one more}, with recomputed inputs.
 *
 * <p>Confined to the thread of the {@link DriverEndpoint}.
 */
final class LossRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LossRecovery.class);

  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(60);

  /** How long all requests of a search together wait for servers that are down. */
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(10);

  /** The timeout of the requests after that. They still get the answers of available servers. */
  private static final Duration MIN_SERVER_TIMEOUT = Duration.ofMillis(100);

  private static final int STREAMS_PER_REQUEST = 1 << 17;

  private static final int MAX_CONCURRENT_SEARCHES = 8;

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

  /** Searches nothing if none of the reported attempts is still registered. */
  void unregisterLostMaps(DriverEndpoint.LossReport report) {
    Set<Long> reportedAttemptIds = report.attemptIds();
    DriverShuffle reported = shuffles.findShuffle(report.shuffleId()).orElse(null);
    if (reported == null) {
      return;
    }
    if (countMaps(reported.getOutputs().copyStatuses(), reportedAttemptIds) == 0) {
      // A late task may have replaced them.
      reported.getOutputs().invalidateExecutorCaches();
      return;
    }
    List<DriverShuffle> candidates =
        Stream.concat(Stream.of(report.shuffleId()), report.stageShuffleIds().stream())
            .distinct()
            .flatMap(id -> shuffles.findShuffle(id).stream())
            // Early releases of Spark 3.5 roll back only the shuffle that a fetch failure names.
            .filter(
                shuffle ->
                    digestEnabled
                        || shuffle.equals(reported)
                        || !isIndeterminate(shuffle.getDependency()))
            .toList();
    if (extraAttempts.recordLoss(report.stageId(), report.stageAttempt())) {
      // Without the digest, nothing would notice that an intact shuffle gets other records.
      for (DriverShuffle shuffle : digestEnabled ? candidates : List.of(reported)) {
        LOG.warn(
            "Stage {} has used all its attempts, so all maps of shuffle {} run again for one more",
            report.stageId(),
            shuffle.getId());
        shuffle.getOutputs().unregisterAll();
      }
    }
    long deadlineNanos = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
    ExecutorService executor =
        ThreadUtils.newDaemonFixedThreadPool(MAX_CONCURRENT_SEARCHES, "faro-loss-search");
    try {
      CompletableFuture.allOf(
              candidates.stream()
                  .map(
                      shuffle ->
                          CompletableFuture.runAsync(
                              () -> recoverShuffle(shuffle, reportedAttemptIds, deadlineNanos),
                              executor))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } finally {
      executor.shutdown();
    }
  }

  /** Attempt ids are unique in an application, so those of another shuffle match no map. */
  private void recoverShuffle(
      DriverShuffle shuffle, Set<Long> reportedAttemptIds, long deadlineNanos) {
    Placement placement = shuffle.getPlacer().findLivePlacement().orElse(null);
    if (placement == null || placement.isBuiltIn()) {
      return;
    }
    ShuffleOutputs outputs = shuffle.getOutputs();
    MapStatus[] statuses =
        Arrays.stream(outputs.copyStatuses())
            .filter(status -> status != null && placement.canRead(status))
            .toArray(MapStatus[]::new);
    Set<Long> lostAttemptIds = new HashSet<>(reportedAttemptIds);
    searchLostAttempts(placement.decodeClientHandle(), statuses, lostAttemptIds, deadlineNanos);
    long lostMapCount = countMaps(statuses, lostAttemptIds);
    if (lostMapCount == 0) {
      return;
    }
    LOG.warn(
        "Shuffle {} has lost blocks of {} of its {} map outputs",
        shuffle.getId(),
        lostMapCount,
        statuses.length);
    if (mustRunMapsTogether(shuffle.getDependency())) {
      outputs.unregisterAll();
    } else {
      outputs.unregisterIf(status -> lostAttemptIds.contains(status.mapId()));
    }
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

  /** Adds to {@code lostAttemptIds} until all partitions are searched or the timeout expires. */
  private void searchLostAttempts(
      ShuffleHandle handle, MapStatus[] statuses, Set<Long> lostAttemptIds, long deadlineNanos) {
    int partitionCount = handle.getPartitionCount();
    // In Spark's order, even a search that times out has sampled every group's servers.
    PartitionLayout layout = new PartitionLayout(partitionCount);
    long serverDeadlineNanos = System.nanoTime() + SERVER_TIMEOUT.toNanos();
    for (int partition = 0; partition < partitionCount && System.nanoTime() - deadlineNanos < 0; ) {
      List<MapStatus> remaining =
          Arrays.stream(statuses)
              .filter(status -> !lostAttemptIds.contains(status.mapId()))
              .toList();
      if (remaining.isEmpty()) {
        return;
      }
      ReadRequest.Builder request = ReadRequest.newBuilder();
      for (int count = 0; count < STREAMS_PER_REQUEST && partition < partitionCount; partition++) {
        int storedPartition = layout.toStoredPartition(partition);
        for (MapStatus status : remaining) {
          if (status.getSizeForBlock(partition) > 0) {
            int hint = MapLocations.getLocationHint(status.location());
            request.addStream(status.mapId(), hint, storedPartition);
            count++;
          }
        }
      }
      Duration timeout =
          Duration.ofNanos(
              Math.max(serverDeadlineNanos - System.nanoTime(), MIN_SERVER_TIMEOUT.toNanos()));
      try {
        CompletableFuture<long[]> search =
            client
                .findMissingAttempts(handle, request.build(), timeout)
                .orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        Arrays.stream(Blocking.await(search)).forEach(lostAttemptIds::add);
      } catch (IOException e) {
        LOG.warn("Cannot search {} for further losses", handle, e);
        return;
      }
    }
  }
}
