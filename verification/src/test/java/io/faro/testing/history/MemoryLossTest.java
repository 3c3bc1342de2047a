package io.faro.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.testing.history.Event.Acknowledgement;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Servers 1 to 3 have lost power. */
class MemoryLossTest {
  private static final String LOSS_ERROR =
      "io.faro.client.DataLossException: shuffle 4 of application 7, partition 0, 1 and 3 more:"
          + " blocks of attempt 5 are lost: no server has a valid copy";

  @Test
  void explainsTheLossOfABlockThatOnlyCrashedServersHadInMemory() {
    assertThat(explainsFailure(LOSS_ERROR, List.of(1, 3), false)).isTrue();
  }

  @Test
  void explainsNoLossOfABlockOnASurvivorOrOnDiskOrWithOneCopy() {
    assertThat(explainsFailure(LOSS_ERROR, List.of(1, 4), false)).isFalse();
    assertThat(explainsFailure(LOSS_ERROR, List.of(1, 3), true)).isFalse();
    assertThat(explainsFailure(LOSS_ERROR, List.of(1), false)).isFalse();
  }

  @Test
  void explainsNoOtherAttemptOrError() {
    for (String failure :
        List.of(
            LOSS_ERROR.replace("attempt 5", "attempt 5, 6"),
            LOSS_ERROR.replace("DataLoss", "DataUnavailable"),
            LOSS_ERROR.replace(", partition 0, 1 and 3 more", ""))) {
      assertThat(explainsFailure(failure, List.of(1, 3), false)).as(failure).isFalse();
    }
  }

  private static boolean explainsFailure(String failure, List<Integer> holderIds, boolean synced) {
    return MemoryLoss.explainsFailure(
        failure,
        Set.of(1, 2, 3),
        (shuffle, attemptId) ->
            shuffle.equals(new ShuffleKey(7, 4)) && attemptId == 5
                ? List.of(new Acknowledgement(holderIds, synced, 1, 100))
                : List.of());
  }
}
