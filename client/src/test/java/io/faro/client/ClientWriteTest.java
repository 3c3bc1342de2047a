package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Durability;
import io.faro.core.placement.Member;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HotGroup;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.rpc.RpcException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientWriteTest extends ClientTestBase {
  @Test
  void pushesToTheFirstTwoCandidatesFromMemory() {
    startCluster(6);
    MapCommit commit = commitAttempt(0, 3000);

    assertThat(commit.bytesPerPartition()).containsExactly(3000, 3000, 3000, 0);
    assertThat(LocationHint.getCandidateDepth(commit.locationHint())).isEqualTo(2);
    assertThat(listHolderIds()).containsExactly(1, 2);
    assertThat(getServer(1).pushes).noneMatch(PushRequest::getSync);
    assertComplete(startRead(client), SECOND);
  }

  @Test
  void preservesRandomWritesFlushesAndFinishes() {
    startCluster(6);
    createHandle(
        Durability.REPLICATED, List.of(List.of(1, 2, 3), List.of(4, 5, 6), List.of(2, 4, 1)));
    Random random = new Random(3);
    for (long attemptId = 0; attemptId < 150; attemptId++) {
      MapWriter writer = client.newWriter(handle, attemptId);
      List<Integer> openPartitions = new ArrayList<>(List.of(0, 1, 2, 3));
      for (int step = random.nextInt(60); step > 0 && !openPartitions.isEmpty(); step--) {
        Integer partition = openPartitions.get(random.nextInt(openPartitions.size()));
        writeRandomBytes(writer, attemptId, partition, random.nextInt(1 << random.nextInt(12)));
        if (random.nextInt(30) == 0) {
          writer.finishPartition(partition);
          openPartitions.remove(partition);
        } else if (random.nextInt(30) == 0) {
          await(writer.flush(), SECOND);
          assertThat(writer.getBufferedBytes()).isZero();
        }
      }
      commits.add(await(writer.commit(), SECOND));
    }
    assertComplete(startRead(client), Duration.ofSeconds(20));
  }

  @Test
  void mergesInterleavedRecordsIntoOneBlockPerPartition() {
    startCluster(3);
    MapWriter writer = client.newWriter(handle, 0);
    IntStream.range(0, 20).forEach(index -> writeRandomBytes(writer, 0, index % 2, 10));
    commits.add(await(writer.commit(), SECOND));

    assertThat(getServer(1).blocks).hasSize(2);
    assertComplete(startRead(client), SECOND);
  }

  @Test
  void batchesTheSlicesOfConcurrentAttempts() {
    startCluster(3);
    LongStream.range(0, 100).forEach(attemptId -> startAttempt(attemptId, 1));
    scheduler.runFor(SECOND);

    assertThat(commits).hasSize(100);
    assertThat(getServer(1).pushes.size()).isLessThan(40);
  }

  /** CELEBORN-1506: a retried push must still count as unacknowledged. */
  @Test
  void commitWaitsForTheRetryOfARejectedPush() {
    startCluster(3);
    commitAttempt(0, 100);
    getServer(3).holdsAcknowledgements = true;
    CompletableFuture<MapCommit> commit = startAttempt(1, 100);
    getServer(1).drain();
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(commit).isNotDone();

    getServer(3).releaseHeldAnswers();
    await(commit, SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsAnAcknowledgementWhoseServerCrashedBeforeTheSecond(boolean losesPower) {
    startCluster(3);
    getServer(2).holdsAcknowledgements = true;
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(Duration.ofMillis(150));
    assertThat(listHolderIds()).containsExactly(1, 2);
    if (losesPower) {
      isolateServer(1);
    }
    getServer(1).crash();
    scheduler.runFor(Duration.ofMillis(280));
    getServer(2).releaseHeldAnswers();
    await(commit, Duration.ofSeconds(5));

    assertThat(listHolderIds()).containsExactly(2, 3);
  }

  /** CELEBORN-1036: a connection that ends fails each of its pushes exactly once. */
  @Test
  void commitsEveryAttemptThroughRepeatedConnectionResets() {
    startCluster(4);
    for (long attemptId = 0; attemptId < 60; attemptId++) {
      startAttempt(attemptId, 1500);
      scheduler.runFor(Duration.ofMillis(scheduler.getRandom().nextInt(60)));
      network.resetConnections(getServer(1 + scheduler.getRandom().nextInt(4)).host);
    }
    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(commits).hasSize(60);
    assertComplete(startRead(client), Duration.ofSeconds(20));
    assertThat(client.getStatistics().redirectedSliceCount()).isPositive();
  }

  @Test
  void staysOnThreeServersThroughBackToBackWaves() {
    startCluster(8);
    long attemptId = 0;
    for (int wave = 0; wave < 12; wave++) {
      ScriptedServer server = getServer(1 + wave % 3);
      server.drain();
      commitAttempt(attemptId++, 500);
      server.stop();
      for (int count = 0; count < 5; count++) {
        scheduler.runFor(Duration.ofMillis(300));
        commitAttempt(attemptId++, 500);
      }
      server.start();
    }

    assertThat(listHolderIds()).containsExactly(1, 2, 3);
    assertThat(client.getStatistics().singleCopySliceCount()).isZero();
    assertThat(client.getStatistics().maxWriteRedirect()).isLessThan(Duration.ofMillis(200));
    assertComplete(startRead(client), Duration.ofSeconds(10));
  }

  @Test
  void usesAFourthServerWhileTwoPinnedOnesAreDown() {
    startCluster(8);
    getServer(1).stop();
    getServer(3).stop();
    MapCommit commit = commitAttempt(0, 500);

    assertThat(listHolderIds()).hasSize(2).contains(2);
    assertThat(LocationHint.getCandidateDepth(commit.locationHint())).isEqualTo(4);
    getServer(2).stop();
    assertComplete(startRead(newOtherClient()), SECOND);
  }

  @Test
  void neverPairsTwoServersOfOneDomain() {
    startCluster(4);
    publishClusterMap(
        server ->
            new Member(
                server.serverId,
                server.getAddress(),
                server.serverId % 3,
                Member.Status.ACTIVE,
                0));
    createHandle(Durability.REPLICATED, List.of(List.of(1, 2, 3)));
    getServer(2).stop();
    getServer(3).stop();
    commitAttempt(0, 100);

    assertThat(listHolderIds()).containsExactly(1);
    assertThat(getServer(1).pushes).anyMatch(PushRequest::getSync);
    assertThat(client.getStatistics().singleCopySliceCount()).isOne();
  }

  @Test
  void asksForNoDiskAcknowledgementWhileAConnectionIsOpening() {
    startCluster(2);
    Runnable heal = isolateServer(2);
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(Duration.ofSeconds(2));
    heal.run();
    await(commit, SECOND);

    assertThat(listHolderIds()).containsExactly(1, 2);
    assertThat(getServer(1).pushes).noneMatch(PushRequest::getSync);
  }

  @Test
  void doesNotWaitForAHostThatDropsConnectionAttempts() {
    startCluster(6);
    isolateServer(1);
    await(startAttempt(0, 100), Duration.ofMillis(200));

    assertThat(listHolderIds()).containsExactly(2, 3);
    assertComplete(startRead(newOtherClient()), Duration.ofMillis(200));
  }

  @Test
  void usesAServerWhoseMaintenanceStatusIsOutdated() {
    startCluster(3);
    publishClusterMap(
        server ->
            new Member(
                server.serverId,
                server.getAddress(),
                server.serverId,
                Member.Status.MAINTENANCE,
                0));
    createHandle(Durability.REPLICATED, List.of(List.of(1, 2, 3)));
    commitAttempt(0, 100);

    assertThat(listHolderIds()).hasSize(2);
  }

  @Test
  void leavesTwoPausedServersWithinFiveSeconds() {
    startCluster(6);
    commitAttempt(0, 100);
    getServer(1).pause();
    getServer(2).pause();
    await(startAttempt(1, 3000), Duration.ofSeconds(5));

    assertThat(client.getStatistics().maxWriteRedirect())
        .isBetween(Duration.ofMillis(1250), Duration.ofSeconds(2));
  }

  @Test
  void writesOneSyncedCopyWithDiskDurability() {
    startCluster(3, Durability.DISK);
    commitAttempt(0, 500);
    assertThat(listHolderIds()).containsExactly(1);
    getServer(1).drain();
    commitAttempt(1, 500);

    assertThat(listHolderIds()).containsExactly(1, 2);
    assertThat(servers)
        .allSatisfy(server -> assertThat(server.pushes).allMatch(PushRequest::getSync));
    assertComplete(startRead(client), SECOND);
  }

  @Test
  void waitsOutARestartOfTheWholeFleet() {
    startCluster(5);
    commitAttempt(0, 100);
    servers.forEach(ScriptedServer::stop);
    CompletableFuture<MapCommit> commit = startAttempt(1, 3000);
    scheduler.runFor(Duration.ofSeconds(140));
    servers.forEach(ScriptedServer::start);
    await(commit, SECOND);

    assertComplete(startRead(client), SECOND);
  }

  @Test
  void failsEarlyWhenEveryReachableServerRefusesTheCredential() {
    startCluster(5);
    servers.forEach(server -> server.keyRing = KeyRing.generate(scheduler.getRandom()));
    getServer(2).stop();

    assertThat(awaitFailure(startAttempt(7, 100), Duration.ofSeconds(7), FaroException.class))
        .hasMessageContainingAll(
            "attempt 7", "refuses the application's credential", "server at server1:1");
  }

  @Test
  void waitsOutAnOutageDuringWhichOneServerRefusesTheCredential() {
    startCluster(3);
    getServer(1).keyRing = KeyRing.generate(scheduler.getRandom());
    servers.subList(1, 3).forEach(ScriptedServer::stop);
    CompletableFuture<MapCommit> commit = startAttempt(7, 100);
    scheduler.runFor(Duration.ofSeconds(60));

    servers.subList(1, 3).forEach(ScriptedServer::start);

    assertThat(await(commit, Duration.ofSeconds(5))).isNotNull();
  }

  @Test
  void failsAfterTheWriteTimeoutAndNamesTheServers() {
    startCluster(3);
    servers.forEach(ScriptedServer::stop);
    CompletableFuture<MapCommit> commit = startAttempt(7, 100);
    scheduler.runFor(Duration.ofSeconds(295));
    assertThat(commit).isNotDone();

    assertThat(awaitFailure(commit, Duration.ofSeconds(10), FaroException.class))
        .hasMessageContainingAll(
            "attempt 7", "shuffle 9", "server at server1:1", "connection refused");
  }

  @Test
  void boundsMemoryAndMovesNothingWhenEveryServerIsCongested() {
    startCluster(6);
    servers.forEach(ScriptedServer::requireCredits);
    MapWriter writer = client.newWriter(handle, 0);
    for (int step = 0; step < 100; step++) {
      while (writer.isWritable()) {
        writeRandomBytes(writer, 0, 0, 100);
      }
      scheduler.runFor(Duration.ofMillis(200));
    }
    assertThat(clientHost.getAllocatedBytes()).isLessThanOrEqualTo(WRITE_BUFFER_BYTES);
    assertThat(listHolderIds()).isEmpty();

    CompletableFuture<MapCommit> commit = writer.commit();
    scheduler.runFor(SECOND);
    servers.forEach(ScriptedServer::releaseHeldAnswers);
    commits.add(await(commit, SECOND));
    assertThat(listHolderIds()).isSubsetOf(1, 2, 3);
    assertThat(client.getStatistics().waitTimes().get(WaitCause.FLOW_CONTROL))
        .isGreaterThan(SECOND);
    assertComplete(startRead(client), SECOND);
  }

  @Test
  void bypassesOneFullServer() {
    startCluster(6);
    getServer(1).requireCredits();
    commitAttempt(0, 3000);
    await(startAttempt(1, 100), Duration.ofMillis(100));

    assertThat(listHolderIds()).containsExactly(2, 3);
  }

  @Test
  void bypassesOneFullServerWithASpareWhileTheThirdPrimaryRestarts() {
    startCluster(6);
    getServer(1).requireCredits();
    getServer(3).stop();

    await(startAttempt(0, 3000), Duration.ofSeconds(2));
    await(startAttempt(1, 100), Duration.ofMillis(100));

    assertThat(listHolderIds()).hasSize(2).contains(2);
  }

  @Test
  void triesOnlyOneSpareIfItIsFullToo() {
    startCluster(12);
    servers.stream().filter(server -> server.serverId != 2).forEach(ScriptedServer::requireCredits);
    getServer(3).stop();

    startAttempt(0, 3000);
    scheduler.runFor(Duration.ofSeconds(9));

    assertThat(servers.subList(3, 12))
        .filteredOn(server -> !server.heldAnswers.isEmpty())
        .hasSize(1);
  }

  @Test
  void spreadsAHotGroupAndReadsItBack() {
    startCluster(12);
    for (ScriptedServer server : servers) {
      server.pushHandler =
          request ->
              PushResponse.newBuilder()
                  .addHotGroups(
                      HotGroup.newBuilder()
                          .setSplitLevel(request.getSlices(0).getPlacement().getSplitLevel() + 1))
                  .build();
    }
    LongStream.range(0, 30).forEach(attemptId -> commitAttempt(attemptId, 700));

    assertThat(listHolderIds().size()).isGreaterThan(7);
    assertThat(LocationHint.usesSplitLevel(commits.get(29).locationHint(), 3)).isTrue();
    assertThat(LocationHint.usesSplitLevel(commits.get(29).locationHint(), 4)).isFalse();
    assertComplete(startRead(newOtherClient()), Duration.ofSeconds(2));
  }

  @Test
  void failsOnlyTheAttemptWhoseSliceWasDeleted() {
    startCluster(3);
    getServer(2).pushHandler =
        request -> PushResponse.newBuilder().addDeletedSliceIndexes(0).build();
    assertThat(awaitFailure(startAttempt(0, 100), SECOND, FaroException.class))
        .hasMessageContaining("deleted");

    getServer(2).pushHandler = request -> PushResponse.getDefaultInstance();
    commitAttempt(1, 100);
    assertComplete(startRead(client), SECOND);
  }

  @Test
  void failsAtOnceOverQuota() {
    startCluster(3);
    getServer(1).pushHandler =
        request -> {
          throw new RpcException(ErrorCode.ERROR_CODE_QUOTA_EXCEEDED, "over quota");
        };
    assertThat(awaitFailure(startAttempt(0, 5000), SECOND, OutOfSpaceException.class))
        .hasMessageContaining("over quota");
  }

  @Test
  void closeFailsThePendingCommitAndFreesItsMemory() {
    startCluster(3);
    servers.forEach(ScriptedServer::stop);
    MapWriter writer = client.newWriter(handle, 0);
    writeRandomBytes(writer, 0, 1, 5000);
    CompletableFuture<MapCommit> commit = writer.commit();
    scheduler.runFor(SECOND);
    writer.close();
    scheduler.runFor(SECOND);

    assertThat(commit).isCompletedExceptionally();
    assertThat(clientHost.getAllocatedBytes()).isZero();
  }

  @Test
  void rejectsInvalidWrites() {
    startCluster(3);
    try (MapWriter writer = client.newWriter(handle, 0)) {
      writer.finishPartition(1);
      assertThatThrownBy(() -> writer.write(1, ByteBuffer.allocate(1)))
          .hasMessageContaining("already finished");
      assertThatThrownBy(() -> writer.write(4, ByteBuffer.allocate(1)))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
    assertThatThrownBy(() -> client.newWriter(handle, -1)).hasMessageContaining("attemptId");
  }

  @Test
  void savesBothCopiesOfARedirectedSliceWhileOtherSlicesWaitForCredits() {
    startCluster(4);
    servers.forEach(ScriptedServer::admitOnlyRedirectedPushes);
    CompletableFuture<MapCommit> redirected = startAttempt(0, 100);
    createHandle(Durability.REPLICATED, List.of(List.of(2, 3, 4)));
    CompletableFuture<MapCommit> waiting = startAttempt(1, 100);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(listHolderIds()).isEmpty();

    getServer(1).drain();
    await(redirected, Duration.ofMillis(200));

    assertThat(listHolderIds()).hasSize(2);
    assertThat(waiting).isNotDone();
  }

  @Test
  void movesAnOverdueRedirectBeyondThePinnedServers() {
    startCluster(8);
    servers.forEach(ScriptedServer::admitOnlyRedirectedPushes);
    servers.subList(0, 3).forEach(ScriptedServer::requireCredits);
    CompletableFuture<MapCommit> commit = startAttempt(0, 300);
    scheduler.runFor(Duration.ofSeconds(10));

    getServer(1).drain();
    scheduler.runFor(Duration.ofMillis(900));
    assertThat(listHolderIds()).isEmpty();
    await(commit, SECOND);

    assertThat(listHolderIds()).hasSize(2).doesNotContain(1, 2, 3);
    assertComplete(startRead(newOtherClient()), SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsASlowPushEarlyOnlyIfTheOtherCopyIsAcknowledged(boolean bothAreSlow) {
    startCluster(6);
    getServer(1).holdsAcknowledgements = true;
    getServer(2).holdsAcknowledgements = bothAreSlow;
    CompletableFuture<MapCommit> commit = startAttempt(0, 100);
    scheduler.runFor(Duration.ofMillis(1450));

    assertThat(getServer(3).pushes.isEmpty()).isEqualTo(bothAreSlow);
    await(commit, Duration.ofMillis(550));
  }
}
