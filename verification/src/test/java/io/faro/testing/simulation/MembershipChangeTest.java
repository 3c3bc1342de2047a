package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.client.Application;
import io.faro.client.DataLossException;
import io.faro.client.ShuffleHandle;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.InitialStates;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.CandidateDepths;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipChangeTest extends SimulationTestBase {
  private static final Duration SECOND = Duration.ofSeconds(1);

  @ParameterizedTest
  @CsvSource({
    "erased-rack, 9, a b c, 4",
    "erased-rack, 6, a b, 4",
    "erased-rack, 7, a b a a a a a, 4",
    "erased-rack, 30, a b c d e, 1",
    "decommission, 6, a b c, 4",
    "erased-during-stop, 3, a, 4",
    "bad-sector, 4, a, 2",
    "crash-while-cut-off, 4, a b, 2",
    "disk-fault-in-repair, 4, a b, 2",
    "disk-fault-in-decommission, 4, a, 2",
    "removed-while-cut-off, 4, a, 4",
    "replaced-by-name, 4, a, 4",
    "replaced-in-repair, 4, a, 2",
    "replaced-in-decommission, 4, a, 2"
  })
  void everyBlockHasTwoIndependentCopiesWhenTheStatusSaysSo(
      String fault, int serverCount, String racks, int seedCount) {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, seedCount)
            .parallel()
            .mapToObj(
                seed ->
                    Simulation.runFaults(
                        seed, serverCount, List.of(racks.split(" ")), List.of(fault)))
            .toList();

    assertThat(results).flatMap(Simulation.Result::problems).isEmpty();
    assertThat(results).anyMatch(result -> result.checkedBlockCount() > 0);
  }

  @Test
  void holdersThatAJoinDisplacesAreReplacedAlthoughAnEarlierRepairSucceeded() {
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(20));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    List<Integer> serverIds = presetNextServerId(cluster);
    List<CopyCheck.Shuffle> shuffles =
        IntStream.range(0, 10_000)
            .filter(id -> joinDisplacesAHolder(application, id, serverIds))
            .limit(20)
            .mapToObj(id -> driver.registerUnpinnedShuffle(application, id))
            .map(handle -> driver.writeShuffle(handle, "text").handle().getKey())
            .map(key -> new CopyCheck.Shuffle(key, 1, List.of(0L), () -> true))
            .toList();
    RepairMonitor monitor = new RepairMonitor(cluster, () -> shuffles);

    new MembershipFaults(cluster, monitor, new SimulatedUpgrade(cluster))
        .eraseAfterJoin(cluster.getServers().get(7));
    monitor.waitUntilRepaired();

    assertThat(monitor.getCheckedBlockCount()).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 120})
  void copyThatAnOutdatedWriterSendsToADisplacedServerIsReplacedAfterItsCrash(int mapAgeSeconds) {
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(20));
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    List<Integer> serverIds = presetNextServerId(cluster);
    ShuffleHandle handle =
        driver.registerUnpinnedShuffle(
            application,
            IntStream.range(0, 10_000)
                .filter(id -> joinDisplacesAHolder(application, id, serverIds))
                .findFirst()
                .orElseThrow());
    cluster.addServer();
    cluster.scheduler.runFor(Duration.ofSeconds(mapAgeSeconds));

    new SimulatedClient(cluster, "executor").writeShuffle(handle, "text");
    findServer(cluster, serverIds.get(0)).erase(SECOND);

    assertBlockIsRepaired(cluster, handle);
  }

  @Test
  void copyOnAnUnwatchedServerIsReplacedAfterItsCrash() {
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(20));
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    ShuffleHandle handle = driver.registerUnpinnedShuffle(application, 0);
    List<SimulatedServer> order =
        CandidateOrder.compute(
                application.getApplicationId(), handle.getPlacement(0), handle.decodeClusterMap())
            .stream()
            .map(member -> findServer(cluster, member.serverId()))
            .toList();
    List<String> unreachableNames =
        order.subList(1, CandidateDepths.WATCHED).stream().map(SimulatedServer::getName).toList();
    var unused =
        cluster.network.partition(
            (source, target) -> source.equals("executor") && unreachableNames.contains(target));

    // The first candidate acknowledges before the writer selects the other server.
    new SimulatedClient(cluster, "executor").writeShuffle(handle, "text");
    order.subList(CandidateDepths.WATCHED, order.size()).forEach(server -> server.erase(SECOND));

    assertBlockIsRepaired(cluster, handle);
  }

  /** Returns the ids of the servers by domain, and then that of the next server. */
  private static List<Integer> presetNextServerId(SimulatedCluster cluster) {
    cluster.coordinators.presetServerIds(List.of(21));
    return Stream.concat(
            cluster.listServerStatuses().stream().map(ServerStatus::getServerId), Stream.of(21))
        .toList();
  }

  private static SimulatedServer findServer(SimulatedCluster cluster, int serverId) {
    return cluster.listServerStatuses().stream()
        .filter(status -> status.getServerId() == serverId)
        .map(status -> cluster.getServer(status.getName()))
        .findAny()
        .orElseThrow();
  }

  private static void assertBlockIsRepaired(SimulatedCluster cluster, ShuffleHandle handle) {
    RepairMonitor monitor =
        new RepairMonitor(
            cluster,
            () -> List.of(new CopyCheck.Shuffle(handle.getKey(), 1, List.of(0L), () -> true)));
    monitor.waitUntilRepaired();

    assertThat(monitor.getCheckedBlockCount()).isOne();
  }

  /**
   * The last of 21 servers joins the domain of the first, and moves that to the end of the order if
   * it ranks higher.
   */
  private static boolean joinDisplacesAHolder(
      Application application, int shuffleId, List<Integer> serverIds) {
    GroupPlacement placement =
        new GroupPlacement(shuffleId, 0, 1, 0, 0, List.of(), Durability.REPLICATED);
    List<Member> members =
        IntStream.range(0, 21)
            .mapToObj(
                index ->
                    new Member(
                        serverIds.get(index),
                        new Address("server", 1),
                        index % 20,
                        Member.Status.ACTIVE,
                        0))
            .toList();
    long applicationId = application.getApplicationId();
    return CandidateOrder.compute(
                    applicationId, placement, new ClusterMap(1, members.subList(0, 20)))
                .indexOf(members.get(0))
            < 2
        && CandidateOrder.compute(applicationId, placement, new ClusterMap(2, members))
                .indexOf(members.get(0))
            == 20;
  }

  @Test
  void storedCopiesSpreadToARackThatJoinsLater() {
    SimulatedCluster cluster = startCluster(new Topology(4, List.of("a")));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    List<Shuffle> shuffles =
        IntStream.range(0, 10)
            .mapToObj(id -> driver.writeShuffle(application, id, "text"))
            .toList();
    List<SimulatedServer> firstRack = cluster.getServers();

    cluster.addServer("b");
    cluster.waitUntilHealthy();
    firstRack.forEach(server -> server.erase(SECOND));

    assertThat(shuffles).map(driver::readShuffle).containsOnly("text");
  }

  @Test
  void idleExecutorFindsServersThatAllHaveNewAddresses() {
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(3));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Shuffle shuffle = driver.writeShuffle(driver.registerApplication(cluster), 0, "text");
    for (SimulatedServer server : cluster.getServers()) {
      server.changeAddressAtNextStart();
      cluster.stopServer(server);
      cluster.waitUntilHealthy();
    }

    CompletableFuture<String> read = new SimulatedClient(cluster, "executor").startRead(shuffle);
    cluster.scheduler.runFor(Duration.ofSeconds(2));

    assertThat(read).isCompletedWithValue("text");
  }

  @Test
  void idleExecutorReadsAfterEveryServerOfItsHandleWasRemoved() {
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(3));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Shuffle shuffle = driver.writeShuffle(driver.registerApplication(cluster), 0, "text");
    MembershipFaults faults =
        new MembershipFaults(
            cluster, new RepairMonitor(cluster, List::of), new SimulatedUpgrade(cluster));
    cluster.getServers().forEach(faults::decommissionServer);

    assertThat(new SimulatedClient(cluster, "executor").readShuffle(shuffle)).isEqualTo("text");
  }

  @Test
  void readWaitsForServersThatRecoveredCoordinatorsDoNotKnow() {
    SimulatedCluster cluster = startCluster(Topology.withoutRacks(1));
    StateSnapshot oldCopy = cluster.coordinators.takeSnapshot();
    List<SimulatedServer> laterServers = List.of(cluster.addServer(), cluster.addServer());
    cluster.waitUntilHealthy();
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    Application application = driver.registerApplication(cluster);
    ServerStatus firstServer = cluster.listServerStatuses().get(0);
    Shuffle shuffle =
        IntStream.range(0, 100)
            .mapToObj(id -> driver.writeShuffle(application, id, "text"))
            .filter(
                written ->
                    written.handle().getPlacement(0).pinnedServerIds().get(2)
                        == firstServer.getServerId())
            .findFirst()
            .orElseThrow();
    laterServers.forEach(SimulatedServer::suspendRestarts);
    laterServers.forEach(cluster::stopServer);
    cluster.coordinators.restartFrom(
        InitialStates.recoverCluster(
            oldCopy, cluster.coordinators.getAddresses().get(0), driver.process.getEpochMillis()));
    cluster.scheduler.runFor(Duration.ofSeconds(10));

    CompletableFuture<String> read = new SimulatedClient(cluster, "executor").startRead(shuffle);
    cluster.scheduler.runFor(Duration.ofSeconds(60));
    assertThat(read).isNotDone();
    laterServers.forEach(SimulatedServer::resumeRestarts);
    assertThat(cluster.await("the read", read)).isEqualTo("text");

    cluster.waitUntilHealthy();
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    Shuffle laterShuffle = driver.writeShuffle(application, 100, "text");
    cluster.getServers().forEach(server -> server.erase(SECOND));
    assertThatThrownBy(() -> driver.readShuffle(laterShuffle))
        .hasCauseInstanceOf(DataLossException.class);
  }
}
