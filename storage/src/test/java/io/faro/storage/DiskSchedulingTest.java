package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockIndex;
import io.faro.storage.FaultyFileAccess.Fault;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One slow disk with a large shuffle of one run, and a small shuffle. Neither is cached. */
class DiskSchedulingTest extends StoreFixture {
  private static final ShuffleKey SMALL_SHUFFLE = new ShuffleKey(7, 2);
  private static final Duration READ_TIME = Duration.ofMillis(100);

  private final List<Block> largeBlocks = Block.listOfAttempt(0, 60, 50_000);
  private final List<Block> smallBlocks = Block.listOfAttempt(0, 1, 100);
  private final AtomicInteger runningReadCount = new AtomicInteger();
  private final AtomicInteger maxRunningReadCount = new AtomicInteger();
  private BlockIndex largeEntries;
  private BlockIndex smallEntries;

  @BeforeEach
  void storeShuffles() {
    directories = List.of(firstDisk);
    bufferBytes = 16 << 20;
    runBytes = 4 << 20;
    open();
    append(SHUFFLE, largeBlocks);
    append(SMALL_SHUFFLE, smallBlocks);
    restart();
    files.readObserver =
        () -> {
          maxRunningReadCount.accumulateAndGet(runningReadCount.incrementAndGet(), Math::max);
          LockSupport.parkNanos(READ_TIME.toNanos());
          runningReadCount.decrementAndGet();
        };
    largeEntries = locate(SHUFFLE).entries();
    smallEntries = locate(SMALL_SHUFFLE).entries();
  }

  @Test
  void aGroupCommitSharesTheDiskWithOneRead() {
    AppendResult commit = startBlockedGroupCommit();

    List<CompletableFuture<ByteBuf>> reads =
        List.of(store.fetch(SHUFFLE, largeEntries), store.fetch(SHUFFLE, largeEntries));

    reads.forEach(read -> assertBlocks(Block.decode(SHUFFLE, read.join()), largeBlocks));
    assertThat(maxRunningReadCount).hasValue(1);
    files.clearFaults();
    commit.synced().join();
  }

  @Test
  void fourGroupCommitsShareTheDiskWithABacklogOfReads() {
    CompletableFuture<Void> readsReleased = new CompletableFuture<>();
    files.readObserver = readsReleased::join;
    List<CompletableFuture<ByteBuf>> reads =
        Stream.generate(() -> store.fetch(SHUFFLE, largeEntries)).limit(8).toList();
    List<AppendResult> commits = new ArrayList<>();
    try {
      files.setFault(firstDisk, Fault.FLUSH_BLOCKED);
      for (int shuffleId = 3; shuffleId < 8; shuffleId++) {
        ShuffleKey shuffle = new ShuffleKey(7, shuffleId);
        commits.add(append(shuffle, getPlacement(shuffle), smallBlocks, true));
      }

      waitUntil(() -> files.blockedCount.get() == 4);
    } finally {
      readsReleased.complete(null);
      files.clearFaults();
      reads.forEach(read -> assertBlocks(Block.decode(SHUFFLE, read.join()), largeBlocks));
    }
    commits.forEach(commit -> commit.synced().join());
  }

  @Test
  void aSmallReadInterruptsALargeOne() {
    startBlockedGroupCommit();
    CompletableFuture<ByteBuf> largeRead = store.fetch(SHUFFLE, largeEntries);

    CompletableFuture<Boolean> endedFirst =
        store
            .fetch(SMALL_SHUFFLE, smallEntries)
            .thenApply(
                blocks -> {
                  assertBlocks(Block.decode(SMALL_SHUFFLE, blocks), smallBlocks);
                  return !largeRead.isDone();
                });

    assertBlocks(Block.decode(SHUFFLE, largeRead.join()), largeBlocks);
    assertThat(endedFirst.join()).isTrue();
  }

  private AppendResult startBlockedGroupCommit() {
    files.setFault(firstDisk, Fault.FLUSH_BLOCKED);
    ShuffleKey shuffle = new ShuffleKey(7, 3);
    AppendResult commit = append(shuffle, getPlacement(shuffle), smallBlocks, true);
    waitUntil(() -> files.blockedCount.get() == 1);
    return commit;
  }
}
