package io.faro.server;

import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ClusterMapRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty {@link TestCluster}. */
abstract class ClusterFixture {
  @TempDir Path directory;
  TestCluster cluster;
  FakeCoordinator coordinator;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
    coordinator = cluster.coordinator;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  ClusterMap getClusterMap() {
    return ProtoConversions.decodeClusterMap(
        cluster
            .connect(1)
            .call(Methods.GET_CLUSTER_MAP, ClusterMapRequest.getDefaultInstance())
            .getMemberList());
  }

  void pushCopies(long attemptId, int... serverIds) {
    for (int serverId : serverIds) {
      cluster.connect(serverId).push(TestCluster.REPLICATED_GROUP, attemptId);
    }
  }

  void markDead(int serverId) {
    cluster.crash(serverId);
    coordinator.setStatus(serverId, Member.Status.DEAD);
  }
}
