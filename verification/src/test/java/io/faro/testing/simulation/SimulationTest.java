package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.testing.history.Event;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A quick subset of {@code faro-bench simulation}. */
class SimulationTest extends SimulationTestBase {
  private static final int SEED_COUNT = 120;
  private static final int CRASH_STEP_STRIDE = 5;
  private static final int OVERLAP_STEP_COUNT = 20;
  private static final int HANDOFF_STEP_COUNT = 40;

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

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void survivesAFaultAtEachStepOfTheBufferHandoff(HandoffFault fault) {
    Simulation.Result undisturbed = Simulation.runHandoffFault(1, HandoffFault.NONE, 0);
    assertThat(undisturbed.problems()).isEmpty();

    // The earlier steps are flushes. The handoff follows the stop's checkpoint.
    LongStream.range(
            Math.max(0, undisturbed.stepCount() - HANDOFF_STEP_COUNT), undisturbed.stepCount() + 1)
        .parallel()
        .forEach(
            step ->
                assertThat(Simulation.runHandoffFault(1, fault, step).problems())
                    .as("step %d", step)
                    .isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void survivesAFaultAtEachStepOfTheProcessOverlap(OverlapFault fault) {
    Simulation.Result undisturbed = Simulation.runOverlapFault(1, OverlapFault.NONE, 0);
    assertThat(undisturbed.problems()).isEmpty();

    // Most of the earlier steps are flushes.
    long stepCount = undisturbed.stepCount();
    LongStream.rangeClosed(0, stepCount)
        .filter(step -> step > stepCount - OVERLAP_STEP_COUNT || step % (stepCount / 4) == 0)
        .parallel()
        .forEach(
            step ->
                assertThat(Simulation.runOverlapFault(1, fault, step).problems())
                    .as("step %d", step)
                    .isEmpty());
  }

  @Test
  void upgradesAFleetThroughARepairAndASlowFailover() {
    assertThat(Simulation.runFleetUpgrade(1, 60, List.of()).problems()).isEmpty();
  }

  @Test
  void replaysASeedExactly() {
    for (long seed = 1; seed <= 8; seed++) {
      assertThat(Simulation.runFaults(seed, 0, List.of(), List.of()))
          .isEqualTo(Simulation.runFaults(seed, 0, List.of(), List.of()));
    }
  }
}
