package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Limits;
import io.faro.core.block.BlockIndex;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DuplicateBlockTest extends StoreFixture {
  /** A search of all copies for each entry takes 55 billion steps, and exceeds the timeout. */
  @Test
  void endsAFetchOfAbsentBlocksAmongManyCopiesOfTheirId() {
    bufferBytes = 32 << 20;
    runBytes = 8 << 20;
    open();
    append(SHUFFLE, Collections.nCopies(170_000, new Block(1, 2, 3, 0, true)));
    long runId = locate(SHUFFLE).entries().getRunId(0);
    BlockIndex entries = new BlockIndex();
    for (int count = 0; count < Limits.MAX_FETCH_BLOCKS; count++) {
      entries.add(runId, 1, 2, 3, 1, true);
    }

    for (int count = 0; count < 10; count++) {
      assertThat(fetch(SHUFFLE, entries)).isEmpty();
    }
  }

  /** A search of every run for each entry takes 40 billion steps, and exceeds the timeout. */
  @Test
  void endsAFetchWithUnknownRunIdsAmongManyRuns() {
    bufferBytes = 64 << 20;
    runBytes = 2 << 10;
    runsPerSegment = 1000;
    open();
    for (int sequence = 0; sequence < 2000; sequence++) {
      int runSequence = 20 * sequence;
      append(
          SHUFFLE,
          IntStream.range(0, 60)
              .mapToObj(partition -> new Block(1, partition, runSequence, 1, false))
              .toList());
    }
    BlockIndex entries = new BlockIndex();
    for (int sequence = Limits.MAX_FETCH_BLOCKS - 1; sequence >= 0; sequence--) {
      entries.add(Long.MAX_VALUE, 1, 59, sequence, 1, false);
    }

    for (int count = 0; count < 10; count++) {
      assertThat(fetch(SHUFFLE, entries))
          .extracting(Block::sequence)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, Limits.MAX_FETCH_BLOCKS)
                  .filter(sequence -> sequence % 20 == 0)
                  .boxed()
                  .toList());
    }
  }
}
