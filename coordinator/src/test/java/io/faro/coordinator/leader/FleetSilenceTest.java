package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.MemberStatus;
import org.junit.jupiter.api.Test;

/** A leader that hears only a part of the fleet suspects itself. */
class FleetSilenceTest {
  @Test
  void newLeaderWaitsLongerWhileManyServersHaveNotReconnected() {
    FakeCluster cluster = new FakeCluster(100);
    cluster.servers.subList(0, 41).forEach(server -> server.silent = true);
    cluster.failOver();

    cluster.runSeconds(25);
    assertThat(countDeadServers(cluster)).isZero();
    cluster.runSeconds(10);
    assertThat(countDeadServers(cluster)).isEqualTo(41);
  }

  @Test
  void serverWhoseHeartbeatWaitsForTheLeaderIsNotSilent() {
    FakeCluster cluster = new FakeCluster(5);
    cluster.servers.get(0).heartbeatQueued = true;
    cluster.servers.get(1).silent = true;
    cluster.runSeconds(15);

    assertThat(cluster.servers.get(2).lastResponse.getSilentServerIdsList())
        .containsExactly(cluster.servers.get(1).serverId);
    assertThat(countDeadServers(cluster)).isOne();
  }

  private static long countDeadServers(FakeCluster cluster) {
    return cluster.getStatus().getServersList().stream()
        .filter(server -> server.getStatus() == MemberStatus.MEMBER_STATUS_DEAD)
        .count();
  }
}
