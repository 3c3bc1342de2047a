package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.FeatureLevel;
import io.faro.core.placement.ClusterMap;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several applications in one client. */
class SharedConnectionTest extends ClientTestBase {
  private static final Duration ROUND_TRIPS = Duration.ofMillis(40);

  @ParameterizedTest
  @CsvSource({"V0_2_1, 20", "V0_3_0, 1"})
  void sharesConnectionsOnceTheClusterIsFinalized(FeatureLevel level, int connectionCount) {
    startCluster(level, 3);
    for (int applicationId = 1; applicationId <= 20; applicationId++) {
      selectApplication(applicationId, keyRing);
      commitAttempt(applicationId, 100);
    }

    assertComplete(startRead(client), SECOND);
    assertThat(getServer(1).getConnectionCount()).isEqualTo(connectionCount);
  }

  @Test
  void onlyTheFirstApplicationWaitsForASilentServer() {
    startCluster(FeatureLevel.V0_3_0, 3);
    selectApplication(1, keyRing);
    commitAttempt(1, 100);
    selectApplication(2, keyRing);
    commitAttempt(2, 100);
    isolateServer(1);
    commitAttempt(3, 100);

    selectApplication(1, keyRing);
    await(startAttempt(4, 100), ROUND_TRIPS);
  }

  @Test
  void anApplicationThatWaitsForCreditsDelaysNoOther() {
    startCluster(FeatureLevel.V0_3_0, 3);
    servers.forEach(ScriptedServer::requireCredits);
    selectApplication(1, keyRing);
    CompletableFuture<MapCommit> blocked = startAttempt(1, 3000);
    scheduler.runFor(Duration.ofSeconds(5));
    servers.forEach(server -> server.pushHandler = ScriptedServer.ACCEPT_PUSH);

    selectApplication(2, keyRing);
    await(startAttempt(2, 100), ROUND_TRIPS);

    assertThat(blocked).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRemovalOfAKeyFailsOnlyItsApplications(boolean reconnects) {
    startCluster(FeatureLevel.V0_3_0, 5);
    KeyRing bothKeys = keyRing.withNewKey(scheduler.getRandom());
    KeyRing rotated = bothKeys.withIssuingKey(bothKeys.getKeyIds().get(1));
    servers.forEach(server -> server.keyRing = rotated);
    selectApplication(1, keyRing);
    MapCommit firstCommit = commitAttempt(1, 100);
    for (int applicationId = 2; applicationId <= 5; applicationId++) {
      selectApplication(applicationId, applicationId < 5 ? keyRing : rotated);
      commitAttempt(applicationId, 100);
    }

    servers.forEach(server -> server.keyRing = rotated.withoutKey(keyRing.getKeyIds().get(0)));
    if (reconnects) {
      servers.forEach(server -> network.resetConnections(server.host));
    }
    scheduler.runFor(Duration.ofSeconds(2));
    selectApplication(1, keyRing);
    commits.add(firstCommit);
    CompletableFuture<MapCommit> refusedWrite = startAttempt(10, 100);
    RecordedRead refusedRead = startRead(client);
    selectApplication(5, rotated);
    for (int attemptId = 11; attemptId < 60; attemptId++) {
      await(startAttempt(attemptId, 100), Duration.ofMillis(100));
      scheduler.runFor(Duration.ofMillis(100));
    }

    for (CompletableFuture<?> refused : List.of(refusedWrite, refusedRead.result)) {
      assertThat(awaitFailure(refused, Duration.ZERO, FaroException.class))
          .hasMessageContaining("refuses the application's credential");
    }
    assertThat(client.getStatistics().singleCopySliceCount()).isZero();
    assertComplete(startRead(client), SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApplicationOverItsShareOfTheHeapFailsNoOther(boolean reconnects) {
    sessionMemoryBytes = 256 << 10;
    startCluster(FeatureLevel.V0_3_0, 3);
    selectApplication(1, keyRing);
    commitAttempt(1, 100);
    selectApplication(2, keyRing);
    commitAttempt(2, 100);
    if (reconnects) {
      servers.forEach(server -> network.resetConnections(server.host));
    }
    scheduler.runFor(SECOND);
    servers.forEach(server -> exhaustShare(server, 1));

    // A write that waits makes the client ping its servers.
    servers.forEach(server -> server.holdsAcknowledgements = true);
    CompletableFuture<MapCommit> commit = startAttempt(3, 100);
    scheduler.runFor(Duration.ofMillis(400));
    servers.forEach(ScriptedServer::releaseHeldAnswers);

    await(commit, ROUND_TRIPS);
    assertThat(client.getStatistics().redirectedSliceCount()).isZero();
    assertThat(client.getStatistics().singleCopySliceCount()).isZero();
    assertComplete(startRead(client), SECOND);
  }

  @Test
  void provesALossAfterTheKeyOfAnotherApplicationWasRemoved() {
    startCluster(FeatureLevel.V0_3_0, 3);
    KeyRing bothKeys = keyRing.withNewKey(scheduler.getRandom());
    KeyRing rotated = bothKeys.withIssuingKey(bothKeys.getKeyIds().get(1));
    servers.forEach(server -> server.keyRing = rotated);
    selectApplication(1, keyRing);
    commitAttempt(1, 100);
    selectApplication(2, rotated);
    commitAttempt(2, 100);
    servers.forEach(server -> server.blocks.clear());
    // This read connects to every server, so that the next one needs no probe.
    awaitFailure(startRead(client).result, Duration.ofSeconds(5), DataLossException.class);

    servers.forEach(server -> server.keyRing = rotated.withoutKey(keyRing.getKeyIds().get(0)));
    scheduler.runFor(Duration.ofSeconds(2));

    awaitFailure(startRead(client).result, Duration.ofSeconds(5), DataLossException.class);
  }

  @Test
  void theConnectionsOutliveAnIdleApplicationAndCloseAfterTheLast() {
    startCluster(FeatureLevel.V0_3_0, 3);
    selectApplication(1, keyRing);
    commitAttempt(1, 100);
    selectApplication(2, keyRing);
    for (int attemptId = 2; attemptId < 10; attemptId++) {
      commitAttempt(attemptId, 100);
      scheduler.runFor(Duration.ofSeconds(30));
    }
    assertThat(client.getStatistics().redirectedSliceCount()).isZero();

    client.close();
    scheduler.runFor(SECOND);

    assertThat(servers).allMatch(server -> server.getConnectionCount() == 0);
  }

  @Test
  void followsTheSilentServersAtThreeServersAndReplacesOneThatStops() {
    startCluster(FeatureLevel.V0_3_0, 8);
    createHandle(Durability.REPLICATED, List.of(List.of(1, 2), List.of(3, 4), List.of(5, 6)));
    commitAttempt(0, 100);
    List<ScriptedServer> subscribed =
        servers.stream().filter(server -> server.subscriptionCount > 0).toList();
    assertThat(subscribed).hasSize(3);

    subscribed.get(0).stop();
    scheduler.runFor(SECOND);

    assertThat(servers).filteredOn(server -> server.subscriptionCount > 0).hasSize(4);
  }

  /**
   * Makes {@code server} hold requests from another client of the application, until it refuses.
   */
  private void exhaustShare(ScriptedServer server, long applicationId) {
    SimulatedProcess process = new SimulatedProcess(scheduler, "client-of-" + server.host);
    RpcConnection connection =
        await(
            new RpcClient(
                    process,
                    network.attach(process),
                    () -> keyRing.issue(Principal.ofApplication(9)))
                .connect(server.getAddress(), Notification.Listener.NONE),
            SECOND);
    Credential credential = keyRing.issue(Principal.ofApplication(applicationId));
    CompletableFuture<?> lastCall = CompletableFuture.completedFuture(null);
    server.holdsReads = true;
    while (!lastCall.isCompletedExceptionally()) {
      lastCall =
          connection.call(
              credential, Methods.LOCATE, LocateRequest.getDefaultInstance(), Duration.ofHours(1));
      scheduler.runFor(Duration.ofMillis(5));
    }
    assertThat(awaitFailure(lastCall, Duration.ZERO, Exception.class))
        .hasMessageContaining("share of the heap");
  }

  private void startCluster(FeatureLevel level, int serverCount) {
    startCluster(serverCount);
    clusterMap = new ClusterMap(2, 0, clusterMap.getMembers(), List.of(), level);
  }

  private void selectApplication(long applicationId, KeyRing issuer) {
    commits.clear();
    handle =
        ShuffleHandle.create(
            new ShuffleSpec(SHUFFLE_ID, 4, 0, Durability.REPLICATED),
            List.of(List.of(1, 2, 3)),
            issuer.issue(Principal.ofApplication(applicationId)).bindToCluster("cluster"),
            clusterMap.getVersion(),
            ProtoConversions.encodeClusterMap(clusterMap));
  }
}
