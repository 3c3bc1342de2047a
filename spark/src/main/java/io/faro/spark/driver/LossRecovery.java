package io.faro.spark.driver;

import io.faro.client.Blocking;
import io.faro.client.FaroClient;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.spark.compat.SparkVersions;
import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.MapLocations;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.MapStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/**
 * Unregisters the map outputs that have lost blocks, so that Spark recomputes exactly those.
 *
 * <p>Spark aborts a stage after four failed attempts. So the first report starts a search of the
 * whole shuffle, which also finds the losses that no reader has reached yet.
 */
final class LossRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LossRecovery.class);

  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(60);

  /** How long one request of the search waits for a server that is down. */
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(10);

  private static final int PAIRS_PER_REQUEST = 1 << 19;

  private final FaroClient client;
  private final MapOutputTrackerMaster tracker;

  /** Weak, because Spark removes a shuffle when its dependency is garbage collected. */
  private final Set<FaroShuffleHandle> shuffles = Collections.newSetFromMap(new WeakHashMap<>());

  LossRecovery(FaroClient client, MapOutputTrackerMaster tracker) {
    this.client = client;
    this.tracker = tracker;
  }

  synchronized void addShuffle(FaroShuffleHandle handle) {
    shuffles.add(handle);
  }

  synchronized Optional<FaroShuffleHandle> findShuffle(int shuffleId) {
    return shuffles.stream().filter(handle -> handle.shuffleId() == shuffleId).findAny();
  }

  /** Does nothing if none of {@code reportedAttemptIds} is still registered. */
  void unregisterLostMaps(int shuffleId, Set<Long> reportedAttemptIds) {
    FaroShuffleHandle handle = findShuffle(shuffleId).orElse(null);
    Option<ShuffleStatus> shuffleStatus = tracker.shuffleStatuses().get(shuffleId);
    if (handle == null || shuffleStatus.isEmpty()) {
      return;
    }
    MapStatus[] statuses = shuffleStatus.get().withMapStatuses(array -> array.clone());
    if (findMapIndexes(statuses, reportedAttemptIds).length == 0) {
      return;
    }
    RDD<?> rdd = handle.dependency().rdd();
    boolean sparkRetriesReducers = SparkVersions.retriesOnChecksumMismatch(handle.dependency());
    if (rdd.isBarrier()
        || (rdd.outputDeterministicLevel().equals(DeterministicLevel.INDETERMINATE())
            && !sparkRetriesReducers)) {
      LOG.warn("Shuffle {} has lost blocks, and its maps can only run together", shuffleId);
      tracker.unregisterAllMapAndMergeOutput(shuffleId);
      return;
    }

    Set<Long> lostAttemptIds = new HashSet<>(reportedAttemptIds);
    searchLostAttempts(handle.getClientHandle(), statuses, lostAttemptIds);
    int[] mapIndexes = findMapIndexes(statuses, lostAttemptIds);
    LOG.warn(
        "Shuffle {} has lost blocks of {} of its {} maps",
        shuffleId,
        mapIndexes.length,
        statuses.length);
    if (!sparkRetriesReducers) {
      for (int mapIndex : mapIndexes) {
        handle.requireDigest(mapIndex, MapLocations.getDigest(statuses[mapIndex].location()));
      }
    }
    for (int mapIndex : mapIndexes) {
      tracker.unregisterMapOutput(shuffleId, mapIndex, statuses[mapIndex].location());
    }
  }

  private static int[] findMapIndexes(MapStatus[] statuses, Set<Long> attemptIds) {
    return IntStream.range(0, statuses.length)
        .filter(index -> statuses[index] != null && attemptIds.contains(statuses[index].mapId()))
        .toArray();
  }

  /** Adds to {@code lostAttemptIds} until all partitions are searched or the timeout expires. */
  private void searchLostAttempts(
      ShuffleHandle handle, MapStatus[] statuses, Set<Long> lostAttemptIds) {
    long deadlineNanos = System.nanoTime() + SEARCH_TIMEOUT.toNanos();
    int[] partitions = interleaveGroups(handle);
    for (int start = 0; start < partitions.length && System.nanoTime() - deadlineNanos < 0; ) {
      List<MapStatus> remaining =
          Arrays.stream(statuses)
              .filter(status -> status != null && !lostAttemptIds.contains(status.mapId()))
              .toList();
      if (remaining.isEmpty()) {
        return;
      }
      int end = Math.min(partitions.length, start + 1 + PAIRS_PER_REQUEST / remaining.size());
      ReadRequest.Builder request = ReadRequest.newBuilder();
      for (MapStatus status : remaining) {
        int hint = MapLocations.getLocationHint(status.location());
        Arrays.stream(partitions, start, end)
            .filter(partition -> status.getSizeForBlock(partition) > 0)
            .forEach(partition -> request.addStream(status.mapId(), hint, partition));
      }
      try {
        Arrays.stream(
                Blocking.await(client.findMissingAttempts(handle, request.build(), SERVER_TIMEOUT)))
            .forEach(lostAttemptIds::add);
      } catch (IOException e) {
        LOG.warn("Cannot search {} for further losses", handle, e);
        return;
      }
      start = end;
    }
  }

  /** Orders the partitions so that a search that times out has sampled every group's servers. */
  private static int[] interleaveGroups(ShuffleHandle handle) {
    int[] partitions = new int[handle.getPartitionCount()];
    for (int offset = 0, count = 0; count < partitions.length; offset++) {
      for (int group = 0; group < handle.getGroupCount(); group++) {
        int partition = handle.getStartPartition(group) + offset;
        if (partition < handle.getStartPartition(group + 1)) {
          partitions[count++] = partition;
        }
      }
    }
    return partitions;
  }
}
