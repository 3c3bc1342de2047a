package io.faro.server.repair;

import io.faro.core.Durability;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.storage.StoredGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tracks which of a server's groups may lack copies. It does no I/O. Not thread-safe. */
final class RepairQueue {
  private record Key(long applicationId, GroupPlacement placement) {}

  /** One pass over a group. It settles only the doubts that existed when it started. */
  record Pass(StoredGroup group, long doubtCount) {}

  private static final class Entry {
    StoredGroup group;
    boolean watched;
    boolean pending;
    boolean busy;

    /** How often an event made the group's replication uncertain. */
    long doubtCount;

    /** The group version of the last successful pass; -1 if none. */
    long copiedVersion = -1;

    Entry(StoredGroup group) {
      this.group = group;
    }
  }

  private Map<Key, Entry> entries = new LinkedHashMap<>();
  private final Map<Key, Entry> runnableEntries = new LinkedHashMap<>();
  private @Nullable ClusterMap accountedMap;
  private boolean leaving;
  private long pendingBytes;

  /**
   * Creates a queue.
   *
   * @param accountedMap a map under which every stored group was fully replicated; null if unknown
   */
  RepairQueue(@Nullable ClusterMap accountedMap) {
    this.accountedMap = accountedMap;
  }

  /**
   * Accounts for the current groups and map, and returns the groups that a loss may have affected.
   *
   * @param nowLeaving whether this server's copies are about to disappear
   */
  List<StoredGroup> update(
      List<StoredGroup> groups, ClusterMap map, int serverId, boolean nowLeaving) {
    ClusterMap previousMap = accountedMap;
    Set<Integer> lossyIds =
        previousMap == null ? Set.of() : RepairPolicy.findLossyServers(previousMap, map);
    boolean orderShifted = previousMap == null || RepairPolicy.hasGainedServers(previousMap, map);
    List<StoredGroup> affectedGroups = new ArrayList<>();
    Map<Key, Entry> previousEntries = entries;
    entries = new LinkedHashMap<>();
    pendingBytes = 0;
    for (StoredGroup group : groups) {
      Key key = toKey(group);
      Entry known = previousEntries.get(key);
      Entry entry = known == null ? new Entry(group) : known;
      entry.group = group;
      entries.put(key, entry);
      boolean replicated = group.placement().durability() == Durability.REPLICATED;
      if (known == null || orderShifted) {
        entry.watched = !replicated || isWatched(group, map, serverId);
      }
      boolean affected = replicated && isAffected(group, previousMap, map, lossyIds, serverId);
      if (affected) {
        affectedGroups.add(group);
      }
      if (affected || (nowLeaving && !leaving)) {
        entry.doubtCount++;
        entry.pending = true;
      }
      entry.pending |= hasUncopiedAppends(entry, nowLeaving);
      pendingBytes += entry.pending ? group.storedBytes() : 0;
      if (entry.pending && !entry.busy) {
        runnableEntries.put(key, entry);
      }
    }
    runnableEntries.keySet().retainAll(entries.keySet());
    accountedMap = map;
    leaving = nowLeaving;
    return affectedGroups;
  }

  /**
   * Marks the groups that were appended to while one of their primary candidates is dead. That
   * server may be cut off from the coordinators only and still take writes, and its later loss
   * would not change the map.
   */
  void markWritesBesideDeadServers() {
    ClusterMap map = accountedMap;
    if (map == null) {
      return;
    }
    for (Entry entry : entries.values()) {
      if (!entry.pending
          && entry.group.placement().durability() == Durability.REPLICATED
          && entry.group.version() != entry.copiedVersion
          && computeOrder(entry.group, map).stream()
              .limit(GroupPlacement.PRIMARY_CANDIDATE_COUNT)
              .anyMatch(RepairPolicy::isDead)) {
        entry.pending = true;
        pendingBytes += entry.group.storedBytes();
        runnableEntries.put(toKey(entry.group), entry);
      }
    }
  }

  /** Returns the next pass, whose group is not offered again before it is finished or released. */
  @Nullable Pass startPass() {
    if (runnableEntries.isEmpty()) {
      return null;
    }
    Entry entry = runnableEntries.values().iterator().next();
    runnableEntries.remove(toKey(entry.group));
    entry.busy = true;
    return new Pass(entry.group, entry.doubtCount);
  }

  /** Records that {@code pass} met its goal. */
  void finishPass(Pass pass) {
    Entry entry = entries.get(toKey(pass.group));
    if (entry != null && entry.busy && entry.doubtCount == pass.doubtCount) {
      entry.copiedVersion = pass.group.version();
      if (entry.group.version() == entry.copiedVersion || !hasUncopiedAppends(entry, leaving)) {
        entry.pending = false;
        pendingBytes -= entry.group.storedBytes();
      }
    }
    releasePass(pass);
  }

  /** Offers the group of {@code pass} again if it is still pending. */
  void releasePass(Pass pass) {
    Entry entry = entries.get(toKey(pass.group));
    if (entry != null) {
      entry.busy = false;
      if (entry.pending) {
        runnableEntries.put(toKey(pass.group), entry);
      }
    }
  }

  /** Returns the bytes of the pending groups, an upper bound of the bytes that lack a copy. */
  long getPendingBytes() {
    return pendingBytes;
  }

  private static boolean hasUncopiedAppends(Entry entry, boolean leaving) {
    return entry.group.singleCopy()
        || ((leaving || !entry.watched) && entry.group.version() != entry.copiedVersion);
  }

  private static boolean isAffected(
      StoredGroup group,
      @Nullable ClusterMap previousMap,
      ClusterMap map,
      Set<Integer> lossyIds,
      int serverId) {
    if (previousMap == null) {
      return true;
    }
    // A removed server is only in the previous order, and a new one only in the current order.
    return !lossyIds.isEmpty()
        && (lossyIds.contains(serverId)
            || RepairPolicy.watchesAny(computeOrder(group, previousMap), lossyIds)
            || RepairPolicy.watchesAny(computeOrder(group, map), lossyIds));
  }

  private static boolean isWatched(StoredGroup group, ClusterMap map, int serverId) {
    return group.placement().pinnedServerIds().contains(serverId)
        || RepairPolicy.isWatched(computeOrder(group, map), serverId);
  }

  static List<Member> computeOrder(StoredGroup group, ClusterMap map) {
    return CandidateOrder.compute(group.applicationId(), group.placement(), map);
  }

  private static Key toKey(StoredGroup group) {
    return new Key(group.applicationId(), group.placement());
  }
}
