package io.faro.server.repair;

import io.faro.core.Durability;
import io.faro.core.placement.CandidateDepths;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Decides where the copies of a group belong.
 *
 * <p>A server does not know which peer has the other copy of a block. Copies therefore count only
 * on the {@linkplain #listWatched watched} candidates of the group, and every holder checks the
 * group when one of those loses blocks or ceases to be watched, or when a push does not state that
 * the other copy is on one of them.
 */
final class RepairPolicy {
  static final int TARGET_COUNT = CandidateDepths.REPAIR_TARGETS;
  static final int WATCHED_COUNT = CandidateDepths.WATCHED;

  /** Bounds the requests of a pass when a large fleet has no room. */
  private static final int MAX_INTERIM_TARGETS = 3 * WATCHED_COUNT;

  /** What separates the two copies of a block. */
  enum Separation implements BiPredicate<Member, Member> {
    RACK_AND_DOMAIN,
    /** Applies while the live servers have no pair that differs in both. */
    DOMAIN;

    @Override
    public boolean test(Member first, Member second) {
      return this == DOMAIN ? first.domain() != second.domain() : first.isIndependentOf(second);
    }

    List<Member> listPartners(Member holder, List<Member> members) {
      return members.stream().filter(member -> test(holder, member)).toList();
    }

    List<Member> listPaired(List<Member> members) {
      return members.stream()
          .filter(first -> members.stream().anyMatch(second -> test(first, second)))
          .toList();
    }
  }

  /**
   * What one holder must establish for each of its blocks of a group.
   *
   * @param peers the servers whose copies count, in order of preference
   * @param copyCount the number of {@code peers} that must have the block, from 0 to 2
   * @param sync whether a new copy must be on disk, because it is the only one that remains
   * @param separation what two such peers must satisfy
   */
  record Goal(List<Member> peers, int copyCount, boolean sync, Separation separation) {}

  private RepairPolicy() {}

  static List<Member> listWatched(List<Member> order) {
    return List.copyOf(order.subList(0, CandidateDepths.countWatched(order, RepairPolicy::isLive)));
  }

  static boolean containsServer(List<Member> members, int serverId) {
    return members.stream().anyMatch(member -> member.serverId() == serverId);
  }

  /** Returns the best separation that the live ones among {@code members} allow. */
  static Separation selectSeparation(List<Member> members) {
    List<Member> liveMembers = members.stream().filter(RepairPolicy::isLive).toList();
    return Separation.RACK_AND_DOMAIN.listPaired(liveMembers).isEmpty()
        ? Separation.DOMAIN
        : Separation.RACK_AND_DOMAIN;
  }

  /**
   * Returns the goal of {@code self} for a group.
   *
   * @param leaving whether the copies of {@code self} are about to disappear
   */
  static Goal computeGoal(
      List<Member> watched, Member self, Durability durability, boolean leaving) {
    return computeGoal(watched, self, durability, leaving, TARGET_COUNT);
  }

  /** As {@link #computeGoal}, with every watched candidate, for when the first ones refuse. */
  static Goal computeWidestGoal(
      List<Member> watched, Member self, Durability durability, boolean leaving) {
    return computeGoal(watched, self, durability, leaving, watched.size());
  }

  /**
   * Returns a second copy in any other domain. It protects a block from one more failure while the
   * watched candidates, or those of the other racks, refuse it. It does not end the repair.
   */
  static Goal computeInterimGoal(List<Member> order, Member self) {
    List<Member> peers =
        order.stream()
            .filter(member -> isLive(member) && Separation.DOMAIN.test(self, member))
            .limit(MAX_INTERIM_TARGETS)
            .toList();
    return new Goal(peers, 1, false, Separation.DOMAIN);
  }

  /**
   * Returns one copy on the disk of any other server. That saves a block, which is all that a stop
   * needs. The stop then counts as a crash, so that server restores the second copy.
   */
  static Goal computeSavedGoal(List<Member> order, Member self) {
    List<Member> peers =
        order.stream()
            .filter(member -> isLive(member) && member.serverId() != self.serverId())
            .limit(MAX_INTERIM_TARGETS)
            .toList();
    return new Goal(peers, 1, true, Separation.DOMAIN);
  }

  private static Goal computeGoal(
      List<Member> watched, Member self, Durability durability, boolean leaving, int targetCount) {
    List<Member> peers =
        watched.stream()
            .filter(member -> isLive(member) && member.serverId() != self.serverId())
            .toList();
    if (durability == Durability.DISK) {
      return new Goal(limitTargets(peers, targetCount), leaving ? 1 : 0, true, Separation.DOMAIN);
    }
    boolean ownCopyCounts = !leaving && containsServer(watched, self.serverId());
    Separation separation = selectSeparation(ownCopyCounts ? watched : peers);
    List<Member> partners = separation.listPartners(self, peers);
    List<Member> pairedPeers = separation.listPaired(peers);
    if (ownCopyCounts && (!partners.isEmpty() || pairedPeers.isEmpty())) {
      return new Goal(limitTargets(partners, targetCount), 1, false, separation);
    }
    if (pairedPeers.isEmpty()) {
      return new Goal(limitTargets(peers, targetCount), 1, true, separation);
    }
    // The leading peers may all be in one rack.
    Stream<Member> partnersOfFirst =
        separation.listPartners(pairedPeers.get(0), peers).stream().limit(TARGET_COUNT / 2);
    return new Goal(
        Stream.concat(limitTargets(pairedPeers, targetCount).stream(), partnersOfFirst)
            .distinct()
            .toList(),
        2,
        false,
        separation);
  }

  /**
   * Returns whether {@code goal} may count a copy on a server that is watched only while others are
   * not live. The receiver of the other copy may already know that they have returned.
   */
  static boolean countsTemporaryCandidate(List<Member> watched, Member self, Goal goal) {
    return watched.stream()
        .skip(CandidateDepths.countWatched(watched, member -> true))
        .anyMatch(member -> member.equals(self) || goal.peers().contains(member));
  }

  static boolean isLive(Member member) {
    return !isDead(member) && member.status() != Member.Status.DECOMMISSIONING;
  }

  /** A dead server may be cut off from the coordinators only, and its crash changes no map. */
  static boolean hasDeadPeer(ClusterMap map, int serverId) {
    return map.getMembers().stream()
        .anyMatch(member -> member.serverId() != serverId && isDead(member));
  }

  static boolean isDead(Member member) {
    return member.status() == Member.Status.DEAD;
  }

  private static List<Member> limitTargets(List<Member> members, int targetCount) {
    return members.stream().limit(targetCount).toList();
  }
}
