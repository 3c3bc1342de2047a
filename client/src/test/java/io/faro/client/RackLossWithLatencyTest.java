package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.placement.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rack of the even server ids goes silent, while that of the odd ones answers late. */
class RackLossWithLatencyTest extends ClientTestBase {
  private static final int SERVER_COUNT = 16;
  private static final int ATTEMPT_COUNT = 100;
  private static final Duration REDIRECT_LIMIT = Duration.ofSeconds(5);

  @ParameterizedTest
  @ValueSource(ints = {550, 800})
  void savesASteadyLoadWithinTheLimit(int latencyMillis) {
    startRacks(latencyMillis, List.of(1, 2, 3));

    assertThat(runSteadyLoad()).allMatch(duration -> duration.compareTo(REDIRECT_LIMIT) <= 0);
  }

  @Test
  @ExpectedToFail("see journal/bug-rack-loss-with-latency.md")
  void savesASteadyLoadWithinTheLimitAtARoundTripOf1200Millis() {
    savesASteadyLoadWithinTheLimit(1200);
  }

  @Test
  void awaitsNoTimeoutOnTheIdleConnectionsToTheSilentRack() {
    startRacks(800, List.of(1, 2, 3));
    for (int serverId = 4; serverId <= SERVER_COUNT; serverId += 2) {
      createHandle(Durability.REPLICATED, List.of(List.of(1, serverId, 3)));
      await(startAttempt(serverId, 100), REDIRECT_LIMIT);
    }
    createHandle(Durability.REPLICATED, List.of(List.of(1, 2, 3)));
    await(startAttempt(0, 100), REDIRECT_LIMIT);
    isolateEvenRack();

    await(startAttempt(1, 100), REDIRECT_LIMIT);
  }

  @Test
  void connectsToASpareBeforeTheTimeoutIfTwoPrimariesAreInTheSilentRack() {
    startRacks(800, List.of(1, 3, 2));
    await(startAttempt(0, 100), REDIRECT_LIMIT);
    createHandle(Durability.REPLICATED, List.of(List.of(2, 1, 4)));
    await(startAttempt(1, 100), REDIRECT_LIMIT);
    isolateEvenRack();

    await(startAttempt(2, 100), REDIRECT_LIMIT);

    assertThat(listHolderIds()).filteredOn(serverId -> serverId % 2 == 1).hasSizeGreaterThan(1);
  }

  @Test
  void confirmsTwoAcknowledgementsInOneRoundTrip() {
    startCluster(3);
    servers.forEach(server -> network.addLatency(server.host, Duration.ofMillis(800)));
    await(startAttempt(0, 100), REDIRECT_LIMIT);
    scheduler.runFor(SECOND);

    await(startAttempt(1, 100), Duration.ofMillis(1700));
  }

  /** The small pushes of the other tests would limit a writer to one block in a round trip. */
  @Override
  ClientSettings getSettings() {
    return ClientSettings.DEFAULTS;
  }

  private void startRacks(int latencyMillis, List<Integer> primaryIds) {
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

  /** Starts an attempt every 300 ms, loses the rack after 6 s, and returns their durations. */
  private List<Duration> runSteadyLoad() {
    List<Duration> durations = new ArrayList<>();
    for (int attemptId = 0; attemptId < ATTEMPT_COUNT; attemptId++) {
      if (attemptId == 20) {
        isolateEvenRack();
      }
      long startNanos = scheduler.getNanoTime();
      startAttempt(attemptId, 100)
          .thenRun(() -> durations.add(Duration.ofNanos(scheduler.getNanoTime() - startNanos)));
      scheduler.runFor(Duration.ofMillis(300));
    }
    scheduler.runFor(Duration.ofSeconds(30));
    assertThat(durations).hasSize(ATTEMPT_COUNT);
    return durations;
  }

  private void isolateEvenRack() {
    for (int serverId = 2; serverId <= SERVER_COUNT; serverId += 2) {
      isolateServer(serverId);
    }
  }
}
