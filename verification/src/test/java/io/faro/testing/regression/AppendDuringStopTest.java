package io.faro.testing.regression;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockIndex;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import io.faro.storage.BlockStore;
import io.faro.storage.LocalBlockStore;
import io.faro.storage.LocateQuery;
import io.faro.storage.LocateResult;
import io.faro.storage.PayloadSlice;
import io.faro.storage.StorageException;
import io.faro.storage.StorageSettings;
import io.faro.storage.file.LocalFileAccess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A push that races with the sealing of its run, by a flush, a read or a planned stop, is either
 * rejected or readable after the restart. The single-threaded simulation cannot show such a race.
 */
class AppendDuringStopTest {
  private static final ShuffleKey SHUFFLE = new ShuffleKey(1, 0);
  private static final int WRITER_COUNT = 4;
  private static final int PAYLOAD_BYTES = 3_000;
  private static final int BLOCKS_BEFORE_STOP = 300;
  private static final long INCARNATION = 7;

  private final Set<Long> acknowledgedAttemptIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong nextAttemptId = new AtomicLong();

  @RepeatedTest(20)
  @Timeout(60)
  void recoversExactlyTheAcknowledgedBlocks(@TempDir Path directory) {
    try (Platform platform = new SystemPlatform()) {
      try (BlockStore store = openStore(platform, directory)) {
        Executor writers = platform.newBlockingExecutor("writer", WRITER_COUNT);
        List<CompletableFuture<Void>> writes =
            IntStream.range(0, WRITER_COUNT)
                .mapToObj(
                    index -> CompletableFuture.runAsync(() -> appendUntilRefused(store), writers))
                .toList();
        while (acknowledgedAttemptIds.size() < BLOCKS_BEFORE_STOP) {
          store.locate(newQuery(0)).join().inlineBlocks().release();
          store.flushAll();
        }
        store.stop(INCARNATION).join();
        writes.forEach(CompletableFuture::join);
      }
      try (BlockStore store = openStore(platform, directory)) {
        assertThat(store.getRecoveryResult().recoveredIncarnation()).isEqualTo(INCARNATION);
        assertThat(readAttemptIds(store).stream().sorted().toList())
            .isEqualTo(acknowledgedAttemptIds.stream().sorted().toList());
      }
    }
  }

  private void appendUntilRefused(BlockStore store) {
    while (true) {
      long attemptId = nextAttemptId.getAndIncrement();
      ByteBuffer block = SingleBlock.create(SHUFFLE.applicationId(), attemptId, PAYLOAD_BYTES);
      int byteCount = block.remaining();
      if (!store.tryReserve(byteCount)) {
        return;
      }
      try {
        store.append(
            SHUFFLE.applicationId(),
            List.of(new PayloadSlice(SingleBlock.PLACEMENT, byteCount)),
            block,
            false);
        acknowledgedAttemptIds.add(attemptId);
      } catch (StorageException e) {
        return;
      } finally {
        store.release(byteCount);
      }
    }
  }

  /** Returns the attempt of each listed block, after comparing the block with what was written. */
  private static List<Long> readAttemptIds(BlockStore store) {
    List<Long> attemptIds = new ArrayList<>();
    long cursor = 0;
    do {
      LocateResult page = store.locate(newQuery(cursor)).join();
      page.inlineBlocks().release();
      for (int index = 0; index < page.entries().size(); index++) {
        long attemptId = page.entries().getAttemptId(index);
        BlockIndex entry = new BlockIndex();
        entry.add(page.entries(), index);
        ByteBuf block = store.fetch(SHUFFLE, entry).join();
        assertThat(block.nioBuffer())
            .isEqualTo(SingleBlock.create(SHUFFLE.applicationId(), attemptId, PAYLOAD_BYTES));
        block.release();
        attemptIds.add(attemptId);
      }
      cursor = page.nextCursor();
    } while (cursor != 0);
    return attemptIds;
  }

  private static LocateQuery newQuery(long cursor) {
    return new LocateQuery(SHUFFLE, List.of(0, 1), AttemptSet.ALL, 0, cursor);
  }

  private static BlockStore openStore(Platform platform, Path directory) {
    BlockStore.Listener listener =
        new BlockStore.Listener() {
          @Override
          public void onSpaceFreed() {}

          @Override
          public void onDataLost(String reason) {}
        };
    return LocalBlockStore.open(
            StorageSettings.of(List.of(directory), 16 << 20),
            platform,
            new LocalFileAccess(false),
            ByteBufAllocator.DEFAULT,
            listener)
        .join();
  }
}
