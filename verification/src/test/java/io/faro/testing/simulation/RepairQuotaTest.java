package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairQuotaTest extends SimulationTestBase {
  @Test
  void copyInASecondRackDoesNotRaiseTheUsage() {
    SimulatedCluster cluster = startCluster(new Topology(2, List.of("a")));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    Shuffle shuffle = driver.writeShuffle(application, 0, "text");
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    long writtenBytes = application.getClusterStatus().storedBytes();

    SimulatedServer added = cluster.addServer("b");
    cluster.waitUntilHealthy();
    cluster.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(cluster.listBlocks(added, shuffle.handle().getKey(), 1)).isNotEmpty();
    assertThat(application.getClusterStatus().storedBytes()).isPositive().isEqualTo(writtenBytes);
  }

  @Test
  void writesToAnErasedServerAreNotTakenForItsReturningBlocks() {
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(2));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    driver.writeShuffle(application, 0, "text");
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    long shuffleBytes = application.getClusterStatus().storedBytes();
    cluster.getServers().get(0).erase(Duration.ofSeconds(1));
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    driver.writeShuffle(application, 1, "text");
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(application.getClusterStatus().storedBytes()).isEqualTo(2 * shuffleBytes);
  }
}
