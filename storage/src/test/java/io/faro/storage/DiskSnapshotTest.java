package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.storage.DiskStatus.State;
import io.faro.storage.FaultyFileAccess.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An older snapshot of a disk is mounted at its path while the store runs. */
class DiskSnapshotTest extends StoreFixture {
  private static final ShuffleKey LATER_SHUFFLE = new ShuffleKey(7, 2);
  private static final ShuffleKey LAST_SHUFFLE = new ShuffleKey(7, 3);

  private final List<Block> blocks = Block.listOfAttempt(0, 50, 200);
  private Path snapshot;

  @Test
  void aMissingDiskThatReturnsAsASnapshotHasNoCopyOfLaterBlocks() throws IOException {
    writeBeforeAndAfterSnapshot();
    unmount(firstDisk);
    detectUnmount();

    mount(snapshot, firstDisk);

    waitUntil(() -> getState(firstDisk) == State.HEALTHY);
    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(blocks.size());
    assertThat(countSafeCopies(LATER_SHUFFLE)).isZero();
  }

  @Test
  void aCheckpointFindsASnapshotThatNoOperationHasNoticed() throws IOException {
    writeBeforeAndAfterSnapshot();
    store.stop(5).join();
    unmount(firstDisk);
    mount(snapshot, firstDisk);

    store.resume().join();

    assertThat(lossReports).isNotEmpty();
    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(blocks.size());
    assertThat(countSafeCopies(LATER_SHUFFLE)).isZero();
  }

  @Test
  void anAppendDoesNotHideTheMissingBlocksFromTheNextStart() throws IOException {
    writeBeforeAndAfterSnapshot();
    unmount(firstDisk);
    mount(snapshot, firstDisk);

    commit(LAST_SHUFFLE);

    assertThat(lossReports).isNotEmpty();
    stop(5);
    assertThat(open().recoveredIncarnation()).isZero();
    assertBlocks(readAll(SHUFFLE), blocks);
    assertBlocks(readAll(LAST_SHUFFLE), blocks);
  }

  @Test
  void theBlocksReturnWithTheCurrentDisk() throws IOException {
    Path device = stopWithDetectedSnapshot();

    copyDirectory(device, firstDisk);

    // The store is stopped, and writes no checkpoint.
    waitUntil(() -> !returnReports.isEmpty());
    assertBlocks(readAll(LATER_SHUFFLE), blocks);
  }

  @Test
  void theBlocksReturnAtACheckpoint() throws IOException {
    // No tick checks the segments.
    maintenanceInterval = Duration.ofHours(1);
    Path device = stopWithDetectedSnapshot();
    copyDirectory(device, firstDisk);

    store.resume().join();

    assertThat(returnReports).isNotEmpty();
    assertBlocks(readAll(LATER_SHUFFLE), blocks);
  }

  @Test
  void aTransientReadErrorOfReturnedBlocksStartsARepairAtItsEnd() throws IOException {
    copyDirectory(stopWithDetectedSnapshot(), firstDisk);
    waitUntil(() -> !returnReports.isEmpty());
    assertThat(countSafeCopies(LATER_SHUFFLE)).isZero();
    returnReports.clear();

    files.setFault(firstDisk, Fault.SEGMENT_READS_FAIL);
    assertThat(readAll(LATER_SHUFFLE)).isEmpty();
    files.clearFaults();

    waitUntil(() -> getState(firstDisk) == State.HEALTHY);
    waitUntil(() -> !returnReports.isEmpty());
    assertBlocks(readAll(LATER_SHUFFLE), blocks);
  }

  @Test
  void theBlocksReturnIfOnlyAReadHasMetTheSnapshot() throws IOException {
    writeBeforeAndAfterSnapshot();
    restart();
    store.stop(5).join();
    Path device = unmount(firstDisk);
    mount(snapshot, firstDisk);
    assertThat(readAll(LATER_SHUFFLE)).isEmpty();

    copyDirectory(device, firstDisk);

    waitUntil(() -> !returnReports.isEmpty());
    assertBlocks(readAll(LATER_SHUFFLE), blocks);
  }

  @Test
  void anIntactDiskReportsNoLoss() {
    checkpointInterval = Duration.ZERO;
    open();

    for (int attemptId = 0; attemptId < 200; attemptId++) {
      append(SHUFFLE, getPlacement(SHUFFLE), Block.listOfAttempt(attemptId, 50, 200), true)
          .synced()
          .join();
      store.deleteShuffle(SHUFFLE, attemptId);
    }
    waitForTicks(5);

    assertThat(lossReports).isEmpty();
    assertThat(returnReports).isEmpty();
  }

  /** Both group commits append to one segment. */
  private void writeBeforeAndAfterSnapshot() throws IOException {
    directories = List.of(firstDisk);
    open();
    commit(SHUFFLE);
    snapshot = root.resolve("snapshot");
    copyDirectory(firstDisk, snapshot);
    commit(LATER_SHUFFLE);
  }

  /** Returns the current disk, which a snapshot has replaced. */
  private Path stopWithDetectedSnapshot() throws IOException {
    writeBeforeAndAfterSnapshot();
    // The restart empties the cache.
    restart();
    store.stop(5).join();
    Path device = unmount(firstDisk);
    mount(snapshot, firstDisk);
    store.resume().join();
    assertThat(readAll(LATER_SHUFFLE)).isEmpty();
    store.stop(6).join();
    return device;
  }

  private void commit(ShuffleKey shuffle) {
    append(shuffle, getPlacement(shuffle), blocks, true).synced().join();
  }

  private void detectUnmount() {
    assertThat(store.verifyDisks()).failsWithin(Duration.ofMinutes(1));
    assertThat(getState(firstDisk)).isEqualTo(State.MISSING);
  }
}
