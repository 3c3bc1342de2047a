package io.faro.core.placement;

import io.faro.core.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Computes the order in which writers, readers and repair try the servers of a placement. */
public final class CandidateOrder {
  private CandidateOrder() {}

  /**
   * Returns every member of {@code clusterMap}: the pinned servers, then the others by rendezvous
   * hash, with a domain repeating only after every domain has appeared. Member status does not
   * affect the order. The cost is O(n log n) in the member count, so callers cache the result.
   */
  public static List<Member> compute(
      long applicationId, GroupPlacement placement, ClusterMap clusterMap) {
    List<Member> order = new ArrayList<>(clusterMap.getMembers().size());
    Set<Integer> usedDomains = new HashSet<>();
    for (int serverId : placement.pinnedServerIds()) {
      Member member = clusterMap.findMember(serverId);
      if (member != null && !order.contains(member)) {
        order.add(member);
        usedDomains.add(member.domain());
      }
    }
    long seed = computeSeed(applicationId, placement);
    List<Member> others = new ArrayList<>(clusterMap.getMembers());
    others.removeIf(member -> placement.pinnedServerIds().contains(member.serverId()));
    others.sort(Comparator.comparingLong(member -> Hashing.combine(seed, member.serverId())));
    List<Member> repeatedDomainMembers = new ArrayList<>(others.size());
    for (Member member : others) {
      (usedDomains.add(member.domain()) ? order : repeatedDomainMembers).add(member);
    }
    order.addAll(repeatedDomainMembers);
    return order;
  }

  private static long computeSeed(long applicationId, GroupPlacement placement) {
    long seed = Hashing.combine(applicationId, placement.shuffleId());
    seed = Hashing.combine(seed, placement.startPartition());
    return Hashing.combine(Hashing.combine(seed, placement.splitLevel()), placement.slot());
  }
}
