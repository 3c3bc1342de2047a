package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.proto.ClusterMapResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The holder of the blocks has stopped, the other server's map is stale, and no leader answers. */
class SearchWithoutLeaderTest extends ClientTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final List<SimulatedProcess> coordinators =
      Stream.generate(this::startMapCoordinator).limit(3).toList();

  @BeforeEach
  void stopHolder() {
    startCluster(2, Durability.DISK);
    commitAttempt(0, 100);
    getServer(2).outdatedMapResponse =
        ClusterMapResponse.newBuilder().setConfirmationAgeMillis(60_000).build();
    getServer(1).stop();
  }

  @ParameterizedTest
  @CsvSource({"5, false, false", "10, false, false", "10, true, false", "10, false, true"})
  void endsAtItsTimeout(int timeoutSeconds, boolean coordinatorsSilent, boolean allServersDown) {
    coordinators.forEach(coordinatorsSilent ? SimulatedProcess::pause : SimulatedProcess::close);
    if (allServersDown) {
      getServer(2).stop();
    }
    Duration timeout = Duration.ofSeconds(timeoutSeconds);

    CompletableFuture<long[]> search = startSearch(timeout);
    scheduler.runFor(timeout);

    // The last handshake with a silent coordinator may still have to time out.
    assertThat(await(search, coordinatorsSilent ? Duration.ofSeconds(3) : SECOND))
        .containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAHolderThatMovesJustBeforeTheTimeout(boolean coordinatorsReturnLate) {
    if (coordinatorsReturnLate) {
      coordinators.forEach(SimulatedProcess::pause);
    }
    getServer(2).stop();
    CompletableFuture<long[]> search = startSearch(TIMEOUT);
    scheduler.runFor(TIMEOUT.minusMillis(100));

    getServer(1).host = "moved";
    getServer(1).start();
    publishClusterMap();
    if (coordinatorsReturnLate) {
      coordinators.forEach(SimulatedProcess::resume);
    }

    assertThat(await(search, SECOND)).isEmpty();
  }

  private CompletableFuture<long[]> startSearch(Duration timeout) {
    return newOtherClient().findMissingAttempts(handle, newRequest(0, 4), timeout);
  }
}
