package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.placement.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The rack of the even server ids goes silent, while that of the odd ones answers late. */
abstract class RackLossTestBase extends ClientTestBase {
  static final int SERVER_COUNT = 16;
  static final Duration REDIRECT_LIMIT = Duration.ofSeconds(5);
  private static final int ATTEMPT_COUNT = 100;

  void startRacks(int latencyMillis, List<Integer> primaryIds) {
    startCluster(SERVER_COUNT);
    publishClusterMap(
        server ->
            new Member(
                server.serverId,
                server.getAddress(),
                server.serverId,
                1 + server.serverId % 2,
                Member.Status.ACTIVE,
                0));
    createHandle(Durability.REPLICATED, List.of(primaryIds));
    for (int serverId = 1; serverId <= SERVER_COUNT; serverId += 2) {
      network.addLatency(getServer(serverId).host, Duration.ofMillis(latencyMillis));
    }
  }

  /** Starts attempts at {@code attemptInterval}, and loses the rack after the first 20. */
  void assertSteadyLoadIsSavedInTime(Duration attemptInterval) {
    List<Duration> durations = new ArrayList<>();
    for (int attemptId = 0; attemptId < ATTEMPT_COUNT; attemptId++) {
      if (attemptId == 20) {
        isolateEvenRack();
      }
      long startNanos = scheduler.getNanoTime();
      startAttempt(attemptId, 100)
          .thenRun(() -> durations.add(Duration.ofNanos(scheduler.getNanoTime() - startNanos)));
      scheduler.runFor(attemptInterval);
    }
    scheduler.runFor(Duration.ofSeconds(30));
    assertThat(durations)
        .hasSize(ATTEMPT_COUNT)
        .allMatch(duration -> duration.compareTo(REDIRECT_LIMIT) <= 0);
  }

  void isolateEvenRack() {
    for (int serverId = 2; serverId <= SERVER_COUNT; serverId += 2) {
      isolateServer(serverId);
    }
  }
}
