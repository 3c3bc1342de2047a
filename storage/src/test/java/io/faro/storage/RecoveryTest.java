package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.block.BlockIndex;
import io.faro.storage.FaultyFileAccess.Fault;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryTest extends StoreFixture {
  @Test
  void readsOnlyMetadataAfterAPlannedStop() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 100);
    stop(5);
    files.readBytes.set(0);
    RecoveryResult result = open();

    assertThat(result.recoveredIncarnation()).isEqualTo(5);
    assertThat(result.blockCount()).isEqualTo(expected.size());
    assertThat(result.problems()).isEmpty();
    assertThat(files.readBytes).hasValueLessThan(10_000);
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void reportsNoLossForReadsThatAStopCancels() {
    open();
    appendAttempts(SHUFFLE, 0, 100);
    BlockIndex entries = locate(SHUFFLE).entries();
    restart();
    files.readObserver = store::close;

    assertThat(fetch(SHUFFLE, entries)).hasSizeLessThan(entries.size());
    crash();

    assertThat(lossReports).isEmpty();
  }

  @Test
  void findsFlushedRunsAfterACrash() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 50);
    restart();
    expected.addAll(appendAttempts(SHUFFLE, 50, 50));
    store.flushAll().join();
    crash();

    assertThat(open().recoveredIncarnation()).isZero();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void forgetsAPlannedStopAfterResuming() {
    open();
    store.stop(5).join();
    assertThat(store.tryReserve(1)).isFalse();
    assertThatThrownBy(() -> store.append(7, List.of(), Block.encode(SHUFFLE, List.of()), false))
        .hasMessageContaining("stopped");
    store.resume().join();
    appendAttempts(SHUFFLE, 0, 1);
    crash();

    assertThat(open().recoveredIncarnation()).isZero();
  }

  @Test
  void takesNoPushesWhileThePlannedStopCannotBeErased() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 20);
    stop(5);
    directories.forEach(directory -> files.setFault(directory, Fault.WRITES_FAIL));
    open();

    assertBlocks(readAll(SHUFFLE), expected);
    assertThatThrownBy(() -> store.append(7, List.of(), Block.encode(SHUFFLE, List.of()), false))
        .hasMessageContaining("stopped");
    files.clearFaults();
    appendAttempts(SHUFFLE, 20, 1);
    crash();
    assertThat(open().recoveredIncarnation()).isZero();
  }

  @Test
  void staysWholeIfShufflesAreDeletedAfterTheStop() {
    open();
    appendAttempts(SHUFFLE, 0, 50);
    store.stop(5).join();
    store.deleteApplication(SHUFFLE.applicationId());
    for (int round = 0; round < 20; round++) {
      store.verifyDisks().join();
    }
    crash();

    assertThat(open().recoveredIncarnation()).isEqualTo(5);
  }

  @Test
  void losesNothingWithoutItsCheckpoints() throws IOException {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 100);
    stop(5);
    Files.delete(firstDisk.resolve("checkpoint"));
    Files.writeString(secondDisk.resolve("checkpoint"), "not a checkpoint");
    RecoveryResult result = open();

    assertThat(result.recoveredIncarnation()).isZero();
    assertThat(result.problems()).singleElement().asString().contains("checkpoint");
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void isNotWholeWithoutASegment() throws IOException {
    open();
    appendAttempts(SHUFFLE, 0, 100);
    stop(5);
    Files.delete(listSegments(firstDisk).get(0));

    assertThat(open().recoveredIncarnation()).isZero();
    assertBlocks(readAll(SHUFFLE), fetch(SHUFFLE, locate(SHUFFLE).entries()));
  }

  @Test
  void isNotWholeWithATruncatedSegment() throws IOException {
    open();
    appendAttempts(SHUFFLE, 0, 100);
    stop(5);
    try (RandomAccessFile file =
        new RandomAccessFile(listSegments(firstDisk).get(0).toFile(), "rw")) {
      file.setLength(1001);
    }

    assertThat(open().recoveredIncarnation()).isZero();
    assertThat(readAll(SHUFFLE)).hasSize(locate(SHUFFLE).entries().size());
    restart();
  }

  @Test
  void isNotWholeWithOneDiskRolledBack() throws IOException {
    open();
    appendAttempts(SHUFFLE, 0, 50);
    stop(5);
    Path backup = root.resolve("backup");
    copyDirectory(firstDisk, backup);
    open();
    appendAttempts(SHUFFLE, 50, 50);
    stop(6);
    copyDirectory(backup, firstDisk);

    assertThat(open().recoveredIncarnation()).isZero();
  }

  @Test
  void keepsDifferentRunsThatShareAnId() {
    open();
    files.setFault(secondDisk, Fault.FULL);
    waitUntil(() -> getState(secondDisk) == DiskStatus.State.FULL);
    List<Block> expected = appendAttempts(SHUFFLE, 0, 10);
    stop(5);
    files.setFault(secondDisk, Fault.NONE);
    files.setFault(firstDisk, Fault.ALL_FAILS);
    assertThat(open().recoveredIncarnation()).isZero();
    expected.addAll(appendAttempts(SHUFFLE, 10, 10));
    stop(6);
    files.clearFaults();
    open();

    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void aCrashAfterARestartDoesNotCountAsItsPlannedStop() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 20);
    restart();
    crash();

    RecoveryResult result = open();

    assertThat(result.recoveredIncarnation()).isZero();
    assertThat(result.problems()).isEmpty();
    assertBlocks(readAll(SHUFFLE), expected);
  }
}
