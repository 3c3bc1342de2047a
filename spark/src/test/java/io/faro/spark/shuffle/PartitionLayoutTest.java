package io.faro.spark.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionLayoutTest {
  @Test
  void isAPermutationOfAnyPartitionCount() {
    for (int count : new int[] {0, 1, 2, 3, 200, 511, 512, 513, 1025, 140_000}) {
      PartitionLayout layout = new PartitionLayout(count);
      assertThat(IntStream.range(0, count).map(layout::toStoredPartition).sorted().toArray())
          .isEqualTo(IntStream.range(0, count).toArray());
    }
  }

  @Test
  void convertsBack() {
    PartitionLayout layout = new PartitionLayout(700);
    assertThat(IntStream.of(layout.listStoredPartitions()).map(layout::toSparkPartition).toArray())
        .isEqualTo(IntStream.range(0, 700).toArray());
  }

  @Test
  void spreadsConsecutivePartitionsOverTheGroups() {
    int partitionCount = 8000;
    PartitionLayout layout = new PartitionLayout(partitionCount);
    for (int groupCount : new int[] {5, 20, 100}) {
      for (int start = 0; start < partitionCount - groupCount; start += 7) {
        assertThat(
                IntStream.range(start, start + groupCount)
                    .map(layout::toStoredPartition)
                    .map(stored -> stored * groupCount / partitionCount)
                    .distinct())
            .hasSizeGreaterThan(groupCount / 2);
      }
    }
  }
}
