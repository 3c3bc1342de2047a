package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadTest extends StoreFixture {
  @Test
  void readsNeighbouringSmallPartitionsWithoutTheDisk() {
    bufferBytes = 1 << 20;
    runBytes = 512 << 10;
    open();
    List<Block> expected = Block.listOfAttempt(3, 1000, 77);
    append(SHUFFLE, expected);
    restart();

    int diskReadCount = 0;
    for (int partition = 0; partition < expected.size(); partition++) {
      long startReadBytes = files.readBytes.get();
      assertThat(read(SHUFFLE, List.of(partition, partition + 1), AttemptSet.ALL, 1000))
          .containsExactly(expected.get(partition));
      diskReadCount += files.readBytes.get() > startReadBytes ? 1 : 0;
    }
    assertThat(diskReadCount).isBetween(1, 20);
  }

  @Test
  void readsNoDiskForAMemoryOnlyOrCancelledLocate() {
    open();
    append(SHUFFLE, Block.listOfAttempt(3, 10, 77));
    restart();
    List<Block> bufferedBlocks = Block.listOfAttempt(4, 10, 77);
    append(SHUFFLE, bufferedBlocks);
    LocateQuery query = new LocateQuery(SHUFFLE, List.of(0, 10), AttemptSet.ALL, 10_000, 0);
    long startReadBytes = files.readBytes.get();

    LocateResult result = store.locate(query, new ReadControl(false, true, () -> false)).join();

    assertThat(result.uncached()).isTrue();
    assertBlocks(Block.decode(SHUFFLE, result.inlineBlocks()), bufferedBlocks);
    assertThatThrownBy(() -> store.locate(query, new ReadControl(false, false, () -> true)).join())
        .hasMessageContaining("cancelled");
    assertThat(files.readBytes).hasValue(startReadBytes);
  }

  @Test
  void pagesThroughOneRunWithMoreEntriesThanAPage() {
    bufferBytes = 16 << 20;
    runBytes = 8 << 20;
    open();
    List<Block> expected = Block.listOfAttempt(3, 100_000, 1);
    append(SHUFFLE, expected);

    assertBlocks(readAll(SHUFFLE), expected);
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void pagesThroughMoreRunsThanAPage() {
    runBytes = 1;
    open();
    List<Block> expected = Block.listOfAttempt(3, 1100, 1);
    expected.forEach(block -> append(SHUFFLE, List.of(block)));

    assertThat(locate(SHUFFLE).nextCursor()).isPositive();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void terminatesWhenDuplicatesSpanAPageBoundary() {
    bufferBytes = 16 << 20;
    runBytes = 8 << 20;
    open();
    List<Block> expected = Collections.nCopies(40_000, new Block(1, 2, 3, 0, true));
    append(SHUFFLE, expected);

    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void readsLittleOfTheIndexForOnePartition() {
    bufferBytes = 32 << 20;
    runBytes = 16 << 20;
    open();
    append(SHUFFLE, Block.listOfAttempt(0, 150_000, 0));
    append(SHUFFLE, Block.listOfAttempt(1, 150_000, 0));
    restart();
    files.readBytes.set(0);

    assertThat(read(SHUFFLE, List.of(77_777, 77_778), AttemptSet.ALL, 1000)).hasSize(2);
    // The whole index has 1.3 MB.
    assertThat(files.readBytes).hasValueLessThan(180_000);
  }

  @Test
  void readsOnlyTheSelectedAttemptsOfOneLargePartition() {
    bufferBytes = 32 << 20;
    runBytes = 16 << 20;
    open();
    append(
        SHUFFLE,
        LongStream.range(0, 30_000).mapToObj(id -> new Block(id, 5, 0, 76, true)).toList());
    restart();
    files.readBytes.set(0);

    AttemptSet attempts = AttemptSet.of(LongStream.range(9000, 9100).toArray());
    assertThat(read(SHUFFLE, List.of(5, 6), attempts, 1 << 20)).hasSize(100);
    assertThat(files.readBytes).hasValueLessThan(100 * 100 + 40_000);
  }

  @Test
  void storesBlocksOfTheLargestAndSmallestSize() {
    bufferBytes = 8 << 20;
    open();
    List<Block> expected =
        List.of(
            new Block(Long.MAX_VALUE - 1, 199_999, Integer.MAX_VALUE, 0, true),
            new Block(0, 0, 0, Limits.MAX_BLOCK_PAYLOAD_BYTES, false),
            new Block(1L << 40, 0, 1, Limits.MAX_BLOCK_PAYLOAD_BYTES, true));
    append(SHUFFLE, getPlacement(SHUFFLE), expected, true).synced().join();

    assertBlocks(readAll(SHUFFLE), expected);
    crash();
    open();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  @Test
  void fetchesByBlockIdInAnyOrderWhateverTheRunId() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 20);
    append(SHUFFLE, expected.subList(0, 100));
    restart();
    BlockIndex entries = new BlockIndex();
    List<Block> reversed = new ArrayList<>(expected);
    Collections.reverse(reversed);
    for (Block block : reversed) {
      entries.add(
          block.attemptId() % 2 * 999 + 1, block.attemptId(), block.partition(), 0, 200, true);
    }
    entries.add(1, 0, 0, 1, 200, true);
    entries.add(1, 0, 0, 0, 199, true);
    entries.add(-1, -1, -1, -1, 0, true);

    assertBlocks(fetch(SHUFFLE, entries), expected);
  }

  @Test
  void neverReturnsBlocksOfAnotherApplication() {
    open();
    appendAttempts(SHUFFLE, 0, 1);
    ShuffleKey other = new ShuffleKey(8, SHUFFLE.shuffleId());
    appendAttempts(other, 5, 1);

    assertThat(fetch(other, locate(SHUFFLE).entries())).isEmpty();
  }

  @Test
  void rejectsOversizedFetchesAndMalformedQueries() {
    open();
    BlockIndex entries = new BlockIndex();
    entries.add(1, 0, 0, 0, Integer.MAX_VALUE, false);

    assertThatThrownBy(() -> store.fetch(SHUFFLE, entries))
        .hasMessageContaining("exceeds the limit");
    assertThatThrownBy(() -> new LocateQuery(SHUFFLE, List.of(1), AttemptSet.ALL, 0, 0))
        .hasMessageContaining("odd length");
    assertThatThrownBy(() -> new LocateQuery(SHUFFLE, List.of(2, 1), AttemptSet.ALL, 0, 0))
        .hasMessageContaining("not ascending");
    assertThatThrownBy(() -> new LocateQuery(SHUFFLE, List.of(), AttemptSet.ALL, 0, -1))
        .hasMessageContaining("negative");
  }
}
