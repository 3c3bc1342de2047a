package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreloadTest extends StoreFixture {
  @Test
  void servesRecoveredBlocksFromMemory() {
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 20);
    restart();

    store.preloadCache();

    waitUntil(() -> readsFromMemory(SHUFFLE, expected));
    assertThat(store.getStatistics().dirtyBytes()).isZero();
    assertThat(lossReports).isEmpty();
  }

  @Test
  void loadsTheNewestRunsIntoHalfOfTheBuffer() {
    open();
    ShuffleKey newest = new ShuffleKey(8, 0);
    List<Block> oldBlocks = appendAttempts(SHUFFLE, 0, 150);
    List<Block> newBlocks = appendAttempts(newest, 0, 10);
    restart();

    store.preloadCache();

    waitUntil(() -> readsFromMemory(newest, newBlocks));
    assertThat(readsFromMemory(SHUFFLE, oldBlocks)).isFalse();
    assertThat(store.getStatistics().bufferUsedBytes()).isLessThanOrEqualTo(bufferBytes / 2);
  }

  @Test
  void aDeletionDuringThePreloadFreesThePagesAndFiles() {
    open();
    appendAttempts(SHUFFLE, 0, 40);
    restart();
    store.preloadCache();
    waitUntil(() -> store.getStatistics().bufferUsedBytes() > 0);

    store.deleteApplication(SHUFFLE.applicationId());

    waitUntil(() -> getSegmentBytes() == 0 && store.getStatistics().bufferUsedBytes() == 0);
  }

  private boolean readsFromMemory(ShuffleKey shuffle, List<Block> expected) {
    long startBytes = store.getStatistics().memoryReadBytes();
    assertBlocks(readAll(shuffle), expected);
    return store.getStatistics().memoryReadBytes() - startBytes
        == Block.encode(shuffle, expected).limit();
  }
}
