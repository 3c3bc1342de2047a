package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.storage.DiskStatus.State;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullDiskTest extends StoreFixture {
  private static final int APPLICATION_COUNT = 4;
  private static final List<Block> BLOCKS = Block.listOfAttempt(0, 50, 200);

  @BeforeEach
  void limitCapacity() {
    files.capacityBytes = 6 << 20;
  }

  @Test
  void reportsFullDisksWhileLessThanAPushFits() {
    open();

    fillDisks();

    assertThat(store.listDisks()).allMatch(disk -> disk.state() == State.FULL);
  }

  @ParameterizedTest
  @CsvSource({"1,2,4", "2,1,4", "1,2,1000", "2,2,1000"})
  void reclaimsTheSpaceOfEndedApplicationsFromSharedSegments(
      int diskCount, int endedCount, long maxRunsPerSegment) {
    directories = directories.subList(0, diskCount);
    runsPerSegment = maxRunsPerSegment;
    open();
    fillDisks();
    long deletedBytes = store.getStatistics().storedBytes() / APPLICATION_COUNT * endedCount;

    for (int applicationId = 0; applicationId < endedCount; applicationId++) {
      store.deleteApplication(applicationId);
    }
    List<StoredShuffle> survivors = store.listShuffles();
    for (long writtenBytes = 0; writtenBytes < deletedBytes / 2; writtenBytes += 11_200) {
      waitUntil(() -> store.listDisks().stream().anyMatch(disk -> disk.state() == State.HEALTHY));
      append(new ShuffleKey(APPLICATION_COUNT, (int) writtenBytes), BLOCKS);
    }

    restart();
    survivors.forEach(stored -> assertBlocks(readAll(stored.shuffle()), BLOCKS));
  }

  @Test
  void occupiedBytesFollowTheSegmentFilesThroughDeletionsAndARestart() {
    open();
    for (int index = 0; index < 20; index++) {
      append(new ShuffleKey(index % 2, index), BLOCKS);
    }
    store.flushAll().join();
    store.deleteApplication(0);
    waitUntil(() -> getOccupiedBytes() == getSegmentBytes());
    assertThat(getOccupiedBytes()).isGreaterThan(store.getStatistics().storedBytes());

    restart();
    waitUntil(() -> getOccupiedBytes() == getSegmentBytes());
    store.deleteApplication(1);
    waitUntil(() -> getOccupiedBytes() == 0);
  }

  private long getOccupiedBytes() {
    return store.listDisks().stream().mapToLong(DiskStatus::occupiedBytes).sum();
  }

  /** Appends small shuffles of all applications in turn, until little space is left. */
  private void fillDisks() {
    for (int index = 0; store.getAvailableBytes() > 100_000; index++) {
      append(new ShuffleKey(index % APPLICATION_COUNT, index), BLOCKS);
      if (index % APPLICATION_COUNT == APPLICATION_COUNT - 1) {
        store.flushAll().join();
      }
    }
    store.flushAll().join();
  }
}
