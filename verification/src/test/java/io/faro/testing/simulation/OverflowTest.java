package io.faro.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.faro.client.DataLossException;
import io.faro.client.DataUnavailableException;
import io.faro.client.MapWriter;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.core.block.AttemptSet;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.AdminMethods;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters whose disks overflow to an object store. */
class OverflowTest extends SimulationTestBase {
  private static final int SEED_COUNT = 12;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** {@code -Dfaro.crashStepStride=1} crashes at every step. */
  private static final int CRASH_STEP_STRIDE = Integer.getInteger("faro.crashStepStride", 5);

  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .forEach(
            seed ->
                assertThat(
                        Simulation.runFaultsWithOverflow(seed, 4, List.of(), List.of()).problems())
                    .as("seed %d", seed)
                    .isEmpty());
  }

  @Test
  void replaysASeedExactly() {
    assertThat(Simulation.runFaultsWithOverflow(2, 3, List.of(), List.of()))
        .isEqualTo(Simulation.runFaultsWithOverflow(2, 3, List.of(), List.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesACrashAtEachStepOfUploadTakeoverAndDeletion(boolean losesPower) {
    List<Long> stepCounts = runLifeCycle(-1, -1, losesPower);
    assertThat(stepCounts.get(0) + stepCounts.get(1)).as("uploaders' steps").isGreaterThan(100);
    assertThat(stepCounts.get(2) + stepCounts.get(3)).as("heirs' steps").isGreaterThan(30);

    for (int serverIndex = 0; serverIndex < stepCounts.size(); serverIndex++) {
      int index = serverIndex;
      LongStream.range(0, stepCounts.get(index))
          .filter(step -> (step + index) % CRASH_STEP_STRIDE == 0)
          .parallel()
          .forEach(
              step -> {
                try {
                  runLifeCycle(index, step, losesPower);
                } catch (RuntimeException | AssertionError e) {
                  throw new AssertionError("server %d, step %d".formatted(index, step), e);
                }
              });
    }
  }

  @Test
  void uploadsEachBlockOnceAndFreesBothReplicas() {
    OverflowFixture fixture = new OverflowFixture(4);
    fixture.writeShuffles(20, Durability.REPLICATED);

    fixture.uploadEverything();

    for (SimulatedClient.Shuffle shuffle : fixture.shuffles) {
      long blockBytes = fixture.bucket.listBlocks(shuffle.handle().getKey()).sumBlockLengths();
      assertThat(blockBytes)
          .isBetween((long) OverflowFixture.TEXT_LENGTH, OverflowFixture.TEXT_LENGTH * 11L / 10);
    }
    assertThat(fixture.sumReferenceCounts())
        .isGreaterThanOrEqualTo(2L * fixture.bucket.objects.size());
    fixture.checkShuffles();
  }

  @Test
  void readsThroughTheOtherReferenceWhileAnyOneServerIsDown() {
    OverflowFixture fixture = new OverflowFixture(3);
    fixture.writeShuffles(6, Durability.REPLICATED);
    fixture.uploadEverything();

    for (SimulatedServer server : fixture.cluster.getServers()) {
      server.suspendRestarts();
      fixture.cluster.stopServer(server);
      fixture.checkShuffles();
      server.resumeRestarts();
      fixture.cluster.waitUntilHealthy();
    }
  }

  @Test
  void readsAllPartitionsOfAnObjectThroughOneHolder() {
    OverflowFixture fixture = new OverflowFixture(2);
    SimulatedCluster cluster = fixture.cluster;
    ShuffleHandle planned =
        fixture.application.registerShuffle(new ShuffleSpec(0, 16, 0, Durability.REPLICATED));
    ShuffleHandle handle =
        ShuffleHandle.create(
            new ShuffleSpec(0, 16, 0, Durability.REPLICATED),
            List.of(List.of()),
            planned.decodeCredential(),
            planned.getClusterMapVersion(),
            ProtoConversions.encodeClusterMap(planned.decodeClusterMap()));
    MapWriter writer = fixture.client.client.newWriter(handle, 0);
    IntStream.range(0, 16).forEach(partition -> writer.write(partition, UTF_8.encode("text")));
    int hint = cluster.await("the commit", writer.commit()).locationHint();
    fixture.uploadEverything();

    for (int partition = 0; partition < 16; partition++) {
      ReadRequest request = ReadRequest.newBuilder().addStream(0, hint, partition).build();
      assertThat(cluster.await("a read", fixture.client.startRead(handle, request)))
          .isEqualTo("text");
    }

    assertThat(cluster.getServers())
        .filteredOn(server -> server.getStatistics().objects().readBytes() > 0)
        .hasSize(1);
  }

  @Test
  void servesTheSingleCopiesOfADeadServerBeforeItsRemoval() {
    OverflowFixture fixture = new OverflowFixture(3);
    fixture.writeShuffles(9, Durability.DISK);
    fixture.uploadEverything();

    fixture.cluster.getServers().stream()
        .filter(server -> server.getStatistics().objects().ownBytes() > 0)
        .findFirst()
        .orElseThrow()
        .destroy();

    fixture.checkShuffles();
  }

  @Test
  void decommissionsBothHoldersWithoutCopyingABlock() {
    OverflowFixture fixture = new OverflowFixture(2);
    SimulatedCluster cluster = fixture.cluster;
    List<SimulatedServer> leaving = cluster.getServers();
    leaving.forEach(server -> server.limitDiskSpace(1L << 30));
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    fixture.writeShuffles(6, Durability.REPLICATED);
    List<SimulatedServer> added = List.of(cluster.addServer(), cluster.addServer());
    cluster.waitUntilHealthy();
    assertThat(fixture.bucket.objects).isEmpty();

    cluster.pollUntilClear(
        () ->
            leaving.stream().filter(fixture::decommission).count() == 2
                ? ""
                : "a decommission runs");
    for (SimulatedServer server : leaving) {
      cluster.call(
          AdminMethods.REMOVE_SERVER,
          RemoveServerRequest.newBuilder().setServer(server.getName()).build());
      server.destroy();
    }

    for (SimulatedServer server : added) {
      assertThat(server.getStatistics().appendedBlockCount()).isZero();
      assertThat(server.getStatistics().objects().objectCount())
          .isEqualTo(fixture.bucket.objects.size());
    }
    assertThat(fixture.bucket.getUploadedBytes())
        .isLessThan(6L * OverflowFixture.TEXT_LENGTH * 11 / 10);
    fixture.checkShuffles();
  }

  @Test
  void reportsNoLossWhileAnHeirCannotListTheObjects() {
    OverflowFixture fixture = new OverflowFixture(2);
    fixture.writeShuffles(1, Durability.REPLICATED);
    fixture.uploadEverything();

    fixture.replaceAllServers(server -> {}, () -> fixture.bucket.failureProbability = 1);

    assertThatThrownBy(fixture::checkShuffles).hasCauseInstanceOf(DataUnavailableException.class);
    fixture.bucket.failureProbability = 0;
    fixture.checkShuffles();
  }

  /** It sends the requests with which a client of 0.2.1 proves a loss. */
  @Test
  void heirThatMissedARemovalAnswersAClientOfThePreviousReleaseAsIncomplete() {
    OverflowFixture fixture = new OverflowFixture(2);
    SimulatedCluster cluster = fixture.cluster;
    fixture.writeShuffles(1, Durability.REPLICATED);
    fixture.uploadEverything();
    List<SimulatedServer> holders = cluster.getServers();
    SimulatedServer heir = cluster.addServer();
    cluster.waitUntilHealthy();
    ShuffleHandle handle = fixture.shuffles.get(0).handle();
    SimulatedProcess process = fixture.client.process;
    RpcConnection connection =
        cluster.await(
            "a connection",
            new RpcClient(process, cluster.network.attach(process), handle::decodeCredential)
                .connect(heir.getAddress(), Notification.Listener.NONE));
    LocateRequest request =
        LocateRequest.newBuilder()
            .setApplicationId(handle.getKey().applicationId())
            .addAllPartitionRanges(List.of(0, 1))
            .setAttempts(ByteString.copyFrom(AttemptSet.ALL.encode()))
            .setMaxRangeBytes(1 << 20)
            .build();
    Supplier<LocateResponse> locate =
        () -> cluster.await("a locate", connection.call(Methods.LOCATE, request, TIMEOUT));
    Runnable reconnect = cluster.cutOff(heir, "coordinator");
    holders.forEach(SimulatedServer::destroy);
    holders.forEach(cluster::removeServer);
    assertThat(locate.get().getBlockRanges()).isEmpty();
    assertThat(locate.get().getIncomplete()).as("before the client knows the removal").isFalse();

    long mapVersion =
        cluster.call(AdminMethods.GET_STATUS, Empty.getDefaultInstance()).getMapVersion();
    ClusterMapRequest refresh = ClusterMapRequest.newBuilder().setKnownVersion(mapVersion).build();
    cluster.await("the map", connection.call(Methods.GET_CLUSTER_MAP, refresh, TIMEOUT));

    assertThat(locate.get().getIncomplete()).isTrue();
    reconnect.run();
    cluster.pollUntilClear(() -> locate.get().getIncomplete() ? "the answer is incomplete" : "");
    assertThat(locate.get().getBlockRanges()).isNotEmpty();
  }

  @Test
  void selectsTheHeirAmongTheServersWithTheObjectStore() {
    OverflowFixture fixture = new OverflowFixture(6);
    List<SimulatedServer> servers = fixture.cluster.getServers();
    fixture.removeObjectStore(servers.subList(3, 6));
    fixture.writeShuffles(18, Durability.DISK);
    fixture.uploadEverything(servers.subList(0, 3));

    for (SimulatedServer server : servers.subList(0, 2)) {
      assertThat(server.getStatistics().objects().ownBytes()).isPositive();
      server.destroy();
    }
    servers.subList(0, 2).forEach(fixture.cluster::removeServer);

    fixture.checkShuffles();
    fixture.cluster.await("the end", fixture.application.end());
    fixture.waitUntilDeleted(fixture.shuffles);
  }

  @Test
  void finishesRepairWithoutAPeerThatHasTheObjectStore() {
    OverflowFixture fixture = new OverflowFixture(3);
    List<SimulatedServer> servers = fixture.cluster.getServers();
    fixture.removeObjectStore(servers.subList(1, 3));
    fixture.writeShuffles(6, Durability.REPLICATED);
    fixture.uploadEverything(servers.subList(0, 1));
    assertThat(fixture.bucket.objects).isNotEmpty();

    servers.subList(1, 3).forEach(SimulatedServer::losePower);
    fixture.cluster.scheduler.runFor(Duration.ofSeconds(30));

    fixture.cluster.pollUntilClear(
        Duration.ofMinutes(1),
        () -> fixture.cluster.findHealthProblem(fixture.cluster.listServerStatuses()));
    assertThat(fixture.decommission(servers.get(0))).isFalse();
    fixture.cluster.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(fixture.decommission(servers.get(0))).as("without a second reference").isFalse();
    fixture.checkShuffles();
  }

  @Test
  void decommissionCopiesBlocksToPeersWithoutTheObjectStore() {
    OverflowFixture fixture = new OverflowFixture(3);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedServer leaving = cluster.getServers().get(0);
    fixture.removeObjectStore(cluster.getServers().subList(1, 3));
    fixture.writeShuffles(9, Durability.DISK);
    assertThat(leaving.getStatistics().appendedBlockCount()).isPositive();

    cluster.pollUntilClear(
        Duration.ofMinutes(1), () -> fixture.decommission(leaving) ? "" : "the decommission runs");
    cluster.removeServer(leaving);
    leaving.destroy();

    assertThat(fixture.bucket.objects).isEmpty();
    fixture.checkShuffles();
  }

  @Test
  void reportsAnOutageAsUnavailableAndAMissingObjectAsALoss() {
    OverflowFixture fixture = new OverflowFixture(3);
    fixture.writeShuffles(1, Durability.REPLICATED);
    fixture.uploadEverything();

    fixture.bucket.failureProbability = 1;
    assertThatThrownBy(fixture::checkShuffles)
        .hasCauseInstanceOf(DataUnavailableException.class)
        .hasMessageContaining("object store");

    fixture.bucket.failureProbability = 0;
    fixture.bucket.objects.clear();
    assertThatThrownBy(fixture::checkShuffles)
        .hasCauseInstanceOf(DataLossException.class)
        .hasMessageContaining("partition 0", "attempt 0");
  }

  @Test
  void deletesNothingWithoutTheCoordinatorsOrOfAnotherCluster() {
    OverflowFixture fixture = new OverflowFixture(3);
    SimulatedCluster cluster = fixture.cluster;
    fixture.writeShuffles(3, Durability.REPLICATED);
    fixture.uploadEverything();
    Map<String, byte[]> objects = new TreeMap<>(fixture.bucket.objects);
    SimulatedCluster other =
        new SimulatedCluster(
            cluster.scheduler,
            Topology.withoutRacks(2),
            fixture.bucket,
            cluster.network,
            cluster.keyRing,
            "other-");
    other.waitUntilHealthy();
    OverflowFixture otherFixture = new OverflowFixture(other, "executor");
    otherFixture.writeShuffles(3, Durability.REPLICATED);
    otherFixture.uploadEverything();
    other.await("the end", otherFixture.application.end());

    cluster.coordinators.killAll();
    cluster.scheduler.runFor(Duration.ofMinutes(11));

    assertThat(fixture.bucket.objects.keySet()).isEqualTo(objects.keySet());
    fixture.checkShuffles();
  }

  /**
   * Writes, uploads, replaces every server, reads and deletes. Server {@code crashIndex}, in the
   * order of their starts, crashes before its step {@code crashStep}. Returns the step counts.
   */
  private static List<Long> runLifeCycle(int crashIndex, long crashStep, boolean losesPower) {
    OverflowFixture fixture = new OverflowFixture(2);
    List<SimulatedServer> servers = new ArrayList<>();
    List<Long> firstSteps = new ArrayList<>();
    Consumer<SimulatedServer> armServer =
        server -> {
          if (servers.size() == crashIndex) {
            server.failAtStep(
                server.getStepCount() + crashStep,
                losesPower ? server::losePower : () -> server.getProcess().close());
          }
          servers.add(server);
          firstSteps.add(server.getStepCount());
        };
    fixture.cluster.getServers().forEach(armServer);

    fixture.writeShuffles(4, Durability.REPLICATED);
    fixture.uploadEverything();
    fixture.replaceAllServers(armServer, () -> {});
    fixture.checkShuffles();

    fixture.cluster.await("the deletion", fixture.application.deleteShuffle(0, 1));
    fixture.waitUntilDeleted(fixture.shuffles.subList(0, 1));
    fixture.shuffles.remove(0);
    fixture.checkShuffles();
    fixture.cluster.await("the end", fixture.application.end());
    fixture.waitUntilDeleted(fixture.shuffles);
    assertThat(fixture.bucket.objects).isEmpty();
    return IntStream.range(0, servers.size())
        .mapToObj(index -> servers.get(index).getStepCount() - firstSteps.get(index))
        .toList();
  }
}
