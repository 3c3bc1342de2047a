package io.faro.server;

import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.placement.GroupPlacement;
import io.faro.transport.auth.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server starts with far more metadata than its heap budget, as 0.2.0 could leave it. */
class FullHeapRepairTest extends ClusterFixture {
  private static final long METADATA_BYTES = 8000;

  private static final long LARGE_APPLICATION_ID = 6;

  @Test
  void repairsTheLargestApplicationWithoutADeletion() {
    cluster.startServers(3);
    pushCopies(1, 1, 2);
    pushGroups(1, LARGE_APPLICATION_ID, 30);
    pushGroups(2, LARGE_APPLICATION_ID, 30);
    cluster.stop(1);
    cluster.setMetadataBytes(METADATA_BYTES);
    cluster.start(1);
    TestClient smallReader = cluster.connect(3);
    TestClient largeReader = cluster.connect(3, Principal.ofApplication(LARGE_APPLICATION_ID));

    markDead(2);

    waitUntil(() -> smallReader.readAttempts().contains(1L));
    waitUntil(() -> coordinator.isFullyReplicated(1));
    assertThat(largeReader.readAttempts()).hasSize(30);
  }

  private void pushGroups(int serverId, long applicationId, int groupCount) {
    TestClient client = cluster.connect(serverId, Principal.ofApplication(applicationId));
    List<Integer> serverIds = REPLICATED_GROUP.pinnedServerIds();
    for (int index = 0; index < groupCount; index++) {
      client.push(
          new GroupPlacement(0, 0, index + 1, 0, 0, serverIds, Durability.REPLICATED), index);
    }
  }
}
