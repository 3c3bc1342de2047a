package io.faro.server.repair;

import io.faro.core.Durability;
import io.faro.core.Hashing;
import io.faro.core.ShuffleKey;
import io.faro.core.placement.ClusterMap;
import io.faro.server.repair.RepairPolicy.PeerPosition;
import io.faro.storage.BlockStore;
import io.faro.storage.GroupKey;
import io.faro.storage.RepairTable;
import io.faro.storage.RepairTable.Cause;
import io.faro.storage.RepairTable.Pass;
import io.faro.storage.StoredGroup;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Marks the groups that a change of the cluster or the disks affects. On the repair loop. */
final class GroupSelector {
  private final BlockStore store;
  private final RepairTable table;
  private @Nullable ClusterMap accountedMap;
  private boolean leaving;
  private boolean hasUnlistedBlocks;

  /** As of the last update, because a disk that goes missing takes its groups with it. */
  private boolean mayHaveListedLastCopy;

  private boolean mayHaveUnlistedLastCopy;

  /** {@code accountedMap} is one under which every group had its copies; null if unknown. */
  GroupSelector(BlockStore store, @Nullable ClusterMap accountedMap) {
    this.store = store;
    this.table = store.getRepairTable();
    this.accountedMap = accountedMap;
  }

  /** {@code nowLeaving} is whether this server's copies are about to disappear. */
  void update(ClusterMap map, int serverId, boolean nowLeaving) {
    updateUnlistedBlocks();
    if (nowLeaving && !leaving) {
      markOwnShareFirst(serverId, group -> Cause.MISPLACEMENT);
    }
    leaving = nowLeaving;
    if (accountedMap == null) {
      markGroups(group -> hasOtherCopy(group) ? Cause.LOSS : null);
      mayHaveUnlistedLastCopy |= hasUnlistedBlocks;
    } else if (accountedMap.getVersion() != map.getVersion()) {
      applyChange(new MapChange(accountedMap, map), map, serverId);
    }
    accountedMap = map;
    mayHaveListedLastCopy = table.getTotals().mayHaveLastCopy();
  }

  /** Ends {@code pass}, which has met its goal under {@code passMap}. */
  void finishPass(Pass pass, GroupCopier.Result result, ClusterMap passMap, int serverId) {
    GroupKey key = pass.getGroup().getKey();
    List<Integer> peerIds = new ArrayList<>(result.peerIds());
    if (peerIds.stream()
        .anyMatch(
            id -> RepairPolicy.classifyPeer(key, serverId, id, passMap) != PeerPosition.VALID)) {
      peerIds.add(RepairTable.UNKNOWN_PEER_ID);
    }
    // The changes since then have not found the group under these peers.
    if (accountedMap != null && accountedMap.getVersion() != passMap.getVersion()) {
      MapChange change = new MapChange(passMap, accountedMap);
      if (peerIds.removeAll(change.getIdsWithDataLoss())) {
        table.markGroup(key, Cause.LOSS);
      } else if (change.hasTopologyChanged()
          || (!change.isEmpty() && peerIds.contains(RepairTable.UNKNOWN_PEER_ID))) {
        table.markGroup(key, Cause.MISPLACEMENT);
      }
    }
    pass.finish(peerIds, result.listingComplete());
  }

  void markAllGroups(Cause cause) {
    markGroups(group -> cause);
  }

  void markMatchingGroups(Predicate<StoredGroup> condition) {
    markGroups(group -> condition.test(group) ? Cause.MISPLACEMENT : null);
  }

  /** Makes the next update treat every group as after a loss. */
  void forgetAccountedMap() {
    accountedMap = null;
  }

  /** Returns whether a missing disk, whose groups are unknown, may have a last copy. */
  boolean mayHaveUnlistedLastCopy() {
    return mayHaveUnlistedLastCopy;
  }

  private void updateUnlistedBlocks() {
    if (hasUnlistedBlocks != store.mayHaveUnlistedBlocks()) {
      hasUnlistedBlocks = !hasUnlistedBlocks;
      mayHaveUnlistedLastCopy = hasUnlistedBlocks && mayHaveListedLastCopy;
      if (!hasUnlistedBlocks) {
        // No listing was complete meanwhile, and giving up a missing disk raises no repair epoch.
        forgetAccountedMap();
      }
    }
  }

  private void applyChange(MapChange change, ClusterMap map, int serverId) {
    if (change.isEmpty()) {
      return;
    }
    for (int lostId : change.getIdsWithDataLoss()) {
      flushShuffles(table.markGroupsOfLostPeer(lostId));
    }
    if (change.getIdsWithDataLoss().contains(serverId)) {
      markGroups(group -> hasOtherCopy(group) ? Cause.OWN_LOSS : null);
    }
    if (change.hasTopologyChanged()) {
      markOwnShareFirst(
          serverId,
          group -> removeMisplacedPeers(group, map, serverId) ? Cause.MISPLACEMENT : null);
    }
    if (table.hasUnknownPeers()) {
      markGroups(
          group ->
              hasOtherCopy(group) && group.peerIds().contains(RepairTable.UNKNOWN_PEER_ID)
                  ? change.findCause(group, serverId)
                  : null);
    }
    boolean lossElsewhere = change.hasLossElsewhere(serverId);
    mayHaveUnlistedLastCopy |= hasUnlistedBlocks && lossElsewhere;
    if (lossElsewhere || RepairPolicy.hasDeadPeer(map, serverId)) {
      table.recordLossElsewhere();
    }
  }

  private boolean removeMisplacedPeers(StoredGroup group, ClusterMap map, int serverId) {
    boolean removed = false;
    for (int peerId : group.peerIds()) {
      if (peerId != RepairTable.UNKNOWN_PEER_ID
          && RepairPolicy.classifyPeer(group.getKey(), serverId, peerId, map)
              != PeerPosition.VALID) {
        table.removePeer(group.getKey(), peerId);
        removed = true;
      }
    }
    return removed;
  }

  /** The copy that a leaving server has made of a group with disk durability can be lost too. */
  private boolean hasOtherCopy(StoredGroup group) {
    return leaving || group.placement().durability() == Durability.REPLICATED;
  }

  /**
   * Both holders check such groups, and would copy the same blocks at the same time. So each starts
   * with its own share, and later finds the copies that the other has made of the rest.
   */
  private void markOwnShareFirst(int serverId, Function<StoredGroup, @Nullable Cause> findCause) {
    markGroups(group -> isInOwnShare(group, serverId) ? findCause.apply(group) : null);
    markGroups(findCause);
  }

  private static boolean isInOwnShare(StoredGroup group, int serverId) {
    long shuffleHash = Hashing.combine(group.applicationId(), group.placement().shuffleId());
    long seed = Hashing.combine(shuffleHash, group.placement().startPartition());
    long ownRank = Hashing.combine(seed, serverId);
    return group.peerIds().stream().allMatch(peerId -> Hashing.combine(seed, peerId) < ownRank);
  }

  private void markGroups(Function<StoredGroup, @Nullable Cause> findCause) {
    store.scanGroups(page -> markPage(page, findCause));
  }

  private void markPage(List<StoredGroup> page, Function<StoredGroup, @Nullable Cause> findCause) {
    Set<ShuffleKey> shufflesWithLoss = new LinkedHashSet<>();
    for (StoredGroup group : page) {
      Cause cause = findCause.apply(group);
      if (cause != null) {
        table.markGroup(group.getKey(), cause);
      }
      if (cause == Cause.LOSS || cause == Cause.OWN_LOSS) {
        shufflesWithLoss.add(group.getShuffle());
      }
    }
    flushShuffles(shufflesWithLoss);
  }

  /** The remaining copy is safe from a second crash as soon as it is on disk. */
  private void flushShuffles(Set<ShuffleKey> shuffles) {
    shuffles.forEach(store::flush);
  }
}
