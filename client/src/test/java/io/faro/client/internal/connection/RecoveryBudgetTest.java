package io.faro.client.internal.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.internal.connection.RecoveryBudget.Purpose;
import org.junit.jupiter.api.Test;

class RecoveryBudgetTest {
  private final RecoveryBudget budget = new RecoveryBudget();

  @Test
  void hedgesLeaveAReserveToTheMoreUrgentPurposes() {
    assertThat(countAcquisitions(Purpose.READ_HEDGE, 1 << 20)).isEqualTo(16);
    assertThat(countAcquisitions(Purpose.WRITE_HEDGE, 256 << 10)).isBetween(12, 16);
    assertThat(countAcquisitions(Purpose.PROBE, 0)).isGreaterThan(400);
  }

  @Test
  void onlySuccessesPayForFurtherProbes() {
    assertThat(countAcquisitions(Purpose.PROBE, 0)).isGreaterThan(5000);

    for (int count = 0; count < 80; count++) {
      budget.recordSuccess(0);
    }

    assertThat(countAcquisitions(Purpose.PROBE, 0)).isEqualTo(10);
  }

  private int countAcquisitions(Purpose purpose, long payloadBytes) {
    int count = 0;
    while (budget.tryAcquire(purpose, payloadBytes)) {
      count++;
    }
    return count;
  }
}
