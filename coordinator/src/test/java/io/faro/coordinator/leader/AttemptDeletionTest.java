package io.faro.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.FeatureLevel;
import io.faro.core.block.AttemptSet;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RenewLeaseRequest;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.proto.ShuffleUsage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AttemptDeletionTest {
  private FakeCluster cluster = new FakeCluster(3);

  @Test
  void serverThatWasDownGetsAllAttemptsAboveTheWatermarkFromALaterLeader() {
    long id = registerApplication("first");
    FakeServer server = cluster.servers.get(0);
    server.terminate();
    assertThat(deleteAttempts(id, 0, 1, 7)).isTrue();
    deleteShuffle(id, 0, 5);
    assertThat(deleteAttempts(id, 0, 2, 9)).isTrue();
    cluster.failOver();
    server.start();

    server.inventory =
        Inventory.newBuilder()
            .setSequence(1)
            .addApplications(
                ApplicationUsage.newBuilder()
                    .setApplicationId(id)
                    .addShuffles(ShuffleUsage.newBuilder().setDeletedBelowAttemptId(5)))
            .build();
    cluster.runSeconds(3);

    assertThat(server.lastInventoryResponse.getDeletionsList())
        .containsExactly(newDeletion(0, 7, 9).setApplicationId(id).setBelowAttemptId(5).build());
  }

  @Test
  void recordsNothingBeforeTheUpgradeIsFinalized() {
    cluster = new FakeCluster(3, 1, FeatureLevel.V0_2_1);

    assertThat(deleteAttempts(registerApplication("first"), 0, 1)).isFalse();

    assertThat(ClusterState.fromSnapshot(cluster.log.getCommittedState()).getDeletionCount())
        .isZero();
  }

  @Test
  void applicationOverItsLimitWaitsForItsShuffleDeletionAndDelaysNoOther() {
    long id = registerApplication("first");
    long[] attemptIds = LongStream.range(0, 150_000).map(index -> 2 * index).toArray();
    assertThat(deleteAttempts(id, 0, attemptIds)).isTrue();
    cluster.failOver();

    assertThat(deleteAttempts(id, 1, attemptIds)).isFalse();
    assertThat(deleteAttempts(registerApplication("second"), 1, attemptIds)).isTrue();
    deleteShuffle(id, 0, 300_000);
    assertThat(deleteAttempts(id, 1, attemptIds)).isTrue();
  }

  @Test
  void attemptsOfAStoredShuffleDoNotBlockAFullTable() {
    long id = registerApplication("first");
    assertThat(deleteAttempts(id, 0, 1)).isTrue();
    cluster.servers.get(0).inventory =
        Inventory.newBuilder()
            .addApplications(
                ApplicationUsage.newBuilder()
                    .setApplicationId(id)
                    .addShuffles(ShuffleUsage.getDefaultInstance()))
            .build();
    for (int batch = 0; batch < 20; batch++) {
      RenewLeaseRequest.Builder request = RenewLeaseRequest.newBuilder();
      for (int index = 1; index <= 10_000; index++) {
        request.addDeletions(newDeletion(batch * 10_000 + index).setBelowAttemptId(1));
      }
      cluster.runSeconds(3);
      renewLease(id, request);
    }

    assertThat(ClusterState.fromSnapshot(cluster.log.getCommittedState()).getDeletions(id).keySet())
        .hasSize(200_000)
        .doesNotContain(0);
  }

  private long registerApplication(String name) {
    return cluster.registerApplication(RegisterApplicationRequest.newBuilder().setRequestId(name));
  }

  private boolean deleteAttempts(long id, int shuffleId, long... attemptIds) {
    return renewLease(
        id, RenewLeaseRequest.newBuilder().addAttemptDeletions(newDeletion(shuffleId, attemptIds)));
  }

  private void deleteShuffle(long id, int shuffleId, long belowAttemptId) {
    ShuffleDeletion deletion = newDeletion(shuffleId).setBelowAttemptId(belowAttemptId).build();
    renewLease(id, RenewLeaseRequest.newBuilder().addAllDeletions(List.of(deletion)));
  }

  private boolean renewLease(long id, RenewLeaseRequest.Builder request) {
    return cluster
        .call(leader -> leader.renewLease(request.setApplicationId(id).build()))
        .getAttemptDeletionsRecorded();
  }

  private static ShuffleDeletion.Builder newDeletion(int shuffleId, long... attemptIds) {
    return ShuffleDeletion.newBuilder()
        .setShuffleId(shuffleId)
        .setAttempts(ByteString.copyFrom(AttemptSet.of(attemptIds).encode()));
  }
}
