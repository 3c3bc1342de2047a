package io.faro.server;

import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.faro.core.Durability;
import io.faro.core.placement.GroupPlacement;
import io.faro.transport.auth.Principal;
import io.faro.transport.proto.HeartbeatResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server starts with far more metadata than its heap budget, as 0.2.0 could leave it. */
class FullHeapRepairTest extends ClusterFixture {
  /** The list of one group fits in any case. */
  private static final long METADATA_BYTES = 8000;

  private static final long MEDIUM_APPLICATION_ID = 5;
  private static final long LARGE_APPLICATION_ID = 6;

  @Test
  void repairsSmallApplicationsAtOnceAndTheOthersAfterADeletion() {
    cluster.startServers(3);
    pushCopies(1, 1, 2);
    pushGroups(1, MEDIUM_APPLICATION_ID, 2);
    pushGroups(2, MEDIUM_APPLICATION_ID, 2);
    pushGroups(1, LARGE_APPLICATION_ID, 30);
    cluster.stop(1);
    cluster.setMetadataBytes(METADATA_BYTES);
    cluster.start(1);
    TestClient smallReader = cluster.connect(3);
    TestClient mediumReader = cluster.connect(3, Principal.ofApplication(MEDIUM_APPLICATION_ID));

    markDead(2);

    waitUntil(() -> smallReader.readAttempts().contains(1L));
    waitUntil(() -> coordinator.knowsCurrentMap(1));
    assertThat(coordinator.isFullyReplicated(1)).isFalse();
    assertThat(mediumReader.readAttempts()).isEmpty();

    coordinator.setOrders(
        1, HeartbeatResponse.newBuilder().addEndedApplicationIds(LARGE_APPLICATION_ID));

    waitUntil(() -> coordinator.isFullyReplicated(1));
    assertThat(mediumReader.readAttempts()).containsExactly(0L, 1L);
  }

  @Test
  void repairsAnApplicationThatFitsOnlyAfterTheLoss() {
    cluster.startServers(3);
    pushCopies(1, 1, 2);
    // Of two applications with one group each, the one with the lower id is listed.
    pushGroups(1, MEDIUM_APPLICATION_ID, 1);
    pushGroups(1, LARGE_APPLICATION_ID, 30);
    cluster.stop(1);
    cluster.setMetadataBytes(METADATA_BYTES);
    cluster.start(1);
    TestClient reader = cluster.connect(3);
    markDead(2);
    waitUntil(() -> coordinator.knowsCurrentMap(1));
    assertThat(reader.readAttempts()).isEmpty();

    coordinator.setOrders(
        1, HeartbeatResponse.newBuilder().addEndedApplicationIds(MEDIUM_APPLICATION_ID));

    waitUntil(() -> reader.readAttempts().contains(1L));
  }

  @Test
  @ExpectedToFail(
      value = "its groups are not listed; see journal/bug-full-heap-stops-all-repair.md",
      withExceptions = AssertionError.class)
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
    // The scans of a full heap repeat every 5 s.
    assertThatCode(
            () ->
                await()
                    .atMost(Duration.ofSeconds(10))
                    .until(() -> !largeReader.readAttempts().isEmpty()))
        .doesNotThrowAnyException();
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
