package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.DataLossException;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.runtime.Futures;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.StartUpgradeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads of a block without any copy, which start throughout an upgrade. */
class LossDuringUpgradeTest extends SimulationTestBase {
  private static final int SERVER_COUNT = 20;

  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(SERVER_COUNT));

  @Test
  void readsGetTheLossErrorIfTheUpgradeEndsWithinTheirTimeout() {
    assertThat(readDuringUpgrade(Durability.REPLICATED, Duration.ofSeconds(3), 0))
        .hasOnlyElementsOfType(DataLossException.class);
  }

  /** The reads start {@code offsetSeconds} later in each wave. */
  @ParameterizedTest
  @CsvSource({
    "REPLICATED, 0",
    "REPLICATED, 5",
    "REPLICATED, 50",
    "REPLICATED, 85",
    "DISK, 0",
    "DISK, 50"
  })
  void readsGetTheLossErrorDuringLongWaves(Durability durability, int offsetSeconds) {
    assertThat(readDuringUpgrade(durability, Duration.ofSeconds(90), offsetSeconds))
        .hasOnlyElementsOfType(DataLossException.class);
  }

  /** Returns the failures of reads that start at intervals of {@code restartDelay}. */
  private List<Throwable> readDuringUpgrade(
      Durability durability, Duration restartDelay, int offsetSeconds) {
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    ShuffleSpec spec = new ShuffleSpec(0, 1, 0, durability);
    Shuffle shuffle =
        driver.writeShuffle(driver.registerApplication(cluster).registerShuffle(spec), "text");
    cluster
        .listHolders(shuffle.handle().getKey())
        .forEach(server -> server.erase(Duration.ofSeconds(1)));
    cluster.waitUntilHealthy();
    cluster.getServers().forEach(server -> server.setRestartDelay(restartDelay));
    cluster.call(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder().setRequestId("2").setTargetVersion("2").build());

    cluster.scheduler.runFor(Duration.ofSeconds(offsetSeconds));
    List<CompletableFuture<Throwable>> failures = new ArrayList<>();
    for (int index = 0; index < SERVER_COUNT; index++) {
      cluster.scheduler.runFor(restartDelay);
      failures.add(driver.startRead(shuffle).handle((text, cause) -> Futures.unwrapFailure(cause)));
    }
    return failures.stream().map(failure -> cluster.await("the read", failure)).toList();
  }
}
