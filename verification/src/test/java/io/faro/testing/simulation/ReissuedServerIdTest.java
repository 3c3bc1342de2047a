package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.core.Durability;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log is rolled back, and the server that it lost is down and unknown to all others. */
class ReissuedServerIdTest extends SimulationTestBase {
  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(2));
  private final SimulatedClient driver = new SimulatedClient(cluster, "driver");
  private final Application application = driver.registerApplication(cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostServerJoinsAgainOrCopiesItsBlocksAfterACollision(boolean idsCollide) {
    StateSnapshot backup = cluster.coordinators.takeSnapshot();
    List<Runnable> reconnections =
        cluster.getServers().stream()
            .map(server -> cluster.cutOff(server, "coordinator", "server", "executor"))
            .toList();
    SimulatedServer lostServer = cluster.addServer();
    runSeconds(4);
    int serverId = cluster.getStatus(lostServer).getServerId();
    ShuffleHandle handle =
        IntStream.range(0, 1_000)
            .mapToObj(id -> application.registerShuffle(new ShuffleSpec(id, 1, 0, Durability.DISK)))
            .filter(candidate -> candidate.getPlacement(0).pinnedServerIds().get(0) == serverId)
            .findFirst()
            .orElseThrow();
    Shuffle shuffle = new SimulatedClient(cluster, "executor").writeShuffle(handle, "text");
    lostServer.suspendRestarts();
    lostServer.losePower();
    cluster.coordinators.restartFrom(backup);
    reconnections.forEach(Runnable::run);
    runSeconds(5);
    cluster.coordinators.presetServerIds(idsCollide ? List.of(serverId) : List.of());
    SimulatedServer laterServer = cluster.addServer();
    runSeconds(15);
    assertThat(cluster.getStatus(laterServer).getServerId() == serverId).isEqualTo(idsCollide);

    lostServer.resumeRestarts();
    if (idsCollide) {
      cluster.waitUntil("the exit", lostServer::isRemoved);
    } else {
      cluster.waitUntilHealthy();
    }

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  private void runSeconds(int seconds) {
    cluster.scheduler.runFor(Duration.ofSeconds(seconds));
  }
}
