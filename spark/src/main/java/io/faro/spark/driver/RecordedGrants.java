package io.faro.spark.driver;

import io.faro.client.ShuffleSeal;
import io.faro.spark.memory.MemoryGrants;
import io.faro.spark.shuffle.TaskReport.MapOutput;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.spark.scheduler.MapStatus;

/** The memory grants with which the maps of one shuffle have written their records. Thread-safe. */
final class RecordedGrants {
  /** Until the seal, any of a map's attempts may become the one that counts. */
  private record Content(int mapIndex, long digest) {}

  private final Map<Content, MemoryGrants> grantsByContent = new HashMap<>();

  synchronized void recordMap(MapOutput map) {
    if (map.grants() != null) {
      grantsByContent.putIfAbsent(new Content(map.mapIndex(), map.digest()), map.grants());
    }
  }

  /** Returns the grants that gave the sealed digest, for each map that has no status. */
  synchronized SortedMap<Integer, MemoryGrants> selectLostMaps(
      ShuffleSeal seal, MapStatus[] statuses) {
    grantsByContent
        .keySet()
        .removeIf(content -> !seal.acceptsDigest(content.mapIndex(), content.digest()));
    SortedMap<Integer, MemoryGrants> selected = new TreeMap<>();
    grantsByContent.forEach(
        (content, grants) -> {
          if (content.mapIndex() >= statuses.length || statuses[content.mapIndex()] == null) {
            selected.put(content.mapIndex(), grants);
          }
        });
    return selected;
  }

  synchronized void clear() {
    grantsByContent.clear();
  }
}
