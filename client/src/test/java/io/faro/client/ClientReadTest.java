package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.faro.core.Durability;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.Member;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.proto.LocateResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientReadTest extends ClientTestBase {
  @Test
  void readsASmallPartitionWithOneRequest() {
    startCluster(20);
    commitAttempt(0, 100);
    assertComplete(startRead(newOtherClient()), SECOND);

    assertThat(servers.stream().mapToInt(server -> server.locateCount).sum()).isOne();
  }

  @Test
  void endsAnEmptyRequestWithoutAnyServer() {
    startCluster(3);
    servers.forEach(ScriptedServer::stop);
    assertComplete(startRead(client), SECOND);
  }

  /** Uniffle 2684: duplicates across page boundaries neither repeat blocks nor stall the paging. */
  @Test
  void deliversDuplicatesOnceAndUncommittedAttemptsNever() {
    startCluster(3);
    LongStream.range(0, 8).forEach(attemptId -> commitAttempt(attemptId, 2000));
    commits.remove(3);
    for (ScriptedServer server : servers) {
      server.blocks.addAll(List.copyOf(server.blocks));
      Collections.shuffle(server.blocks, new Random(server.serverId));
    }
    assertComplete(startRead(client), Duration.ofSeconds(5));

    assertThat(client.getStatistics().duplicateBlockCount()).isPositive();
  }

  @Test
  void leavesAServerWhoseCursorDoesNotAdvance() {
    startCluster(3);
    LongStream.range(0, 8).forEach(attemptId -> commitAttempt(attemptId, 3000));
    for (int serverId : List.of(1, 2)) {
      getServer(serverId).locateRewriter =
          response -> LocateResponse.newBuilder().setNextCursor(1).build();
      assertComplete(startRead(client), Duration.ofSeconds(5));
      getServer(serverId).locateRewriter = response -> response;
    }
  }

  /** CELEBORN-2639 and CELEBORN-2467: whichever block is absent, no partial result is delivered. */
  @Test
  void reportsTheLossOfAnySingleBlockBeforeTheFirstByte() {
    startCluster(5);
    commitAttempt(10, 1500);
    commitAttempt(11, 1500);
    for (ByteBuffer block : List.copyOf(getServer(1).blocks)) {
      servers.forEach(server -> server.blocks.remove(block));
      RecordedRead read = startRead(client);
      DataLossException loss = awaitFailure(read.result, SECOND, DataLossException.class);

      assertThat(read.output).isEmpty();
      assertThat(loss.getPartitions()).containsExactly(BlockFormat.getPartition(block, 0));
      assertThat(loss.getAttemptIds()).containsExactly(BlockFormat.getAttemptId(block, 0));
      assertThat(loss).hasMessageContainingAll("shuffle 9", "partition " + loss.getPartition());
      assertThat(read.reader.readBatch()).isCompletedExceptionally();
      getServer(2).blocks.add(block);
    }
  }

  @Test
  void findsBlocksOnAServerThatTheHandleDoesNotList() {
    startCluster(30);
    commitAttempt(0, 1500);
    servers.add(new ScriptedServer(this, 31));
    getServer(31).blocks.addAll(getServer(1).blocks);
    getServer(1).blocks.clear();
    getServer(2).blocks.clear();
    publishClusterMap();

    assertComplete(startRead(newOtherClient()), Duration.ofSeconds(2));
  }

  @Test
  void findsBlocksThatMoveToAServerThatHasAlreadyAnswered() {
    startCluster(4);
    commitAttempt(0, 1500);
    List<ByteBuffer> blocks = List.copyOf(getServer(1).blocks);
    servers.forEach(server -> server.blocks.clear());
    getServer(4).locateRewriter =
        response -> {
          getServer(1).blocks.addAll(blocks);
          return response;
        };

    assertComplete(startRead(client), Duration.ofSeconds(2));
  }

  @Test
  void reportsNoLossWhileARepeatedQueryIsPending() {
    startCluster(3, Durability.DISK);
    commitAttempt(0, 500);
    getServer(1).holdsReads = true;
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(getServer(3).locateCount).isPositive();

    getServer(3).holdsReads = true;
    getServer(3).blocks.addAll(getServer(1).blocks);
    getServer(1).blocks.clear();
    getServer(1).releaseHeldAnswers();
    scheduler.runFor(Duration.ofSeconds(3));
    getServer(3).releaseHeldAnswers();

    assertComplete(read, Duration.ofSeconds(2));
  }

  @Test
  void followsAServerToItsNewAddress() {
    startCluster(4, Durability.DISK);
    commitAttempt(0, 1500);
    getServer(1).stop();
    getServer(1).host = "moved";
    getServer(1).start();
    // Another server takes over the old address.
    getServer(2).stop();
    getServer(2).host = "server1";
    getServer(2).start();
    publishClusterMap();

    assertComplete(startRead(newOtherClient()), Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void failsOverInTheMiddleOfAStream(int serverId) {
    startCluster(3);
    commitAttempt(0, 12_000);
    RecordedRead read = new RecordedRead(client.newReader(handle, newRequest(0, 4)));
    await(read.readOneBatch(), SECOND);
    scheduler.runFor(SECOND);
    assertThat(clientHost.getAllocatedBytes()).isBetween(2000L, READ_BUFFER_BYTES);
    getServer(serverId).crash();
    read.readToEnd();

    assertComplete(read, SECOND);
    assertThat(client.getStatistics().maxReadWait()).isLessThan(Duration.ofMillis(200));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void asksTheOtherReplicaWhileARequestHangs(int serverId) {
    startCluster(3);
    commitAttempt(0, 1000);
    getServer(serverId).holdsReads = true;

    assertComplete(startRead(client), SECOND);
  }

  @Test
  void waitsForSlowReplicasWithoutWideningTheSearch() {
    startCluster(12);
    commitAttempt(0, 1000);
    getServer(1).holdsReads = true;
    getServer(2).holdsReads = true;
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(5));

    getServer(1).releaseHeldAnswers();

    assertComplete(read, SECOND);
    assertThat(servers.stream().filter(server -> server.locateCount > 0).count()).isLessThan(4);
    assertThat(client.getStatistics().maxReadWait()).isZero();
  }

  @Test
  void timesOutWhileNoReplicaEverAnswers() {
    startCluster(4);
    commitAttempt(0, 1000);
    getServer(1).holdsReads = true;
    getServer(2).holdsReads = true;

    startRead(client);
    scheduler.runFor(Duration.ofSeconds(121));

    assertThat(client.getStatistics().maxReadWait())
        .isBetween(Duration.ofSeconds(119), Duration.ofSeconds(120));
  }

  @Test
  void timesOutWhileTheDisksOfBothReplicasHang() {
    startCluster(4);
    commitAttempt(0, 1000);
    getServer(1).hangDisk();
    getServer(2).hangDisk();

    startRead(client);
    scheduler.runFor(Duration.ofSeconds(121));

    assertThat(client.getStatistics().maxReadWait())
        .isBetween(Duration.ofSeconds(119), Duration.ofSeconds(120));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fetchesFromTheOtherReplicaWhileADiskIsStalled(int serverId) {
    startCluster(3);
    commitAttempt(0, 12_000);
    getServer(serverId).hasStalledDisk = true;

    assertComplete(startRead(client), SECOND);
  }

  @Test
  void waitsForAStalledDiskThatHasTheOnlyCopy() {
    startCluster(3);
    commitAttempt(0, 12_000);
    getServer(2).blocks.clear();
    getServer(1).hasStalledDisk = true;
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(3));
    assertThat(getServer(1).heldAnswers).isNotEmpty();

    getServer(1).releaseHeldAnswers();

    assertComplete(read, SECOND);
  }

  @Test
  void anIncompleteAnswerProvesNoLoss() {
    startCluster(3, Durability.DISK);
    commitAttempt(0, 12_000);
    List<ByteBuffer> blocks = List.copyOf(getServer(1).blocks);
    getServer(1).blocks.clear();
    getServer(1).locateRewriter = response -> response.toBuilder().setIncomplete(true).build();
    assertThat(
            awaitFailure(
                startRead(client).result, Duration.ofSeconds(120), DataUnavailableException.class))
        .hasMessageContaining("failed, hung or missing disk");
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(30));

    getServer(1).blocks.addAll(blocks);

    assertComplete(read, SECOND);
  }

  /** Offset 7 is in the length field, and offset 30 in the payload. */
  @ParameterizedTest
  @ValueSource(ints = {7, 30})
  void combinesTheValidBlocksOfTwoCorruptReplicas(int corruptOffset) {
    startCluster(3);
    LongStream.range(0, 6).forEach(attemptId -> commitAttempt(attemptId, 200));
    for (int index = 0; index < getServer(1).blocks.size(); index++) {
      ByteBuffer block = getServer(1).blocks.get(index);
      List<ByteBuffer> replica = getServer(1 + index % 2).blocks;
      flipBit(replica.get(replica.indexOf(block)), corruptOffset);
    }
    assertComplete(startRead(client), Duration.ofSeconds(5));

    assertThat(client.getStatistics().corruptBlockCount()).isEqualTo(9);
    assertThat(getServer(1).corruptionReports.size() + getServer(2).corruptionReports.size())
        .isEqualTo(9);
  }

  @Test
  void reportsLossOnlyOnceTheServerConfirmsTheCorruption() {
    startCluster(3);
    commitAttempt(0, 500);
    commitAttempt(1, 500);
    Predicate<ByteBuffer> isOfAttemptOne = block -> BlockFormat.getAttemptId(block, 0) == 1;
    getServer(1).isOmittedFromFetch = isOfAttemptOne;
    getServer(2).blocks.stream().filter(isOfAttemptOne).forEach(block -> flipBit(block, 0));

    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(read.result).isNotDone();
    getServer(2).isOmittedFromFetch = isOfAttemptOne;

    assertThat(
            awaitFailure(read.result, Duration.ofSeconds(5), DataLossException.class)
                .getAttemptIds())
        .containsExactly(1);
  }

  @Test
  void retriesTheOnlyCopyWhileItArrivesCorrupt() {
    startCluster(3, Durability.DISK);
    commitAttempt(0, 500);
    flipBit(getServer(1).blocks.get(0), 30);
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(10));
    flipBit(getServer(1).blocks.get(0), 30);

    assertComplete(read, SECOND);
  }

  @Test
  void findsACopyThatRepairMakesDuringTheWait() {
    startCluster(10, Durability.DISK);
    commitAttempt(0, 500);
    getServer(1).stop();
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(3));
    getServer(9).blocks.addAll(getServer(1).blocks);

    assertComplete(read, Duration.ofSeconds(2));
  }

  @Test
  void findsARepairedCopyBehindManyCandidatesOfTheFailedRack() {
    startCluster(19);
    int targetId =
        CandidateOrder.compute(APPLICATION_ID, handle.getPlacement(0), clusterMap)
            .get(18)
            .serverId();
    Set<Integer> survivorIds = Set.of(2, targetId);
    publishClusterMap(
        server ->
            new Member(
                server.serverId,
                server.getAddress(),
                server.serverId,
                survivorIds.contains(server.serverId) ? 2 : 1,
                Member.Status.ACTIVE,
                0));
    createHandle(Durability.REPLICATED, List.of(List.of(1, 2, 3)));
    commitAttempt(0, 500);
    getServer(targetId).blocks.addAll(getServer(2).blocks);
    getServer(2).blocks.clear();
    servers.stream()
        .filter(server -> !survivorIds.contains(server.serverId))
        .forEach(ScriptedServer::stop);

    assertComplete(startRead(client), Duration.ofSeconds(2));
  }

  @Test
  void reportsLossBetweenTwoWaves() {
    startCluster(5);
    commitAttempt(0, 100);
    servers.forEach(server -> server.blocks.clear());
    getServer(4).stop();
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(90));
    getServer(4).start();
    getServer(5).drain();
    scheduler.schedule(SECOND, getServer(5)::stop);

    awaitFailure(read.result, Duration.ofSeconds(2), DataLossException.class);
  }

  @Test
  void aWrongLastFlagInTheIndexDoesNotShortenTheStream() {
    startCluster(1);
    commitAttempt(0, 5000);
    getServer(1)
        .blocks
        .removeIf(
            block ->
                BlockFormat.getPartition(block, 0) == 2 && BlockFormat.getSequence(block, 0) > 1);
    getServer(1).locateRewriter =
        response -> {
          BlockIndex entries = BlockIndex.decode(response.getBlockIndex().asReadOnlyByteBuffer());
          BlockIndex rewritten = new BlockIndex();
          for (int index = 0; index < entries.size(); index++) {
            boolean isLast =
                entries.isLast(index)
                    || (entries.getPartition(index) == 2 && entries.getSequence(index) == 1);
            rewritten.add(
                entries.getRunId(index),
                0,
                entries.getPartition(index),
                entries.getSequence(index),
                entries.getPayloadLength(index),
                isLast);
          }
          return response.toBuilder()
              .setBlockIndex(ByteString.copyFrom(rewritten.encode()))
              .build();
        };

    assertThat(
            awaitFailure(startRead(client).result, Duration.ofSeconds(5), DataLossException.class)
                .getPartition())
        .isEqualTo(2);
  }

  @Test
  void waitsOutANinetySecondRestartWithoutAskingTheWholeFleet() {
    startCluster(60, Durability.DISK);
    commitAttempt(0, 1500);
    getServer(1).stop();
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(90));
    getServer(1).start();
    assertComplete(read, SECOND);

    assertThat(servers.stream().filter(server -> server.locateCount > 0).count())
        .isLessThanOrEqualTo(19);
    assertThat(client.getStatistics().maxReadWait())
        .isBetween(Duration.ofSeconds(89), Duration.ofSeconds(91));
  }

  @Test
  void searchesEveryServerBeforeTheTimeout() {
    startCluster(60, Durability.DISK);
    commitAttempt(0, 100);
    getServer(1).stop();
    RecordedRead read = startRead(client);
    DataUnavailableException failure =
        awaitFailure(read.result, Duration.ofSeconds(120), DataUnavailableException.class);

    assertThat(failure)
        .hasMessageContainingAll("partition 0, 1, 2", "attempt 0", "server at server1:1");
    assertThat(servers.subList(1, 60)).allMatch(server -> server.locateCount > 0);
  }

  @Test
  void limitsTheTotalWaitAcrossRestarts() {
    startCluster(3, Durability.DISK);
    commitAttempt(0, 12_000);
    getServer(1).stop();
    RecordedRead read = new RecordedRead(client.newReader(handle, newRequest(0, 4)));
    CompletableFuture<Void> firstBatch = read.readOneBatch();
    scheduler.runFor(Duration.ofSeconds(90));
    getServer(1).start();
    await(firstBatch, SECOND);
    getServer(1).stop();
    // The time that the caller spends on a batch is not a wait.
    scheduler.runFor(Duration.ofSeconds(200));
    read.readToEnd();
    scheduler.runFor(Duration.ofSeconds(28));
    assertThat(read.result).isNotDone();

    awaitFailure(read.result, Duration.ofSeconds(3), DataUnavailableException.class);
    assertThat(client.getStatistics().maxReadWait()).isLessThanOrEqualTo(Duration.ofSeconds(120));
  }

  @Test
  void reportsLossOnceTheLastHolderIsRemoved() {
    startCluster(4, Durability.DISK);
    commitAttempt(0, 100);
    getServer(1).crash();
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(20));
    assertThat(read.result).isNotDone();
    servers.remove(0);
    publishClusterMap();

    awaitFailure(read.result, Duration.ofSeconds(2), DataLossException.class);
  }

  @Test
  void findsTheMissingAttemptsOfAllPartitionsWithoutFetching() {
    startCluster(6);
    createHandle(Durability.REPLICATED, List.of(List.of(1, 2, 3), List.of(4, 5, 6)));
    LongStream.range(0, 5).forEach(attemptId -> commitAttempt(attemptId, 300));
    assertThat(await(client.findMissingAttempts(handle, newRequest(0, 4), SECOND), SECOND))
        .isEmpty();
    assertThat(client.getStatistics().fetchedBytes()).isZero();

    getServer(1).stop();
    getServer(2).blocks.removeIf(block -> BlockFormat.getAttemptId(block, 0) == 1);
    List.of(4, 5)
        .forEach(
            serverId ->
                getServer(serverId)
                    .blocks
                    .removeIf(block -> BlockFormat.getAttemptId(block, 0) == 3));
    assertThat(
            await(
                client.findMissingAttempts(handle, newRequest(0, 4), SECOND),
                Duration.ofSeconds(2)))
        .containsExactly(1, 3);
  }

  @Test
  void failsEarlyWhenEveryServerRefusesTheCredential() {
    startCluster(30);
    commitAttempt(0, 100);
    servers.forEach(server -> server.keyRing = KeyRing.generate(scheduler.getRandom()));

    assertThat(
            awaitFailure(
                startRead(newOtherClient()).result, Duration.ofSeconds(4), FaroException.class))
        .hasMessageContaining("refuses the application's credential");
  }

  @Test
  void closingTheClientFailsAWaitingRead() {
    startCluster(3);
    commitAttempt(0, 100);
    servers.forEach(ScriptedServer::stop);
    RecordedRead read = startRead(client);
    scheduler.runFor(SECOND);
    client.close();

    assertThat(awaitFailure(read.result, SECOND, FaroException.class))
        .hasMessageContaining("closed");
  }

  private static void flipBit(ByteBuffer block, int offset) {
    block.put(offset, (byte) (block.get(offset) ^ 1));
  }
}
