package io.faro.server;

import static io.faro.server.TestCluster.APPLICATION_ID;
import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.assertFailsWith;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.Member;
import io.faro.transport.Methods;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.proto.VerifyRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which peers a repair uses, and which of their answers it relies on. */
class RepairTargetTest extends ClusterFixture {
  @Test
  void decommissionCountsTheLastCopyOnlyOnDisk() {
    cluster.startServers(2);
    pushCopies(1, 1, 2);

    coordinator.setStatus(1, Member.Status.DECOMMISSIONING);
    waitUntil(() -> coordinator.isFullyReplicated(1));

    assertThat(cluster.getStatus(2).requestCounts().get("push")).as("no duplicate").isOne();
    assertSurvivesCrash(2);
  }

  @Test
  void failedFlushCountsTheLastCopyOnlyOnDisk() {
    cluster.startServers(2);
    pushCopies(1, 1, 2);
    cluster.getFiles(1).setFailing(true);

    cluster.stop(1);

    assertSurvivesCrash(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedFlushEndsWithACopyOnDiskWhileTheOtherRackIsFull(boolean decommissioning) {
    cluster.startServers(5);
    for (int serverId = 1; serverId <= 5; serverId++) {
      coordinator.setRack(serverId, serverId <= 3 ? 1 : 2);
    }
    for (int serverId : List.of(4, 5)) {
      cluster.getFiles(serverId).setFreeBytes(0);
      waitUntil(() -> cluster.getStatus(serverId).phase() == ServerPhase.SERVER_PHASE_DRAINING);
    }
    cluster.getFiles(1).setFailing(true);
    pushCopies(1, 1, 2);
    if (decommissioning) {
      coordinator.setStatus(1, Member.Status.DECOMMISSIONING);
    }
    waitUntil(() -> coordinator.knowsCurrentMap(1));

    cluster.stop(1);

    assertThat(coordinator.getHeartbeat(1).getDecommissionHoldBytes() > 0)
        .isEqualTo(decommissioning);
    assertSurvivesCrash(2);
  }

  @Test
  void copiesPastTheFirstTargetsIfTheyRefuse() {
    cluster.startServers(9);
    List<Integer> order = listCandidateIds();
    pushCopies(1, 1, 2);
    order.subList(2, 8).forEach(cluster::stop);

    markDead(2);

    waitUntil(() -> coordinator.isFullyReplicated(1));
    assertThat(cluster.connect(order.get(8)).readAttempts()).containsExactly(1L);
  }

  @Test
  void copiesWithinItsRackAndStaysPendingWhileTheOtherRackRefuses() {
    cluster.startServers(4);
    for (int serverId = 1; serverId <= 4; serverId++) {
      coordinator.setRack(serverId, 1 + serverId % 2);
    }
    waitUntil(() -> coordinator.isFullyReplicated(1));
    pushCopies(1, 1, 2);
    cluster.stop(4);

    markDead(2);

    TestClient client = cluster.connect(3);
    waitUntil(() -> client.readAttempts().contains(1L));
    assertThat(cluster.getStatus(1).underReplicatedBytes()).isPositive();
    cluster.start(4);
    waitUntil(() -> coordinator.isFullyReplicated(1));
    assertThat(cluster.connect(4).readAttempts()).containsExactly(1L);
  }

  @Test
  void attemptsThatAPeerHasDeletedNeedNoCopy() {
    cluster.startServers(3);
    for (long attemptId = 1; attemptId <= 3; attemptId++) {
      pushCopies(attemptId, 1, 2);
    }
    pushCopies(0, 3);
    coordinator.setOrders(
        3,
        HeartbeatResponse.newBuilder()
            .addDeletions(
                ShuffleDeletion.newBuilder()
                    .setApplicationId(APPLICATION_ID)
                    .setBelowAttemptId(3)));
    waitUntil(() -> cluster.getStatus(3).storage().storedBytes() == 0);

    markDead(2);

    waitUntil(() -> coordinator.isFullyReplicated(1));
    assertThat(cluster.connect(3).readAttempts()).containsExactly(3L);
  }

  @Test
  void applicationThatHasEndedOnAPeerNeedsNoCopy() {
    cluster.startServers(3);
    pushCopies(1, 1, 2, 3);
    coordinator.setOrders(3, HeartbeatResponse.newBuilder().addEndedApplicationIds(APPLICATION_ID));
    waitUntil(() -> cluster.getStatus(3).storage().storedBytes() == 0);

    markDead(2);

    waitUntil(() -> coordinator.isFullyReplicated(1));
    assertThat(cluster.getStatus(3).storage().storedBytes()).isZero();
  }

  @Test
  void copyFromTheCacheOfAFailedDiskGetsAnotherCopy() {
    cluster.startServers(3);
    pushCopies(1, 1);
    cluster.connect(1, Principal.of(Role.ADMIN)).call(Methods.FLUSH, Empty.getDefaultInstance());
    // The peers have checked their groups before the copy arrives.
    coordinator.ignoreHeartbeats(1);
    cluster.getFiles(1).setFailing(true);
    VerifyRequest verify =
        VerifyRequest.newBuilder().setIncarnation(cluster.getServer(1).getIncarnation()).build();
    assertFailsWith(
        ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
        () -> cluster.connect(1, Principal.of(Role.CLUSTER)).call(Methods.VERIFY, verify));
    coordinator.raiseRepairEpoch(1);
    waitUntil(() -> coordinator.isFullyReplicated(2) && coordinator.isFullyReplicated(3));

    coordinator.ignoreLossCounts();
    coordinator.ignoreHeartbeats(0);

    for (TestClient peer : List.of(cluster.connect(2), cluster.connect(3))) {
      waitUntil(() -> peer.readAttempts().contains(1L));
    }
  }

  private List<Integer> listCandidateIds() {
    return CandidateOrder.compute(APPLICATION_ID, REPLICATED_GROUP, getClusterMap()).stream()
        .map(Member::serverId)
        .toList();
  }

  private void assertSurvivesCrash(int serverId) {
    cluster.crash(serverId);
    coordinator.setMapWithheld(true);
    cluster.start(serverId);
    assertThat(cluster.connect(serverId).readAttempts()).containsExactly(1L);
  }
}
