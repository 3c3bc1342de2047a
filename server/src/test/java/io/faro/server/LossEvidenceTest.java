package io.faro.server;

import static io.faro.server.TestCluster.APPLICATION_ID;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.faro.core.block.AttemptSet;
import io.faro.transport.Methods;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.proto.ClusterMapResponse;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.ShuffleDeletion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a server tells a reader that must decide whether absent blocks are lost. */
class LossEvidenceTest extends ClusterFixture {
  @Test
  void namesTheDeletedAttempts() {
    cluster.startServers(1);
    pushCopies(1, 1);
    coordinator.setOrders(
        1,
        HeartbeatResponse.newBuilder()
            .addDeletions(
                ShuffleDeletion.newBuilder()
                    .setApplicationId(APPLICATION_ID)
                    .setBelowAttemptId(3)));
    waitUntil(() -> cluster.getStatus(1).storage().storedBytes() == 0);
    LocateRequest request =
        LocateRequest.newBuilder()
            .setApplicationId(APPLICATION_ID)
            .addAllPartitionRanges(List.of(0, 1))
            .setAttempts(ByteString.copyFrom(AttemptSet.ALL.encode()))
            .setMaxRangeBytes(1000)
            .build();

    assertThat(cluster.connect(1).call(Methods.LOCATE, request).getDeletedBelowAttemptId())
        .isEqualTo(3);
  }

  @Test
  void reportsTheAgeOfItsMap() {
    cluster.startServers(1);
    TestClient client = cluster.connect(1);
    waitUntil(() -> getMapAgeMillis(client) > 0);

    coordinator.close();

    waitUntil(() -> getMapAgeMillis(client) > 2000);
  }

  private static long getMapAgeMillis(TestClient client) {
    ClusterMapResponse response =
        client.call(Methods.GET_CLUSTER_MAP, ClusterMapRequest.getDefaultInstance());
    return response.getConfirmationAgeMillis();
  }
}
