package io.faro.server.repair;

import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.server.repair.RepairPolicy.Separation;
import io.faro.storage.RepairTable.Cause;
import io.faro.storage.StoredGroup;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The difference between two cluster maps, and what it means for the copies of a group. */
final class MapChange {
  private final ClusterMap previousMap;
  private final ClusterMap currentMap;
  private final Set<Integer> idsWithDataLoss = new TreeSet<>();

  /** The servers whose rack or domain has changed. */
  private final Set<Integer> relocatedIds = new HashSet<>();

  private boolean liveSetChanged;

  MapChange(ClusterMap previousMap, ClusterMap currentMap) {
    this.previousMap = previousMap;
    this.currentMap = currentMap;
    this.liveSetChanged =
        currentMap.getMembers().stream()
            .anyMatch(member -> previousMap.findMember(member.serverId()) == null);
    for (Member previous : previousMap.getMembers()) {
      Member current = currentMap.findMember(previous.serverId());
      if (current == null
          || current.repairEpoch() != previous.repairEpoch()
          || (RepairPolicy.isDead(current) && !RepairPolicy.isDead(previous))) {
        idsWithDataLoss.add(previous.serverId());
      }
      if (current != null) {
        liveSetChanged |= RepairPolicy.isLive(current) != RepairPolicy.isLive(previous);
        if (current.rackHash() != previous.rackHash() || current.domain() != previous.domain()) {
          relocatedIds.add(previous.serverId());
        }
      }
    }
  }

  /** Returns whether the change concerns no group, as that of a planned restart does. */
  boolean isEmpty() {
    return !liveSetChanged && idsWithDataLoss.isEmpty() && relocatedIds.isEmpty();
  }

  /** Returns the servers that may have lost blocks. */
  Set<Integer> getIdsWithDataLoss() {
    return idsWithDataLoss;
  }

  /** Returns whether candidate orders, or the independence of servers, may have changed. */
  boolean hasTopologyChanged() {
    return previousMap.getTopologyHash() != currentMap.getTopologyHash();
  }

  /** Returns whether a server other than {@code holderId} may have lost blocks. */
  boolean hasLossElsewhere(int holderId) {
    return idsWithDataLoss.stream().anyMatch(serverId -> serverId != holderId);
  }

  /**
   * Returns why the server {@code holderId} must check {@code group} if any leading candidate may
   * be its peer, or null if it need not.
   */
  @Nullable Cause findCause(StoredGroup group, int holderId) {
    // A removed server is only in the previous list, and a new one only in the current list.
    List<Member> previous = listLeading(group, previousMap);
    List<Member> current = listLeading(group, currentMap);
    if (streamServerIds(previous, current)
        .anyMatch(serverId -> serverId != holderId && idsWithDataLoss.contains(serverId))) {
      return Cause.LOSS;
    }
    boolean misplaced =
        hasMovedServer(previous, current)
            || (RepairPolicy.selectSeparation(previous) == Separation.DOMAIN
                && RepairPolicy.selectSeparation(current) == Separation.RACK_AND_DOMAIN);
    if (idsWithDataLoss.contains(holderId)) {
      return misplaced ? Cause.LOSS : Cause.OWN_LOSS;
    }
    return misplaced ? Cause.MISPLACEMENT : null;
  }

  private boolean hasMovedServer(List<Member> previous, List<Member> current) {
    return streamServerIds(previous, current)
        .anyMatch(
            serverId ->
                relocatedIds.contains(serverId) || !RepairPolicy.containsServer(current, serverId));
  }

  private static Stream<Integer> streamServerIds(List<Member> previous, List<Member> current) {
    return Stream.concat(previous.stream(), current.stream()).map(Member::serverId);
  }

  private static List<Member> listLeading(StoredGroup group, ClusterMap map) {
    return RepairPolicy.listLeading(RepairPolicy.listCandidates(group.getKey(), map));
  }
}
