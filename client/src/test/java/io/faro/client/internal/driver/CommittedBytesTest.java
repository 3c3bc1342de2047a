package io.faro.client.internal.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import org.junit.jupiter.api.Test;

class CommittedBytesTest {
  private final CommittedBytes committed = new CommittedBytes();

  @Test
  void eachAttemptCountsOnceWithItsCopies() {
    committed.recordCommit(0, Durability.REPLICATED, 1, 100);
    committed.recordCommit(0, Durability.REPLICATED, 1, 100);
    committed.recordCommit(1, Durability.DISK, 1, 30);

    assertThat(committed.getTotalBytes()).isEqualTo(230);
  }

  @Test
  void deletionCoversOnlyLowerAttemptsAlsoIfTheyAreRecordedLater() {
    committed.recordCommit(0, Durability.DISK, 1, 1);
    committed.recordCommit(0, Durability.DISK, 5, 10);
    committed.recordDeletion(0, 5);
    committed.recordDeletion(0, 2);
    committed.recordCommit(0, Durability.DISK, 4, 100);
    committed.recordCommit(0, Durability.DISK, 6, 1_000);

    assertThat(committed.getTotalBytes()).isEqualTo(1_010);
  }
}
