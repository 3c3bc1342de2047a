package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of four servers is in a planned stop, so a writer still reaches three upgrade domains. */
class OneReachableRackTest extends SimulationTestBase {
  private static final List<String> RACK_A_SERVER_NAMES = List.of("server0", "server2", "server3");

  private record Fixture(SimulatedCluster cluster, SimulatedClient driver, List<Shuffle> shuffles) {
    void restartStoppedServer() {
      cluster.getServer("server1").resumeRestarts();
    }

    void assertShufflesAreReadable() {
      shuffles.forEach(shuffle -> assertThat(driver.readShuffle(shuffle)).isEqualTo("text"));
    }
  }

  @ParameterizedTest
  @CsvSource({"a, 0", "a, 60", "a b a a, 0", "a b a a, 60"})
  void blocksWrittenDuringTheStopSurviveTheLossOfOneServersDisks(
      String racks, int eraseDelaySeconds) {
    Fixture fixture = writeDuringStop(racks);
    fixture.cluster.scheduler.runFor(Duration.ofSeconds(eraseDelaySeconds));

    fixture.cluster.getServer("server3").erase(Duration.ofSeconds(1));
    fixture.restartStoppedServer();

    fixture.assertShufflesAreReadable();
  }

  @Test
  void blocksWrittenDuringTheStopSurviveThePowerLossOfTheirRack() {
    Fixture fixture = writeDuringStop("a b a a");

    RACK_A_SERVER_NAMES.forEach(name -> fixture.cluster.getServer(name).losePower());
    fixture.restartStoppedServer();

    fixture.assertShufflesAreReadable();
  }

  @Test
  void repairCopiesTheBlocksToTheOtherRackAfterTheStop() {
    Fixture fixture = writeDuringStop("a b a a");
    fixture.restartStoppedServer();
    fixture.cluster.waitUntilHealthy();

    RACK_A_SERVER_NAMES.forEach(
        name -> fixture.cluster.getServer(name).erase(Duration.ofSeconds(1)));

    fixture.assertShufflesAreReadable();
  }

  private Fixture writeDuringStop(String racks) {
    SimulatedCluster cluster = startCluster(new Topology(4, List.of(racks.split(" "))));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    SimulatedServer stoppedServer = cluster.getServer("server1");
    stoppedServer.suspendRestarts();
    cluster.stopServer(stoppedServer);
    List<Shuffle> shuffles =
        IntStream.range(0, 20)
            .mapToObj(shuffleId -> driver.writeShuffle(application, shuffleId, "text"))
            .toList();
    return new Fixture(cluster, driver, shuffles);
  }
}
