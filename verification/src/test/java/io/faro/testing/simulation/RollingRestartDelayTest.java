package io.faro.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.client.MapWriter;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated work takes almost no time, so a long job would have waited for a timer. */
class RollingRestartDelayTest extends SimulationTestBase {
  private static final Duration JOB_INTERVAL = Duration.ofMillis(40);

  private final List<CompletableFuture<Duration>> jobDurations = new ArrayList<>();
  private SimulatedCluster cluster;
  private SimulatedClient driver;
  private Application application;
  private boolean restarting = true;

  @ParameterizedTest
  @ValueSource(strings = {"", "a b", "a b c"})
  void noJobWaitsForATimeout(String racks) {
    cluster =
        startCluster(
            racks.isEmpty()
                ? Topology.withoutRacks(8)
                : new Topology(8, List.of(racks.split(" "))));
    driver = new SimulatedClient(cluster, "driver");
    application = driver.registerApplication(cluster);
    startJobs();

    for (SimulatedServer server : cluster.getServers()) {
      cluster.stopServer(server);
      cluster.waitUntilHealthy();
    }
    restarting = false;

    assertThat(jobDurations)
        .hasSizeGreaterThan(100)
        .map(job -> cluster.await("the job", job))
        .allMatch(duration -> duration.toMillis() < 250);
  }

  private void startJobs() {
    if (!restarting) {
      return;
    }
    long startNanos = cluster.scheduler.getNanoTime();
    ShuffleHandle handle =
        application.registerShuffle(
            new ShuffleSpec(jobDurations.size(), 1, 0, Durability.REPLICATED));
    MapWriter writer = driver.client.newWriter(handle, 0);
    writer.write(0, UTF_8.encode("text"));
    jobDurations.add(
        writer
            .commit()
            .thenCompose(commit -> driver.startRead(new Shuffle(handle, commit.locationHint())))
            .thenApply(text -> Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos)));
    cluster.scheduler.schedule(JOB_INTERVAL, this::startJobs);
  }
}
