package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the default settings: the servers of one group must not delay another group. */
class GroupIsolationTest extends ClientTestBase {
  @Override
  ClientSettings getSettings() {
    return ClientSettings.DEFAULTS;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesToIdleServersWhileThoseOfAnotherGroupAreBlocked(boolean withholdsCredits) {
    startCluster(6);
    createHandle(Durability.REPLICATED, List.of(List.of(1, 2, 3), List.of(4, 5, 6)));
    for (ScriptedServer server : servers.subList(0, 2)) {
      if (withholdsCredits) {
        server.requireCredits();
      } else {
        server.holdsAcknowledgements = true;
      }
    }
    CompletableFuture<MapCommit> blocked = startWrite(0, 0, 1 << 20);
    scheduler.runFor(Duration.ofMillis(600));

    commits.add(await(startWrite(1, 3, 10), Duration.ofMillis(100)));

    assertThat(blocked).isNotDone();
    servers.forEach(ScriptedServer::releaseHeldAnswers);
    commits.add(0, await(blocked, SECOND));
    assertComplete(startRead(client), SECOND);
  }

  private CompletableFuture<MapCommit> startWrite(long attemptId, int partition, int byteCount) {
    MapWriter writer = client.newWriter(handle, attemptId);
    writeRandomBytes(writer, attemptId, partition, byteCount);
    return writer.commit();
  }
}
