package io.faro.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.ReadRequest;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RangeTableTest {
  private static final int BLOCK_COUNT = 12;
  private static final int BLOCK_BYTES = 10;
  private static final int MISSING = -1;

  private final RangeTable table =
      new RangeTable(ReadRequest.newBuilder().addStream(7, 0, 0).build(), 5 * BLOCK_BYTES);

  @Test
  void agreesWithOneSourcePerBlock() {
    SplittableRandom random = new SplittableRandom(1);
    int[] sources = new int[BLOCK_COUNT];
    Arrays.fill(sources, MISSING);
    int completeCount = 0;
    for (int step = 0; step < 20_000; step++) {
      int start = random.nextInt(BLOCK_COUNT);
      int end = random.nextInt(start, BLOCK_COUNT) + 1;
      int serverId = random.nextInt(1, 4);
      switch (random.nextInt(8)) {
        case 0 -> {
          table.remove(0, start, end);
          Arrays.fill(sources, start, end, MISSING);
        }
        case 1 -> {
          table.removeServer(serverId);
          Arrays.setAll(sources, index -> sources[index] == serverId ? MISSING : sources[index]);
        }
        case 2 -> takeAndCompare(start, end, sources);
        default -> {
          table.add(0, start, end, end == BLOCK_COUNT, (end - start) * BLOCK_BYTES, serverId);
          for (int sequence = start; sequence < end; sequence++) {
            sources[sequence] = sources[sequence] == MISSING ? serverId : sources[sequence];
          }
        }
      }
      assertThat(table.findRange(0, start) == RangeTable.NO_RANGE)
          .isEqualTo(sources[start] == MISSING);
      assertThat(table.isComplete()).isEqualTo(Arrays.stream(sources).noneMatch(s -> s == MISSING));
      completeCount += table.isComplete() ? 1 : 0;
    }
    assertThat(completeCount).isBetween(1000, 19_000);
  }

  @Test
  void isIncompleteWhileABlockAfterTheFlaggedOneIsKnown() {
    table.add(0, 0, 3, false, BLOCK_BYTES, 1);
    table.add(0, 0, 3, true, BLOCK_BYTES, 2);

    assertThat(table.isComplete()).isFalse();
  }

  private void takeAndCompare(int start, int end, int[] sources) {
    table.take(
        0,
        start,
        end,
        (takenStart, takenEnd, byteCount, serverId) -> {
          assertThat(takenStart).isGreaterThanOrEqualTo(start);
          assertThat(takenEnd).isLessThanOrEqualTo(end);
          assertThat(Arrays.copyOfRange(sources, takenStart, takenEnd)).containsOnly(serverId);
          assertThat(byteCount).isGreaterThanOrEqualTo((takenEnd - takenStart) * BLOCK_BYTES);
          Arrays.fill(sources, takenStart, takenEnd, RangeTable.TAKEN);
        });
    assertThat(Arrays.stream(sources, start, end).max().orElseThrow()).isNotPositive();
  }
}
