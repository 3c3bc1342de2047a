package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.placement.CandidateDepths;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet of which every server answers late, as on machines that are short of CPU. */
class SlowFleetTest extends ClientTestBase {
  @ParameterizedTest
  @ValueSource(ints = {2000, 3000, 4000, 6000})
  void keepsAGroupOnItsPrimariesIfTheyAnswerLast(int pauseMillis) {
    startCluster(20);
    commitAttempt(0, 100);
    servers.forEach(ScriptedServer::pause);
    CompletableFuture<MapCommit> commit = startAttempt(1, 100);
    scheduler.runFor(Duration.ofMillis(pauseMillis));

    for (int serverId = 20; serverId > 0; serverId--) {
      getServer(serverId).resume();
      scheduler.runFor(Duration.ofMillis(10));
    }

    assertThat(LocationHint.getCandidateDepth(await(commit, SECOND).locationHint()))
        .isLessThanOrEqualTo(3);
  }

  @Test
  void probesNoSpareBecauseARestartedServerIsSlowToAnswer() {
    startCluster(20);
    commitAttempt(0, 100);
    getServer(1).drain();
    commitAttempt(1, 100);
    getServer(1).stop();
    getServer(1).start();
    getServer(1).pause();
    for (long attemptId = 2; attemptId < 7; attemptId++) {
      commitAttempt(attemptId, 100);
      scheduler.runFor(SECOND);
    }
    scheduler.runFor(Duration.ofSeconds(3));

    servers.subList(1, 3).forEach(ScriptedServer::pause);
    CompletableFuture<MapCommit> commit = startAttempt(7, 100);
    scheduler.runFor(Duration.ofMillis(600));
    servers.subList(1, 3).forEach(ScriptedServer::resume);

    await(commit, SECOND);
    assertThat(servers.subList(3, 20)).allMatch(server -> server.probeCount == 0);
  }

  /** The primaries have the load, so the other servers answer somewhat sooner. */
  @ParameterizedTest
  @ValueSource(ints = {600, 800, 1000, 1200})
  void keepsAGroupOnItsPrimariesWhileAllAnswerLateAndOneIsSilent(int latencyMillis) {
    startCluster(20);
    commitAttempt(0, 100);
    for (ScriptedServer server : servers) {
      network.addLatency(server.host, Duration.ofMillis(latencyMillis - 15L * server.serverId));
    }
    List<CompletableFuture<MapCommit>> attempts = new ArrayList<>();

    for (int attemptId = 1; attemptId < 100; attemptId++) {
      if (attemptId == 20) {
        isolateServer(1);
      }
      attempts.add(startAttempt(attemptId, 100));
      scheduler.runFor(Duration.ofMillis(300));
    }

    attempts.forEach(attempt -> await(attempt, Duration.ofMinutes(1)));
    assertThat(listHolderIds()).containsExactly(1, 2, 3);
    assertThat(servers.stream().filter(server -> server.probeCount > 0).count())
        .isLessThanOrEqualTo(CandidateDepths.WRITE_SPARES);
  }
}
