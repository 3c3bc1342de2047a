package io.faro.core.placement;

import io.faro.core.Hashing;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The order in which writers, readers and repair try the servers of a placement. */
public final class CandidateOrder extends AbstractList<Member> {
  private final List<Member> members;
  private final Comparator<Member> byHash;

  /** The pinned servers and the first of each other domain; later, all members. */
  private final List<Member> order = new ArrayList<>();

  private CandidateOrder(long seed, List<Integer> pinnedServerIds, ClusterMap clusterMap) {
    this.members = clusterMap.getMembers();
    this.byHash = Comparator.comparingLong(member -> Hashing.combine(seed, member.serverId()));
    Map<Integer, Member> firstByDomain = new HashMap<>();
    for (Member member : members) {
      Member first = firstByDomain.get(member.domain());
      if (first == null || byHash.compare(member, first) < 0) {
        firstByDomain.put(member.domain(), member);
      }
    }
    for (int serverId : pinnedServerIds) {
      Member member = clusterMap.findMember(serverId);
      if (member != null && !order.contains(member)) {
        order.add(member);
        firstByDomain.remove(member.domain());
      }
    }
    firstByDomain.values().stream().sorted(byHash).forEachOrdered(order::add);
  }

  /**
   * Returns every member of {@code clusterMap}: the pinned servers, then the others by rendezvous
   * hash, with a domain repeating only after every domain has appeared. Member status does not
   * affect the order. The cost is O(n) in the member count, and O(n log n) once a caller reads past
   * the first member of each domain. The list is not thread-safe.
   */
  public static List<Member> compute(
      long applicationId, GroupPlacement placement, ClusterMap clusterMap) {
    return new CandidateOrder(
        computeSeed(applicationId, placement), placement.pinnedServerIds(), clusterMap);
  }

  @Override
  public int size() {
    return members.size();
  }

  @Override
  public Member get(int index) {
    if (index >= order.size()) {
      Set<Integer> orderedIds = new HashSet<>();
      order.forEach(member -> orderedIds.add(member.serverId()));
      members.stream()
          .filter(member -> !orderedIds.contains(member.serverId()))
          .sorted(byHash)
          .forEachOrdered(order::add);
    }
    return order.get(index);
  }

  private static long computeSeed(long applicationId, GroupPlacement placement) {
    long seed = Hashing.combine(applicationId, placement.shuffleId());
    seed = Hashing.combine(seed, placement.startPartition());
    return Hashing.combine(Hashing.combine(seed, placement.splitLevel()), placement.slot());
  }
}
