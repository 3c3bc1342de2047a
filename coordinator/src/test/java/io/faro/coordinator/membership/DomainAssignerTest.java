package io.faro.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.proto.ServerRecord;
import io.faro.core.placement.Waves;
import io.faro.transport.proto.MemberEntry;
import io.faro.transport.proto.RegisterServerRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class DomainAssignerTest {
  @Test
  void smallClusterHasOneDomainPerServerEvenInOneRack() {
    assertThat(
            assignDomains(Collections.nCopies(12, "rack")).stream()
                .map(server -> server.getMember().getDomain()))
        .doesNotHaveDuplicates();
  }

  @Test
  void domainsAreEqualWithoutRacks() {
    assertThat(countByDomain(assignDomains(Collections.nCopies(400, ""))).values())
        .hasSize(20)
        .containsOnly(20L);
  }

  @Property(tries = 20, seed = "1")
  void racksSpanFewDomainsAndDomainsStayBalanced(@ForAll long seed) {
    List<String> racks =
        new ArrayList<>(IntStream.range(0, 400).mapToObj(index -> "rack" + index % 40).toList());
    Collections.shuffle(racks, new Random(seed));
    List<ServerRecord> servers = assignDomains(racks);

    Collection<Long> sizes = countByDomain(servers).values();
    assertThat(Collections.max(sizes) - Collections.min(sizes)).isLessThanOrEqualTo(5);
    long rackDomainPairCount =
        servers.stream()
            .map(
                server -> server.getRegistration().getRack() + "/" + server.getMember().getDomain())
            .distinct()
            .count();
    // Ignoring racks gives about 8 domains for each of the 40 racks.
    assertThat(rackDomainPairCount).isLessThan(40 * 3);
  }

  @Property(tries = 20, seed = "1")
  void racksAddNoWaveToAFleetWhoseDomainsCanBeFullWaves(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 2) int wavesPerDomain) {
    List<String> racks =
        new ArrayList<>(
            IntStream.range(0, 400 * wavesPerDomain)
                .mapToObj(index -> "rack" + index % 10)
                .toList());
    Collections.shuffle(racks, new Random(seed));

    assertThat(
            Waves.planWaves(
                assignDomains(racks),
                server -> server.getMember().getDomain(),
                Waves.DEFAULT_WAVE_SIZE))
        .hasSize(20 * wavesPerDomain);
  }

  @Property(tries = 20, seed = "1")
  void largeFleetNeedsTheFewestWaves(
      @ForAll @IntRange(min = 400, max = 1_200) int serverCount, @ForAll boolean hasRacks) {
    List<ServerRecord> servers =
        assignDomains(
            IntStream.range(0, serverCount)
                .mapToObj(index -> hasRacks ? "rack" + index % 25 : "")
                .toList());

    assertThat(
            Waves.planWaves(
                servers, server -> server.getMember().getDomain(), Waves.DEFAULT_WAVE_SIZE))
        .hasSize((serverCount + Waves.DEFAULT_WAVE_SIZE - 1) / Waves.DEFAULT_WAVE_SIZE);
    Collection<Long> sizes = countByDomain(servers).values();
    assertThat(Collections.max(sizes) - Collections.min(sizes))
        .isLessThanOrEqualTo(Waves.DEFAULT_WAVE_SIZE);
  }

  @Test
  void largerDomainsAreSpreadEvenly() {
    Map<Integer, Long> sizes = countByDomain(assignDomains(Collections.nCopies(1_000, "")));

    assertThat(sizes.keySet().stream().filter(domain -> sizes.get(domain) == 60))
        .containsExactlyInAnyOrder(0, 2, 4, 6, 8, 11, 13, 15, 17, 19);
  }

  private static List<ServerRecord> assignDomains(List<String> racks) {
    List<ServerRecord> servers = new ArrayList<>();
    for (String rack : racks) {
      servers.add(
          ServerRecord.newBuilder()
              .setMember(
                  MemberEntry.newBuilder().setDomain(DomainAssigner.chooseDomain(servers, rack)))
              .setRegistration(RegisterServerRequest.newBuilder().setRack(rack))
              .build());
    }
    return servers;
  }

  private static Map<Integer, Long> countByDomain(List<ServerRecord> servers) {
    return servers.stream()
        .collect(
            Collectors.groupingBy(server -> server.getMember().getDomain(), Collectors.counting()));
  }
}
