package io.faro.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyThrottleTest {
  @ParameterizedTest
  @CsvSource({"0, 100, 50", "0, 1000, 200", "0, 0, 2", "64, 100, 2"})
  void takesThePeersBandwidthOnlyWithoutAMeasurement(
      long flushedMib, long peerMib, long expectedMib) {
    assertThat(CopyThrottle.computeRate(200 << 20, 4 << 20, flushedMib << 20, peerMib << 20))
        .isEqualTo(expectedMib << 20);
  }
}
