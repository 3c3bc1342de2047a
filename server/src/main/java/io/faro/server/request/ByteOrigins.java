package io.faro.server.request;

import io.faro.core.ShuffleKey;
import io.faro.storage.StoredShuffle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Tracks which bytes of each shuffle repair and clients have written to this process. The rest was
 * on its disks. Any thread adds bytes, and one lists them.
 */
final class ByteOrigins {
  record Origin(long copiedBytes, long pushedBytes) {
    static final Origin NONE = new Origin(0, 0);

    Origin add(Origin other) {
      return new Origin(copiedBytes + other.copiedBytes, pushedBytes + other.pushedBytes);
    }
  }

  private final Map<ShuffleKey, Origin> recentByShuffle = new ConcurrentHashMap<>();
  private Map<ShuffleKey, Origin> listedByShuffle = Map.of();

  void addBytes(ShuffleKey shuffle, Origin origin) {
    recentByShuffle.merge(shuffle, origin, Origin::add);
  }

  /** Passes each shuffle of {@code listing} to {@code consumer}, and forgets deleted bytes. */
  void listShuffles(
      Supplier<List<StoredShuffle>> listing, BiConsumer<StoredShuffle, Origin> consumer) {
    // Taken before the listing, which so includes them unless they were deleted.
    Map<ShuffleKey, Origin> takenByShuffle = new HashMap<>();
    for (ShuffleKey shuffle : List.copyOf(recentByShuffle.keySet())) {
      takenByShuffle.put(shuffle, recentByShuffle.remove(shuffle));
    }
    Map<ShuffleKey, Origin> originsByShuffle = new HashMap<>();
    for (StoredShuffle stored : listing.get()) {
      Origin recent = takenByShuffle.getOrDefault(stored.shuffle(), Origin.NONE);
      Origin total = listedByShuffle.getOrDefault(stored.shuffle(), Origin.NONE).add(recent);
      // The shuffle may have been deleted and written again since the last listing.
      long copiedBytes =
          Math.min(total.copiedBytes, Math.max(0, stored.storedBytes() - recent.pushedBytes));
      Origin origin =
          new Origin(copiedBytes, Math.min(total.pushedBytes, stored.storedBytes() - copiedBytes));
      if (!origin.equals(Origin.NONE)) {
        originsByShuffle.put(stored.shuffle(), origin);
      }
      consumer.accept(stored, origin);
    }
    listedByShuffle = originsByShuffle;
  }
}
