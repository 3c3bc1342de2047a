package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.block.BlockFormat;
import io.faro.testing.support.SimulatedDisks.Condition;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer with an outdated map puts one copy on a removed or replaced server. */
class FormerMemberCopyTest extends SimulationTestBase {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private SimulatedCluster cluster;
  private ShuffleHandle handle;
  private RpcClient rpcClient;

  /** The first candidate of {@link #handle}. */
  private SimulatedServer server;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusCountsAFailedDiskWhoseOtherCopyWasOnAFormerMember(boolean replaced) {
    registerShuffle(Durability.REPLICATED);
    SimulatedServer survivor = cluster.getServers().get(1);
    endMembershipOfIsolatedServer(replaced);
    Runnable reconnect = cluster.cutOff(survivor, "server");
    // These blocks exceed the buffer, so the first ones are not cached.
    for (int attemptId = 0; attemptId < 200; attemptId++) {
      pushBlock(server, newPush(), attemptId, 8 << 10);
      pushBlock(survivor, newPush(), attemptId, 8 << 10);
      runSeconds(1);
    }

    server.destroy();
    survivor
        .getDirectories()
        .forEach(directory -> survivor.getDisks().setCondition(directory, Condition.ALL_FAILS));
    reconnect.run();
    runSeconds(60);

    assertThat(cluster.getStatus(survivor).getRepairCheckPending()).isFalse();
    assertThat(cluster.getStatus(survivor).getUnderReplicatedBytes()).isPositive();
  }

  /** The server does not learn of it, and keeps taking writes. */
  private void endMembershipOfIsolatedServer(boolean replaced) {
    var unused = cluster.cutOff(server, "coordinator", "server");
    cluster.waitUntilDead(server);
    if (replaced) {
      cluster.addSuccessor(server);
    } else {
      cluster.removeServer(server);
    }
    runSeconds(10);
  }

  private PushRequest.Builder newPush() {
    return PushRequest.newBuilder()
        .setApplicationId(handle.getKey().applicationId())
        .addSlices(
            PushSlice.newBuilder()
                .setPlacement(ProtoConversions.toProto(handle.getPlacement(0)))
                .setTopologyHash(handle.decodeClusterMap().getTopologyHash()));
  }

  private void pushBlock(
      SimulatedServer target, PushRequest.Builder push, long attemptId, int payloadBytes) {
    ByteBuffer bytes = ByteBuffer.allocate(BlockFormat.HEADER_BYTES + payloadBytes);
    BlockFormat.writeHeader(bytes, 0, attemptId, 0, 0, payloadBytes, true);
    new BlockFormat.Checksummer(handle.getKey(), bytes).seal(0);
    ByteBuf block = Unpooled.wrappedBuffer(bytes.array());
    PushRequest request =
        push.setSlices(0, push.getSlices(0).toBuilder().setByteCount(block.readableBytes()))
            .build();
    RpcConnection connection = connect(target);
    cluster
        .await("the push", connection.call(Methods.PUSH, request, block, CALL_TIMEOUT))
        .payload()
        .release();
    connection.close();
  }

  private RpcConnection connect(SimulatedServer target) {
    return cluster.await(
        "the connection", rpcClient.connect(target.getAddress(), Notification.Listener.NONE));
  }

  private void registerShuffle(Durability durability) {
    cluster = startCluster(Topology.withoutRacks(3));
    server = cluster.getServers().get(0);
    Application application = new SimulatedClient(cluster, "driver").registerApplication(cluster);
    runSeconds(2);
    int serverId = cluster.getStatus(server).getServerId();
    handle =
        IntStream.range(0, 1000)
            .mapToObj(
                shuffleId ->
                    application.registerShuffle(new ShuffleSpec(shuffleId, 1, 0, durability)))
            .filter(candidate -> candidate.getPlacement(0).pinnedServerIds().get(0) == serverId)
            .findFirst()
            .orElseThrow();
    SimulatedProcess process = new SimulatedProcess(cluster.scheduler, "executor");
    rpcClient = new RpcClient(process, cluster.network.attach(process), handle::decodeCredential);
  }

  private void runSeconds(int seconds) {
    cluster.scheduler.runFor(Duration.ofSeconds(seconds));
  }
}
