package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client whose process is paused during a write or a read. */
class PausedClientTest extends ClientTestBase {
  @Test
  void doesNotCountItsOwnPauseTowardsTheReadTimeout() {
    startCluster(3, Durability.DISK);
    commitAttempt(0, 12_000);
    getServer(1).holdsReads = true;
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofMillis(100));

    clientProcess.pause();
    scheduler.runFor(Duration.ofSeconds(130));
    getServer(1).releaseHeldAnswers();
    clientProcess.resume();

    assertComplete(read, Duration.ofSeconds(5));
  }

  @Test
  void doesNotCountAnAcknowledgementThatHasWaitedDuringThePause() {
    startCluster(3);
    commitAttempt(0, 10);
    servers.forEach(server -> server.blocks.clear());
    getServer(1).holdsAcknowledgements = true;
    getServer(2).holdsAcknowledgements = true;
    CompletableFuture<MapCommit> commit = startAttempt(1, 10);
    scheduler.runFor(Duration.ofMillis(100));

    clientProcess.pause();
    getServer(1).releaseHeldAnswers();
    scheduler.runFor(Duration.ofMillis(100));
    isolateServer(1);
    getServer(1).crash();
    scheduler.runFor(Duration.ofSeconds(2));
    getServer(2).releaseHeldAnswers();
    scheduler.runFor(Duration.ofMillis(100));
    clientProcess.resume();

    await(commit, Duration.ofSeconds(5));
    assertThat(listHolderIds()).containsExactly(2, 3);
  }
}
