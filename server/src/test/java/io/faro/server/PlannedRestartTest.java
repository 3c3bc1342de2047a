package io.faro.server;

import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.assertFailsWith;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.faro.server.metrics.Counter;
import io.faro.server.metrics.ServerStatus;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.proto.DrainOrder;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.ServerPhase;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlannedRestartTest extends ClusterFixture {
  @Test
  void drainOrderSplitsServesReadsDuringTheFlushAndKeepsEveryBlock() {
    cluster.startServers(1);
    long incarnation = cluster.getServer(1).getIncarnation();
    TestClient client = cluster.connect(1);
    client.push(REPLICATED_GROUP, 1);
    cluster.getFiles(1).blockSegmentWrites();

    orderDrain(DrainOrder.newBuilder().setIncarnation(incarnation).setTargetVersion("2.0"));
    waitUntil(() -> client.notices().contains(ServerPhase.SERVER_PHASE_DRAINING));
    assertFailsWith(ErrorCode.ERROR_CODE_SPLIT, () -> client.push(REPLICATED_GROUP, 2));
    assertThat(client.readAttempts()).containsExactly(1L);
    assertThat(cluster.getServer(1).getTerminationFuture()).isNotDone();
    cluster.getFiles(1).unblockSegmentWrites();

    assertThat(cluster.awaitTermination(1)).isEqualTo(new Termination("2.0", ""));
    waitUntil(() -> client.notices().contains(ServerPhase.SERVER_PHASE_RESTARTING));
    cluster.start(1);
    waitUntil(() -> coordinator.getRegistration(1).getIncarnation() != incarnation);
    waitUntil(() -> coordinator.knowsCurrentMap(1));
    assertThat(coordinator.getRegistration(1).getRecoveredIncarnation()).isEqualTo(incarnation);
    // The order is still in each heartbeat response, and names the previous incarnation.
    cluster.connect(1).push(REPLICATED_GROUP, 3);
    assertThat(cluster.connect(1).readAttempts()).containsExactly(1L, 3L);
  }

  @Test
  void warmUpUsesTheHandlersAndLeavesOnlyTheRecoveredBlocks() {
    cluster.startServers(1);
    cluster.connect(1).push(REPLICATED_GROUP, 1);
    long storedBytes = cluster.getStatus(1).storage().storedBytes();
    cluster.stop(1);

    cluster.start(1, cluster.getDirectory(1), WarmUp.start());

    ServerStatus status = cluster.getStatus(1);
    assertThat(status.requestCounts().get("push")).isPositive();
    assertThat(status.requestCounts().get("set_standby")).isPositive();
    assertThat(status.counters().get(Counter.PUSHED_BYTES)).isZero();
    assertThat(status.storage().storedBytes()).isEqualTo(storedBytes);
    assertThat(cluster.connect(1).readAttempts()).containsExactly(1L);
  }

  @Test
  void restartsAndServesWithoutACoordinator() {
    cluster.startServers(2);
    coordinator.close();
    cluster.connect(1).push(REPLICATED_GROUP, 1);

    cluster.stop(1);
    cluster.start(1);

    TestClient client = cluster.connect(1);
    client.push(REPLICATED_GROUP, 2);
    assertThat(client.readAttempts()).containsExactly(1L, 2L);
    ByteString memberList =
        client
            .call(Methods.GET_CLUSTER_MAP, ClusterMapRequest.getDefaultInstance())
            .getMemberList();
    assertThat(ProtoConversions.decodeClusterMap(memberList).getMembers()).hasSize(2);
  }

  @Test
  void withdrawnOrderResumesServingAndInvalidatesTheCleanCheckpoint() {
    cluster.startServers(1);
    TestClient client = cluster.connect(1);
    client.push(REPLICATED_GROUP, 1);
    long incarnation = cluster.getServer(1).getIncarnation();

    orderDrain(DrainOrder.newBuilder().setIncarnation(incarnation).setAwaitSignal(true));
    waitUntil(() -> coordinator.getHeartbeat(1).getDrained());
    assertThat(cluster.getStatus(1).storage().dirtyBytes()).isZero();
    assertThat(client.readAttempts()).containsExactly(1L);

    coordinator.setOrders(1, HeartbeatResponse.newBuilder());
    waitUntil(() -> client.notices().contains(ServerPhase.SERVER_PHASE_SERVING));
    client.push(REPLICATED_GROUP, 2);
    cluster.crash(1);
    cluster.start(1);
    waitUntil(() -> coordinator.knowsCurrentMap(1));
    assertThat(coordinator.getRegistration(1).getRecoveredIncarnation()).isZero();
  }

  @Test
  void stopAfterAResumeNamesTheIncarnationUnderALeaderThatCountsNoResumes() {
    cluster.startServers(1);
    long incarnation = cluster.getServer(1).getIncarnation();
    orderDrain(DrainOrder.newBuilder().setIncarnation(incarnation).setAwaitSignal(true));
    waitUntil(() -> coordinator.getHeartbeat(1).getDrained());
    coordinator.setOrders(1, HeartbeatResponse.newBuilder());
    waitUntil(() -> cluster.getStatus(1).phase() == ServerPhase.SERVER_PHASE_SERVING);

    cluster.stop(1);
    cluster.start(1);

    waitUntil(() -> coordinator.getRegistration(1).getIncarnation() != incarnation);
    assertThat(coordinator.getRegistration(1).getRecoveredIncarnation()).isEqualTo(incarnation);
  }

  @Test
  void failedFlushCopiesToPeersBeforeTheExit() {
    cluster.startServers(3);
    cluster.connect(1).push(REPLICATED_GROUP, 1);
    cluster.connect(2).push(REPLICATED_GROUP, 1);
    cluster.getFiles(1).setFailing(true);

    cluster.stop(1);

    assertThat(cluster.connect(3).readAttempts()).containsExactly(1L);
  }

  @Test
  void serversWhoseFlushesFailDoNotRelyOnEachOther() {
    cluster.startServers(2);
    for (int serverId : List.of(1, 2)) {
      cluster.connect(serverId).push(REPLICATED_GROUP, 1);
      cluster.getFiles(serverId).setFailing(true);
    }
    cluster.getServer(1).requestStop();
    cluster.getServer(2).requestStop();

    // A second probe from the peer shows that its first copy attempt was not accepted as done.
    for (int serverId : List.of(1, 2)) {
      waitUntil(() -> cluster.getStatus(serverId).requestCounts().get("locate") >= 2);
      assertThat(coordinator.getHeartbeat(serverId).getFailure()).contains("cannot flush");
      assertThat(cluster.getServer(serverId).getTerminationFuture()).isNotDone();
    }
    cluster.getFiles(1).setFailing(false);
    cluster.awaitTermination(1);
    cluster.start(1);
    assertThat(cluster.connect(1).readAttempts()).containsExactly(1L);
  }

  @Test
  void flushAheadWritesDirtyBlocksWhileServing() {
    cluster.startServers(1);
    cluster.connect(1).push(REPLICATED_GROUP, 1);
    assertThat(cluster.getStatus(1).storage().dirtyBytes()).isPositive();

    coordinator.setOrders(1, HeartbeatResponse.newBuilder().setFlushAhead(true));

    waitUntil(() -> cluster.getStatus(1).storage().dirtyBytes() == 0);
    assertThat(cluster.getStatus(1).phase()).isEqualTo(ServerPhase.SERVER_PHASE_SERVING);
  }

  @Test
  void removedServerStopsWithTheReason() {
    cluster.startServers(1);

    coordinator.remove(1);

    assertThat(cluster.awaitTermination(1).refusal()).isEqualTo("the server was removed");
  }

  @Test
  void serverKeepsServingWhileTheCoordinatorsBelongToAnotherCluster() {
    cluster.startServers(1);

    coordinator.setServesOtherCluster(true);
    waitUntil(() -> coordinator.getRefusalCount() >= 2);

    cluster.connect(1).push(REPLICATED_GROUP, 1);
    assertThat(cluster.connect(1).readAttempts()).containsExactly(1L);
    assertThat(cluster.getStatus(1).coordinatorReachable()).isFalse();
    coordinator.setServesOtherCluster(false);
    waitUntil(() -> cluster.getStatus(1).coordinatorReachable());
  }

  private void orderDrain(DrainOrder.Builder order) {
    coordinator.setOrders(1, HeartbeatResponse.newBuilder().setDrainOrder(order));
  }
}
