package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.Holder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A slice is saved only when the server of each copy knows the other. */
class HolderNamingTest extends ClientTestBase {
  @Test
  void pushesNameBothServersWithoutAFurtherRequest() {
    startCluster(3);
    commitAttempt(0, 100);

    for (int serverId : List.of(1, 2)) {
      assertThat(listNamedIds(serverId)).contains(3 - serverId);
      // The first push may have left before the other connection was open.
      getServer(serverId).laterHolders.clear();
    }
    commitAttempt(1, 100);
    assertThat(getServer(1).laterHolders).isEmpty();
    assertThat(getServer(2).laterHolders).isEmpty();
  }

  @Test
  void commitWaitsUntilTheFirstServerKnowsTheReplacementOfTheSecond() {
    startCluster(3);
    commitAttempt(0, 100);
    getServer(1).holdsHolderRequests = true;
    getServer(2).holdsAcknowledgements = true;
    CompletableFuture<MapCommit> commit = startAttempt(1, 100);
    scheduler.runFor(Duration.ofMillis(50));
    int pushCount = getServer(1).pushes.size();

    getServer(2).crash();
    scheduler.runFor(Duration.ofSeconds(2));

    assertThat(getServer(3).blocks).isNotEmpty();
    assertThat(commit).isNotDone();
    getServer(1).releaseHeldAnswers();
    await(commit, SECOND);
    assertThat(getServer(1).laterHolders).map(Holder::getServerId).contains(3);
    assertThat(listNamedIds(3)).contains(1);
    assertThat(getServer(1).pushes).as("no block is sent again").hasSize(pushCount);
  }

  private List<Integer> listNamedIds(int serverId) {
    ScriptedServer server = getServer(serverId);
    return Stream.concat(
            server.pushes.stream()
                .flatMap(push -> push.getSlicesList().stream())
                .flatMap(slice -> slice.getHoldersList().stream()),
            server.laterHolders.stream())
        .map(Holder::getServerId)
        .toList();
  }
}
