package io.faro.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.server.repair.RepairPolicy.Goal;
import io.faro.server.repair.RepairPolicy.Separation;
import io.faro.server.repair.RepairQueue.Pass;
import io.faro.storage.StoredGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairQueueTest {
  private static final ClusterMap MAP = newMap();
  private static final StoredGroup GROUP = newGroup(1);
  private static final List<Member> ORDER =
      CandidateOrder.compute(GROUP.applicationId(), GROUP.placement(), MAP);

  private final RepairQueue queue = new RepairQueue(MAP);

  @Test
  void checksAGroupOnlyForALossOnAWatchedCandidate() {
    int unwatchedId = ORDER.get(RepairPolicy.WATCHED_COUNT).serverId();
    int watchedId = ORDER.get(RepairPolicy.WATCHED_COUNT - 1).serverId();

    assertThat(queue.update(List.of(GROUP), newMap(unwatchedId), 1, false)).isEmpty();
    assertThat(queue.update(List.of(GROUP), newMap(unwatchedId, watchedId), 1, false))
        .containsExactly(GROUP);
  }

  @Test
  void misplacedAppendCountsAsHiddenOnlyAfterALossOnAnotherServer() {
    queue.update(List.of(GROUP), newMap(1), 1, false);
    queue.markMisplaced(new RepairQueue.Key(GROUP.applicationId(), GROUP.placement()), false);
    queue.finishPass(queue.startPass(), /* listingComplete= */ false);
    assertThat(queue.getHiddenBytes()).isZero();

    int unwatchedId = ORDER.get(RepairPolicy.WATCHED_COUNT).serverId();
    queue.update(List.of(GROUP), newMap(1, unwatchedId), 1, false);
    assertThat(queue.getHiddenBytes()).isEqualTo(GROUP.storedBytes());
  }

  @Test
  void misplacedAppendCountsAsHiddenIfTheSameScanSeesALossOnAnotherServer() {
    int unwatchedId = ORDER.get(RepairPolicy.WATCHED_COUNT).serverId();
    queue.update(List.of(GROUP), newMap(unwatchedId), 1, false);

    queue.markMisplaced(new RepairQueue.Key(GROUP.applicationId(), GROUP.placement()), false);
    queue.finishPass(queue.startPass(), /* listingComplete= */ false);

    assertThat(queue.getHiddenBytes()).isEqualTo(GROUP.storedBytes());
  }

  @Test
  void misplacedAppendCountsAsHiddenIfAnotherServerWasAlreadyDead() {
    List<Member> members = new ArrayList<>(MAP.getMembers());
    members.set(1, new Member(2, new Address("server", 2), 2, Member.Status.DEAD, 1));
    ClusterMap map = new ClusterMap(2, members);
    queue.update(List.of(), map, 1, false);
    queue.update(List.of(GROUP), map, 1, false);

    queue.markMisplaced(new RepairQueue.Key(GROUP.applicationId(), GROUP.placement()), false);
    queue.finishPass(queue.startPass(), /* listingComplete= */ false);

    assertThat(queue.getHiddenBytes()).isEqualTo(GROUP.storedBytes());
  }

  @Test
  void checksAGroupWhenAJoinDisplacesAWatchedCandidate() {
    List<Member> members = new ArrayList<>(MAP.getMembers());
    members.remove(ORDER.get(5));
    RepairQueue queueBeforeJoin = new RepairQueue(new ClusterMap(1, members));

    // Were the displaced server erased next, no holder would notice.
    assertThat(
            queueBeforeJoin.update(List.of(GROUP), new ClusterMap(2, MAP.getMembers()), 1, false))
        .as("groups to flush")
        .isEmpty();
    assertThat(queueBeforeJoin.getPendingBytes()).isEqualTo(GROUP.storedBytes());
  }

  @Test
  void misplacedAppendDuringAPassNeedsAnotherPass() {
    RepairQueue.Key key = new RepairQueue.Key(GROUP.applicationId(), GROUP.placement());
    queue.update(List.of(GROUP), MAP, 1, false);
    queue.markMisplaced(key, false);
    Pass firstPass = queue.startPass();
    queue.update(List.of(newGroup(2)), MAP, 1, false);
    queue.markMisplaced(key, false);
    queue.finishPass(firstPass, /* listingComplete= */ true);
    assertThat(queue.getPendingBytes()).isPositive();

    Pass secondPass = queue.startPass();
    queue.update(List.of(newGroup(3)), MAP, 1, false);
    queue.finishPass(secondPass, /* listingComplete= */ true);
    assertThat(queue.getPendingBytes()).isZero();
  }

  @Test
  void onlyALossOrAFailedPassIsBacklog() {
    int unwatchedId = ORDER.get(50).serverId();
    queue.update(List.of(GROUP), MAP, unwatchedId, false);
    assertThat(queue.getBacklogBytes()).isZero();
    Pass failedPass = queue.startPass();
    queue.failPass(failedPass);
    assertThat(queue.getBacklogBytes()).isEqualTo(GROUP.storedBytes());

    queue.releasePass(failedPass);
    Pass pass = queue.startPass();
    queue.update(List.of(newGroup(2)), MAP, unwatchedId, false);
    queue.finishPass(pass, /* listingComplete= */ true);
    assertThat(queue.getPendingBytes()).isPositive();
    assertThat(queue.getBacklogBytes()).isZero();

    queue.update(List.of(newGroup(2)), newMap(2), unwatchedId, false);
    assertThat(queue.getBacklogBytes()).isEqualTo(GROUP.storedBytes());
  }

  @Test
  void holderThatIsWatchedOnlyWhileAnotherIsDeadIsTemporary() {
    List<Member> order = new ArrayList<>(ORDER);
    Member first = order.get(0);
    order.set(
        0, new Member(first.serverId(), first.address(), first.domain(), Member.Status.DEAD, 0));
    List<Member> watched = RepairPolicy.listWatched(order);

    assertThat(watched)
        .filteredOn(
            self ->
                RepairPolicy.countsTemporaryCandidate(
                    watched,
                    self,
                    RepairPolicy.computeGoal(watched, self, Durability.REPLICATED, false)))
        .containsExactly(ORDER.get(RepairPolicy.WATCHED_COUNT));
  }

  @Test
  void holderWithoutAnIndependentPartnerNeedsTwoCopiesElsewhere() {
    Member self = new Member(1, new Address("a", 1), 0, 1, Member.Status.ACTIVE, 0);
    Member sameDomain = new Member(2, new Address("b", 1), 0, 2, Member.Status.ACTIVE, 0);
    Member sameRack = new Member(3, new Address("c", 1), 1, 1, Member.Status.ACTIVE, 0);

    assertThat(
            RepairPolicy.computeGoal(
                List.of(self, sameDomain, sameRack), self, Durability.REPLICATED, false))
        .isEqualTo(new Goal(List.of(sameDomain, sameRack), 2, false, Separation.RACK_AND_DOMAIN));
  }

  @Test
  void passThatOverlapsASecondLossIsRepeated() {
    queue.update(List.of(GROUP), newMap(2), 1, false);
    Pass firstPass = queue.startPass();
    queue.update(List.of(GROUP), newMap(2, 3), 1, false);
    assertThat(queue.startPass()).isNull();

    queue.finishPass(firstPass, /* listingComplete= */ true);
    assertThat(queue.getPendingBytes()).isEqualTo(GROUP.storedBytes());
    queue.finishPass(queue.startPass(), /* listingComplete= */ true);
    assertThat(queue.getPendingBytes()).isZero();
  }

  @Test
  void passOfADeletedGroupDoesNotSettleItsSuccessor() {
    queue.update(List.of(GROUP), newMap(2), 1, false);
    Pass deletedPass = queue.startPass();
    queue.update(List.of(), newMap(2), 1, false);
    queue.update(List.of(newGroup(2)), newMap(2, 3), 1, false);
    Pass pass = queue.startPass();

    queue.finishPass(deletedPass, /* listingComplete= */ true);

    assertThat(queue.getPendingBytes()).isPositive();
    assertThat(queue.startPass()).isNull();
    queue.finishPass(pass, /* listingComplete= */ true);
    assertThat(queue.getPendingBytes()).isZero();
  }

  @Test
  void leavingServerCopiesWhatWasAppendedDuringAPass() {
    queue.update(List.of(GROUP), MAP, 1, true);
    Pass firstPass = queue.startPass();
    queue.update(List.of(newGroup(2)), MAP, 1, true);

    queue.finishPass(firstPass, /* listingComplete= */ true);

    assertThat(queue.startPass().group().version()).isEqualTo(2);
  }

  @Test
  void unwatchedHolderNeedsTwoCopiesOnWatchedCandidates() {
    Member self = ORDER.get(50);

    queue.update(List.of(GROUP), MAP, self.serverId(), false);
    Goal goal =
        RepairPolicy.computeGoal(
            RepairPolicy.listWatched(ORDER), self, Durability.REPLICATED, false);

    assertThat(queue.getPendingBytes()).isPositive();
    assertThat(goal)
        .isEqualTo(
            new Goal(
                ORDER.subList(0, RepairPolicy.TARGET_COUNT), 2, false, Separation.RACK_AND_DOMAIN));
  }

  @Test
  void secondCopyIsNeverInTheHoldersDomain() {
    Member self = new Member(1, new Address("a", 1), 0, Member.Status.ACTIVE, 0);
    Member sameDomain = new Member(2, new Address("b", 1), 0, Member.Status.ACTIVE, 0);
    Member otherDomain = new Member(3, new Address("c", 1), 1, Member.Status.ACTIVE, 0);

    Goal goal =
        RepairPolicy.computeGoal(
            List.of(self, sameDomain, otherDomain), self, Durability.REPLICATED, false);

    assertThat(goal)
        .isEqualTo(new Goal(List.of(otherDomain), 1, false, Separation.RACK_AND_DOMAIN));
  }

  private static StoredGroup newGroup(long version) {
    GroupPlacement placement =
        new GroupPlacement(0, 0, 4, 0, 0, List.of(1, 2, 3), Durability.REPLICATED);
    return new StoredGroup(7, placement, 1000, false, version);
  }

  /** Returns 100 servers in 20 domains, of which {@code crashedIds} have lost blocks. */
  private static ClusterMap newMap(Integer... crashedIds) {
    return new ClusterMap(
        1 + crashedIds.length,
        IntStream.rangeClosed(1, 100)
            .mapToObj(
                id ->
                    new Member(
                        id,
                        new Address("server", id),
                        id % 20,
                        Member.Status.ACTIVE,
                        List.of(crashedIds).contains(id) ? 1 : 0))
            .toList());
  }
}
