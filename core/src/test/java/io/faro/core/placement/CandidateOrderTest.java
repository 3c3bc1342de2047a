package io.faro.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import io.faro.core.Durability;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class CandidateOrderTest {
  private static final GroupPlacement PINNED =
      new GroupPlacement(1, 0, 10, 0, 0, List.of(3, 1, 2), Durability.REPLICATED);

  @Property(tries = 200, seed = "1")
  void listsEveryMemberOnceAndEveryDomainFirst(
      @ForAll @IntRange(min = 3, max = 90) int serverCount,
      @ForAll @IntRange(max = GroupPlacement.MAX_SPLIT_LEVEL) int level,
      @ForAll @LongRange(max = 9999) long attemptId) {
    ClusterMap clusterMap = newClusterMap(serverCount);
    GroupPlacement placement = PINNED.forAttempt(level, attemptId);
    List<Member> order = CandidateOrder.compute(7, placement, clusterMap);
    assertThat(placement.isUsedBy(attemptId)).isTrue();
    assertThat(order).containsExactlyInAnyOrderElementsOf(clusterMap.getMembers());
    assertThat(order.stream().limit(20).map(Member::domain)).doesNotHaveDuplicates();
  }

  @Test
  void computesTheOrderOfFormatVersion1() {
    assertThat(CandidateOrder.compute(7, PINNED, newClusterMap(8)).stream().map(Member::serverId))
        .containsExactly(3, 1, 2, 6, 5, 7, 8, 4);
  }

  @Test
  void computesTheOrderOfFormatVersion1WithRepeatedDomains() {
    assertThat(CandidateOrder.compute(7, PINNED, newClusterMap(45)).stream().map(Member::serverId))
        .containsExactly(
            3, 1, 2, 6, 45, 18, 19, 13, 30, 14, 15, 36, 40, 29, 32, 7, 31, 17, 8, 4, 43, 5, 22, 35,
            10, 20, 9, 26, 39, 21, 34, 12, 41, 25, 42, 37, 27, 16, 38, 11, 23, 44, 33, 24, 28);
  }

  private static ClusterMap newClusterMap(int serverCount) {
    return new ClusterMap(
        1,
        IntStream.rangeClosed(1, serverCount)
            .mapToObj(id -> new Member(id, new Address("h", id), id % 20, Member.Status.ACTIVE, 0))
            .toList());
  }
}
