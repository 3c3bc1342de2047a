package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.faro.core.Durability;
import io.faro.core.block.BlockFormat;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.proto.ClusterMapResponse;
import io.faro.transport.proto.LocateResponse;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which answers prove that a block is missing, and which attempts are then named. */
class LossProofTest extends ClientTestBase {
  @Test
  void ignoresTheEarlierAnswerOfAServerThatIsDown() {
    startCluster(2);
    commitAttempt(0, 100);
    getServer(1).blocks.clear();
    getServer(2).stop();
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(2));

    moveBlocksToStoppedServer(2, 1);
    scheduler.runFor(Duration.ofSeconds(5));
    getServer(1).start();

    assertComplete(read, SECOND);
  }

  @Test
  void ignoresAPassDuringWhichAServerWasDown() {
    startCluster(2);
    commitAttempt(0, 100);
    getServer(1).blocks.clear();
    getServer(2).stop();
    RecordedRead read = startRead(client);

    for (int sourceId : List.of(2, 1, 2, 1)) {
      scheduler.runFor(Duration.ofSeconds(5));
      moveBlocksToStoppedServer(sourceId, 3 - sourceId);
    }
    scheduler.runFor(Duration.ofSeconds(5));
    getServer(2).start();

    assertComplete(read, SECOND);
  }

  /** The two servers never run together, and each reports the loss of its disk, or cannot yet. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 2})
  void ignoresTheAnswerOfAServerWhoseRepairEpochHasChanged(long laterRepairEpoch) {
    startCluster(2);
    commitAttempt(0, 100);
    getServer(1).blocks.clear();
    setRepairEpoch(getServer(1), 0);
    setRepairEpoch(getServer(2), laterRepairEpoch);
    getServer(2).stop();
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(15));

    moveBlocksToStoppedServer(2, 1);
    scheduler.runFor(Duration.ofSeconds(15));
    getServer(1).start();

    assertComplete(read, SECOND);
  }

  @Test
  void reportsALossFromServersThatNeverRunTogetherIfTheirRepairEpochsAreUnchanged() {
    startCluster(2);
    commitAttempt(0, 100);
    servers.forEach(server -> server.blocks.clear());
    setRepairEpoch(getServer(1), 0);
    setRepairEpoch(getServer(2), -1);
    getServer(2).stop();
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(15));
    getServer(1).stop();
    getServer(2).start();
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(read.result).isNotDone();

    setRepairEpoch(getServer(2), 0);

    awaitFailure(read.result, Duration.ofSeconds(5), DataLossException.class);
  }

  @Test
  void readsABlockThatRepairRestoresOnTheServerThatOmittedIt() {
    startCluster(3);
    commitAttempt(0, 500);
    getServer(2).stop();
    getServer(1).isOmittedFromFetch = block -> BlockFormat.getPartition(block, 0) == 1;
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(5));

    getServer(1).isOmittedFromFetch = block -> false;

    assertComplete(read, Duration.ofSeconds(5));
  }

  /** The age is negative after a restart without a coordinator, and grows while it is cut off. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 60_000})
  void reportsNoLossFromAMapThatNoLeaderHasConfirmed(long ageMillis) {
    startCluster(3);
    commitAttempt(0, 100);
    ClusterMapResponse outdated =
        ClusterMapResponse.newBuilder().setConfirmationAgeMillis(ageMillis).build();
    servers.forEach(server -> server.outdatedMapResponse = outdated);
    servers.add(new ScriptedServer(this, 4));
    publishClusterMap();
    getServer(4).blocks.addAll(getServer(1).blocks);
    servers.subList(0, 3).forEach(server -> server.blocks.clear());
    RecordedRead read = startRead(newOtherClient());
    scheduler.runFor(Duration.ofSeconds(30));

    servers.forEach(server -> server.outdatedMapResponse = null);

    assertComplete(read, Duration.ofSeconds(2));
  }

  @Test
  void asksTheLeaderIfTheServersHaveOnlyAnUnconfirmedMap() {
    startMapCoordinator().pause();
    SimulatedProcess leader = startMapCoordinator();
    leader.pause();
    startCluster(3);
    commitAttempt(0, 100);
    ClusterMapResponse unconfirmed =
        ClusterMapResponse.newBuilder().setConfirmationAgeMillis(-1).build();
    servers.forEach(server -> server.outdatedMapResponse = unconfirmed);
    servers.add(new ScriptedServer(this, 4));
    publishClusterMap();
    getServer(4).blocks.addAll(getServer(1).blocks);
    servers.subList(0, 3).forEach(server -> server.blocks.clear());
    RecordedRead read = startRead(newOtherClient());
    scheduler.runFor(Duration.ofSeconds(30));

    leader.resume();

    assertComplete(read, Duration.ofSeconds(7));
  }

  /** The two runs differ only in the disks of a server that is down, and that no writer used. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsALossOnlyWhenTheLastServerReturnsWithoutTheBlocks(boolean hasRepairedCopy) {
    startCluster(5);
    commitAttempt(0, 100);
    getServer(5).blocks.addAll(hasRepairedCopy ? getServer(1).blocks : List.of());
    getServer(5).stop();
    servers.subList(0, 4).forEach(server -> server.blocks.clear());
    assertThat(
            awaitFailure(
                startRead(client).result, Duration.ofSeconds(120), DataUnavailableException.class))
        .hasMessageContaining("partition 0");
    RecordedRead read = startRead(client);
    scheduler.runFor(Duration.ofSeconds(90));

    getServer(5).start();

    if (hasRepairedCopy) {
      assertComplete(read, SECOND);
    } else {
      awaitFailure(read.result, SECOND, DataLossException.class);
    }
  }

  @Test
  void reportsALossOnceALeaderHasConfirmedTheMap() {
    startCluster(3);
    commitAttempt(0, 100);
    servers.forEach(server -> server.blocks.clear());
    servers.forEach(
        server ->
            server.outdatedMapResponse =
                ClusterMapResponse.newBuilder().setConfirmationAgeMillis(900).build());

    awaitFailure(startRead(client).result, Duration.ofSeconds(2), DataLossException.class);
  }

  @Test
  void reportsDeletedAttemptsAsNoLoss() {
    startCluster(3);
    commitAttempt(0, 100);
    commitAttempt(1, 100);
    for (ScriptedServer server : servers) {
      server.blocks.removeIf(block -> BlockFormat.getAttemptId(block, 0) == 0);
      server.locateRewriter = response -> response.toBuilder().setDeletedBelowAttemptId(1).build();
    }

    assertThat(awaitFailure(startRead(client).result, SECOND, FaroException.class))
        .isNotInstanceOf(MissingDataException.class)
        .hasMessageContaining("attempt 0 was deleted");
    commits.remove(0);
    assertComplete(startRead(client), SECOND);
  }

  @Test
  void namesEveryAttemptThatIsLostDuringTheRead() {
    startCluster(1, Durability.DISK);
    ReadRequest.Builder request = ReadRequest.newBuilder();
    for (long attemptId = 0; attemptId < 20; attemptId++) {
      request.addStream(attemptId, commitAttempt(attemptId, 2000).locationHint(), 0);
    }
    RecordedRead read = new RecordedRead(client.newReader(handle, request.build()));
    scheduler.runFor(SECOND);

    getServer(1).blocks.clear();
    read.readToEnd();

    long[] lostIds = awaitFailure(read.result, SECOND, DataLossException.class).getAttemptIds();
    assertThat(lostIds).containsExactly(LongStream.range(lostIds[0], 20).toArray());
  }

  @Test
  void theTimeoutOfASearchDoesNotCutOffAnAvailableServer() {
    startCluster(3);
    LongStream.range(0, 3).forEach(attemptId -> commitAttempt(attemptId, 100));
    getServer(1).stop();
    getServer(2).blocks.removeIf(block -> BlockFormat.getAttemptId(block, 0) == 1);
    getServer(2).holdsReads = true;

    CompletableFuture<long[]> search = client.findMissingAttempts(handle, newRequest(0, 4), SECOND);
    scheduler.runFor(Duration.ofSeconds(5));
    getServer(2).releaseHeldAnswers();

    assertThat(await(search, SECOND)).containsExactly(1);
  }

  @Test
  void aSearchAsksAgainAfterItsTimeoutIfOnlyTheConnectionHasFailed() {
    startCluster(3);
    commitAttempt(0, 100);
    getServer(1).stop();
    getServer(2).holdsReads = true;
    CompletableFuture<long[]> search = client.findMissingAttempts(handle, newRequest(0, 4), SECOND);
    scheduler.runFor(Duration.ofSeconds(5));

    getServer(2).holdsReads = false;
    network.resetConnections(getServer(2).host);

    assertThat(await(search, SECOND)).isEmpty();
  }

  @Test
  void aSearchEndsAlthoughTheAvailableServersNeverAnswer() {
    startCluster(3);
    commitAttempt(0, 100);
    servers.forEach(server -> server.holdsReads = true);

    CompletableFuture<long[]> search = client.findMissingAttempts(handle, newRequest(0, 4), SECOND);

    assertThat(await(search, Duration.ofSeconds(70))).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchWithoutATimeoutFindsTheServersThatReplacedAllOfItsHandle(boolean firstIsSilent) {
    if (firstIsSilent) {
      startMapCoordinator().pause();
    }
    startMapCoordinator();
    startCluster(3);
    commitAttempt(0, 100);
    ScriptedServer successor = new ScriptedServer(this, 4);
    successor.blocks.addAll(getServer(1).blocks);
    servers.forEach(ScriptedServer::stop);
    servers.clear();
    servers.add(successor);
    publishClusterMap();

    CompletableFuture<long[]> search =
        newOtherClient().findMissingAttempts(handle, newRequest(0, 4), Duration.ZERO);

    assertThat(await(search, firstIsSilent ? Duration.ofSeconds(5) : SECOND)).isEmpty();
  }

  @Test
  void aSearchAcceptsAnyTimeout() {
    startCluster(3);
    commitAttempt(0, 100);
    servers.forEach(server -> server.blocks.clear());

    CompletableFuture<long[]> search =
        client.findMissingAttempts(handle, newRequest(0, 4), Duration.ofMillis(Long.MAX_VALUE));

    assertThat(await(search, SECOND)).containsExactly(0);
  }

  /** Allocated bytes stand for the work of the event loop, which also renews the leases. */
  @Test
  void theCostOfAPageDoesNotDependOnTheStreamCount() {
    startCluster(1);
    int streamCount = 1_000_000;
    ReadRequest.Builder request = ReadRequest.newBuilder();
    LongStream.range(0, streamCount).forEach(id -> request.addStream(id, LocationHint.NONE, 0));
    AtomicLong cursor = new AtomicLong();
    getServer(1).holdsReads = true;
    getServer(1).locateRewriter =
        response -> LocateResponse.newBuilder().setNextCursor(cursor.incrementAndGet()).build();
    CompletableFuture<long[]> search = client.findMissingAttempts(handle, request.build(), SECOND);
    scheduler.runFor(SECOND);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int page = 0; page < 100; page++) {
      getServer(1).advanceReadQueue();
      scheduler.runFor(Duration.ofMillis(100));
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / 100)
        .as("bytes per page")
        .isLessThan(streamCount);
    assertThat(cursor).hasValue(100);
    assertThat(search).isNotDone();
  }

  private static void setRepairEpoch(ScriptedServer server, long repairEpoch) {
    server.locateRewriter = response -> response.toBuilder().setRepairEpoch(repairEpoch).build();
  }

  /**
   * While the client is cut off, the stopped source returns and repairs the target. The target then
   * stops, and the source loses its disk.
   */
  private void moveBlocksToStoppedServer(int sourceId, int targetId) {
    List<ByteBuffer> blocks = getServer(sourceId).blocks;
    getServer(targetId).stop();
    getServer(targetId).blocks.addAll(blocks);
    blocks.clear();
    getServer(sourceId).start();
  }
}
