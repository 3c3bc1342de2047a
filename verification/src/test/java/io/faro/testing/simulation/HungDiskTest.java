package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulation's fault {@code hung-disks}, on either side of the disk timeout of 20 s. */
class HungDiskTest extends SimulationTestBase {
  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(3));

  @ParameterizedTest
  @CsvSource({"15, 2", "40, 3"})
  void onlyAHangBeyondTheTimeoutStartsARepair(int hangSeconds, int expectedCopyCount) {
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    ShuffleKey shuffle =
        driver.writeShuffle(driver.registerApplication(cluster), 0, "text").handle().getKey();
    // The block is flushed meanwhile.
    cluster.scheduler.runFor(Duration.ofSeconds(70));

    cluster.listHolders(shuffle).get(0).hangDisks(Duration.ofSeconds(hangSeconds));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    cluster.waitUntilHealthy();

    assertThat(cluster.listHolders(shuffle)).hasSize(expectedCopyCount);
  }
}
