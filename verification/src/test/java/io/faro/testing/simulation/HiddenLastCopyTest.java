package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.testing.support.SimulatedDisks.Condition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HiddenLastCopyTest extends SimulationTestBase {
  @Test
  @ExpectedToFail(
      value = "a pass ignores the replicated blocks that a failed disk hides",
      withExceptions = AssertionError.class)
  void statusShowsUnfinishedRepairWhileTheLastCopyIsOnAFailedDisk() {
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(3));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    ShuffleKey shuffle =
        driver.writeShuffle(driver.registerApplication(cluster), 0, "text").handle().getKey();
    List<SimulatedServer> holders =
        cluster.getServers().stream()
            .filter(server -> cluster.listBlocks(server, shuffle, 1).get(0).size() > 0)
            .toList();
    SimulatedServer survivor = holders.get(0);
    survivor.runAfterNextExit(survivor.getDisks().getSharedMemory()::clear);
    cluster.stopServer(survivor);
    cluster.waitUntilHealthy();

    survivor
        .getDirectories()
        .forEach(directory -> survivor.getDisks().setCondition(directory, Condition.ALL_FAILS));
    holders.get(1).erase(Duration.ofSeconds(1));
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.listServerStatuses())
        .anyMatch(status -> status.getUnderReplicatedBytes() > 0 || status.getRepairCheckPending());
  }
}
