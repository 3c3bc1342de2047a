package io.faro.server.request;

import io.faro.core.ShuffleKey;
import io.faro.storage.StoredShuffle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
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

  /**
   * {@code earlyBytes} is what remains of the bytes that were stored when the last copy arrived.
   */
  private record Entry(StoredShuffle stored, Origin origin, long earlyBytes) {}

  private final Map<ShuffleKey, Origin> recentByShuffle = new ConcurrentHashMap<>();
  private Map<ShuffleKey, Entry> listedByShuffle = Map.of();

  /** Appends share it, and a listing excludes them. */
  private final ReadWriteLock appendLock = new ReentrantReadWriteLock();

  /**
   * Runs {@code append}, which stores bytes and adds their origin. A listing has both or neither.
   */
  <T> T runAppend(Supplier<T> append) {
    appendLock.readLock().lock();
    try {
      return append.get();
    } finally {
      appendLock.readLock().unlock();
    }
  }

  void addBytes(ShuffleKey shuffle, Origin origin) {
    recentByShuffle.merge(shuffle, origin, Origin::add);
  }

  /** Passes each shuffle of {@code listing} to {@code consumer}, and forgets deleted bytes. */
  void listShuffles(
      Supplier<List<StoredShuffle>> listing, BiConsumer<StoredShuffle, Origin> consumer) {
    Map<ShuffleKey, Origin> takenByShuffle;
    List<StoredShuffle> shuffles;
    appendLock.writeLock().lock();
    try {
      takenByShuffle = new HashMap<>(recentByShuffle);
      recentByShuffle.clear();
      shuffles = listing.get();
    } finally {
      appendLock.writeLock().unlock();
    }
    Map<ShuffleKey, Entry> entriesByShuffle = new HashMap<>();
    for (StoredShuffle stored : shuffles) {
      Entry entry =
          updateEntry(
              listedByShuffle.getOrDefault(stored.shuffle(), new Entry(stored, Origin.NONE, 0)),
              takenByShuffle.getOrDefault(stored.shuffle(), Origin.NONE),
              stored);
      if (!entry.origin.equals(Origin.NONE)) {
        entriesByShuffle.put(stored.shuffle(), entry);
      }
      consumer.accept(stored, entry.origin);
    }
    listedByShuffle = entriesByShuffle;
  }

  /**
   * A deletion takes the earliest attempts, so the copies are gone with the bytes of their time.
   */
  private static Entry updateEntry(Entry previous, Origin recent, StoredShuffle stored) {
    long deletedBytes =
        stored.deletedBelowAttemptId() == previous.stored.deletedBelowAttemptId()
            ? 0
            : previous.stored.storedBytes() + recent.pushedBytes - stored.storedBytes();
    long earlyBytes =
        recent.copiedBytes > 0
            ? stored.storedBytes()
            : Math.max(0, previous.earlyBytes - Math.max(0, deletedBytes));
    Origin total = previous.origin.add(recent);
    long copiedBytes = Math.min(total.copiedBytes, Math.min(earlyBytes, stored.storedBytes()));
    long pushedBytes = Math.min(total.pushedBytes, stored.storedBytes() - copiedBytes);
    return new Entry(stored, new Origin(copiedBytes, pushedBytes), earlyBytes);
  }
}
