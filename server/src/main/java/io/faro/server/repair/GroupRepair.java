package io.faro.server.repair;

import io.faro.core.Durability;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.server.repair.RepairPolicy.Goal;
import io.faro.storage.StoredGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tries the goals of one group, from the preferred targets to any. Confined to the repair loop. */
final class GroupRepair {
  private final GroupCopier.Context context;
  private final StoredGroup group;
  private final ClusterMap map;
  private final Member self;
  private final boolean leaving;
  private final boolean flushFailed;
  private final boolean registered;
  private final Durability durability;
  private final List<Member> order;
  private final List<Member> watched;

  GroupRepair(
      GroupCopier.Context context,
      StoredGroup group,
      ClusterMap map,
      Member self,
      boolean leaving,
      boolean flushFailed,
      boolean registered) {
    this.context = context;
    this.group = group;
    this.map = map;
    this.self = self;
    this.leaving = leaving;
    this.flushFailed = flushFailed;
    this.registered = registered;
    this.durability = group.placement().durability();
    this.order = CandidateOrder.compute(group.applicationId(), group.placement(), map);
    this.watched = RepairPolicy.listWatched(order);
  }

  /** Completes as {@link GroupCopier#run} does, when the readable blocks have their copies. */
  CompletableFuture<Boolean> run() {
    Goal goal = RepairPolicy.computeGoal(watched, self, durability, leaving);
    Goal widestGoal = RepairPolicy.computeWidestGoal(watched, self, durability, leaving);
    return copyGroup(goal)
        .exceptionallyComposeAsync(
            failure ->
                widestGoal.equals(goal)
                    ? CompletableFuture.failedFuture(failure)
                    : copyGroup(widestGoal),
            context.loop())
        .exceptionallyComposeAsync(
            failure ->
                flushFailed
                    ? copyGroup(RepairPolicy.computeSavedGoal(order, self))
                    : addInterimCopy(widestGoal)
                        .exceptionally(interimFailure -> false)
                        .thenCompose(ignored -> CompletableFuture.failedFuture(failure)),
            context.loop());
  }

  /** The other goals accept any watched candidate for a first copy. */
  private CompletableFuture<Boolean> addInterimCopy(Goal missedGoal) {
    Goal goal = RepairPolicy.computeInterimGoal(order, self);
    return missedGoal.copyCount() != 1
            || missedGoal.sync()
            || missedGoal.peers().containsAll(goal.peers())
        ? CompletableFuture.completedFuture(false)
        : copyGroup(goal);
  }

  private CompletableFuture<Boolean> copyGroup(Goal goal) {
    // The loss of a process that is no member, or unregistered, starts no repair, so the receivers
    // must check.
    int topologyHash =
        !registered
                || map.findMember(self.serverId()) == null
                || RepairPolicy.countsTemporaryCandidate(watched, self, goal)
            ? ClusterMap.UNMATCHED_TOPOLOGY_HASH
            : map.getTopologyHash();
    // A last copy cannot be repaired anyway. A failed flush must not wait for a leader, and the
    // start that follows it has every group checked.
    boolean requiresRegistration = !goal.sync() && !flushFailed;
    return goal.copyCount() > 0 && goal.peers().isEmpty()
        ? CompletableFuture.failedFuture(
            new IllegalArgumentException("no live server in another domain"))
        : new GroupCopier(
                context,
                group,
                goal,
                leaving,
                requiresRegistration,
                new PeerClient.MapHashes(topologyHash, map.getFailureHash()))
            .run();
  }
}
