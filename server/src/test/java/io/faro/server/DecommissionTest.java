package io.faro.server;

import static io.faro.server.TestCluster.DISK_GROUP;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.placement.Member;
import org.junit.jupiter.api.Test;

class DecommissionTest extends ClusterFixture {
  @Test
  void copiesADiskGroupAgainAfterTheLossOfItsTarget() {
    cluster.startServers(3);
    TestClient client = cluster.connect(1);
    client.push(client.newPush(DISK_GROUP).setSync(true), client.newBlock(1));
    coordinator.setStatus(1, Member.Status.DECOMMISSIONING);
    waitUntil(() -> coordinator.isFullyReplicated(1));
    assertThat(cluster.connect(2).readAttempts()).containsExactly(1L);

    cluster.crash(2);
    coordinator.setStatus(2, Member.Status.DEAD);
    waitUntil(() -> coordinator.isFullyReplicated(1));

    assertThat(cluster.connect(3).readAttempts()).containsExactly(1L);
  }
}
