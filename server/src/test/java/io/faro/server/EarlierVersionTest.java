package io.faro.server;

import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.transport.Methods;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.VerifyRequest;
import io.faro.transport.rpc.RpcException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server works with clients and leaders of 0.2.1, and refuses earlier ones. */
class EarlierVersionTest extends ClusterFixture {
  private TestClient client;

  @BeforeEach
  void startServer() {
    cluster.startServers(1);
    client = cluster.connectWithEarlierHandshake(1);
  }

  @Test
  void clientBefore021CanNeitherWriteNorRead() {
    assertClientRefused(() -> client.push(TestCluster.REPLICATED_GROUP, 1));
    assertClientRefused(() -> client.call(Methods.LOCATE, client.newLocate().build()));
    assertThat(cluster.connect(1).readAttempts()).isEmpty();
  }

  @Test
  void clientOf021WritesAndReads() {
    PushRequest.Builder push = client.newPush(TestCluster.REPLICATED_GROUP);
    push.getSlicesBuilder(0).setFailureHash(getClusterMap().getFailureHash());
    client.push(push, client.newBlock(1));
    client.push(client.newPush(TestCluster.REPLICATED_GROUP).setSync(true), client.newBlock(2));

    LocateRequest locate = client.newLocate().setAwaitsFormerMembers(true).build();
    assertThat(client.call(Methods.LOCATE, locate).getBlockIndex()).isNotEmpty();
    assertThat(cluster.connect(1).readAttempts()).containsExactly(1L, 2L);
  }

  @Test
  void serverFailsItsProbeAndTakesNoWritesUnderALeaderBefore021() {
    TestClient leader = cluster.connect(1, Principal.of(Role.CLUSTER));
    VerifyRequest probe =
        VerifyRequest.newBuilder().setIncarnation(cluster.getServer(1).getIncarnation()).build();
    coordinator.unsupportedVersion = true;
    waitUntil(() -> coordinator.getHeartbeat(1).getPhase() == ServerPhase.SERVER_PHASE_DRAINING);

    assertThatThrownBy(() -> leader.call(Methods.VERIFY, probe))
        .hasMessageContaining("upgrade to 0.2.1 first");
    assertThatThrownBy(() -> pushCopies(1, 1)).isInstanceOf(RpcException.class);

    coordinator.unsupportedVersion = false;
    waitUntil(() -> coordinator.getHeartbeat(1).getPhase() == ServerPhase.SERVER_PHASE_SERVING);
    leader.call(Methods.VERIFY, probe);
    pushCopies(1, 1);
  }

  private static void assertClientRefused(ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining("to 0.2.1 or later")
        .isInstanceOfSatisfying(
            RpcException.class,
            failure ->
                assertThat(failure.getCode()).isEqualTo(ErrorCode.ERROR_CODE_PERMISSION_DENIED));
  }
}
