package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.placement.CandidateDepths;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How many servers of a large fleet a writer probes when some are silent. */
class SpareSearchTest extends ClientTestBase {
  private static final int SERVER_COUNT = 1000;
  private static final Duration REDIRECT_LIMIT = Duration.ofSeconds(5);

  @BeforeEach
  void startFleet() {
    startCluster(SERVER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void probesOnlyTheSparesIfTwoPrimariesAreSilent(boolean isConnected) {
    if (isConnected) {
      commitAttempt(0, 100);
    }
    isolateServer(1);
    await(startAttempt(1, 100), REDIRECT_LIMIT);
    scheduler.runFor(Duration.ofSeconds(3));
    isolateServer(2);

    await(startAttempt(2, 100), REDIRECT_LIMIT);

    scheduler.runFor(SECOND);
    assertThat(servers.stream().filter(server -> server.probeCount > 0).count())
        .isLessThanOrEqualTo(CandidateDepths.WRITE_SPARES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheLastTwoCandidatesIfAllOthersAreSilent(boolean isConnected) {
    if (isConnected) {
      commitAttempt(0, 100);
    }
    List<Integer> order =
        CandidateOrder.compute(APPLICATION_ID, handle.getPlacement(0), clusterMap).stream()
            .map(Member::serverId)
            .toList();
    order.subList(0, SERVER_COUNT - 2).forEach(this::isolateServer);

    await(startAttempt(1, 100), REDIRECT_LIMIT);

    assertThat(listHolderIds()).containsAll(order.subList(SERVER_COUNT - 2, SERVER_COUNT));
  }

  @Test
  void reconnectsToASilentFleetOnlyAsOftenAsTheBudgetAllows() {
    servers.forEach(ScriptedServer::pause);
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(Duration.ofSeconds(30));

    int socketCountSum = 0;
    for (int step = 0; step < 10; step++) {
      scheduler.runFor(Duration.ofSeconds(3));
      socketCountSum += clientHost.getSocketCount();
    }
    servers.forEach(ScriptedServer::resume);

    assertThat(socketCountSum / 10).as("mean sockets").isLessThan(SERVER_COUNT / 2);
    await(commit, Duration.ofSeconds(11));
  }

  /** The hint is the deepest candidate that the attempt has used in any group. */
  @Test
  void aDeepHintDoesNotDelayAReadFromTheDisksOfThePrimaries() {
    MapCommit commit = commitAttempt(0, 100);
    commits.set(
        0,
        new MapCommit(
            0,
            LocationHint.addLocation(commit.locationHint(), 0, 200),
            commit.bytesPerPartition()));
    getServer(1).isCached = false;
    getServer(2).isCached = false;

    assertComplete(startRead(client), SECOND);

    assertThat(servers.stream().filter(server -> server.locateCount > 0).count())
        .isLessThanOrEqualTo(CandidateDepths.WRITE_SPARES);
  }

  @Test
  void savesWithinTheLimitIfOneOfTwoRacksIsSilent() {
    declareTwoRacks();
    isolateEvenRack();

    await(startAttempt(0, 100), REDIRECT_LIMIT);

    assertThat(listHolderIds()).contains(1);
  }

  @Test
  void savesWithinTheLimitIfOneRackIsSilentAndTheOtherAnswersLate() {
    declareTwoRacks();
    for (int serverId = 1; serverId <= SERVER_COUNT; serverId += 2) {
      network.addLatency(getServer(serverId).host, Duration.ofMillis(550));
    }
    for (int attemptId = 0; attemptId < 5; attemptId++) {
      await(startAttempt(attemptId, 100), REDIRECT_LIMIT);
    }
    isolateEvenRack();

    await(startAttempt(5, 100), REDIRECT_LIMIT);
  }

  private void declareTwoRacks() {
    publishClusterMap(
        server ->
            new Member(
                server.serverId,
                server.getAddress(),
                server.serverId % 20,
                1 + server.serverId % 2,
                Member.Status.ACTIVE,
                0));
    createHandle(Durability.REPLICATED, List.of(List.of(1, 2, 3)));
  }

  private void isolateEvenRack() {
    for (int serverId = 2; serverId <= SERVER_COUNT; serverId += 2) {
      isolateServer(serverId);
    }
  }
}
