package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.faro.client.Application;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.testing.support.SimulatedDisks.Condition;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The requests of a client before 0.2.1, which knows no former member and no unregistered process.
 */
class EarlierClientTest extends SimulationTestBase {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final int PAYLOAD_BYTES = 100;

  private SimulatedCluster cluster;
  private ShuffleHandle handle;
  private RpcClient rpcClient;

  /** The first candidate of {@link #handle}. */
  private SimulatedServer server;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void seesNoLossUntilARemovedServerHasCopiedItsBlocks(boolean replaced, boolean reachesLeader) {
    registerShuffle(Durability.DISK);
    pushBlock(server, true);
    stallCopyAfterRemoval(replaced, reachesLeader);

    assertThat(locateAtMembers(false))
        .noneMatch(EarlierClientTest::hasBlock)
        .filteredOn(LocateResponse::getIncomplete)
        .hasSize(1);
    assertThat(locateAtMembers(true)).noneMatch(LocateResponse::getIncomplete);

    server.getBadSector().mend();
    runSeconds(60);
    assertThat(locateAtMembers(false)).anyMatch(EarlierClientTest::hasBlock);
  }

  @Test
  void seesALossOnceTheRemovedServerHasStopped() {
    registerShuffle(Durability.DISK);
    pushBlock(server, true);
    stallCopyAfterRemoval(false, true);

    server.suspendRestarts();
    server.losePower();
    runSeconds(6);

    assertThat(isLossProven()).isTrue();
  }

  @Test
  void getsCompleteAnswersInAnOutageOfTheCoordinators() {
    registerShuffle(Durability.DISK);
    cluster.coordinators.killAll();
    cluster.getServers().forEach(SimulatedServer::losePower);
    runSeconds(30);

    assertThat(locateAtMembers(false)).noneMatch(LocateResponse::getIncomplete);
  }

  @Test
  @ExpectedToFail(
      "the members cannot tell it from a destroyed one; see journal/bug-earlier-clients.md")
  void seesNoLossWhileARemovedServerIsCutOffFromAllNodes() {
    registerShuffle(Durability.DISK);
    pushBlock(server, true);
    endMembershipOfIsolatedServer(false);

    assertThat(isLossProven()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusCountsAFailedDiskWhoseOtherCopyWasOnAFormerMember(boolean replaced) {
    registerShuffle(Durability.REPLICATED);
    SimulatedServer survivor = cluster.getServers().get(1);
    endMembershipOfIsolatedServer(replaced);
    Runnable reconnect = cluster.cutOff(survivor, "server");
    // These blocks exceed the buffer, so the first ones are not cached.
    for (int attemptId = 0; attemptId < 200; attemptId++) {
      pushBlock(server, newPush(false), attemptId, 8 << 10);
      pushBlock(survivor, newPush(false), attemptId, 8 << 10);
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

  /** The server returns after its removal, with a disk that hides its block. */
  private void stallCopyAfterRemoval(boolean replaced, boolean reachesLeader) {
    server.suspendRestarts();
    server.losePower();
    if (replaced) {
      cluster.waitUntilDead(server);
      cluster.addSuccessor(server);
    } else {
      cluster.removeServer(server);
    }
    Runnable reconnectPeers = cluster.cutOff(server, "server");
    Runnable reconnectLeader = cluster.cutOff(server, "coordinator");
    server.getBadSector().activate();
    server.resumeRestarts();
    runSeconds(5);
    reconnectPeers.run();
    if (reachesLeader) {
      reconnectLeader.run();
    }
    runSeconds(30);
  }

  /** Such a client reports a loss if every member gives a complete answer without the block. */
  private boolean isLossProven() {
    return locateAtMembers(false).stream()
        .noneMatch(response -> response.getIncomplete() || hasBlock(response));
  }

  private static boolean hasBlock(LocateResponse response) {
    return !response.getBlockIndex().isEmpty();
  }

  private List<LocateResponse> locateAtMembers(boolean awaitsFormerMembers) {
    LocateRequest request =
        LocateRequest.newBuilder()
            .setApplicationId(handle.getKey().applicationId())
            .setShuffleId(handle.getKey().shuffleId())
            .addAllPartitionRanges(List.of(0, 1))
            .setAttempts(ByteString.copyFrom(AttemptSet.ALL.encode()))
            .setAwaitsFormerMembers(awaitsFormerMembers)
            .build();
    return cluster.getServers().stream()
        .map(
            member -> {
              RpcConnection connection = connect(member);
              LocateResponse response =
                  cluster.await(
                      "the locations", connection.call(Methods.LOCATE, request, CALL_TIMEOUT));
              connection.close();
              return response;
            })
        .toList();
  }

  private PushRequest.Builder newPush(boolean sync) {
    return PushRequest.newBuilder()
        .setApplicationId(handle.getKey().applicationId())
        .setSync(sync)
        .addSlices(
            PushSlice.newBuilder()
                .setPlacement(ProtoConversions.toProto(handle.getPlacement(0)))
                .setTopologyHash(sync ? 0 : handle.decodeClusterMap().getTopologyHash()));
  }

  private void pushBlock(SimulatedServer target, boolean sync) {
    pushBlock(target, newPush(sync), 0, PAYLOAD_BYTES);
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
