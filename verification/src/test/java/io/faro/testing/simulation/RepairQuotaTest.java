package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void usageEqualsTheWrittenBytesThroughFaultsDeletionsAndElections(long seed) {
    Random random = new Random(seed);
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(4));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    driver.writeShuffle(application, 0, "text");
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    long shuffleBytes = application.getClusterStatus().storedBytes();
    List<Integer> shuffleIds = new ArrayList<>(List.of(0));
    PrimitiveIterator.OfInt unusedIds = IntStream.iterate(1, id -> id + 1).iterator();
    Runnable changeShuffles =
        () -> {
          for (int count = 0; count < 2; count++) {
            shuffleIds.add(unusedIds.nextInt());
            driver.writeShuffle(application, shuffleIds.get(shuffleIds.size() - 1), "text");
          }
          int deletedId = shuffleIds.remove(random.nextInt(shuffleIds.size()));
          cluster.await("the deletion", application.deleteShuffle(deletedId, 1));
          cluster.scheduler.runFor(Duration.ofSeconds(5));
          if (random.nextBoolean()) {
            cluster.coordinators.electLeader();
            cluster.scheduler.runFor(Duration.ofSeconds(10));
          }
        };
    for (int round = 0; round < 8; round++) {
      List<SimulatedServer> members =
          cluster.getServers().stream().filter(SimulatedServer::isMember).toList();
      SimulatedServer server = members.get(random.nextInt(members.size()));
      int faultIndex = random.nextInt(4);
      server.suspendRestarts();
      switch (faultIndex) {
        case 0 -> cluster.stopServer(server);
        case 1 -> server.erase(Duration.ofSeconds(1));
        case 2 -> server.losePower();
        default -> server.destroy();
      }
      cluster.scheduler.runFor(Duration.ofSeconds(25));
      assertThat(application.getClusterStatus().storedBytes())
          .as("the usage in round %d, during fault %d", round, faultIndex)
          .isEqualTo(shuffleIds.size() * shuffleBytes);
      changeShuffles.run();
      if (faultIndex == 3) {
        cluster.removeServer(server);
        cluster.addServer();
      } else {
        server.resumeRestarts();
      }
      cluster.waitUntilHealthy();
      changeShuffles.run();

      assertThat(application.getClusterStatus().storedBytes())
          .as("the usage in round %d, after fault %d", round, faultIndex)
          .isEqualTo(shuffleIds.size() * shuffleBytes);
    }
  }
}
