package io.faro.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Server 1 stops at 10 s and returns at 20 s. The observation ends at 60 s. */
class StopEffectTest {
  private static final long SECOND = 1_000_000_000L;

  @Test
  void timesARedirectFromTheStopOrALaterPush() {
    assertThat(measureStop(createBlock(1, 0, 1, 2, 16)).redirectSeconds()).isEqualTo(6);
    assertThat(measureStop(createBlock(1, 0, 1, 12, 16)).redirectSeconds()).isEqualTo(4);
  }

  @Test
  void countsNoRedirectForBlocksThatTheOutageDidNotAffect() {
    StopEffect effect =
        measureStop(
            createBlock(1, 0, 1, 2, 9), createBlock(1, 0, 2, 2, 17), createBlock(1, 0, 1, 21, 30));

    assertThat(effect.redirectSeconds()).isZero();
    assertThat(effect.backlogSeconds()).isEqualTo(7);
    assertThat(effect.remainingSeconds()).isEqualTo(20);
  }

  @Test
  void countsABlockThatWasNeverSavedUntilTheEnd() {
    PushedBlock block =
        new PushedBlock(new ShuffleKey(1, 0), 0, 1, Map.of(1, SECOND), OptionalLong.empty());

    assertThat(measureStop(block).redirectSeconds()).isEqualTo(50);
  }

  @Test
  void findsTheStallOfAWriterThatWithholdsItsBlocks() {
    StopEffect effect =
        measureStop(
            createBlock(1, 0, 2, 11, 11),
            createBlock(2, 0, 2, 14, 14),
            createBlock(1, 1, 2, 18, 18),
            createBlock(1, 0, 2, 20, 20));

    assertThat(effect.applicationStallSeconds()).isEqualTo(7);
    assertThat(effect.attemptStallSeconds()).isEqualTo(9);
  }

  private static StopEffect measureStop(PushedBlock... blocks) {
    return StopEffect.measureStop(
        List.of(blocks), Set.of(1), 10 * SECOND, 20 * SECOND, 60 * SECOND);
  }

  private static PushedBlock createBlock(
      long applicationId, long attemptId, int serverId, long sendSeconds, long saveSeconds) {
    return new PushedBlock(
        new ShuffleKey(applicationId, 0),
        attemptId,
        1,
        Map.of(serverId, sendSeconds * SECOND),
        OptionalLong.of(saveSeconds * SECOND));
  }
}
