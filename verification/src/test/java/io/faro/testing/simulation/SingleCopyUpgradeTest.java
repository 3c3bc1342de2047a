package io.faro.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.MapWriter;
import io.faro.client.ShuffleHandle;
import io.faro.core.block.BlockIndex;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.StartUpgradeRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A wave whose servers keep receiving blocks from writers that reach no other server. */
class SingleCopyUpgradeTest extends SimulationTestBase {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);

  private final SimulatedCluster cluster = startCluster(Topology.withoutRacks(60));
  private final Set<Long> committedAttemptIds = new HashSet<>();
  private long nextAttemptId;

  @Test
  void waveStartsAndNoServerExitsWithAnOnlyCopy() {
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    ShuffleHandle handle = driver.registerUnpinnedShuffle(driver.registerApplication(cluster), 0);
    List<SimulatedServer> wave =
        cluster.listServerStatuses().stream()
            .filter(status -> status.getDomain() == 0)
            .map(status -> cluster.getServer(status.getName()))
            .toList();
    for (SimulatedServer server : wave) {
      server.suspendRestarts();
      String executorName = "executor-of-" + server.getName();
      var unused =
          cluster.network.partition(
              (source, target) -> source.equals(executorName) && !target.equals(server.getName()));
      writeAttempts(new SimulatedClient(cluster, executorName), handle);
    }
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    cluster.call(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder()
            .setRequestId("2")
            .setTargetVersion("2")
            .setWaveSize(20)
            .build());

    assertThat(
            cluster.scheduler.runUntil(
                () -> wave.stream().noneMatch(SimulatedServer::isRunning), Duration.ofMinutes(2)))
        .as("the wave has exited")
        .isTrue();
    assertThat(listAvailableAttempts(handle)).isNotEmpty().containsAll(committedAttemptIds);
  }

  private void writeAttempts(SimulatedClient executor, ShuffleHandle handle) {
    long attemptId = nextAttemptId++;
    MapWriter writer = executor.client.newWriter(handle, attemptId);
    writer.write(0, UTF_8.encode("text"));
    var unused = writer.commit().thenRun(() -> committedAttemptIds.add(attemptId));
    cluster.scheduler.schedule(WRITE_INTERVAL, () -> writeAttempts(executor, handle));
  }

  private Set<Long> listAvailableAttempts(ShuffleHandle handle) {
    Set<Long> attemptIds = new HashSet<>();
    for (SimulatedServer server : cluster.getServers()) {
      if (server.isRunning()) {
        for (BlockIndex page : cluster.listBlocks(server, handle.getKey(), 1)) {
          for (int index = 0; index < page.size(); index++) {
            attemptIds.add(page.getAttemptId(index));
          }
        }
      }
    }
    return attemptIds;
  }
}
