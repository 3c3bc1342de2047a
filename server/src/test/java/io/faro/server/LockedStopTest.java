package io.faro.server;

import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.proto.DrainOrder;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.ServerPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stop token of a server under a maintenance lock. */
class LockedStopTest extends ClusterFixture {
  @TempDir private Path otherDirectory;

  @Test
  void diskCopyFromALockIsNotCurrent() throws IOException {
    cluster.startServers(1);
    long incarnation = cluster.getServer(1).getIncarnation();

    assertThat(restoreDiskCopyFromLock()).isNotEqualTo(incarnation);
  }

  @Test
  void exitUnderALockIsAPlannedStop() {
    cluster.startServers(1);
    long incarnation = lockServer();

    cluster.stop(1);
    cluster.start(1);

    assertThat(awaitRecoveredIncarnation(incarnation)).isEqualTo(incarnation);
  }

  /** Returns the token that a start with the copy reports, after the server has taken a write. */
  private long restoreDiskCopyFromLock() throws IOException {
    long incarnation = lockServer();
    try (Stream<Path> files = Files.list(cluster.getDirectory(1))) {
      for (Path file : files.toList()) {
        Files.copy(file, otherDirectory.resolve(file.getFileName()));
      }
    }
    coordinator.setOrders(1, HeartbeatResponse.newBuilder());
    waitUntil(() -> cluster.getStatus(1).phase() == ServerPhase.SERVER_PHASE_SERVING);
    cluster.connect(1).push(REPLICATED_GROUP, 1);

    cluster.stop(1);
    cluster.start(1, otherDirectory);

    return awaitRecoveredIncarnation(incarnation);
  }

  private long lockServer() {
    long incarnation = cluster.getServer(1).getIncarnation();
    coordinator.setOrders(
        1,
        HeartbeatResponse.newBuilder()
            .setDrainOrder(
                DrainOrder.newBuilder().setIncarnation(incarnation).setAwaitSignal(true)));
    waitUntil(() -> coordinator.getHeartbeat(1).getDrained());
    return incarnation;
  }

  private long awaitRecoveredIncarnation(long previousIncarnation) {
    waitUntil(() -> coordinator.getRegistration(1).getIncarnation() != previousIncarnation);
    return coordinator.getRegistration(1).getRecoveredIncarnation();
  }
}
