package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockIndex;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Responses that share the buffer's pages. */
class SharedPagesTest extends StoreFixture {
  @Test
  void keepsAResponseIntactWhileTheBufferIsReused() {
    open();
    List<Block> expected = Block.listOfAttempt(0, 5, 10_000);
    append(SHUFFLE, expected);
    ByteBuf response = store.fetch(SHUFFLE, locate(SHUFFLE).entries()).join();
    store.deleteApplication(SHUFFLE.applicationId());
    assertThat(store.getStatistics().bufferUsedBytes()).isGreaterThan(50_000);

    ShuffleKey other = new ShuffleKey(8, 1);
    appendAttempts(other, 0, 200);

    assertBlocks(Block.decode(SHUFFLE, response), expected);
    store.deleteApplication(other.applicationId());
    waitUntil(() -> store.getStatistics().bufferUsedBytes() == 0);
  }

  @Test
  void copiesOnceUnreleasedResponsesRetainAnEighthOfTheBuffer() {
    runBytes = 512 << 10;
    open();
    List<Block> expected = Block.listOfAttempt(0, 40, 10_000);
    append(SHUFFLE, expected);
    BlockIndex entries = locate(SHUFFLE).entries();
    List<ByteBuf> responses =
        IntStream.range(0, entries.size())
            .mapToObj(
                index -> {
                  BlockIndex entry = new BlockIndex();
                  entry.add(entries, index);
                  return store.fetch(SHUFFLE, entry).join();
                })
            .toList();
    store.deleteApplication(SHUFFLE.applicationId());

    waitUntil(() -> store.getStatistics().bufferUsedBytes() <= bufferBytes / 8);
    assertBlocks(
        responses.stream().flatMap(blocks -> Block.decode(SHUFFLE, blocks).stream()).toList(),
        expected);
    waitUntil(() -> store.getStatistics().bufferUsedBytes() == 0);
  }
}
