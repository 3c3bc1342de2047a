package io.faro.spark.read;

import io.faro.client.ReadRequest;
import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.FetchFailures;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.PartitionLayout;
import io.faro.spark.shuffle.ReadRange;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.MapOutputTracker;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.MapOutputTrackerWorker;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.MapStatus;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * One snapshot of the statuses of a read's maps, from which its expected streams follow. A size of
 * zero is exact in every kind of status.
 *
 * <p>It reads the statuses directly, because {@code getMapSizesByExecutorId} allocates several
 * objects and does a hash lookup per stream.
 */
public final class MapOutputs {
  /** An executor's cache can be cleared between the fetch of the statuses and their use. */
  private static final int MAX_LOOKUP_COUNT = 10;

  /** What the validation of a read needs to know of all statuses. */
  private record Summary(boolean hasOnePlacement, long hash) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Snapshot(MapStatus[] statuses, Summary summary) {}

  /** An executor's tracker replaces its arrays and never changes them. Keys compare by identity. */
  private static final Map<MapStatus[], Summary> SUMMARIES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final MapStatus[] statuses;

  MapOutputs(MapStatus[] statuses) {
    this.statuses = statuses;
  }

  /** Takes a snapshot. The task fails if it is not the content that its stage attempt must read. */
  public static MapOutputs load(FaroShuffleHandle handle, ReadRange range) {
    int shuffleId = handle.shuffleId();
    Snapshot snapshot = takeSnapshot(shuffleId, range.startPartition());
    MapStatus[] statuses = snapshot.statuses();
    if (statuses.length == 0) {
      return new MapOutputs(statuses);
    }
    if (!snapshot.summary().hasOnePlacement() || !handle.getPlacement().canRead(statuses[0])) {
      throw FetchFailures.failTask(
          shuffleId, range.startPartition(), "the shuffle has moved to or from Faro", null);
    }
    if (!handle.isPinnedContent(snapshot.summary().hash())) {
      throw FetchFailures.failTask(
          shuffleId,
          range.startPartition(),
          "maps have been recomputed since the start of the stage attempt",
          null);
    }
    int end = Math.min(range.endMapIndex(), statuses.length);
    int start = Math.min(range.startMapIndex(), end);
    return new MapOutputs(
        end - start == statuses.length ? statuses : Arrays.copyOfRange(statuses, start, end));
  }

  int getMapCount() {
    return statuses.length;
  }

  MapStatus getStatus(int mapOffset) {
    return statuses[mapOffset];
  }

  long estimateBytes(int partition) {
    long byteCount = 0;
    for (MapStatus status : statuses) {
      byteCount += status.getSizeForBlock(partition);
    }
    return byteCount;
  }

  ReadRequest createRequest(PartitionLayout layout, int[] partitions) {
    // In the order of the maps, a recomputed task gets the same input, and computes the same sums.
    ReadRequest.Builder request = ReadRequest.newBuilder().keepAttemptOrder();
    for (MapStatus status : statuses) {
      int hint = MapLocations.getLocationHint(status.location());
      for (int partition : partitions) {
        if (status.getSizeForBlock(partition) != 0) {
          request.addStream(status.mapId(), hint, layout.toStoredPartition(partition));
        }
      }
    }
    return request.build();
  }

  private static Snapshot takeSnapshot(int shuffleId, int partition) {
    MapOutputTracker tracker = SparkEnv.get().mapOutputTracker();
    for (int count = 0; count < MAX_LOOKUP_COUNT; count++) {
      Option<MapStatus[]> statuses = findCachedStatuses(tracker, shuffleId);
      if (statuses.isDefined()) {
        Summary summary =
            tracker instanceof MapOutputTrackerWorker
                ? SUMMARIES.computeIfAbsent(statuses.get(), MapOutputs::summarizeStatuses)
                : summarizeStatuses(statuses.get());
        if (summary != null) {
          return new Snapshot(statuses.get(), summary);
        }
      }
      // With no partitions, this only fills the cache or throws MetadataFetchFailedException.
      tracker.getMapSizesByExecutorId(shuffleId, 0, Integer.MAX_VALUE, partition, partition);
    }
    throw new IllegalStateException("the map statuses of shuffle " + shuffleId + " were removed");
  }

  /** Returns null if a map has no output. */
  private static @Nullable Summary summarizeStatuses(MapStatus[] statuses) {
    if (Arrays.asList(statuses).contains(null)) {
      return null;
    }
    long placementCount =
        Arrays.stream(statuses)
            .map(MapStatus::location)
            .map(location -> MapLocations.isInFaro(location) ? location.executorId() : "")
            .distinct()
            .count();
    return new Summary(placementCount == 1, MapLocations.hashStatuses(statuses));
  }

  private static Option<MapStatus[]> findCachedStatuses(MapOutputTracker tracker, int shuffleId) {
    if (tracker instanceof MapOutputTrackerMaster master) {
      return master
          .shuffleStatuses()
          .get(shuffleId)
          .map(shuffle -> shuffle.withMapStatuses(statuses -> statuses.clone()));
    }
    return ((MapOutputTrackerWorker) tracker).mapStatuses().get(shuffleId);
  }
}
