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
import org.jspecify.annotations.Nullable;

/** Tracks which of a server's groups may lack copies. It does no I/O. Not thread-safe. */
final class RepairQueue {
  record Key(long applicationId, GroupPlacement placement) {}

  /** One pass over a group. It settles the group only if no invalidation follows its start. */
  record Pass(StoredGroup group, long invalidationCount, long entryId) {}

  private static final class Entry {
    /** Differs between a deleted group and one that is written again with the same key. */
    final long id;

    StoredGroup group;
    boolean watched;
    boolean pending;
    boolean busy;

    /** Whether it is pending for an event or a failed pass, and not only for recent appends. */
    boolean backlogged;

    /**
     * Whether a block may have no other copy. Only a pass that lists every block rules that out.
     */
    boolean mayHaveLastCopy;

    /** Whether the loss of an unwatched server may have that effect too, until the same pass. */
    boolean mayHaveUnwatchedCopy;

    /** How often an event made the group's replication uncertain. */
    long invalidationCount;

    /** The group version of the last successful pass; -1 if none. */
    long copiedVersion = -1;

    /** The group version that includes the last append whose other copy may be misplaced. */
    long misplacedVersion = -1;

    Entry(long id, StoredGroup group) {
      this.id = id;
      this.group = group;
    }
  }

  private Map<Key, Entry> entries = new LinkedHashMap<>();
  private final Map<Key, Entry> runnableEntries = new LinkedHashMap<>();

  private @Nullable ClusterMap accountedMap;
  private boolean leaving;
  private long pendingBytes;
  private long backlogBytes;
  private long hiddenBytes;
  private long lastEntryId;
  private boolean hasUnlistedBlocks;
  private boolean lastUpdatePartial;

  /** As {@link Entry#mayHaveLastCopy}, for the blocks that no stored group includes. */
  private boolean mayHaveUnlistedLastCopy;

  /**
   * Whether the last update saw a loss on another server, or one is dead. A dead server may have
   * taken a misplaced copy, and its crash does not change the map.
   */
  private boolean mayHaveLostMisplacedCopy;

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
    boolean lossElsewhere = change == null || change.hasLossElsewhere(serverId);
    mayHaveUnlistedLastCopy |= hasUnlistedBlocks && lossElsewhere;
    mayHaveLostMisplacedCopy =
        lossElsewhere
            || map.getMembers().stream()
                .anyMatch(member -> member.serverId() != serverId && RepairPolicy.isDead(member));
    List<StoredGroup> affectedGroups = new ArrayList<>();
    Map<Key, Entry> previousEntries = entries;
    entries = new LinkedHashMap<>();
    pendingBytes = 0;
    backlogBytes = 0;
    hiddenBytes = 0;
    for (StoredGroup group : groups) {
      Key key = toKey(group);
      Entry known = previousEntries.get(key);
      Entry entry = known == null ? new Entry(++lastEntryId, group) : known;
      entry.group = group;
      entries.put(key, entry);
      boolean replicated = group.placement().durability() == Durability.REPLICATED;
      if (known == null || change == null || !change.isEmpty()) {
        entry.watched = !replicated || isWatched(group, map, serverId);
      }
      Effect effect = Effect.NONE;
      // The copy that a leaving server has made of a group with disk durability can be lost too.
      if (replicated || nowLeaving) {
        effect =
            change == null || (known == null && lastUpdatePartial)
                ? Effect.LOSS
                : change.computeEffect(group, serverId);
      }
      if (effect == Effect.LOSS || effect == Effect.OWN_LOSS) {
        affectedGroups.add(group);
      }
      if (effect != Effect.NONE || (nowLeaving && !leaving)) {
        entry.invalidationCount++;
        entry.backlogged = true;
        entry.pending = true;
      }
      boolean uncopied = hasUncopiedAppends(entry, nowLeaving);
      entry.pending |= uncopied;
      entry.mayHaveUnwatchedCopy |= uncopied || effect == Effect.MISPLACEMENT;
      entry.mayHaveLastCopy |=
          effect == Effect.LOSS || (entry.mayHaveUnwatchedCopy && mayHaveLostMisplacedCopy);
      hiddenBytes += computeHiddenBytes(entry);
      pendingBytes += entry.pending ? group.storedBytes() : 0;
      backlogBytes += entry.backlogged ? group.storedBytes() : 0;
      if (entry.pending && !entry.busy) {
        runnableEntries.put(key, entry);
      }
    }
    runnableEntries.keySet().retainAll(entries.keySet());
    accountedMap = map;
    leaving = nowLeaving;
    lastUpdatePartial = false;
    return affectedGroups;
  }

  /** Records that the last update omitted groups, which may therefore have missed a loss. */
  void markUpdatePartial() {
    lastUpdatePartial = true;
  }

  /** Makes the next update treat every group as after a loss. */
  void forgetAccountedMap() {
    accountedMap = null;
  }

  /** Sets whether the store may have blocks that the groups of the next update omit. */
  void setHasUnlistedBlocks(boolean value) {
    if (hasUnlistedBlocks == value) {
      return;
    }
    hasUnlistedBlocks = value;
    mayHaveUnlistedLastCopy =
        value && entries.values().stream().anyMatch(entry -> entry.mayHaveLastCopy);
    if (!value) {
      // No listing was complete meanwhile, and giving up a missing disk raises no repair epoch.
      forgetAccountedMap();
    }
  }

  boolean hasUnlistedBlocks() {
    return hasUnlistedBlocks;
  }

  /**
   * Marks a group in which an append before the last update may lack a watched second copy.
   *
   * @param mayBeOnFormerMember whether a removed or replaced process, whose crash changes no map,
   *     may have that copy
   */
  void markMisplaced(Key key, boolean mayBeOnFormerMember) {
    Entry entry = entries.get(key);
    if (entry != null) {
      entry.misplacedVersion = entry.group.version();
      markPending(entry);
      entry.mayHaveUnwatchedCopy = true;
      entry.mayHaveLastCopy |= mayHaveLostMisplacedCopy || mayBeOnFormerMember;
    }
  }

  /** Makes the groups of {@link #getHiddenBytes} pending again. */
  void retryHiddenGroups() {
    entries.values().stream().filter(entry -> entry.mayHaveLastCopy).forEach(this::markPending);
  }

  /** Returns the next pass, whose group is not offered again before it is finished or released. */
  @Nullable Pass startPass() {
    if (runnableEntries.isEmpty()) {
      return null;
    }
    Entry entry = runnableEntries.values().iterator().next();
    runnableEntries.remove(toKey(entry.group));
    entry.busy = true;
    return new Pass(entry.group, entry.invalidationCount, entry.id);
  }

  /**
   * Records that {@code pass} met its goal for the blocks that it listed.
   *
   * @param listingComplete false if an unavailable disk may have hidden others
   */
  void finishPass(Pass pass, boolean listingComplete) {
    Entry entry = findEntry(pass);
    if (entry != null && entry.busy && entry.invalidationCount == pass.invalidationCount) {
      entry.copiedVersion = pass.group.version();
      setBacklogged(entry, false);
      if (entry.group.version() == entry.copiedVersion || !hasUncopiedAppends(entry, leaving)) {
        entry.pending = false;
        pendingBytes -= entry.group.storedBytes();
        entry.mayHaveLastCopy &= !listingComplete;
        entry.mayHaveUnwatchedCopy &= !listingComplete;
        hiddenBytes += computeHiddenBytes(entry);
      }
    }
    releasePass(pass);
  }

  /** Records that {@code pass} missed its goal. Its group is not offered until it is released. */
  void failPass(Pass pass) {
    Entry entry = findEntry(pass);
    if (entry != null && entry.busy) {
      setBacklogged(entry, true);
    }
  }

  /** Offers the group of {@code pass} again if it is still pending. */
  void releasePass(Pass pass) {
    Entry entry = findEntry(pass);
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

  /** Returns the pending bytes that are not only due to recent appends. */
  long getBacklogBytes() {
    return backlogBytes;
  }

  /**
   * Returns the bytes of the groups that are not pending, and whose last copy of a block may be on
   * an unavailable disk. Unlisted blocks have no known size, and count as one byte.
   */
  long getHiddenBytes() {
    return Math.max(hiddenBytes, mayHaveUnlistedLastCopy ? 1 : 0);
  }

  private static long computeHiddenBytes(Entry entry) {
    return entry.mayHaveLastCopy && !entry.pending ? entry.group.storedBytes() : 0;
  }

  private @Nullable Entry findEntry(Pass pass) {
    Entry entry = entries.get(toKey(pass.group));
    return entry != null && entry.id == pass.entryId ? entry : null;
  }

  private void setBacklogged(Entry entry, boolean backlogged) {
    if (entry.backlogged != backlogged) {
      entry.backlogged = backlogged;
      backlogBytes += backlogged ? entry.group.storedBytes() : -entry.group.storedBytes();
    }
  }

  private void markPending(Entry entry) {
    if (!entry.pending) {
      hiddenBytes -= computeHiddenBytes(entry);
      entry.pending = true;
      pendingBytes += entry.group.storedBytes();
      runnableEntries.put(toKey(entry.group), entry);
    }
  }

  private static boolean hasUncopiedAppends(Entry entry, boolean leaving) {
    return entry.group.singleCopy()
        || entry.copiedVersion < entry.misplacedVersion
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
