package io.faro.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Address;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnlistedServersTest {
  private static final Address ADDRESS = new Address("server1", 1);

  private final UnlistedServers servers = new UnlistedServers(() -> 0, Duration.ofSeconds(1));

  @Test
  void judgesAnEarlierAnnouncementByTheCurrentMap() {
    servers.recordAnnouncement(1, ADDRESS.toString());
    assertThat(servers.isAnyRunning()).as("without a map").isFalse();

    servers.setClusterMap(newMap(1, ADDRESS));
    assertThat(servers.isAnyRunning()).as("while it is listed").isFalse();

    servers.setClusterMap(newMap(2, new Address("successor", 1)));
    assertThat(servers.isAnyRunning()).as("after its replacement").isTrue();
  }

  private static ClusterMap newMap(long version, Address address) {
    return new ClusterMap(version, List.of(new Member(1, address, 1, Member.Status.ACTIVE, 0)));
  }
}
