package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.transport.proto.ClusterMapResponse;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only known server that answers is cut off from the coordinators, unlike the client. */
class StaleMapTest extends ClientTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(7);

  @BeforeEach
  void writeAttempt() {
    startMapCoordinator();
    startCluster(2, Durability.DISK);
    commitAttempt(0, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadFindsTheServerThatHasMoved(boolean reportsAge) {
    moveHolder(reportsAge);

    assertComplete(startRead(newOtherClient()), TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchWithoutATimeoutFindsTheServerThatHasMoved(boolean reportsAge) {
    moveHolder(reportsAge);

    assertThat(
            await(
                newOtherClient().findMissingAttempts(handle, newRequest(0, 4), Duration.ZERO),
                SECOND))
        .isEmpty();
  }

  @Test
  void aWriteFindsTheServerThatHasMoved() {
    moveHolder(true);
    getServer(2).drain();

    await(startAttempt(1, 100), TIMEOUT);
  }

  @Test
  void aWaitingReadAsksNoCoordinatorWhileAServerHasACurrentMap() {
    getServer(1).stop();
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(60));

    getServer(1).start();

    assertComplete(read, SECOND);
    assertThat(client.getStatistics().coordinatorRequestCount()).isZero();
  }

  private void moveHolder(boolean reportsAge) {
    getServer(2).outdatedMapResponse =
        reportsAge
            ? ClusterMapResponse.newBuilder().setConfirmationAgeMillis(60_000).build()
            : ClusterMapResponse.getDefaultInstance();
    getServer(1).stop();
    getServer(1).host = "moved";
    getServer(1).start();
    publishClusterMap();
  }
}
