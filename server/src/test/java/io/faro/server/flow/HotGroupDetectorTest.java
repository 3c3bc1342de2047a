package io.faro.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.placement.GroupPlacement;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotGroupDetectorTest {
  private static final int MIB = 1 << 20;

  private final HotGroupDetector detector = new HotGroupDetector(256 * MIB, 10_000L * MIB);
  private final long[] groupBytes = new long[4];

  @Test
  void skewedGroupGoesStraightToALevelThatFollowsItsRatio() {
    assertThat(push(1, 1, 1, 26)).containsExactly(0, 0, 0, 0);
    assertThat(push(1, 1, 1, 26)).containsExactly(0, 0, 0, 4);
  }

  @Test
  void overloadOfTheWholeFleetSplitsNothing() {
    for (int second = 0; second < 100; second++) {
      assertThat(push(10, 11, 12, 20)).containsOnly(0);
      detector.recordSample(0.95, 0.7);
    }
  }

  @Test
  void burstThatTheFleetFigureReportsLateSplitsNothing() {
    for (double fleetFraction : new double[] {0, 0, 0.9, 0.3, 0.3, 0.9}) {
      detector.recordSample(0.9, fleetFraction);
      assertThat(push(10, 10, 10, 10)).containsOnly(0);
    }
  }

  @Test
  void serverThatStaysFullerThanTheFleetShedsItsBusiestGroups() {
    for (int second = 0; second < 3; second++) {
      assertThat(push(5, 10, 6, 9)).containsOnly(0);
      detector.recordSample(0.9, 0.3);
    }

    assertThat(push(5, 10, 6, 9)).containsExactly(0, 1, 0, 1);
  }

  @Test
  void groupOverTheSizeLimitIsSplit() {
    Arrays.fill(groupBytes, 9_998L * MIB);

    assertThat(push(1, 1, 2, 1)).containsExactly(0, 0, 1, 0);
  }

  /** Adds some MiB to each group, and returns the groups' split levels. */
  private int[] push(int... mebibytes) {
    int[] levels = new int[mebibytes.length];
    for (int index = 0; index < levels.length; index++) {
      GroupPlacement placement =
          new GroupPlacement(0, index, index + 1, 0, 0, List.of(1), Durability.REPLICATED);
      groupBytes[index] += (long) mebibytes[index] * MIB;
      levels[index] = detector.recordSlice(1, placement, mebibytes[index] * MIB, groupBytes[index]);
    }
    return levels;
  }
}
