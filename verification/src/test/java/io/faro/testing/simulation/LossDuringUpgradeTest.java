package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.DataLossException;
import io.faro.core.runtime.Futures;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.StartUpgradeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads of a replicated block without any copy, which start throughout an upgrade. */
class LossDuringUpgradeTest extends SimulationTestBase {
  private static final int SERVER_COUNT = 20;

  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(SERVER_COUNT));

  @Test
  void readsGetTheLossErrorIfTheUpgradeEndsWithinTheirTimeout() {
    assertThat(readDuringUpgrade(Duration.ofSeconds(3)))
        .hasOnlyElementsOfType(DataLossException.class);
  }

  @Test
  @ExpectedToFail(
      value = "the next wave does not wait for the read; see journal/bug-loss-during-waves.md",
      withExceptions = AssertionError.class)
  void readsGetTheLossErrorBetweenLongWaves() {
    assertThat(readDuringUpgrade(Duration.ofSeconds(90)))
        .hasOnlyElementsOfType(DataLossException.class);
  }

  /** Returns the failures of reads that start at intervals of {@code restartDelay}. */
  private List<Throwable> readDuringUpgrade(Duration restartDelay) {
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Shuffle shuffle = driver.writeShuffle(driver.registerApplication(cluster), 0, "text");
    cluster
        .listHolders(shuffle.handle().getKey())
        .forEach(server -> server.erase(Duration.ofSeconds(1)));
    cluster.waitUntilHealthy();
    cluster.getServers().forEach(server -> server.setRestartDelay(restartDelay));
    cluster.call(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder().setRequestId("2").setTargetVersion("2").build());

    List<CompletableFuture<Throwable>> failures = new ArrayList<>();
    for (int index = 0; index < SERVER_COUNT; index++) {
      cluster.scheduler.runFor(restartDelay);
      failures.add(driver.startRead(shuffle).handle((text, cause) -> Futures.unwrapFailure(cause)));
    }
    return failures.stream().map(failure -> cluster.await("the read", failure)).toList();
  }
}
