package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.ShuffleKey;
import io.faro.storage.FaultyFileAccess.Fault;
import io.faro.storage.file.ReleasableFileAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two stores use one buffer and the same directories, and neither changes what the other reads. */
class OverlapTest extends StoreFixture {
  private static final ShuffleKey EVICTED_SHUFFLE = new ShuffleKey(8, 0);
  private static final long INCARNATION = 42;

  private final ReleasableFileAccess predecessorFiles = new ReleasableFileAccess(files);
  private BlockStore predecessor;
  private List<Block> evictedBlocks;
  private List<Block> cachedBlocks;

  @BeforeEach
  void fillPredecessor() throws IOException {
    files.bufferDirectory = Files.createDirectory(root.resolve("shm"));
    open();
    evictedBlocks = appendAttempts(EVICTED_SHUFFLE, 0, 40);
    stop(1);
    open(predecessorFiles, /* overlapping= */ false);
    predecessor = store;
    cachedBlocks = appendAttempts(SHUFFLE, 0, 40);
  }

  @AfterEach
  void closePredecessor() {
    predecessor.close();
  }

  @Test
  void bothServeTheCacheAndOnlyTheLastOneWrites() throws IOException {
    BlockStore successor = handOver();
    assertBlocks(readAll(SHUFFLE), cachedBlocks);
    assertThat(successor.getStatistics().diskReadBytes()).isZero();
    long segmentBytes = getSegmentBytes();

    reusePages(successor);
    assertThat(successor.tryReserve(1)).isFalse();
    successor.deleteApplication(EVICTED_SHUFFLE.applicationId());
    waitForTicks(40);

    store = predecessor;
    assertBlocks(readAll(SHUFFLE), cachedBlocks);
    assertBlocks(readAll(EVICTED_SHUFFLE), evictedBlocks);
    assertThat(getSegmentBytes()).isEqualTo(segmentBytes);

    store = successor;
    predecessor.close();
    successor.setOverlapping(false);
    waitUntil(() -> getSegmentBytes() == 0);
    List<Block> laterBlocks = appendAttempts(SHUFFLE, 100, 5);
    assertBlocks(readAll(SHUFFLE), laterBlocks);
    assertThat(lossReports).isEmpty();
  }

  @Test
  void thePredecessorReusesNoPageThatItHasHandedOver() {
    handOver();

    reusePages(predecessor);

    assertBlocks(readAll(SHUFFLE), cachedBlocks);
    assertThat(store.getStatistics().diskReadBytes()).isZero();
  }

  @Test
  void aRejectedWriteDoesNotFailThePredecessorsDisk() {
    handOver();

    assertThatThrownBy(() -> predecessor.verifyDisks().join())
        .hasMessageContaining("belong to the next process");
    assertThatThrownBy(() -> predecessor.drainDisk(firstDisk).join())
        .hasMessageContaining("is restarting");

    assertThat(predecessor.listDisks()).allMatch(disk -> disk.state() == DiskStatus.State.HEALTHY);
    assertThat(lossReports).isEmpty();
  }

  @Test
  void theDirectoriesStayLockedWhileAWriteIsInProgress() {
    directories.forEach(directory -> files.setFault(directory, Fault.FLUSH_BLOCKED));
    appendAttempts(SHUFFLE, 100, 1);
    var unused = predecessor.flushAll();
    waitUntil(() -> files.blockedCount.get() > 0);

    CompletableFuture<Void> released = predecessorFiles.release(Runnable::run);

    assertThat(released).isNotDone();
    assertThatThrownBy(() -> files.lockDirectory(firstDisk)).hasMessageContaining("is locked");
    files.clearFaults();
    released.join();
  }

  private BlockStore handOver() {
    predecessor.stop(INCARNATION).join();
    predecessor.setOverlapping(true);
    predecessor.handOverBuffer(INCARNATION).join();
    predecessorFiles.release(Runnable::run).join();
    assertThat(open(files, /* overlapping= */ true).recoveredIncarnation()).isEqualTo(INCARNATION);
    store.getCacheVerifiedFuture().join();
    return store;
  }

  /** Frees the cached pages, and asks for a load that would overwrite them. */
  private void reusePages(BlockStore target) {
    target.deleteApplication(SHUFFLE.applicationId());
    target.setStandbyGroups(
        2, List.of(new GroupKey(EVICTED_SHUFFLE.applicationId(), getPlacement(EVICTED_SHUFFLE))));
    waitForTicks(40);
  }
}
