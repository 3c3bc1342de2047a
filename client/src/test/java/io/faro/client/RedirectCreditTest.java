package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RedirectCreditTest extends ClientTestBase {
  @ParameterizedTest
  @EnumSource(Durability.class)
  void acquiresACreditForARedirectedSliceBeforeSlicesThatWereAlreadyQueued(Durability durability) {
    startCluster(3, durability);
    servers.forEach(RedirectCreditTest::grantOnlyRedirectedCredits);
    CompletableFuture<MapCommit> redirected = startAttempt(0, 100);
    createHandle(durability, List.of(List.of(2, 3, 1)));
    CompletableFuture<MapCommit> waiting = startAttempt(1, 100);
    scheduler.runFor(Duration.ofMillis(200));
    assertThat(listHolderIds()).isEmpty();

    getServer(1).drain();
    await(redirected, Duration.ofMillis(200));

    assertThat(listHolderIds()).contains(2);
    assertThat(waiting).isNotDone();
  }

  @Test
  void keepsItsTurnWhenEveryCreditTakesSeveralSeconds() {
    startCluster(3, Durability.DISK);
    servers.forEach(ScriptedServer::requireCredits);
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(Duration.ofSeconds(3));

    for (ScriptedServer server : servers) {
      server.releaseHeldAnswers();
      server.requireCredits();
      scheduler.runFor(Duration.ofSeconds(3));
    }

    assertThat(commit).isDone();
  }

  @Test
  void returnsACreditWhoseSliceHasMovedToAnotherServer() {
    startCluster(3);
    getServer(1).requireCredits();
    commitAttempt(0, 100);
    assertThat(getServer(1).pushes).isEmpty();

    getServer(1).releaseHeldAnswers();
    scheduler.runFor(Duration.ofMillis(50));

    assertThat(getServer(1).pushes)
        .singleElement()
        .matches(push -> push.getCreditId() != 0 && push.getSlicesCount() == 0);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void redirectsAWaitingSliceWhenAServerThatAcknowledgedOrRefusedItStops(
      boolean acknowledges, boolean planned) {
    startCluster(3);
    grantOnlyRedirectedCredits(getServer(3));
    grantOnlyRedirectedCredits(getServer(2));
    if (!acknowledges) {
      getServer(1).requireCredits();
    }
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(Duration.ofSeconds(3));
    assertThat(commit).isNotDone();

    if (planned) {
      getServer(1).drain();
    } else {
      isolateServer(1);
    }

    await(commit, Duration.ofSeconds(3));
  }

  private static void grantOnlyRedirectedCredits(ScriptedServer server) {
    server.requireCredits();
    server.grantsRedirectedCredits = true;
  }
}
