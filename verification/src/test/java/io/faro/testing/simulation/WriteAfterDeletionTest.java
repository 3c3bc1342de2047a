package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.client.Application;
import io.faro.client.FaroException;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that store nothing of a shuffle also refuse it once it is deleted. */
class WriteAfterDeletionTest extends SimulationTestBase {
  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(3));
  private final SimulatedClient driver = new SimulatedClient(cluster, "driver");
  private final SimulatedClient executor = new SimulatedClient(cluster, "executor");
  private final Application otherApplication = driver.registerApplication(cluster);
  private final Application application = driver.registerApplication(cluster);
  private final ShuffleHandle handle =
      application.registerShuffle(new ShuffleSpec(0, 1, 0, Durability.REPLICATED));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeOfADeletedAttemptFails(boolean restartsAllNodes) {
    cluster.await("the deletion", application.deleteShuffle(0, 1));

    assertWriteFails(restartsAllNodes, "deleted");
    assertThat(driver.readShuffle(driver.writeShuffle(application, 1, "text"))).isEqualTo("text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeOfAnEndedApplicationFails(boolean restartsAllNodes) {
    cluster.await("the end", application.end());

    assertWriteFails(restartsAllNodes, "ended");
    Application laterApplication = executor.registerApplication(cluster);
    assertThat(executor.readShuffle(executor.writeShuffle(laterApplication, 0, "text")))
        .isEqualTo("text");
  }

  @Test
  void readOfADeletedAttemptIsNoLossAfterItsHoldersAreErased() {
    SimulatedClient.Shuffle shuffle = executor.writeShuffle(handle, "text");
    cluster.await("the deletion", application.deleteShuffle(0, 1));
    cluster.getServers().forEach(server -> server.erase(Duration.ofSeconds(1)));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    cluster.waitUntilHealthy();
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThatThrownBy(() -> executor.readShuffle(shuffle))
        .hasCauseExactlyInstanceOf(FaroException.class)
        .hasMessageContaining("deleted");
  }

  private void assertWriteFails(boolean restartsAllNodes, String expectedCause) {
    if (restartsAllNodes) {
      cluster.scheduler.runFor(Duration.ofSeconds(3));
      cluster.coordinators.electLeader();
      cluster.getServers().forEach(cluster::stopServer);
      cluster.waitUntilHealthy();
    }
    cluster.scheduler.runFor(Duration.ofSeconds(3));

    assertThatThrownBy(() -> executor.writeShuffle(handle, "text"))
        .hasCauseExactlyInstanceOf(FaroException.class)
        .hasMessageContaining(expectedCause);
    assertThat(driver.readShuffle(driver.writeShuffle(otherApplication, 0, "text")))
        .isEqualTo("text");
  }
}
