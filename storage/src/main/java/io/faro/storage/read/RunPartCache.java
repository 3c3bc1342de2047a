package io.faro.storage.read;

import io.faro.storage.catalog.Run;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Recently used parts of stored runs, as they are on disk, within a byte budget. Thread-safe. */
public final class RunPartCache {
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private record Key(Run run, int part) {}

  private final long capacityBytes;
  private final Map<Key, byte[]> parts = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;

  public RunPartCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public synchronized byte @Nullable [] get(Run run, int part) {
    return parts.get(new Key(run, part));
  }

  public synchronized void put(Run run, int part, byte[] bytes) {
    if (parts.putIfAbsent(new Key(run, part), bytes) == null) {
      usedBytes += ENTRY_OVERHEAD_BYTES + bytes.length;
    }
    for (Iterator<byte[]> oldest = parts.values().iterator(); usedBytes > capacityBytes; ) {
      usedBytes -= ENTRY_OVERHEAD_BYTES + oldest.next().length;
      oldest.remove();
    }
  }
}
