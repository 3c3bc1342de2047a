package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients learn of silent servers from the coordinator. Only the third server stays reachable. */
class SilentServerTest extends SimulationTestBase {
  private static final int STAGE_COUNT = 4;

  private final SimulatedCluster cluster = startCluster(new Topology(3, List.of("a", "a", "b")));
  private final SimulatedClient driver = new SimulatedClient(cluster, "driver");
  private final Application application = driver.registerApplication(cluster);
  private int nextShuffleId;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagesOnDifferentClientsWaitUnderFiveSecondsInTotal(boolean hasIdleConnections) {
    List<SimulatedClient> executors = startExecutors(hasIdleConnections);
    cluster.network.partition((source, target) -> isInRackA(source) || isInRackA(target));
    long startNanos = cluster.scheduler.getNanoTime();

    for (SimulatedClient executor : executors) {
      Shuffle shuffle = executor.writeShuffle(application, nextShuffleId++, "text");
      assertThat(executor.readShuffle(shuffle)).isEqualTo("text");
    }

    assertThat(Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversThatOnlyTheCoordinatorCannotReachStillGetCopies(boolean hasIdleConnections) {
    SimulatedClient executor = startExecutors(hasIdleConnections).get(0);
    cluster.network.partition(
        (source, target) -> isInRackA(source) && target.startsWith("coordinator"));
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    executor.writeShuffle(application, nextShuffleId++, "text");

    assertThat(executor.client.getStatistics().singleCopySliceCount()).isZero();
  }

  private List<SimulatedClient> startExecutors(boolean hasIdleConnections) {
    List<SimulatedClient> executors =
        IntStream.range(0, STAGE_COUNT)
            .mapToObj(index -> new SimulatedClient(cluster, "executor" + index))
            .toList();
    if (hasIdleConnections) {
      executors.forEach(executor -> executor.writeShuffle(application, nextShuffleId++, "text"));
    }
    return executors;
  }

  private static boolean isInRackA(String host) {
    return host.equals("server0") || host.equals("server1");
  }
}
