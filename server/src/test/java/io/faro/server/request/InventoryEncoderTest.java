package io.faro.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.faro.core.ShuffleKey;
import io.faro.storage.StoredShuffle;
import io.faro.transport.WaitSum;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Inventory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InventoryEncoderTest {
  private final InventoryEncoder encoder = new InventoryEncoder();
  private final List<StoredShuffle> shuffles =
      List.of(
          newShuffle(1, 0, 10),
          newShuffle(1, 1, 20),
          newShuffle(2, 0, 5),
          newShuffle(3, 0, 7),
          newShuffle(4, 0, 9));

  @Test
  void deltaHasTheTotalsOfChangedActiveAndRemovedApplications() {
    Inventory base = encoder.encode(shuffles, Map.of()).build();
    encoder.recordAnswer(true);

    Inventory delta =
        encoder
            .encode(
                List.of(
                    shuffles.get(0),
                    newShuffle(1, 1, 25),
                    shuffles.get(2),
                    shuffles.get(3),
                    newShuffle(5, 0, 3)),
                Map.of(2L, new WaitSum()))
            .build();

    assertThat(delta.getBaseSequence()).isEqualTo(base.getSequence()).isPositive();
    assertThat(delta.getApplicationsList())
        .extracting(
            ApplicationUsage::getApplicationId,
            ApplicationUsage::getStoredBytes,
            ApplicationUsage::getShufflesCount)
        .containsExactly(tuple(5L, 3L, 1));
    assertThat(delta.getChangedIdsList()).containsExactly(1L, 2L, 4L);
    assertThat(delta.getChangedStoredBytesList()).containsExactly(35L, 5L, 0L);
    assertThat(delta.getChangedActiveList()).containsExactly(false, true, false);
  }

  @Test
  void inventoryAfterAnUnansweredOrRefusedOneIsWhole() {
    Inventory first = encoder.encode(shuffles, Map.of()).build();
    encoder.recordAnswer(true);
    encoder.encode(shuffles, Map.of());
    Inventory afterLoss = encoder.encode(shuffles, Map.of()).build();
    encoder.recordAnswer(false);
    Inventory afterRefusal = encoder.encode(shuffles, Map.of()).build();

    assertThat(List.of(afterLoss, afterRefusal))
        .allMatch(inventory -> inventory.getBaseSequence() == 0)
        .allMatch(inventory -> inventory.getApplicationsList().equals(first.getApplicationsList()));
  }

  private static StoredShuffle newShuffle(long applicationId, int shuffleId, long storedBytes) {
    return new StoredShuffle(new ShuffleKey(applicationId, shuffleId), storedBytes, 0);
  }
}
