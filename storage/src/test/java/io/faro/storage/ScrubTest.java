package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.storage.DiskStatus.State;
import io.faro.storage.FaultyFileAccess.Fault;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Corruption is found without a read, in time and memory that jobs do not need. */
class ScrubTest extends StoreFixture {
  @BeforeEach
  void enableScrubbing() {
    directories = List.of(firstDisk);
    scrubDelay = Duration.ofMillis(20);
  }

  @Test
  void aCorruptBlockThatNoReadHasMetIsNoCopy() throws IOException {
    List<Block> expected = fillStore();
    restart();

    flipBit(20_000);
    waitUntil(() -> !lossReports.isEmpty());

    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(expected.size() - 1);
    assertThat(readAll(SHUFFLE)).hasSize(expected.size() - 1);
    assertThat(lossReports).hasSize(1);
  }

  @Test
  void aCorruptRunIsWrittenAgainFromTheCache() throws IOException {
    List<Block> expected = fillStore();

    flipBit(20_000);
    waitUntil(() -> !returnReports.isEmpty());
    restart();

    assertBlocks(readAll(SHUFFLE), expected);
    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(expected.size());
  }

  @Test
  void aCorruptIndexIsFound() throws IOException {
    List<Block> expected = fillStore();
    restart();

    flipBit(200);
    waitUntil(() -> !lossReports.isEmpty());

    assertThat(countSafeCopies(SHUFFLE)).isLessThan(expected.size());
  }

  @Test
  void aBadSectorIsFound() {
    List<Block> expected = fillStore();
    restart();

    files.setFault(firstDisk, Fault.SEGMENT_READS_FAIL);
    waitUntil(() -> lossReports.stream().anyMatch(report -> report.contains("is unreadable")));
    files.clearFaults();
    waitUntil(() -> getState(firstDisk) == State.HEALTHY);

    assertThat(countSafeCopies(SHUFFLE)).isLessThan(expected.size());
  }

  @Test
  void checksEveryBlockOfARunWithALongIndex() throws IOException {
    bufferBytes = 16 << 20;
    runBytes = 4 << 20;
    open();
    List<Block> expected = new ArrayList<>();
    for (int attemptId = 0; attemptId < 4; attemptId++) {
      List<Block> blocks = Block.listOfAttempt(attemptId, 10_000, 8);
      append(SHUFFLE, blocks);
      expected.addAll(blocks);
    }
    restart();

    flipBit(listSegments(firstDisk).get(0).toFile().length() - 20_000);
    waitUntil(() -> !lossReports.isEmpty());

    assertThat(readAll(SHUFFLE)).hasSize(expected.size() - 1);
  }

  @Test
  void leavesTheCacheAndTheReadCountersUnchanged() {
    fillStore();
    StorageStatistics before = store.getStatistics();

    waitUntil(() -> store.getStatistics().scrubbedBytes() >= 2 * before.storedBytes());

    StorageStatistics after = store.getStatistics();
    assertThat(after.bufferUsedBytes()).isEqualTo(before.bufferUsedBytes());
    assertThat(after.retainedBytes()).isEqualTo(before.retainedBytes());
    assertThat(after.diskReadBytes()).isZero();
    assertThat(lossReports).isEmpty();
  }

  @Test
  void waitsForABusyDiskWithoutKeepingDeletedSegments() throws IOException {
    scrubDelay = Duration.ofHours(1);
    fillStore();
    files.setFault(firstDisk, Fault.FLUSH_BLOCKED);
    appendAttempts(new ShuffleKey(8, 1), 0, 1);
    var unused = store.flushAll();
    waitUntil(() -> files.blockedCount.get() > 0);
    int segmentCount = listSegments(firstDisk).size();

    store.scrubFirst(new GroupKey(SHUFFLE.applicationId(), getPlacement(SHUFFLE)));
    waitForTicks(20);

    assertThat(store.getStatistics().scrubbedBytes()).isZero();
    store.deleteApplication(SHUFFLE.applicationId());
    waitUntil(() -> listSegments(firstDisk).size() < segmentCount && getSegmentBytes() < runBytes);
  }

  @Test
  void checksAGroupWithoutASecondCopyBeforeItIsDue() throws IOException {
    scrubDelay = Duration.ofHours(1);
    fillStore();
    restart();
    flipBit(20_000);
    waitForTicks(20);
    assertThat(lossReports).isEmpty();

    store.scrubFirst(new GroupKey(SHUFFLE.applicationId(), getPlacement(SHUFFLE)));

    waitUntil(() -> !lossReports.isEmpty());
  }

  @Test
  void theOldestUncheckedAgeRisesUntilACheck() {
    open();
    store.setFlushingAhead(true);
    appendAttempts(SHUFFLE, 0, 5);
    store.flushAll().join();
    Duration age = Duration.ofSeconds(1);
    waitUntil(() -> store.getStatistics().oldestUncheckedAge().compareTo(age) > 0);
    assertThat(store.getStatistics().scrubbedBytes()).isZero();

    store.setFlushingAhead(false);

    waitUntil(() -> store.getStatistics().oldestUncheckedAge().compareTo(age) < 0);
    assertThat(store.getStatistics().scrubbedBytes()).isPositive();
  }

  private void flipBit(long position) throws IOException {
    try (RandomAccessFile file =
        new RandomAccessFile(listSegments(firstDisk).get(0).toFile(), "rw")) {
      file.seek(position);
      int value = file.read();
      file.seek(position);
      file.write(value ^ 1);
    }
  }

  private List<Block> fillStore() {
    open();
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 50);
    store.flushAll().join();
    return blocks;
  }
}
