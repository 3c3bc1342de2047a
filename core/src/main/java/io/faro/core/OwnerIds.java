package io.faro.core;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * The random ids that mark objects as uploaded by this cluster. The servers and the leader exchange
 * them in heartbeats, and keep them only in memory. So they outlive each process, but a cluster
 * that is restored from copied disks has other ones.
 *
 * <p>Such a copy can also upload blocks of the original's applications, for which the original then
 * frees its disks. So the same processes keep the lowest id of an application whose driver has
 * contacted this cluster. Not thread-safe.
 */
public final class OwnerIds {
  /** A dropped id only delays the deletion of its objects. */
  private static final int MAX_ID_COUNT = 64;

  private final NavigableSet<Long> ids = new TreeSet<>();
  private long minApplicationId = Long.MAX_VALUE;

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

  /** Counts {@code applicationId} and all later ones as this cluster's. Returns if that is new. */
  public boolean addApplication(long applicationId) {
    boolean changed = applicationId < minApplicationId;
    minApplicationId = Math.min(minApplicationId, applicationId);
    return changed;
  }

  /** Returns {@link Long#MAX_VALUE} before the first {@link #addApplication}. */
  public long getMinApplicationId() {
    return minApplicationId;
  }

  /** Returns whether no other cluster can need an object with these ids in its key. */
  public boolean ownsObject(long ownerId, long applicationId) {
    return ids.contains(ownerId) && applicationId >= minApplicationId;
  }

  public List<Long> toList() {
    return List.copyOf(ids);
  }
}
