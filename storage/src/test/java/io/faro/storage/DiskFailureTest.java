package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.block.BlockIndex;
import io.faro.storage.DiskStatus.State;
import io.faro.storage.FaultyFileAccess.Fault;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DiskFailureTest extends StoreFixture {
  @ParameterizedTest
  @CsvSource({
    "FULL,FULL",
    "WRITES_FAIL,FAILED",
    "ALL_FAILS,FAILED",
    "HUNG,HUNG",
    "FLUSH_BLOCKED,HUNG"
  })
  void movesAFlushToTheOtherDisk(Fault fault, State expectedState) {
    diskTimeout = Duration.ofSeconds(1);
    open();
    files.setFault(firstDisk, fault);
    List<Block> expected = appendAttempts(SHUFFLE, 0, 200);
    store.flushAll().join();
    waitUntil(() -> getState(firstDisk) == expectedState);
    assertBlocks(readAll(SHUFFLE), expected);

    files.clearFaults();
    waitUntil(() -> getState(firstDisk) == State.HEALTHY);
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "WRITES_FAIL", "HUNG"})
  void keepsAcknowledgedBlocksWhileNoDiskIsWritable(Fault fault) {
    diskTimeout = Duration.ofSeconds(1);
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 3);
    directories.forEach(directory -> files.setFault(directory, fault));

    assertThatThrownBy(() -> store.stop(5).join())
        .hasMessageContaining("no disk can take the flush");
    assertThat(store.listDisks()).noneMatch(disk -> disk.state() == State.HEALTHY);
    assertThatThrownBy(() -> store.verifyDisks().join()).hasCauseInstanceOf(StorageException.class);
    assertBlocks(readAll(SHUFFLE), expected);

    files.clearFaults();
    waitUntil(() -> store.getStatistics().dirtyBytes() == 0);
    waitUntil(() -> store.listDisks().stream().allMatch(disk -> disk.state() == State.HEALTHY));
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void refusesReservationsWhileTheDisksAreFull() {
    open();
    directories.forEach(directory -> files.setFault(directory, Fault.FULL));
    waitUntil(() -> store.getAvailableBytes() == 0);

    assertThat(store.tryReserve(1)).isFalse();
    files.clearFaults();
    waitUntil(() -> store.tryReserve(1));
  }

  @ParameterizedTest
  @EnumSource(names = {"ALL_FAILS", "HUNG"})
  void omitsAndReportsTheBlocksOfAnUnreadableDiskUntilItReturns(Fault fault) {
    diskTimeout = Duration.ofSeconds(1);
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 100);
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
    files.setFault(firstDisk, fault);
    List<Block> remaining = readAll(SHUFFLE);

    assertThat(remaining).hasSize((int) store.listDisks().get(1).storedBytes() / 224);
    assertThat(locate(SHUFFLE).entries().size()).isEqualTo(remaining.size());
    assertThat(locate(SHUFFLE).incomplete()).isTrue();
    waitUntil(() -> !lossReports.isEmpty());

    files.clearFaults();
    waitUntil(() -> getState(firstDisk) == State.HEALTHY);
    assertBlocks(readAll(SHUFFLE), expected);
    assertThat(locate(SHUFFLE).incomplete()).isFalse();
  }

  @Test
  void failsOnlyTheFetchesThatAskForItWhileAReadIsStalled() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 100);
    restart();
    BlockIndex entries = locate(SHUFFLE).entries();
    files.setFault(firstDisk, Fault.HUNG);

    CompletableFuture<ByteBuf> waitingFetch = store.fetch(SHUFFLE, entries);
    assertThatThrownBy(
            () -> store.fetch(SHUFFLE, entries, new ReadControl(true, false, () -> false)).join())
        .hasMessageContaining("stalled read");

    assertThat(waitingFetch).isNotDone();
    files.clearFaults();
    assertBlocks(Block.decode(SHUFFLE, waitingFetch.join()), expected);
    assertThat(lossReports).isEmpty();
  }

  @Test
  void failsAFetchAtOnceIfAReadHasAlreadyStalled() {
    open();
    appendAttempts(SHUFFLE, 0, 100);
    restart();
    BlockIndex entries = locate(SHUFFLE).entries();
    files.setFault(firstDisk, Fault.HUNG);
    files.setFault(secondDisk, Fault.HUNG);
    ReadControl failOnStall = new ReadControl(true, false, () -> false);
    assertThatThrownBy(() -> store.fetch(SHUFFLE, entries, failOnStall).join())
        .hasMessageContaining("stalled read");

    for (int index = 0; index < 10; index++) {
      assertThat(store.fetch(SHUFFLE, entries, failOnStall)).isCompletedExceptionally();
    }
  }

  @Test
  void listingIsIncompleteUntilAMissingDiskIsDiscarded() {
    open();
    appendAttempts(SHUFFLE, 0, 100);
    stop(42);
    files.setFault(firstDisk, Fault.ALL_FAILS);
    open();
    assertThat(locate(SHUFFLE).incomplete()).isTrue();

    assertThatThrownBy(() -> store.drainDisk(firstDisk).join()).hasMessageContaining("--force");
    assertThat(locate(SHUFFLE).incomplete()).isTrue();
    store.discardDisk(firstDisk).join();

    assertThat(locate(SHUFFLE).incomplete()).isFalse();
  }

  @Test
  void evacuatesADiskThatBecameReadOnly() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 100);
    restart();
    files.setFault(firstDisk, Fault.WRITES_FAIL);
    assertThatThrownBy(() -> store.verifyDisks().join()).hasMessageContaining(firstDisk.toString());
    waitUntil(() -> store.listDisks().get(0).storedBytes() == 0);
    files.setFault(firstDisk, Fault.ALL_FAILS);

    restart();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void reportsSegmentsThatDisappear() throws IOException {
    open();
    appendAttempts(SHUFFLE, 0, 100);
    restart();
    for (Path directory : directories) {
      for (Path segment : listSegments(directory)) {
        Files.delete(segment);
      }
    }

    assertThat(readAll(SHUFFLE)).isEmpty();
    assertThat(locate(SHUFFLE).incomplete()).isFalse();
    assertThat(lossReports).isNotEmpty();
  }

  @Test
  void verificationFailsForAnErasedDisk() throws IOException {
    open();

    erase(firstDisk);

    assertThatThrownBy(() -> store.verifyDisks().join()).hasMessageContaining("identity file");
  }
}
