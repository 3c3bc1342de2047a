package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
}
