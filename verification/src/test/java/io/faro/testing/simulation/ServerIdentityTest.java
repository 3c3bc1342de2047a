package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.client.DataLossException;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.coordinator.proto.StateSnapshot;
import io.faro.coordinator.state.InitialStates;
import io.faro.core.Durability;
import io.faro.testing.simulation.SimulatedClient.Shuffle;
import io.faro.testing.support.SimulatedDisks.Condition;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server id denotes one history of disks, and a write to any other is noticed. */
class ServerIdentityTest extends SimulationTestBase {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private SimulatedCluster cluster;
  private SimulatedClient driver;
  private Application application;

  /** The first candidate of the shuffles of {@link #registerShuffle}. */
  private SimulatedServer server;

  private int nextShuffleId;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatIsCutOffFromTheCoordinatorsHearsOfItsRemovalFromPeers(boolean replaced) {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle earlierHandle = registerShuffle(Durability.DISK);
    ShuffleHandle handle = registerShuffle(Durability.DISK);
    var unused = cluster.cutOff(server, "coordinator");
    cluster.waitUntilDead(server);
    Shuffle earlierShuffle = writeInNewExecutor(earlierHandle);
    removeOrReplace(replaced);
    runSeconds(5);

    Shuffle shuffle = writeInNewExecutor(handle);
    server.destroy();

    assertThat(List.of(earlierShuffle, shuffle)).map(driver::readShuffle).containsOnly("text");
  }

  @Test
  void writerAvoidsAServerThatReachesNoOtherNode() {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle handle = registerShuffle(Durability.DISK);
    var unused = cluster.cutOff(server, "coordinator", "server");
    cluster.waitUntilDead(server);
    cluster.removeServer(server);

    Shuffle shuffle = writeInNewExecutor(handle);
    server.destroy();

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverCopiesWhatItAcknowledgedAfterItsRemovalBeforeItExits(boolean replaced) {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle handle = registerShuffle(Durability.DISK);
    Runnable reconnect = cluster.cutOff(server, "coordinator", "server");
    cluster.waitUntilDead(server);
    removeOrReplace(replaced);
    cluster.getServers().forEach(member -> cluster.cutOff(member, "executor"));

    Shuffle shuffle = writeInNewExecutor(handle);
    reconnect.run();
    cluster.waitUntil("the exit", server::isRemoved);

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readWaitsForTheCopyFromARemovedServerThatWasCutOffFromAllNodes(boolean replaced) {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle handle = registerShuffle(Durability.DISK);
    Runnable reconnect = cluster.cutOff(server, "coordinator", "server");
    cluster.waitUntilDead(server);
    removeOrReplace(replaced);
    cluster.getServers().forEach(member -> cluster.cutOff(member, "executor"));
    Shuffle shuffle = writeInNewExecutor(handle);
    runSeconds(3);

    CompletableFuture<String> read = driver.startRead(shuffle);
    runSeconds(30);
    reconnect.run();

    assertThat(cluster.await("the read", read)).isEqualTo("text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readReportsALossOnceTheRemovedServerHasStopped(boolean replaced) {
    startApplication(Topology.withoutRacks(3));
    Shuffle shuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    var unused = cluster.cutOff(server, "coordinator", "server");
    cluster.waitUntilDead(server);
    removeOrReplace(replaced);
    runSeconds(3);
    CompletableFuture<String> read = driver.startRead(shuffle);
    runSeconds(30);
    assertThat(read).isNotDone();

    server.suspendRestarts();
    server.losePower();
    runSeconds(10);

    assertThat(read)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(DataLossException.class);
  }

  @Test
  void decommissionedServerRechecksItsCopiesIfItMissedALossBeforeItsRemoval() {
    startApplication(Topology.withoutRacks(2));
    Shuffle shuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    DecommissionServerRequest request =
        DecommissionServerRequest.newBuilder().setServer(server.getName()).build();
    cluster.pollUntilClear(
        () ->
            cluster.call(AdminMethods.DECOMMISSION_SERVER, request).getDecommissioned()
                ? ""
                : "it still copies");
    server.getProcess().pause();
    cluster.waitUntilDead(server);
    cluster.getServers().get(1).erase(SECOND);
    runSeconds(5);

    cluster.removeServer(server);
    server.getProcess().resume();
    cluster.waitUntil("the exit", server::isRemoved);

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @Test
  void removedServerWaitsForADiskThatHidesBlocks() {
    startApplication(Topology.withoutRacks(3));
    Shuffle shuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    server.suspendRestarts();
    server.losePower();
    cluster.removeServer(server);
    Runnable reconnect = cluster.cutOff(server, "coordinator", "server");
    server.getBadSector().activate();
    server.resumeRestarts();
    runSeconds(5);
    reconnect.run();
    runSeconds(60);

    server.getBadSector().mend();
    cluster.waitUntil("the exit", server::isRemoved);

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @Test
  void serverThatStartsWithoutALeaderTakesWritesOnceItsPeersListIt() {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle handle = registerShuffle(Durability.DISK);
    cluster.coordinators.killAll();
    cluster.stopServer(server);
    cluster.waitUntil("the restart", server::isRunning);
    cluster.scheduler.runFor(Duration.ofMillis(1500));

    writeInNewExecutor(handle);

    assertThat(cluster.listBlocks(server, handle.getKey(), 1).get(0).size()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void serversThatCrashWithoutCoordinatorsServeReadsAndWrites(Durability durability) {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle handle = registerShuffle(durability);
    Shuffle earlierShuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    cluster.coordinators.killAll();
    cluster.getServers().forEach(SimulatedServer::losePower);
    runSeconds(10);

    Shuffle shuffle = writeInNewExecutor(handle);
    server.losePower();
    runSeconds(10);

    assertThat(List.of(earlierShuffle, shuffle)).map(driver::readShuffle).containsOnly("text");
    cluster.coordinators.electLeader();
    cluster.waitUntilHealthy();
    assertThat(cluster.getServers())
        .filteredOn(holder -> cluster.listBlocks(holder, handle.getKey(), 1).get(0).size() > 0)
        .hasSize(durability == Durability.DISK ? 1 : 2);
  }

  @Test
  void readerFindsAMovedServerAfterItsPeersHaveCrashedWithoutCoordinators() {
    startApplication(Topology.withoutRacks(3));
    Shuffle shuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    server.changeAddressAtNextStart();
    cluster.stopServer(server);
    cluster.waitUntilHealthy();
    runSeconds(2);
    cluster.coordinators.killAll();
    cluster.getServers().stream().skip(1).forEach(SimulatedServer::losePower);
    runSeconds(10);

    assertThat(new SimulatedClient(cluster, "reader").readShuffle(shuffle)).isEqualTo("text");
  }

  @Test
  void removedServerExitsAlthoughNoMemberTakesItsBlocks() {
    startApplication(Topology.withoutRacks(2));
    writeInNewExecutor(registerShuffle(Durability.DISK));
    var unused = cluster.cutOff(server, "server");

    cluster.removeServer(server);

    runSeconds(240);
    assertThat(server.isRunning()).isTrue();
    runSeconds(120);
    assertThat(server.isRemoved()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedHostThatBootsWithoutCoordinatorsTakesNoWrites(boolean afterRecovery) {
    startApplication(Topology.withoutRacks(3));
    if (afterRecovery) {
      SimulatedCoordinators coordinators = cluster.coordinators;
      runSeconds(2);
      coordinators.restartFrom(
          InitialStates.recoverCluster(
              coordinators.takeSnapshot(),
              coordinators.getAddresses().get(0),
              driver.process.getEpochMillis()));
      runSeconds(10);
    }
    List<ShuffleHandle> handles =
        IntStream.range(0, 30).mapToObj(index -> registerShuffle(Durability.DISK)).toList();
    runSeconds(2);
    server.suspendRestarts();
    server.losePower();
    cluster.removeServer(server);
    runSeconds(3);
    cluster.coordinators.killAll();

    server.resumeRestarts();
    for (ShuffleHandle handle : handles) {
      cluster.scheduler.runFor(Duration.ofMillis(300));
      writeInNewExecutor(handle);
      assertThat(cluster.listBlocks(server, handle.getKey(), 1)).allMatch(page -> page.size() == 0);
    }
  }

  @Test
  void lastServerTakesWritesWithoutAnyOtherNode() {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle handle = registerShuffle(Durability.DISK);
    cluster.coordinators.killAll();
    cluster.getServers().stream().skip(1).forEach(SimulatedServer::destroy);
    cluster.stopServer(server);

    assertThat(driver.readShuffle(writeInNewExecutor(handle))).isEqualTo("text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedHostDoesNotTakeItsNameBack(boolean reboots) {
    startApplication(Topology.withoutRacks(3));
    runSeconds(2);
    server.suspendRestarts();
    if (reboots) {
      server.losePower();
    } else {
      server.getProcess().pause();
    }
    SimulatedServer successor = cluster.addSuccessor(server);
    cluster.waitUntilHealthy();
    cluster.stopServer(successor);
    cluster.waitUntilHealthy();
    Shuffle shuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    successor.suspendRestarts();
    cluster.stopServer(successor);

    server.resumeRestarts();
    server.getProcess().resume();
    runSeconds(20);
    successor.resumeRestarts();

    assertThat(server.isRemoved()).isTrue();
    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void replacedHostWithoutAWritableMapDoesNotTakeItsNameBack(boolean readOnly, boolean moves)
      throws IOException {
    startApplication(Topology.withoutRacks(3));
    runSeconds(2);
    server.suspendRestarts();
    server.losePower();
    SimulatedServer successor = cluster.addSuccessor(server);
    cluster.waitUntilHealthy();
    successor.suspendRestarts();
    cluster.stopServer(successor);
    if (moves) {
      server.changeAddressAtNextStart();
    }
    for (Path directory : server.getDirectories()) {
      if (readOnly) {
        server.getDisks().setCondition(directory, Condition.WRITES_FAIL);
      } else {
        server
            .getDisks()
            .newFileAccess((operation, path) -> {})
            .delete(directory.resolve("members"));
      }
    }

    server.resumeRestarts();
    runSeconds(20);

    assertThat(cluster.getStatus(successor).getAddress())
        .isEqualTo(successor.getAddress().toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void erasedServerGetsANewIdAndReadersGetTheLossError(int serverCount) {
    startApplication(Topology.withoutRacks(serverCount));
    ShuffleHandle earlierHandle = registerShuffle(Durability.DISK);
    Shuffle shuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    int serverId = cluster.getStatus(server).getServerId();

    server.erase(SECOND);
    CompletableFuture<String> read = new SimulatedClient(cluster, "reader").startRead(shuffle);
    runSeconds(20);

    assertThat(cluster.getStatus(server).getServerId()).isNotEqualTo(serverId);
    assertThat(read)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(DataLossException.class);
    assertThat(driver.readShuffle(writeInNewExecutor(earlierHandle))).isEqualTo("text");
  }

  @Test
  void blocksOfBothHostsSurviveARecoveryFromBeforeTheReplacement() {
    startApplication(Topology.withoutRacks(3));
    runSeconds(2);
    SimulatedCoordinators coordinators = cluster.coordinators;
    StateSnapshot backup = coordinators.takeSnapshot();
    server.suspendRestarts();
    server.losePower();
    SimulatedServer successor = cluster.addSuccessor(server);
    cluster.waitUntilHealthy();
    Shuffle successorShuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    successor.suspendRestarts();
    cluster.stopServer(successor);
    coordinators.restartFrom(
        InitialStates.recoverCluster(
            backup, coordinators.getAddresses().get(0), driver.process.getEpochMillis()));
    server.resumeRestarts();
    runSeconds(20);
    Shuffle returnedShuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    assertThat(cluster.listBlocks(server, returnedShuffle.handle().getKey(), 1).get(0).size())
        .isOne();
    CompletableFuture<String> read = driver.startRead(successorShuffle);
    runSeconds(20);

    successor.resumeRestarts();
    cluster.waitUntil("the exit", server::isRemoved);

    assertThat(cluster.getStatus(successor).getAddress())
        .isEqualTo(successor.getAddress().toString());
    assertThat(cluster.await("the read", read)).isEqualTo("text");
    assertThat(driver.readShuffle(returnedShuffle)).isEqualTo("text");
  }

  @Test
  void earlierDisksReturnAtTheSameAddress() {
    startApplication(Topology.withoutRacks(3));
    Shuffle shuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    runSeconds(2);
    Runnable restore = server.getDisks().takeSnapshot();
    server.erase(SECOND);
    cluster.waitUntilHealthy();

    server.runAfterNextExit(restore);
    cluster.stopServer(server);
    cluster.waitUntilHealthy();

    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @Test
  void duplicateNameWinsNeitherAFailoverNorAPlannedRestart() {
    startApplication(Topology.withoutRacks(3));
    Shuffle shuffle = writeInNewExecutor(registerShuffle(Durability.DISK));
    cluster.addDuplicate(server);

    Runnable reconnect = cluster.cutOff(server, "coordinator");
    cluster.coordinators.electLeader();
    runSeconds(6);
    reconnect.run();
    server.setRestartDelay(Duration.ofSeconds(60));
    runSeconds(6);
    cluster.stopServer(server);

    assertThat(cluster.getStatus(server).getAddress()).isEqualTo(server.getAddress().toString());
    assertThat(driver.readShuffle(shuffle)).isEqualTo("text");
  }

  @Test
  void diskCopyFromAMaintenanceLockStartsARepair() {
    startApplication(Topology.withoutRacks(3));
    Runnable restore = snapshotUnderLock();
    ShuffleHandle handle = registerShuffle(Durability.REPLICATED);
    writeInNewExecutor(handle);

    server.runAfterNextExit(restore);
    cluster.stopServer(server);

    RepairMonitor monitor = newMonitor(handle);
    monitor.waitUntilRepaired();
    assertThat(monitor.getCheckedBlockCount()).isOne();
  }

  @Test
  void powerLossUnderALaterMaintenanceLockStartsNoRepair() {
    startApplication(Topology.withoutRacks(3));
    cluster.acquireLock(server);
    cluster.releaseLock(server);
    cluster.acquireLock(server);

    server.losePower();
    cluster.releaseLock(server);
    cluster.waitUntilHealthy();

    assertThat(cluster.getStatus(server).getRepairEpoch()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskCopyFromBeforeAnUnregisteredProcessStartsARepair(boolean cutOffFromPeers) {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle handle = registerShuffle(Durability.REPLICATED);
    cluster.stopServer(server);
    Runnable restore = server.getDisks().takeSnapshot();
    Runnable reconnect = cluster.cutOff(server, "coordinator");
    runSeconds(10);
    if (cutOffFromPeers) {
      cluster.getServers().stream()
          .skip(1)
          .forEach(
              peer ->
                  cluster.scheduler.schedule(
                      Duration.ofSeconds(8), cluster.cutOff(peer, "server")));
    }
    writeInNewExecutor(handle);
    assertThat(cluster.listBlocks(server, handle.getKey(), 1).get(0).size()).isOne();
    runSeconds(3);

    server.suspendRestarts();
    server.runAfterNextExit(restore);
    cluster.stopServer(server);
    reconnect.run();
    runSeconds(2);
    server.resumeRestarts();

    RepairMonitor monitor = newMonitor(handle);
    monitor.waitUntilRepaired();
    assertThat(monitor.getCheckedBlockCount()).isOne();
  }

  @Test
  void restartWithoutALeaderMakesNoThirdCopy() {
    startApplication(Topology.withoutRacks(3));
    ShuffleHandle handle = registerShuffle(Durability.REPLICATED);
    cluster.coordinators.killAll();
    cluster.stopServer(server);
    runSeconds(10);
    writeInNewExecutor(handle);
    runSeconds(10);

    cluster.coordinators.electLeader();
    cluster.waitUntilHealthy();

    assertThat(cluster.getServers())
        .filteredOn(holder -> cluster.listBlocks(holder, handle.getKey(), 1).get(0).size() > 0)
        .contains(server)
        .hasSize(2);
  }

  @Test
  void plannedRestartAfterAMaintenanceLockStartsNoRepair() {
    startApplication(Topology.withoutRacks(3));
    var unused = snapshotUnderLock();

    cluster.stopServer(server);
    cluster.waitUntilHealthy();

    assertThat(cluster.getStatus(server).getRepairEpoch()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOnADeadPrimaryIsReplacedBeforeTheStatusIsClean(boolean writerKnowsDeath) {
    startApplication(Topology.withoutRacks(4));
    ShuffleHandle earlierHandle = registerShuffle(Durability.REPLICATED);
    ShuffleHandle handle = registerShuffle(Durability.REPLICATED);
    var unused = cluster.cutOff(server, "coordinator");
    cluster.waitUntilDead(server);
    runSeconds(3);
    SimulatedClient executor = new SimulatedClient(cluster, "executor");
    if (writerKnowsDeath) {
      executor.writeShuffle(application.registerShuffle(newSpec(Durability.REPLICATED)), "text");
      // A link to a dead server is down until a probe, which an earlier write starts.
      executor.writeShuffle(earlierHandle, "text");
      runSeconds(1);
    }

    executor.writeShuffle(handle, "text");

    assertRepairedAfterCrash(handle, server);
  }

  @Test
  void copyOnADeadSpareIsReplaced() {
    startApplication(new Topology(4, List.of("a", "b")));
    ShuffleHandle handle = registerShuffle(Durability.REPLICATED);
    List<Integer> primaryIds = handle.getPlacement(0).pinnedServerIds();
    SimulatedServer spare =
        cluster.getServers().stream()
            .filter(other -> !primaryIds.contains(cluster.getStatus(other).getServerId()))
            .findAny()
            .orElseThrow();
    SimulatedServer rackPeer =
        cluster.getServers().stream()
            .filter(other -> !other.equals(spare) && other.getRack().equals(spare.getRack()))
            .findAny()
            .orElseThrow();
    var unused = cluster.cutOff(spare, "coordinator");
    cluster.waitUntilDead(spare);
    rackPeer.suspendRestarts();
    cluster.stopServer(rackPeer);

    writeInNewExecutor(handle);
    rackPeer.resumeRestarts();

    assertRepairedAfterCrash(handle, spare);
  }

  private void assertRepairedAfterCrash(ShuffleHandle handle, SimulatedServer deadServer) {
    assertThat(cluster.listBlocks(deadServer, handle.getKey(), 1).get(0).size()).isPositive();
    deadServer.suspendRestarts();
    deadServer.getProcess().close();
    RepairMonitor monitor = newMonitor(handle);
    monitor.checkWhileDown(
        monitor.newCheck(), deadServer, MemberStatus.MEMBER_STATUS_DEAD, Duration.ofMinutes(1));
    assertThat(monitor.getCheckedBlockCount()).isOne();
  }

  private RepairMonitor newMonitor(ShuffleHandle handle) {
    return new RepairMonitor(
        cluster, () -> List.of(new CopyCheck.Shuffle(handle.getKey(), 1, List.of(0L), () -> true)));
  }

  private Runnable snapshotUnderLock() {
    cluster.acquireLock(server);
    Runnable restore = server.getDisks().takeSnapshot();
    cluster.releaseLock(server);
    return restore;
  }

  private void removeOrReplace(boolean replaced) {
    if (replaced) {
      cluster.addSuccessor(server);
    } else {
      cluster.removeServer(server);
    }
    cluster.waitUntilHealthy();
  }

  private void startApplication(Topology topology) {
    cluster = startCluster(topology);
    server = cluster.getServers().get(0);
    driver = new SimulatedClient(cluster, "driver");
    application = driver.registerApplication(cluster);
  }

  private ShuffleHandle registerShuffle(Durability durability) {
    runSeconds(2);
    ServerStatus status = cluster.getStatus(server);
    return IntStream.range(0, 1000)
        .mapToObj(index -> application.registerShuffle(newSpec(durability)))
        .filter(handle -> handle.getPlacement(0).pinnedServerIds().get(0) == status.getServerId())
        .findFirst()
        .orElseThrow();
  }

  private ShuffleSpec newSpec(Durability durability) {
    return new ShuffleSpec(nextShuffleId++, 1, 0, durability);
  }

  /** A new executor has only the cluster map of {@code handle}. */
  private Shuffle writeInNewExecutor(ShuffleHandle handle) {
    return new SimulatedClient(cluster, "executor" + nextShuffleId++).writeShuffle(handle, "text");
  }

  private void runSeconds(int seconds) {
    cluster.scheduler.runFor(Duration.ofSeconds(seconds));
  }
}
