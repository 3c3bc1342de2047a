package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.storage.disk.WriteKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlushTest extends StoreFixture {
  @Test
  void onlyPlannedStopOnFastDiskWritesMoreThanTwoBatches() {
    assertThat(WriteKind.BACKGROUND.getConcurrency(5 << 20, true)).isEqualTo(2);
    assertThat(WriteKind.BACKGROUND.getConcurrency(250_000_000, true)).isEqualTo(2);
    assertThat(WriteKind.BACKGROUND.getConcurrency(2_000_000_000, true)).isEqualTo(4);
    assertThat(WriteKind.BACKGROUND.getConcurrency(2_000_000_000, false)).isEqualTo(2);
    assertThat(WriteKind.SYNC.getConcurrency(2_000_000_000, true)).isEqualTo(1);
  }

  @Test
  void flushesFullRunsAndLeavesTheLastRunToThePlannedStop() {
    runBytes = Block.encode(SHUFFLE, Block.listOfAttempt(0, 50, 200)).limit() * 3;
    open();
    List<Block> expected = appendAttempts(SHUFFLE, 0, 8);

    waitUntil(() -> store.getStatistics().dirtyBytes() < runBytes);
    assertThat(store.getStatistics().dirtyBytes()).isBetween(runBytes * 2L / 3, runBytes * 3L / 4);
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
  }

  /** The bandwidth estimate grows during the test, and with it the write size, up to 2 MiB. */
  @Test
  void runsLargerThanOneWriteSurviveRestart() {
    bufferBytes = 32 << 20;
    runBytes = 5 << 20;
    open();
    List<Block> expected = new ArrayList<>();
    for (int attemptId = 0; attemptId < 60; attemptId++) {
      List<Block> blocks = Block.listOfAttempt(attemptId, 10, 100_003);
      append(SHUFFLE, blocks);
      expected.addAll(blocks);
    }
    restart();
    assertBlocks(readAll(SHUFFLE), expected);
  }
}
