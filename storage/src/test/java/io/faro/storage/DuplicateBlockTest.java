package io.faro.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Limits;
import io.faro.core.block.BlockIndex;
import java.util.Collections;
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
}
