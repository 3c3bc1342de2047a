package io.faro.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.ChangeBatch;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.transport.proto.StepState;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

/** The golden file was written by version 0.1.0. Every later version must read it. */
class StoredFormatTest {
  @Test
  void snapshotOfTheFirstVersionIsReadWithAllItsRecords() throws IOException {
    StateSnapshot snapshot;
    try (InputStream input = StoredFormatTest.class.getResourceAsStream("snapshot-0.1.0.bin")) {
      snapshot = StateSnapshot.parseFrom(input);
    }
    ClusterState state = ClusterState.fromSnapshot(snapshot);

    assertThat(state.getCluster().getCoordinatorAddressesList())
        .containsExactly("c1:1", "c2:1", "c3:1");
    assertThat(state.getCluster().getNextApplicationId()).isEqualTo(2);
    assertThat(state.findServer(2).getRegistration().getName()).isEqualTo("s2");
    assertThat(state.findServer(2).getMember().getDomain()).isEqualTo(1);
    assertThat(state.getApplications())
        .extracting(application -> application.getRegistration().getUser())
        .containsExactly("ada");
    assertThat(state.getDeletions(1).get(3).getBelowAttemptId()).isEqualTo(10);
    assertThat(state.findLockOfServer(1).getServers(0).getTargetVersion()).isEqualTo("2");
    assertThat(state.getUpgrade().getStatus().getSteps(0).getState())
        .isEqualTo(StepState.STEP_STATE_RESTARTING);
    assertThat(state.toSnapshot()).isEqualTo(snapshot);
  }

  @Test
  void batchWithAStaleBaseHasNoEffect() {
    ClusterState state = new ClusterState();
    ChangeBatch.Builder batch =
        ChangeBatch.newBuilder()
            .addChanges(Change.newBuilder().setPutLock(LockRecord.newBuilder().setLockId("lock")));
    assertThat(state.applyBatch(ChangeBatch.getDefaultInstance())).isTrue();
    assertThat(state.applyBatch(batch.build())).isFalse();
    assertThat(state.getLocks()).isEmpty();
    assertThat(state.applyBatch(batch.setBaseSequence(1).build())).isTrue();
    assertThat(state.getLocks()).hasSize(1);
  }
}
