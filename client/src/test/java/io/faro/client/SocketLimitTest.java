package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that cannot create a socket closes its idle connections, and no others. */
class SocketLimitTest extends ClientTestBase {
  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void applicationsThatRunInTurnDoNotWaitForTheIdleTimeout(int socketLimit) {
    runApplications(socketLimit);
  }

  /** With their wait reports, three applications have used their three connections recently. */
  @ParameterizedTest
  @ValueSource(ints = {10, 15})
  void redirectsNoSliceWhileEnoughConnectionsAreIdle(int socketLimit) {
    runApplications(socketLimit);

    assertThat(client.getStatistics().singleCopySliceCount()).isZero();
    assertThat(client.getStatistics().redirectedSliceCount()).isZero();
  }

  @Test
  void keepsAnAcknowledgementThatAwaitsTheSecondCopy() {
    startCluster(2);
    clientHost.setSocketLimit(2);
    getServer(2).holdsAcknowledgements = true;
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(SECOND);

    causeSocketFailures();
    getServer(2).releaseHeldAnswers();

    await(commit, SECOND);
    assertThat(servers).allSatisfy(server -> assertThat(server.pushes).hasSize(1));
  }

  @Test
  void keepsTheConnectionOfAReadWhoseConsumerPauses() {
    startCluster(2);
    clientHost.setSocketLimit(2);
    for (int attemptId = 0; attemptId < 20; attemptId++) {
      commitAttempt(attemptId, 1500);
    }
    RecordedRead read = new RecordedRead(client.newReader(handle, newRequest(0, 4)));
    await(read.readOneBatch(), SECOND);

    clientHost.setSocketLimit(0);
    causeSocketFailures();
    read.readToEnd();

    assertComplete(read, SECOND);
  }

  @Test
  void reportsNoLossUntilItHasAskedADisconnectedServerAgain() {
    startCluster(3, Durability.DISK);
    commitAttempt(0, 500);
    getServer(1).holdsReads = true;
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(getServer(3).locateCount).isPositive();

    clientHost.setSocketLimit(0);
    causeSocketFailures();
    // The blocks move to a server that has already answered.
    getServer(3).blocks.addAll(getServer(1).blocks);
    getServer(1).blocks.clear();
    getServer(1).holdsReads = false;
    getServer(1).releaseHeldAnswers();
    scheduler.runFor(SECOND);
    clientHost.setSocketLimit(Integer.MAX_VALUE);

    assertComplete(read, Duration.ofSeconds(5));
  }

  @Test
  void waitsForSocketsInsteadOfUsingOtherServers() {
    startCluster(30);
    clientHost.setSocketLimit(0);
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(Duration.ofSeconds(5));
    clientHost.setSocketLimit(1);
    scheduler.runFor(Duration.ofSeconds(5));
    clientHost.setSocketLimit(Integer.MAX_VALUE);
    await(commit, SECOND);

    clientHost.setSocketLimit(0);
    RecordedRead read = startRead(newOtherClient());
    scheduler.runFor(Duration.ofSeconds(5));
    clientHost.setSocketLimit(Integer.MAX_VALUE);

    assertComplete(read, SECOND);
    assertThat(client.getStatistics().singleCopySliceCount()).isZero();
    assertThat(servers.subList(3, 30)).allMatch(server -> server.probeCount == 0);
  }

  /** Each application could hold one connection while it waits for its second. */
  @ParameterizedTest
  @ValueSource(ints = {3, 10, 25})
  void concurrentApplicationsShareTheSockets(int socketLimit) {
    startCluster(20);
    clientHost.setSocketLimit(socketLimit);
    List<CompletableFuture<MapCommit>> attempts = new ArrayList<>();
    for (int applicationId = 1; applicationId <= 30; applicationId++) {
      handle = newHandle(applicationId);
      attempts.add(startAttempt(applicationId, 100));
    }

    attempts.forEach(attempt -> await(attempt, Duration.ofSeconds(20)));

    assertThat(listHolderIds()).isSubsetOf(1, 2, 3);
    assertThat(client.getStatistics().singleCopySliceCount()).isZero();
  }

  @Test
  void recoversAtItsLimitFromAPauseOfAllServers() {
    startCluster(40);
    clientHost.setSocketLimit(100);
    servers.forEach(ScriptedServer::pause);
    List<CompletableFuture<MapCommit>> attempts = new ArrayList<>();
    for (int applicationId = 1; applicationId <= 20; applicationId++) {
      handle = newHandle(applicationId);
      attempts.add(startAttempt(applicationId, 100));
    }
    scheduler.runFor(Duration.ofSeconds(4));

    servers.forEach(ScriptedServer::resume);

    await(
        CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new)),
        Duration.ofSeconds(5));
    assertThat(client.getStatistics().singleCopySliceCount()).isZero();
    assertThat(commits)
        .allMatch(commit -> LocationHint.getCandidateDepth(commit.locationHint()) <= 8);
  }

  @Test
  void readsFromMoreServersThanItHasSockets() {
    startCluster(4, Durability.DISK);
    createHandle(Durability.DISK, List.of(List.of(1), List.of(2), List.of(3), List.of(4)));
    commitAttempt(0, 6000);
    client.close();
    scheduler.runFor(SECOND);
    clientHost.setSocketLimit(2);

    assertComplete(startRead(newOtherClient()), Duration.ofSeconds(30));
  }

  @Test
  void aSearchWithoutSocketsNamesNoAttempt() {
    startCluster(3);
    commitAttempt(0, 100);
    clientHost.setSocketLimit(0);

    CompletableFuture<long[]> search =
        newOtherClient().findMissingAttempts(handle, newRequest(0, 4), SECOND);

    assertThat(awaitFailure(search, Duration.ofSeconds(125), FaroException.class))
        .hasMessageContaining("cannot create a socket");
  }

  /** Lets 30 applications write and read within a second each, one second apart. */
  private void runApplications(int socketLimit) {
    startCluster(10);
    clientHost.setSocketLimit(socketLimit);

    for (int applicationId = 1; applicationId <= 30; applicationId++) {
      servers.forEach(server -> server.blocks.clear());
      commits.clear();
      handle = newHandle(applicationId);
      commitAttempt(applicationId, 1000);
      assertComplete(startRead(client), SECOND);
      assertThat(listHolderIds()).as("holders").isSubsetOf(1, 2, 3);
      scheduler.runFor(SECOND);
    }
  }

  /** Lets another application try to connect for 5 s. */
  private void causeSocketFailures() {
    try (MapWriter writer = client.newWriter(newHandle(APPLICATION_ID + 1), 99)) {
      writeRandomBytes(writer, 99, 0, 100);
      CompletableFuture<MapCommit> commit = writer.commit();
      scheduler.runFor(Duration.ofSeconds(5));
      assertThat(commit).isNotDone();
    }
  }

  private ShuffleHandle newHandle(long applicationId) {
    return ShuffleHandle.create(
        new ShuffleSpec(SHUFFLE_ID, 4, 0, Durability.REPLICATED),
        List.of(List.of(1, 2, 3)),
        keyRing.issue(Principal.ofApplication(applicationId)),
        clusterMap.getVersion(),
        ProtoConversions.encodeClusterMap(clusterMap));
  }
}
