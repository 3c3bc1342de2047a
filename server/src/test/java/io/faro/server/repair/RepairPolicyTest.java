package io.faro.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.server.repair.RepairPolicy.Goal;
import io.faro.server.repair.RepairPolicy.PeerPosition;
import io.faro.server.repair.RepairPolicy.Separation;
import io.faro.storage.RepairTable.Cause;
import io.faro.storage.StoredGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairPolicyTest {
  private static final ClusterMap MAP = newMap();
  private static final StoredGroup GROUP = newGroup(1);
  private static final List<Member> ORDER =
      CandidateOrder.compute(GROUP.applicationId(), GROUP.placement(), MAP);

  @Test
  void checksAGroupWithUnknownPeersOnlyForALossOnALeadingCandidate() {
    int distantId = ORDER.get(RepairPolicy.LEADING_COUNT).serverId();
    int leadingId = ORDER.get(RepairPolicy.LEADING_COUNT - 1).serverId();

    assertThat(new MapChange(MAP, newMap(distantId)).findCause(GROUP, 1)).isNull();
    assertThat(new MapChange(MAP, newMap(leadingId)).findCause(GROUP, 1)).isEqualTo(Cause.LOSS);
  }

  @Test
  void checksAGroupWhenAJoinDisplacesALeadingCandidate() {
    List<Member> members = new ArrayList<>(MAP.getMembers());
    members.remove(ORDER.get(5));

    // Were the displaced server erased next, no holder would notice.
    assertThat(new MapChange(new ClusterMap(0, members), MAP).findCause(GROUP, 1))
        .isEqualTo(Cause.MISPLACEMENT);
  }

  @Test
  void peerThatLeadsOnlyWhileAnotherServerIsDeadIsProvisional() {
    int holderId = ORDER.get(1).serverId();
    Member first = ORDER.get(0);
    List<Member> members = new ArrayList<>(MAP.getMembers());
    members.set(0, new Member(1, first.address(), first.domain(), Member.Status.DEAD, 0));
    ClusterMap map = new ClusterMap(2, members);

    assertThat(ORDER.subList(RepairPolicy.LEADING_COUNT - 1, RepairPolicy.LEADING_COUNT + 2))
        .map(peer -> RepairPolicy.classifyPeer(GROUP.getKey(), holderId, peer.serverId(), map))
        .containsExactly(PeerPosition.VALID, PeerPosition.PROVISIONAL, PeerPosition.MISPLACED);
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
  void distantHolderNeedsTwoCopiesOnLeadingCandidates() {
    Member self = ORDER.get(50);

    Goal goal =
        RepairPolicy.computeGoal(
            RepairPolicy.listLeading(ORDER), self, Durability.REPLICATED, false);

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
    return new StoredGroup(7, placement, 1000, false, version, List.of());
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
