package io.faro.storage.catalog;

import java.util.Map;
import java.util.TreeMap;

/** An application's shuffles in a store. Guarded by the store lock. */
public final class ApplicationEntry {
  final Map<Integer, Shuffle> shuffles = new TreeMap<>();
  public long dirtyBytes;
  long heapBytes;

  long countGroups() {
    return shuffles.values().stream().mapToLong(shuffle -> shuffle.groups.size()).sum();
  }
}
