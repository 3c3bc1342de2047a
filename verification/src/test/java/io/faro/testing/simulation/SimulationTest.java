package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.testing.history.Event;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A quick subset of {@code faro-bench simulation}. */
class SimulationTest extends SimulationTestBase {
  private static final int SEED_COUNT = 120;
  private static final int CRASH_STEP_STRIDE = 5;

  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              Simulation.Result result = Simulation.runFaults(seed, 0, List.of(), List.of());
              assertThat(result.problems()).as("seed %d", seed).isEmpty();
              assertThat(result.history()).hasAtLeastOneElementOfType(Event.Read.class);
            });
  }

  @Test
  void survivesAPowerLossBetweenDiskOperations() {
    long stepCount = Simulation.runCrashAtStep(1, -1).stepCount();
    assertThat(stepCount).isGreaterThan(50);
    LongStream.range(0, stepCount)
        .filter(step -> step % CRASH_STEP_STRIDE == 0)
        .parallel()
        .forEach(
            step ->
                assertThat(Simulation.runCrashAtStep(1, step).problems())
                    .as("step %d", step)
                    .isEmpty());
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 1; seed <= 8; seed++) {
      assertThat(Simulation.runFaults(seed, 0, List.of(), List.of()))
          .isEqualTo(Simulation.runFaults(seed, 0, List.of(), List.of()));
    }
  }
}
