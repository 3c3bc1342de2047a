package io.faro.core;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * The random ids that mark objects as uploaded by this cluster. The servers and the leader exchange
 * them in heartbeats, and keep them only in memory. So they outlive each process, but a cluster
 * that is restored from copied disks has other ones. Not thread-safe.
 */
public final class OwnerIds {
  /** A dropped id only delays the deletion of its objects. */
  private static final int MAX_ID_COUNT = 64;

  private final NavigableSet<Long> ids = new TreeSet<>();

  /** Returns the id for new objects, which is the last to be dropped. */
  public long getOrCreateId(RandomGenerator random) {
    if (ids.isEmpty()) {
      ids.add(random.nextLong());
    }
    return ids.first();
  }

  /** Returns whether one of {@code addedIds} was absent. */
  public boolean addAll(Collection<Long> addedIds) {
    boolean changed = ids.addAll(addedIds);
    while (ids.size() > MAX_ID_COUNT) {
      ids.pollLast();
    }
    return changed;
  }

  public boolean contains(long id) {
    return ids.contains(id);
  }

  public List<Long> toList() {
    return List.copyOf(ids);
  }
}
