package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of two replicas a read uses, and what its hedges cost. */
class ReplicaSelectionTest extends ClientTestBase {
  @BeforeEach
  void writeBlocks() {
    startCluster(3);
    commitAttempt(0, 3000);
    servers.forEach(server -> server.isCached = false);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void readsTheReplicaThatHasTheBlocksInMemory(int serverId, boolean draining) {
    getServer(serverId).isCached = true;
    getServer(serverId).queuedDiskBytes = 1 << 30;
    if (draining) {
      getServer(serverId).drain();
    }

    assertComplete(startRead(newOtherClient()), SECOND);

    assertThat(servers).allMatch(server -> server.diskReadCount == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readsTheDiskWithTheShorterQueue(int busyServerId) {
    getServer(busyServerId).queuedDiskBytes = 1 << 20;

    assertComplete(startRead(client), SECOND);

    assertThat(getServer(busyServerId).diskReadCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void avoidsTheDisksOfADrainingServer(int drainingServerId) {
    getServer(drainingServerId).drain();
    getServer(3 - drainingServerId).queuedDiskBytes = 1 << 20;

    assertComplete(startRead(client), SECOND);

    assertThat(getServer(drainingServerId).diskReadCount).isZero();
  }

  @Test
  void cancelsTheRequestsThatAHedgeHasOvertaken() {
    getServer(1).holdsReads = true;
    getServer(2).queuedDiskBytes = 1 << 20;
    assertComplete(startRead(client), SECOND);
    scheduler.runFor(SECOND);
    assertThat(getServer(1).heldAnswers).isNotEmpty();

    getServer(1).releaseHeldAnswers();

    assertThat(getServer(1).servedBytes).isZero();
  }

  @Test
  void servesLittleMoreThanThePayloadFromSaturatedDisks() {
    servers.forEach(server -> server.holdsReads = true);
    List<RecordedRead> reads = IntStream.range(0, 100).mapToObj(i -> startRead(client)).toList();
    for (int step = 0; step < 5000; step++) {
      scheduler.runFor(Duration.ofMillis(100));
      getServer(1 + step % 3).advanceReadQueue();
    }

    reads.forEach(read -> assertComplete(read, Duration.ZERO));
    long storedBytes = getServer(1).blocks.stream().mapToLong(block -> block.capacity()).sum();
    long servedBytes = servers.stream().mapToLong(server -> server.servedBytes).sum();
    assertThat((double) servedBytes / (reads.size() * storedBytes)).isBetween(1.0, 1.05);
  }

  /** Neither disk is fast enough for the refund of a hedge. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesASlowDiskForAFasterOne(boolean restartsFirst) {
    LongStream.range(1, 20).forEach(attemptId -> commitAttempt(attemptId, 3000));
    servers.forEach(server -> server.holdsReads = true);
    getServer(2).queuedDiskBytes = 1 << 20;
    if (restartsFirst) {
      getServer(2).stop();
      scheduler.schedule(Duration.ofSeconds(20), getServer(2)::start);
    }
    RecordedRead read = startRead(client);

    for (int step = 1; step < 1000 && !read.result.isDone(); step++) {
      scheduler.runFor(Duration.ofMillis(600));
      getServer(2).advanceReadQueue();
      if (step % 8 == 0) {
        getServer(1).advanceReadQueue();
      }
    }

    assertComplete(read, Duration.ZERO);
    assertThat(getServer(1).requestedFetchCount).isLessThan(getServer(2).requestedFetchCount / 4);
  }

  @Test
  void laterReadsAvoidAServerThatIsSlowToReadItsMemory() {
    servers.forEach(server -> server.isCached = true);
    getServer(1).holdsReads = true;
    assertComplete(startRead(client), SECOND);

    assertComplete(startRead(client), Duration.ofMillis(300));
  }
}
