package io.faro.server.repair;

import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.server.repair.GroupCopier.Result;
import io.faro.server.repair.RepairPolicy.Goal;
import io.faro.server.repair.RepairPolicy.Separation;
import io.faro.storage.RepairTable.Pass;
import io.faro.storage.StoredGroup;
import io.faro.transport.proto.Holder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tries the goals of one group, from the preferred targets to any. Confined to the repair loop. */
final class GroupRepair {
  private final GroupCopier.Context context;
  private final Pass pass;
  private final StoredGroup group;
  private final Member self;
  private final boolean leaving;
  private final boolean uploads;
  private final boolean flushFailed;
  private final boolean registered;
  private final Durability durability;
  private final List<Member> order;
  private final List<Member> leading;

  /**
   * With {@code outageCopy}, the group must stay readable while the domain of {@code self} is down.
   */
  GroupRepair(
      GroupCopier.Context context,
      Pass pass,
      ClusterMap map,
      Member self,
      boolean leaving,
      boolean flushFailed,
      boolean registered,
      boolean outageCopy) {
    this.context = context;
    this.pass = pass;
    this.group = pass.getGroup();
    this.self = self;
    this.leaving = leaving || outageCopy;
    this.uploads = leaving && !flushFailed;
    this.flushFailed = flushFailed;
    this.registered = registered;
    this.durability = group.placement().durability();
    this.order = RepairPolicy.listCandidates(group.getKey(), map);
    List<Member> candidates = RepairPolicy.listLeading(order);
    this.leading = outageCopy ? Separation.DOMAIN.listPartners(self, candidates) : candidates;
  }

  /**
   * Completes as {@link GroupCopier#run} does, when the readable blocks have their copies. A server
   * that leaves first uploads them, if it has an object store in common with a leading candidate.
   */
  CompletableFuture<Result> run() {
    ObjectSharing objects = context.objects();
    return uploads
            && objects != null
            && RepairPolicy.computeWidestGoal(leading, self, durability, leaving).peers().stream()
                .anyMatch(objects::sharesStore)
        ? objects.uploadGroup(group.getKey()).thenCompose(ignored -> meetGoal())
        : meetGoal();
  }

  private CompletableFuture<Result> meetGoal() {
    Goal goal = RepairPolicy.computeGoal(leading, self, durability, leaving);
    Goal widestGoal = RepairPolicy.computeWidestGoal(leading, self, durability, leaving);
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
                        .thenCompose(ignored -> CompletableFuture.failedFuture(failure)),
            context.loop());
  }

  /** The other goals accept any leading candidate for a first copy. */
  private CompletableFuture<?> addInterimCopy(Goal missedGoal) {
    Goal goal = RepairPolicy.computeInterimGoal(order, self);
    return missedGoal.copyCount() != 1
            || missedGoal.sync()
            || missedGoal.peers().containsAll(goal.peers())
        ? CompletableFuture.completedFuture(null)
        : copyGroup(goal).exceptionally(failure -> null);
  }

  private CompletableFuture<Result> copyGroup(Goal goal) {
    // No map records the loss of a process that has not registered.
    Holder holder = GroupCopier.newHolder(self).setUntracked(!registered).build();
    // A last copy cannot be repaired anyway. A failed flush must not wait for a leader, and the
    // start that follows it has every group checked.
    boolean requiresRegistration = !goal.sync() && !flushFailed;
    return goal.copyCount() > 0 && goal.peers().isEmpty()
        ? CompletableFuture.failedFuture(
            new IllegalArgumentException("no live server in another domain"))
        : new GroupCopier(context, pass, goal, leaving, requiresRegistration, holder).run();
  }
}
