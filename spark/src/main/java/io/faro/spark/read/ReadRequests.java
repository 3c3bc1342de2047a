package io.faro.spark.read;

import io.faro.client.ReadRequest;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.ReadRange;
import java.util.Arrays;
import org.apache.spark.MapOutputTracker;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.MapOutputTrackerWorker;
import org.apache.spark.scheduler.MapStatus;
import scala.Option;

/**
 * Derives a read's expected streams from one snapshot of Spark's map statuses. A size of zero is
 * exact in every kind of status.
 *
 * <p>It reads the statuses directly, because {@code getMapSizesByExecutorId} allocates several
 * objects and does a hash lookup per stream.
 */
final class ReadRequests {
  /** An executor's cache can be cleared between the fetch of the statuses and their use. */
  private static final int MAX_LOOKUP_COUNT = 10;

  private ReadRequests() {}

  static ReadRequest create(MapOutputTracker tracker, int shuffleId, ReadRange range) {
    ReadRequest.Builder request = ReadRequest.newBuilder();
    for (MapStatus status : getStatuses(tracker, shuffleId, range)) {
      int hint = MapLocations.getLocationHint(status.location());
      for (int partition = range.startPartition(); partition < range.endPartition(); partition++) {
        if (status.getSizeForBlock(partition) != 0) {
          request.addStream(status.mapId(), hint, partition);
        }
      }
    }
    return request.build();
  }

  private static MapStatus[] getStatuses(MapOutputTracker tracker, int shuffleId, ReadRange range) {
    for (int count = 0; count < MAX_LOOKUP_COUNT; count++) {
      Option<MapStatus[]> statuses = findCachedStatuses(tracker, shuffleId, range);
      if (statuses.isDefined() && !Arrays.asList(statuses.get()).contains(null)) {
        return statuses.get();
      }
      // With no partitions, this only fills the cache or throws MetadataFetchFailedException.
      int partition = range.startPartition();
      tracker.getMapSizesByExecutorId(
          shuffleId, range.startMapIndex(), range.endMapIndex(), partition, partition);
    }
    throw new IllegalStateException("the map statuses of shuffle " + shuffleId + " were removed");
  }

  private static Option<MapStatus[]> findCachedStatuses(
      MapOutputTracker tracker, int shuffleId, ReadRange range) {
    if (tracker instanceof MapOutputTrackerMaster master) {
      return master
          .shuffleStatuses()
          .get(shuffleId)
          .map(shuffle -> shuffle.withMapStatuses(statuses -> copyRange(statuses, range)));
    }
    return ((MapOutputTrackerWorker) tracker)
        .mapStatuses()
        .get(shuffleId)
        .map(statuses -> copyRange(statuses, range));
  }

  private static MapStatus[] copyRange(MapStatus[] statuses, ReadRange range) {
    int end = Math.min(range.endMapIndex(), statuses.length);
    return Arrays.copyOfRange(statuses, Math.min(range.startMapIndex(), end), end);
  }
}
