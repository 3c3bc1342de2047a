package io.faro.storage.catalog;

import java.util.NavigableMap;
import java.util.TreeMap;

/** An application's shuffles in a store. Guarded by the store lock. */
public final class ApplicationEntry {
  final NavigableMap<Integer, Shuffle> shuffles = new TreeMap<>();
  public long dirtyBytes;
  long heapBytes;
}
