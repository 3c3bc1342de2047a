package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockIndex;
import io.faro.storage.FaultyFileAccess.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeletionTest extends StoreFixture {
  @Test
  void keepsLaterAttemptsOfAReusedShuffleIdAndRejectsLatePushes() {
    open();
    appendAttempts(SHUFFLE, 0, 2);
    List<Block> expected = appendAttempts(SHUFFLE, 2, 2);
    BlockIndex allEntries = locate(SHUFFLE).entries();
    store.deleteShuffle(SHUFFLE, 2);
    store.deleteShuffle(SHUFFLE, 1);

    assertBlocks(fetch(SHUFFLE, allEntries), expected);
    restart();
    assertThat(append(SHUFFLE, Block.listOfAttempt(1, 1, 5)).slices().get(0).deleted()).isTrue();
    assertBlocks(readAll(SHUFFLE), expected);
    assertThat(store.listShuffles().get(0).deletedBelowAttemptId()).isEqualTo(2);
  }

  @Test
  void reclaimsAllSpaceOfADeletedApplication() {
    open();
    appendAttempts(SHUFFLE, 0, 200);
    store.deleteApplication(SHUFFLE.applicationId());

    assertThat(readAll(SHUFFLE)).isEmpty();
    assertThat(store.listShuffles()).isEmpty();
    waitUntil(() -> getSegmentBytes() == 0 && store.getStatistics().bufferUsedBytes() == 0);
    assertThat(store.getStatistics().dirtyBytes()).isZero();
  }

  @Test
  void doesNotRestoreARunThatWasDeletedDuringItsFlush() {
    directories = List.of(firstDisk);
    open();
    ShuffleKey other = new ShuffleKey(8, 0);
    appendAttempts(SHUFFLE, 0, 1);
    List<Block> expected = appendAttempts(other, 0, 1);
    files.setFault(firstDisk, Fault.FLUSH_BLOCKED);
    CompletableFuture<Void> flushed = store.flushAll();
    waitUntil(() -> files.blockedCount.get() > 0);
    store.deleteApplication(SHUFFLE.applicationId());
    files.clearFaults();
    flushed.join();
    restart();

    assertThat(readAll(SHUFFLE)).isEmpty();
    assertBlocks(readAll(other), expected);
  }

  @Test
  void compactsMostlyDeadSegmentsAndKeepsRunIds() throws IOException {
    open();
    List<Block> expected = List.of();
    for (int application = 0; application < 200; application++) {
      expected = appendAttempts(new ShuffleKey(application, 0), 0, 1);
    }
    maxDirtyAge = Duration.ofMillis(100);
    restart();
    long initialBytes = getSegmentBytes();
    BlockIndex entries = locate(new ShuffleKey(10, 0)).entries();
    for (int application = 0; application < 200; application++) {
      if (application % 10 != 0) {
        store.deleteApplication(application);
      }
    }

    waitUntil(() -> getSegmentBytes() < initialBytes / 2);
    restart();
    assertThat(locate(new ShuffleKey(10, 0)).entries().encode()).isEqualTo(entries.encode());
    assertThat(store.listShuffles()).hasSize(20);
    for (StoredShuffle stored : store.listShuffles()) {
      assertBlocks(readAll(stored.shuffle()), expected);
    }
  }

  @Test
  void doesNotCopyRunsThatAreDeletedSoonAfterTheOthers() throws Exception {
    open();
    for (int application = 0; application < 200; application++) {
      appendAttempts(new ShuffleKey(application, 0), 0, 1);
    }
    restart();

    for (int remainder = 0; remainder < 10; remainder++) {
      for (int application = remainder; application < 200; application += 10) {
        store.deleteApplication(application);
      }
      // Each maintenance tick reads the free space of each disk.
      int expectedCount = files.spaceReadCount.get() + 4 * directories.size();
      waitUntil(() -> files.spaceReadCount.get() >= expectedCount);
    }

    waitUntil(() -> getSegmentBytes() == 0);
    assertThat(store.getStatistics().relocatedBytes()).isZero();
  }
}
