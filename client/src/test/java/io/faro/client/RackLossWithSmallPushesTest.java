package io.faro.client;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With pushes of 2 KiB, the smallest send limit carries one attempt in four round trips. */
class RackLossWithSmallPushesTest extends RackLossTestBase {
  @BeforeEach
  void startSlowRacks() {
    startRacks(800, List.of(1, 2, 3));
  }

  @Test
  void savesALoadBelowTheSmallestSendLimitInTime() {
    assertSteadyLoadIsSavedInTime(Duration.ofSeconds(4));
  }

  @Test
  void savesALoadAboveTheSmallestSendLimitInTime() {
    assertSteadyLoadIsSavedInTime(Duration.ofMillis(300));
  }
}
