package io.faro.server;

import static io.faro.server.TestCluster.APPLICATION_ID;
import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.waitUntil;

import io.faro.core.placement.Member;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.QuotaExcess;
import io.faro.transport.rpc.RpcException;
import org.junit.jupiter.api.Test;

class CutOffServerTest extends ClusterFixture {
  @Test
  void leavesTheQuotaToTheServersThatReachTheLeader() {
    cluster.startServers(2);
    TestClient client = cluster.connect(1);
    coordinator.setOrders(
        1,
        HeartbeatResponse.newBuilder()
            .addQuotaExcesses(QuotaExcess.newBuilder().setApplicationId(APPLICATION_ID)));
    waitUntil(() -> isOverQuota(client));

    coordinator.ignoreHeartbeats(1);
    coordinator.setStatus(1, Member.Status.DEAD);

    waitUntil(() -> !isOverQuota(client));
  }

  private static boolean isOverQuota(TestClient client) {
    try {
      client.push(REPLICATED_GROUP, 1);
      return false;
    } catch (RpcException e) {
      if (e.getCode() != ErrorCode.ERROR_CODE_QUOTA_EXCEEDED) {
        throw e;
      }
      return true;
    }
  }
}
