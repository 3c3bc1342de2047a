package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import io.faro.transport.proto.MemberStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The servers that a leader hears tell it whether the silent ones have failed. */
class MassFailureTest extends SimulationTestBase {
  private static final Topology UNEQUAL_RACKS = new Topology(6, List.of("large", "large", "small"));
  private static final Duration DEAD_TIMEOUT_WITH_MARGIN = Duration.ofSeconds(12);

  private SimulatedCluster cluster;

  @Test
  void lossOfTheLargerRackIsRepairedAfterTheDeadTimeout() {
    cluster = startCluster(UNEQUAL_RACKS);
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    List<Shuffle> shuffles =
        IntStream.range(0, 10)
            .mapToObj(id -> driver.writeShuffle(application, id, "text"))
            .toList();

    listRack("large").forEach(this::powerOff);
    cluster.scheduler.runFor(DEAD_TIMEOUT_WITH_MARGIN);
    assertThat(countDeadServers()).isEqualTo(4);
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    listRack("small").get(0).destroy();

    assertThat(shuffles).map(driver::readShuffle).containsOnly("text");
  }

  @Test
  void majorityThatOnlyTheLeaderCannotReachStaysActive() {
    cluster = startCluster(UNEQUAL_RACKS);

    listRack("large").forEach(server -> cluster.cutOff(server, "coordinator"));
    cluster.scheduler.runFor(Duration.ofMinutes(2));

    assertThat(countDeadServers()).isZero();
  }

  @Test
  void noLeaseExpiresWhileAJobMayRunOnTheDeadMajority() {
    cluster = startCluster(UNEQUAL_RACKS);
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Shuffle shuffle = driver.writeShuffle(driver.registerApplication(cluster), 0, "text");
    List<String> hosts = listRack("large").stream().map(SimulatedServer::getHost).toList();

    Runnable heal =
        cluster.network.partition(
            (source, target) ->
                (hosts.contains(source) || source.equals("driver"))
                    != (hosts.contains(target) || target.equals("driver")));
    cluster.scheduler.runFor(Duration.ofMinutes(12));
    assertThat(countDeadServers()).isEqualTo(4);
    heal.run();
    cluster.waitUntilHealthy();

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @Test
  void manyServersThatFailWithTheLeaderAreDeadAfterOneDeadTimeout() {
    cluster = startCluster(Topology.withoutRacks(50));

    cluster.getServers().subList(0, 22).forEach(this::powerOff);
    cluster.coordinators.electLeader();
    cluster.scheduler.runFor(DEAD_TIMEOUT_WITH_MARGIN);

    assertThat(countDeadServers()).isEqualTo(22);
  }

  private List<SimulatedServer> listRack(String rack) {
    return cluster.getServers().stream().filter(server -> server.getRack().equals(rack)).toList();
  }

  private void powerOff(SimulatedServer server) {
    server.setRestartDelay(Duration.ofHours(1));
    server.losePower();
  }

  private long countDeadServers() {
    return cluster.listServerStatuses().stream()
        .filter(status -> status.getStatus() == MemberStatus.MEMBER_STATUS_DEAD)
        .count();
  }
}
