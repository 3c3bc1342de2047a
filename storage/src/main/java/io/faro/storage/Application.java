package io.faro.storage;

import java.util.Map;
import java.util.TreeMap;

/** An application's shuffles in a store. Guarded by the store lock. */
final class Application {
  final Map<Integer, Shuffle> shuffles = new TreeMap<>();
  long dirtyBytes;
}
