package io.faro.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormerMembersTest {
  private final Member removed = newMember(1, "removed", 0);
  private final Member replaced = newMember(2, "replaced", 0);
  private final ClusterMap earlierMap =
      new ClusterMap(
          5, List.of(removed, replaced, newMember(3, "moved", 0), newMember(4, "crashed", 0)));
  private final List<Member> members =
      List.of(
          newMember(2, "successor", 7), newMember(3, "elsewhere", 0), newMember(4, "crashed", 8));

  @Test
  void comparesTheMapsIfAnEarlierVersionHasDroppedTheList() {
    assertThat(new ClusterMap(9, members).listFormerMembersSince(earlierMap))
        .containsExactly(removed, replaced);
  }

  @Test
  void addsTheListedServersThatLeftAfterTheEarlierMap() {
    Member joined = newMember(6, "joined", 0);
    List<FormerMember> formerMembers =
        List.of(
            new FormerMember(newMember(5, "older", 0), 5, 1),
            new FormerMember(removed, 6, 1),
            new FormerMember(joined, 9, 1));

    assertThat(new ClusterMap(9, 0, members, formerMembers).listFormerMembersSince(earlierMap))
        .containsExactly(removed, joined, replaced);
  }

  private static Member newMember(int serverId, String host, long repairEpoch) {
    return new Member(serverId, new Address(host, 1), serverId, Member.Status.ACTIVE, repairEpoch);
  }
}
