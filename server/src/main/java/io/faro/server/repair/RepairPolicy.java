package io.faro.server.repair;

import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Decides which groups a change of the cluster map affects, and where their copies belong.
 *
 * <p>A server does not know which peer has the other copy of a block. Copies therefore count only
 * on a group's first {@link #TARGET_COUNT} live candidates, and a holder checks the group whenever
 * one of the first {@link #WATCHED_COUNT} loses blocks. The difference is slack for members that
 * join or return, and so shift the order.
 */
final class RepairPolicy {
  static final int TARGET_COUNT = 6;
  static final int WATCHED_COUNT = 12;

  /**
   * What one holder must establish for each of its blocks of a group.
   *
   * @param peers the servers whose copies count, in order of preference
   * @param copyCount the number of domains among {@code peers} that must have the block
   * @param sync whether a new copy must be on disk, because it is the only one that remains
   */
  record Goal(List<Member> peers, int copyCount, boolean sync) {}

  private RepairPolicy() {}

  /** Returns the ids of the servers that lost blocks, or all of them, between the two maps. */
  static Set<Integer> findLossyServers(ClusterMap previousMap, ClusterMap currentMap) {
    Set<Integer> serverIds = new TreeSet<>();
    for (Member previous : previousMap.getMembers()) {
      Member current = currentMap.findMember(previous.serverId());
      if (current == null
          || current.repairEpoch() != previous.repairEpoch()
          || (isDead(current) && !isDead(previous))) {
        serverIds.add(previous.serverId());
      }
    }
    return serverIds;
  }

  /** Returns whether a server that is live in {@code currentMap} was not in {@code previousMap}. */
  static boolean hasGainedServers(ClusterMap previousMap, ClusterMap currentMap) {
    return currentMap.getMembers().stream()
        .filter(RepairPolicy::isLive)
        .map(member -> previousMap.findMember(member.serverId()))
        .anyMatch(previous -> previous == null || !isLive(previous));
  }

  /** Returns whether a loss on one of {@code serverIds} concerns the holders of {@code order}. */
  static boolean watchesAny(List<Member> order, Set<Integer> serverIds) {
    int liveCount = 0;
    for (Member member : order) {
      if (serverIds.contains(member.serverId())) {
        return true;
      }
      if (isLive(member) && ++liveCount == WATCHED_COUNT) {
        break;
      }
    }
    return false;
  }

  /** Returns whether the other holders would notice a loss on {@code serverId}. */
  static boolean isWatched(List<Member> order, int serverId) {
    return watchesAny(order, Set.of(serverId));
  }

  /**
   * Returns the goal of {@code self} for a group.
   *
   * @param leaving whether the copies of {@code self} are about to disappear
   */
  static Goal computeGoal(List<Member> order, Member self, Durability durability, boolean leaving) {
    boolean ownCopyCounts =
        !leaving && (durability == Durability.DISK || isWatched(order, self.serverId()));
    List<Member> peers = new ArrayList<>();
    for (Member member : order) {
      boolean redundant = ownCopyCounts && member.domain() == self.domain();
      if (peers.size() < TARGET_COUNT
          && isLive(member)
          && member.serverId() != self.serverId()
          && !redundant) {
        peers.add(member);
      }
    }
    int totalCount = durability == Durability.DISK ? 1 : 2;
    if (ownCopyCounts) {
      return new Goal(peers, totalCount - 1, false);
    }
    int domainCount = peers.stream().map(Member::domain).collect(Collectors.toSet()).size();
    int copyCount = Math.max(1, Math.min(totalCount, domainCount));
    return new Goal(peers, copyCount, copyCount == 1);
  }

  private static boolean isLive(Member member) {
    return !isDead(member) && member.status() != Member.Status.DECOMMISSIONING;
  }

  static boolean isDead(Member member) {
    return member.status() == Member.Status.DEAD;
  }
}
