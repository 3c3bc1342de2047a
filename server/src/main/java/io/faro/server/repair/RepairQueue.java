package io.faro.server.repair;

import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.server.repair.MapChange.Effect;
import io.faro.storage.StoredGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tracks which of a server's groups may lack copies. It does no I/O. Not thread-safe. */
final class RepairQueue {
  private record Key(long applicationId, GroupPlacement placement) {}

  /** One pass over a group. It settles the group only if no invalidation follows its start. */
  record Pass(StoredGroup group, long invalidationCount) {}

  private static final class Entry {
    StoredGroup group;
    boolean watched;
    boolean pending;
    boolean busy;

    /** How often an event made the group's replication uncertain. */
    long invalidationCount;

    /** The group version of the last successful pass; -1 if none. */
    long copiedVersion = -1;

    /** A writer with an older map than this may misplace the group's copies. */
    long requiredMapVersion;

    Entry(StoredGroup group) {
      this.group = group;
    }
  }

  private Map<Key, Entry> entries = new LinkedHashMap<>();
  private final Map<Key, Entry> runnableEntries = new LinkedHashMap<>();

  /** The changes of placement that some writers may not know yet, by the version of the new map. */
  private final NavigableMap<Long, MapChange> unadoptedChanges = new TreeMap<>();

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
    MapChange change = accountedMap == null ? null : new MapChange(accountedMap, map);
    boolean placementChanged = change != null && change.changesPlacement();
    if (placementChanged) {
      unadoptedChanges.put(map.getVersion(), change);
    }
    List<StoredGroup> affectedGroups = new ArrayList<>();
    Map<Key, Entry> previousEntries = entries;
    entries = new LinkedHashMap<>();
    pendingBytes = 0;
    for (StoredGroup group : groups) {
      Key key = toKey(group);
      Entry known = previousEntries.get(key);
      Entry entry = known == null ? new Entry(group) : known;
      boolean appended = known == null || known.group.version() != group.version();
      entry.group = group;
      entries.put(key, entry);
      boolean replicated = group.placement().durability() == Durability.REPLICATED;
      if (known == null || change == null || !change.isEmpty()) {
        entry.watched = !replicated || isWatched(group, map, serverId);
      }
      Effect effect = Effect.NONE;
      if (replicated) {
        effect = change == null ? Effect.LOSS : change.computeEffect(group, serverId);
      }
      if (effect == Effect.LOSS) {
        affectedGroups.add(group);
      }
      if (replicated && (known == null || placementChanged)) {
        entry.requiredMapVersion = computeRequiredMapVersion(group);
      }
      boolean mayBeMisplaced = appended && unadoptedChanges.containsKey(entry.requiredMapVersion);
      if (effect != Effect.NONE || mayBeMisplaced || (nowLeaving && !leaving)) {
        entry.invalidationCount++;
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

  /** Returns whether an append to any group may need a check, because of its writer's map. */
  boolean hasUnadoptedChanges() {
    return !unadoptedChanges.isEmpty();
  }

  /** Records that appends after the last update are placed under {@code mapVersion} or later. */
  void markAdopted(long mapVersion) {
    unadoptedChanges.headMap(mapVersion, true).clear();
  }

  /**
   * Marks the groups that were appended to while a candidate that writers try is dead. That server
   * may be cut off from the coordinators only and still take writes, and its later loss would not
   * change the map.
   */
  void markGroupsWithDeadCandidate() {
    ClusterMap map = accountedMap;
    if (map == null) {
      return;
    }
    for (Entry entry : entries.values()) {
      if (!entry.pending
          && entry.group.placement().durability() == Durability.REPLICATED
          && entry.group.version() != entry.copiedVersion
          && RepairPolicy.writerTriesDeadServer(MapChange.listWatched(entry.group, map))) {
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
    return new Pass(entry.group, entry.invalidationCount);
  }

  /** Records that {@code pass} met its goal. */
  void finishPass(Pass pass) {
    Entry entry = entries.get(toKey(pass.group));
    if (entry != null && entry.busy && entry.invalidationCount == pass.invalidationCount) {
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

  private long computeRequiredMapVersion(StoredGroup group) {
    for (Map.Entry<Long, MapChange> change : unadoptedChanges.descendingMap().entrySet()) {
      if (change.getValue().misplacesWrites(group)) {
        return change.getKey();
      }
    }
    return 0;
  }

  private static boolean hasUncopiedAppends(Entry entry, boolean leaving) {
    return entry.group.singleCopy()
        || ((leaving || !entry.watched) && entry.group.version() != entry.copiedVersion);
  }

  private static boolean isWatched(StoredGroup group, ClusterMap map, int serverId) {
    return group.placement().pinnedServerIds().contains(serverId)
        || RepairPolicy.containsServer(MapChange.listWatched(group, map), serverId);
  }

  private static Key toKey(StoredGroup group) {
    return new Key(group.applicationId(), group.placement());
  }
}
