package io.faro.client.internal.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgePolicyTest {
  private static final int REQUEST_BYTES = 1 << 20;

  private final HedgePolicy policy =
      new HedgePolicy(new RecoveryBudget(), RecoveryBudget.Purpose.READ_HEDGE);

  @Test
  void waitsForHalfASecondOrThreeMedianLatencies() {
    assertThat(policy.isOverdue(MILLISECONDS.toNanos(499))).isFalse();
    assertThat(policy.isOverdue(MILLISECONDS.toNanos(500))).isTrue();

    for (int index = 0; index < 100; index++) {
      policy.recordResponse(REQUEST_BYTES, SECONDS.toNanos(index % 3 == 0 ? 60 : 1));
    }

    assertThat(policy.isOverdue(MILLISECONDS.toNanos(2999))).isFalse();
    assertThat(policy.isOverdue(SECONDS.toNanos(3))).isTrue();
  }

  @Test
  void limitsLosingHedgesToAboutThreePercent() {
    int hedgeCount = 0;
    for (int index = 0; index < 10_000; index++) {
      hedgeCount += policy.tryStartHedge(REQUEST_BYTES, SECONDS.toNanos(1)) ? 1 : 0;
      policy.recordResponse(REQUEST_BYTES, 0);
    }

    assertThat(hedgeCount).isBetween(300, 350);
  }

  @Test
  void doesNotLimitWinningHedges() {
    for (int index = 0; index < 1000; index++) {
      assertThat(policy.tryStartHedge(REQUEST_BYTES, SECONDS.toNanos(1))).isTrue();
      policy.recordWin(REQUEST_BYTES);
    }
  }
}
