package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.storage.DiskStatus.State;
import io.faro.storage.FaultyFileAccess.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy counts, and lets another be dropped, only if it is expected to last. */
class SafeCopyTest extends StoreFixture {
  @Test
  void theCacheOfAFailedDiskIsReadButIsNoCopy() {
    directories = List.of(firstDisk);
    List<Block> expected = fillStore();
    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(expected.size());

    files.setFault(firstDisk, Fault.ALL_FAILS);
    waitUntil(() -> getState(firstDisk) == State.FAILED);

    assertBlocks(readAll(SHUFFLE), expected);
    assertThat(countSafeCopies(SHUFFLE)).isZero();
  }

  @Test
  void aRunThatFailedAReadIsNoCopyAfterAProbeOrARestart() {
    directories = List.of(firstDisk);
    List<Block> expected = fillStore();
    restart();
    files.setFault(firstDisk, Fault.SEGMENT_READS_FAIL);
    assertThat(readAll(SHUFFLE)).isEmpty();

    files.clearFaults();
    waitUntil(() -> getState(firstDisk) == State.HEALTHY);

    assertBlocks(readAll(SHUFFLE), expected);
    assertThat(countSafeCopies(SHUFFLE)).isZero();
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
    assertThat(countSafeCopies(SHUFFLE)).isZero();
    store.addDisk(secondDisk).join();
    store.drainDisk(firstDisk).join();
    waitUntil(() -> getState(firstDisk) == State.DRAINED);
    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(expected.size());
  }

  @Test
  void aKnownBadSectorStartsNoEndlessRepair() {
    directories = List.of(firstDisk);
    fillStore();
    restart();
    files.setFault(firstDisk, Fault.SEGMENT_READS_FAIL);
    locate(SHUFFLE);
    waitUntil(() -> !store.mayHideBlocks());
    returnReports.clear();

    assertThat(locate(SHUFFLE).incomplete()).isTrue();
    waitUntil(() -> !store.mayHideBlocks());

    assertThat(returnReports).isEmpty();
  }

  @Test
  void aCorruptBlockIsStillKnownAfterACrash() throws IOException {
    directories = List.of(firstDisk);
    List<Block> expected = fillStore();
    restart();
    corruptBlock();
    byte[] checkpoint = Files.readAllBytes(firstDisk.resolve("checkpoint"));

    assertThat(readAll(SHUFFLE)).hasSize(expected.size() - 1);
    waitUntil(
        () -> !Arrays.equals(checkpoint, Files.readAllBytes(firstDisk.resolve("checkpoint"))));
    crash();
    open();

    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(expected.size() - 1);
  }

  @Test
  void aCheckFindsCorruptionOnDiskBehindTheCache() throws IOException {
    directories = List.of(firstDisk);
    List<Block> expected = fillStore();
    corruptBlock();
    assertBlocks(readAll(SHUFFLE), expected);

    store.checkFlushedBlocks(SHUFFLE, locate(SHUFFLE).entries()).join();

    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(expected.size() - 1);
    assertThat(lossReports).hasSize(1);
  }

  @Test
  void aDrainKeepsTheChecksumOfACorruptBlock() throws IOException {
    directories = List.of(firstDisk);
    List<Block> expected = fillStore();
    restart();
    corruptBlock();

    store.addDisk(secondDisk).join();
    store.drainDisk(firstDisk).join();
    waitUntil(() -> getState(firstDisk) == State.DRAINED);

    assertThat(readAll(SHUFFLE)).hasSize(expected.size() - 1).isSubsetOf(expected);
    assertThat(lossReports).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartKeepsTheCopiesThatWereMovedOffAFailedDisk(boolean crashed) {
    List<Block> expected = fillStore();
    restart();
    files.setFault(firstDisk, Fault.WRITES_FAIL);
    assertThatThrownBy(() -> store.verifyDisks().join()).hasMessageContaining(firstDisk.toString());
    waitUntil(() -> store.listDisks().get(0).storedBytes() == 0);
    files.setFault(firstDisk, Fault.DYING);

    if (crashed) {
      crash();
    } else {
      stop(5);
    }
    open();

    assertThat(Set.copyOf(readAll(SHUFFLE))).isEqualTo(Set.copyOf(expected));
  }

  @Test
  void recoveryKeepsBothCopiesOfARunThatNoCheckpointLists() throws IOException {
    open();
    List<Block> expected = Block.listOfAttempt(0, 50, 200);
    append(SHUFFLE, getPlacement(SHUFFLE), expected, true).synced().join();
    crash();
    Path segment = listSegments(firstDisk).get(0);
    Path copy = Files.copy(segment, secondDisk.resolve(segment.getFileName()));

    open();
    // As after a failed sync, one of the two is not on its disk.
    Files.write(segment, new byte[(int) Files.size(copy)]);

    assertBlocks(readAll(SHUFFLE), expected);
  }

  private void corruptBlock() throws IOException {
    Path segment = listSegments(firstDisk).get(0);
    byte[] content = Files.readAllBytes(segment);
    content[20_000] ^= 1;
    Files.write(segment, content);
  }

  private List<Block> fillStore() {
    open();
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 50);
    store.flushAll().join();
    return blocks;
  }
}
