package io.faro.core.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.faro.core.Limits;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockRangesTest {
  private static final int ATTEMPT_COUNT = 1000;
  private static final int BLOCKS_PER_ATTEMPT = 17;
  private static final int PAYLOAD_BYTES = 76;
  private static final int BLOCK_BYTES = BlockFormat.HEADER_BYTES + PAYLOAD_BYTES;

  @Test
  void hasAFixedEncoding() {
    BlockRanges ranges = new BlockRanges();
    ranges.add(1, 2, 3, 4, true, 5);
    byte[] bytes = new byte[BlockRanges.RANGE_BYTES];
    ranges.encode().get(bytes);

    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo("0000000000000001" + "00000002" + "00000003" + "80000004" + "00000005");
  }

  @Test
  void summarizesTheBlocksOfAnAttemptAcrossRunsUpToTheByteLimit() {
    RangeSummarizer summarizer = new RangeSummarizer(10 * BLOCK_BYTES);
    summarizer.addEntries(newInterleavedEntries());

    BlockRanges ranges = BlockRanges.decode(summarizer.getRanges().encode());
    assertThat(ranges.size()).isEqualTo(2 * ATTEMPT_COUNT);
    for (int index = 0; index < ranges.size(); index++) {
      boolean second = index >= ATTEMPT_COUNT;
      assertThat(ranges.getAttemptId(index)).isEqualTo(index % ATTEMPT_COUNT);
      assertThat(ranges.getFirstSequence(index)).isEqualTo(second ? 10 : 0);
      assertThat(ranges.getByteCount(index)).isEqualTo((second ? 7 : 10) * BLOCK_BYTES);
      assertThat(ranges.isLast(index)).isEqualTo(second);
    }
  }

  @Test
  void selectsEachRequestedBlockOnceWithinTheByteLimit() {
    BlockRanges ranges = new BlockRanges();
    ranges.add(5, 3, 2, 3, false, 0);
    ranges.add(5, 3, 9, 1, false, 0);
    ranges.add(900, 3, 15, 2, false, 0);
    RangeFilter filter = new RangeFilter(ranges, Limits.MAX_FETCH_BYTES);
    RangeFilter limitedFilter = new RangeFilter(ranges, 6 * BLOCK_BYTES - 1);

    filter.addEntries(newInterleavedEntries());
    limitedFilter.addEntries(newInterleavedEntries());
    limitedFilter.addEntries(newInterleavedEntries());

    BlockIndex entries = filter.getEntries();
    assertThat(IntStream.range(0, entries.size()).map(entries::getSequence))
        .containsExactly(2, 3, 4, 9, 15, 16);
    assertThat(filter.isComplete()).isTrue();
    assertThat(limitedFilter.getEntries().size()).isEqualTo(5);
  }

  @Test
  void refusesOverlappingAndOversizedRanges() {
    BlockRanges overlapping = new BlockRanges();
    overlapping.add(5, 3, 2, 3, false, 0);
    overlapping.add(5, 3, 4, 1, false, 0);
    BlockRanges oversized = new BlockRanges();
    oversized.add(5, 3, 0, Limits.MAX_FETCH_BLOCKS + 1, false, 0);

    assertThatIllegalArgumentException().isThrownBy(() -> new RangeFilter(overlapping, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> BlockRanges.decode(oversized.encode()));
  }

  /** Run {@code n} has sequence {@code n} of every attempt. */
  private static BlockIndex newInterleavedEntries() {
    BlockIndex entries = new BlockIndex();
    for (int sequence = 0; sequence < BLOCKS_PER_ATTEMPT; sequence++) {
      for (int attemptId = 0; attemptId < ATTEMPT_COUNT; attemptId++) {
        boolean last = sequence == BLOCKS_PER_ATTEMPT - 1;
        entries.add(sequence, attemptId, 3, sequence, PAYLOAD_BYTES, last);
      }
    }
    return entries;
  }
}
