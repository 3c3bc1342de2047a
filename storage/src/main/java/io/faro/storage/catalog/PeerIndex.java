package io.faro.storage.catalog;

import static io.faro.storage.RepairTable.UNKNOWN_PEER_ID;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Changes the peers of groups, and finds the groups of a peer. Guarded by the store lock. */
final class PeerIndex {
  private static final List<Integer> ONLY_UNKNOWN = List.of(UNKNOWN_PEER_ID);

  private final HeapBudget heapBudget;
  private final Map<Integer, Set<Group>> groupsByPeerId = new HashMap<>();

  /** These are not indexed, so that inherited groups take no further heap. */
  private long unknownPeerGroupCount;

  PeerIndex(HeapBudget heapBudget) {
    this.heapBudget = heapBudget;
  }

  boolean hasUnknownPeers() {
    return unknownPeerGroupCount > 0;
  }

  /** Returns whether {@code group} lacked any of {@code peerIds}. */
  boolean addPeers(Group group, List<Integer> peerIds) {
    boolean changed = false;
    for (int peerId : peerIds) {
      if (!group.peerIds.contains(peerId)) {
        changed = true;
        addPeer(group, heapBudget.isExceeded() ? UNKNOWN_PEER_ID : peerId);
      }
    }
    return changed;
  }

  void removePeer(Group group, int peerId) {
    if (!group.peerIds.contains(peerId)) {
      return;
    }
    group.peerIds = List.copyOf(group.peerIds.stream().filter(id -> id != peerId).toList());
    if (peerId == UNKNOWN_PEER_ID) {
      unknownPeerGroupCount--;
    }
    groupsByPeerId.computeIfPresent(
        peerId, (id, groups) -> groups.remove(group) && groups.isEmpty() ? null : groups);
  }

  void removeGroup(Group group) {
    group.peerIds.forEach(peerId -> removePeer(group, peerId));
  }

  /**
   * Removes and returns the index of {@code peerId}, which may then be read without the lock. Call
   * {@link #removePeer} for each of its groups.
   */
  Set<Group> takeGroups(int peerId) {
    Set<Group> groups = groupsByPeerId.remove(peerId);
    return groups == null ? Set.of() : groups;
  }

  private void addPeer(Group group, int peerId) {
    if (group.peerIds.contains(peerId)) {
      return;
    }
    group.peerIds =
        peerId == UNKNOWN_PEER_ID && group.peerIds.isEmpty()
            ? ONLY_UNKNOWN
            : List.copyOf(Stream.concat(group.peerIds.stream(), Stream.of(peerId)).toList());
    if (peerId == UNKNOWN_PEER_ID) {
      unknownPeerGroupCount++;
    } else {
      groupsByPeerId.computeIfAbsent(peerId, id -> new LinkedHashSet<>()).add(group);
    }
  }
}
