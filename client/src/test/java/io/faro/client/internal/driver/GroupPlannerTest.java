package io.faro.client.internal.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.faro.client.ShuffleSpec;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.transport.ServerLoads;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupPlannerTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void groupCountFollowsTheSizeUpToThePartitionsAndTheFleet() {
    ClusterMap clusterMap = newClusterMap(400, 20, Set.of());
    assertThat(planGroups(clusterMap, 200, 1 << 20, ByteString.EMPTY)).hasSize(1);
    assertThat(planGroups(clusterMap, 200, 1L << 40, ByteString.EMPTY)).hasSize(200);
    assertThat(planGroups(clusterMap, 20_000, 50L << 40, ByteString.EMPTY)).hasSize(1200);
    assertThat(planGroups(clusterMap, 0, 1L << 40, ByteString.EMPTY)).isEmpty();
  }

  @Test
  void pinsActiveServersOfThreeDomainsAndBalancesReplicas() {
    ClusterMap clusterMap = newClusterMap(400, 20, Set.of(7));
    List<List<Integer>> groups = planGroups(clusterMap, 20_000, 50L << 40, ByteString.EMPTY);

    assertThat(groups)
        .allSatisfy(
            serverIds ->
                assertThat(serverIds.stream().map(serverId -> serverId % 20))
                    .hasSize(3)
                    .doesNotHaveDuplicates()
                    .doesNotContain(7));
    Map<Integer, Long> replicaCounts =
        groups.stream()
            .flatMap(serverIds -> serverIds.stream().limit(2))
            .collect(Collectors.groupingBy(serverId -> serverId, Collectors.counting()));
    // The mean is 6.3.
    assertThat(Collections.max(replicaCounts.values())).isLessThanOrEqualTo(9);
  }

  @Test
  void balancesBothReplicasOfEveryPlan() {
    List<List<Integer>> groups =
        GroupPlanner.planGroups(
            ShuffleSpec.ofMapCount(0, 20_000, 1, Durability.REPLICATED),
            newClusterMap(400, 20, Set.of()),
            new ServerLoads(ByteString.EMPTY, ByteString.EMPTY),
            random);

    assertThat(groups).hasSize(1600);
    for (int start = 0; start < groups.size(); start += 400) {
      List<List<Integer>> round = groups.subList(start, start + 400);
      assertThat(round.stream().map(serverIds -> serverIds.get(0))).doesNotHaveDuplicates();
      assertThat(round.stream().map(serverIds -> serverIds.get(1))).doesNotHaveDuplicates();
    }
  }

  @Test
  void pinsTheReplicasAThirdOfAnUpgradeApart() {
    assertThat(planGroups(newClusterMap(400, 20, Set.of()), 1000, 1L << 40, ByteString.EMPTY))
        .allSatisfy(
            serverIds ->
                assertThat(Math.abs(serverIds.get(0) % 20 - serverIds.get(1) % 20))
                    .isBetween(6, 14));
  }

  @Test
  void avoidsALoadedServer() {
    ClusterMap clusterMap = newClusterMap(6, 6, Set.of());
    ByteString loads = ByteString.copyFrom(new byte[] {0, 0, 0, (byte) 200, 0, 0, 0});
    for (int count = 0; count < 200; count++) {
      assertThat(planGroups(clusterMap, 1, 0, loads).get(0)).doesNotContain(3);
    }
  }

  @Test
  void pinsNoServerThatRestartsSoonUnlessMostAreAvoided() {
    ClusterMap clusterMap = newClusterMap(20, 20, Set.of());
    byte[] loads = new byte[21];
    Arrays.fill(loads, 1, 6, (byte) 254);
    assertThat(planGroups(clusterMap, 60, 1L << 40, ByteString.copyFrom(loads)))
        .allSatisfy(serverIds -> assertThat(serverIds.subList(0, 2)).allMatch(id -> id > 5));

    Arrays.fill(loads, 1, 19, (byte) 255);
    assertThat(planGroups(clusterMap, 60, 1L << 40, ByteString.copyFrom(loads)))
        .anySatisfy(serverIds -> assertThat(serverIds.get(0)).isLessThan(19));
  }

  @Test
  void pinsServersInMaintenanceLastAndNoDomainTwice() {
    assertThat(planGroups(newClusterMap(3, 3, Set.of(1)), 1, 0, ByteString.EMPTY).get(0))
        .hasSize(3)
        .endsWith(1);
    assertThat(planGroups(newClusterMap(6, 2, Set.of()), 1, 0, ByteString.EMPTY).get(0)).hasSize(2);
  }

  private List<List<Integer>> planGroups(
      ClusterMap clusterMap, int partitionCount, long estimatedBytes, ByteString loads) {
    return GroupPlanner.planGroups(
        new ShuffleSpec(0, partitionCount, estimatedBytes, Durability.REPLICATED),
        clusterMap,
        new ServerLoads(loads, ByteString.EMPTY),
        random);
  }

  private static ClusterMap newClusterMap(
      int serverCount, int domainCount, Set<Integer> maintenanceDomains) {
    return new ClusterMap(
        1,
        IntStream.rangeClosed(1, serverCount)
            .mapToObj(
                serverId ->
                    new Member(
                        serverId,
                        new Address("server" + serverId, 1),
                        serverId % domainCount,
                        maintenanceDomains.contains(serverId % domainCount)
                            ? Member.Status.MAINTENANCE
                            : Member.Status.ACTIVE,
                        0))
            .toList());
  }
}
