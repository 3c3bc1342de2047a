package io.faro.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroupPlansTest {
  @Test
  void smallShuffleOfManyMapsUsesFewServersOfAnyFleet() {
    assertThat(selectGroupCount(400, 600, 2000, 256 << 10)).isEqualTo(7);
    assertThat(selectGroupCount(6, 600, 2000, 256 << 10)).isEqualTo(6);
    assertThat(selectGroupCount(400, 10, 10, 1000)).isEqualTo(1);
  }

  @Test
  void largeShuffleUsesEveryServerEvenWithFewOrSmallMaps() {
    assertThat(selectGroupCount(400, 8, 20_000, 128 << 20)).isEqualTo(400);
    assertThat(selectGroupCount(400, 1_000_000, 20_000, 100 << 10)).isEqualTo(400);
  }

  @Test
  void serversGetSeveralGroupsOnlyWhilePushesStayLarge() {
    assertThat(selectGroupCount(400, 100_000, 20_000, 64 << 20)).isEqualTo(400);
    assertThat(selectGroupCount(400, 100_000, 20_000, 512 << 20)).isEqualTo(1600);
    assertThat(selectGroupCount(400, 100_000, 200, Long.MAX_VALUE)).isEqualTo(200);
    assertThat(selectGroupCount(1000, 100_000, 20_000, Long.MAX_VALUE)).isEqualTo(1000);
  }

  @Test
  void plansGiveEveryServerAsManyGroupsIfThePartitionsSuffice() {
    assertThat(selectGroupCount(20, 112, 200, 16 << 20)).isEqualTo(20);
    assertThat(selectGroupCount(20, 112, 200, 32 << 20)).isEqualTo(80);
  }

  @Test
  void shuffleOfKnownSizeHasOnePlan() {
    GroupPlans plans = new GroupPlans(100, 0, 0);
    assertThat(plans.selectPlan(1)).isZero();
    assertThat(plans.getGroupCount(GroupPlans.MAX_PLAN_INDEX)).isEqualTo(100);
  }

  private static int selectGroupCount(
      int serverCount, int mapCount, int partitionCount, long attemptBytes) {
    GroupPlans plans =
        new GroupPlans(
            GroupPlans.computeMaxGroupCount(partitionCount, serverCount), mapCount, serverCount);
    return plans.getGroupCount(plans.selectPlan(attemptBytes));
  }
}
