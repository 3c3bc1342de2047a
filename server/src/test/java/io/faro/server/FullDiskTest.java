package io.faro.server;

import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.server.metrics.ServerMetrics;
import io.faro.server.metrics.ServerStatus;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.WriteRefusal;
import org.junit.jupiter.api.Test;

class FullDiskTest extends ClusterFixture {
  @Test
  void namesFullDisksInTheRefusalTheHeartbeatAndTheMetrics() {
    cluster.startServers(1);
    TestClient client = cluster.connect(1);
    client.push(REPLICATED_GROUP, 1);

    // One MiB above the disk's reserve, which is too little for flow control to admit a push.
    cluster.getFiles(1).setFreeBytes(ControlledFiles.CAPACITY_BYTES / 20 + (1 << 20));
    waitUntil(() -> client.notices().contains(ServerPhase.SERVER_PHASE_DRAINING));

    assertThatThrownBy(() -> client.push(REPLICATED_GROUP, 2)).hasMessageContaining("disks full");
    ServerStatus status = cluster.getStatus(1);
    assertThat(status.toLoad().getWriteRefusal()).isEqualTo(WriteRefusal.WRITE_REFUSAL_DISKS_FULL);
    assertThat(status.toLoad().getDisksList())
        .extracting(DiskReport::getState)
        .containsOnly("full");
    assertThat(new ServerMetrics(status).render(status))
        .contains("faro_server_write_refusal{reason=\"disks_full\"} 1")
        .containsPattern("faro_server_disk_full\\{.*} 1");

    cluster.getFiles(1).setFreeBytes(ControlledFiles.CAPACITY_BYTES);
    waitUntil(() -> client.notices().contains(ServerPhase.SERVER_PHASE_SERVING));
    client.push(REPLICATED_GROUP, 2);
    assertThat(client.readAttempts()).containsExactly(1L, 2L);
  }
}
