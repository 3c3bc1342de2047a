package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.core.ShuffleKey;
import io.faro.testing.support.SimulatedDisks.Condition;
import io.faro.transport.AdminMethods;
import io.faro.transport.Methods;
import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.DiskRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ResumeUpgradeRequest;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The status while a failed disk has a block whose other copy is lost. */
class HiddenLastCopyTest extends SimulationTestBase {
  /** When the server restarts with its failed disk, whose groups the new process does not know. */
  enum Restart {
    NEVER,
    BEFORE_LOSS,
    AFTER_LOSS
  }

  private static final Path SPARE_DIRECTORY = Path.of("/spare");

  private SimulatedCluster cluster;
  private Application application;
  private ShuffleKey shuffle;
  private SimulatedServer survivor;
  private SimulatedServer otherHolder;
  private Path failedDirectory;

  /** Leaves one block on the disk of {@link #survivor}, which has a second disk, and uncached. */
  @BeforeEach
  void writeBlock() {
    cluster = startCluster(Topology.withoutRacks(3));
    SimulatedClient driver = new SimulatedClient(cluster, "driver");
    application = driver.registerApplication(cluster);
    shuffle = driver.writeShuffle(application, 0, "text").handle().getKey();
    List<SimulatedServer> holders = cluster.listHolders(shuffle);
    survivor = holders.get(0);
    otherHolder = holders.get(1);
    survivor.runAfterNextExit(survivor.getDisks().getSharedMemory()::clear);
    cluster.stopServer(survivor);
    cluster.waitUntilHealthy();
    failedDirectory =
        cluster.getStatus(survivor).getLoad().getDisksList().stream()
            .filter(disk -> disk.getStoredBytes() > 0)
            .map(disk -> Path.of(disk.getPath()))
            .findAny()
            .orElseThrow();
    addDisk(SPARE_DIRECTORY);
  }

  @ParameterizedTest
  @EnumSource
  void statusShowsUnfinishedRepairWhileTheLastCopyIsOnAFailedDisk(Restart restart) {
    hideLastCopy(restart);

    ServerStatus status = cluster.getStatus(survivor);
    assertThat(status.getRepairCheckPending()).isFalse();
    assertThat(status.getUnderReplicatedBytes()).isPositive();
  }

  @Test
  void statusShowsUnfinishedRepairUntilAServerWhoseDisksAllFailedRecovers() {
    List<Path> directories =
        Stream.concat(survivor.getDirectories().stream(), Stream.of(SPARE_DIRECTORY)).toList();
    directories.forEach(path -> survivor.getDisks().setCondition(path, Condition.ALL_FAILS));
    otherHolder.erase(Duration.ofSeconds(1));
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    ServerStatus status = cluster.getStatus(survivor);
    assertThat(status.getRepairCheckPending()).isFalse();
    assertThat(status.getUnderReplicatedBytes()).isPositive();

    directories.forEach(path -> survivor.getDisks().setCondition(path, Condition.HEALTHY));
    cluster.waitUntilHealthy();

    assertThat(cluster.listHolders(shuffle)).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void repairFinishesWhenTheDiskReturns(Restart restart) {
    hideLastCopy(restart);

    survivor.getDisks().setCondition(failedDirectory, Condition.HEALTHY);
    if (restart != Restart.NEVER) {
      addDisk(failedDirectory);
    }
    cluster.waitUntilHealthy();

    assertThat(cluster.listHolders(shuffle)).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void repairFinishesWhenTheDiskIsReplacedUnderALock(Restart restart) {
    hideLastCopy(restart);

    cluster.acquireLock(survivor);
    cluster.releaseLock(survivor);
    discardDisk();
    addDisk(Path.of("/replacement"));
    cluster.waitUntilHealthy();

    assertThat(cluster.listHolders(shuffle)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void decommissionFinishesWhenTheDiskIsGivenUp(Restart restart) {
    hideLastCopy(restart);
    discardDisk();
    cluster.scheduler.runFor(Duration.ofSeconds(2));

    DecommissionServerRequest request =
        DecommissionServerRequest.newBuilder().setServer(survivor.getName()).build();
    cluster.pollUntilClear(
        () ->
            cluster.call(AdminMethods.DECOMMISSION_SERVER, request).getDecommissioned()
                ? ""
                : "it still copies");

    assertThat(cluster.getStatus(survivor).getUnderReplicatedBytes()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void upgradeFinishesAndKeepsTheCount(Restart restart) {
    hideLastCopy(restart);

    cluster.call(
        AdminMethods.START_UPGRADE,
        StartUpgradeRequest.newBuilder().setRequestId("2").setTargetVersion("2").build());
    cluster.pollUntilClear(this::advanceUpgrade);
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getStatus(survivor).getUnderReplicatedBytes()).isPositive();
  }

  @Test
  void repairFinishesAfterRepeatedReadErrorsOnADiskThatPassesItsProbes() {
    failReadsOfLastCopy();

    survivor.getBadSector().mend();
    cluster.waitUntilHealthy();

    assertThat(cluster.listHolders(shuffle)).hasSize(2);
  }

  @Test
  void lastCopyIsRetriedAfterReadErrorsAlthoughAnotherDiskIsMissing() {
    survivor.getDisks().setCondition(SPARE_DIRECTORY, Condition.ALL_FAILS);
    survivor.runAfterNextExit(survivor.getDisks().getSharedMemory()::clear);
    restartSurvivor();
    cluster.scheduler.runFor(Duration.ofSeconds(30));
    failReadsOfLastCopy();

    survivor.getBadSector().mend();
    cluster.scheduler.runFor(Duration.ofMinutes(6));

    assertThat(cluster.listHolders(shuffle)).hasSize(2);
  }

  @Test
  void serverWhoseDecommissionWaitsForABadSectorCanBeLocked() {
    failReadsOfLastCopy();
    cluster.call(
        AdminMethods.DECOMMISSION_SERVER,
        DecommissionServerRequest.newBuilder().setServer(survivor.getName()).build());
    cluster.scheduler.runFor(Duration.ofSeconds(60));

    cluster.acquireLock(survivor);

    assertThat(cluster.getStatus(survivor).getPhase()).isEqualTo(ServerPhase.SERVER_PHASE_DRAINING);
  }

  @Test
  void decommissionFinishesWhenADiskThatPassesItsProbesIsGivenUp() {
    failReadsOfLastCopy();
    DecommissionServerRequest request =
        DecommissionServerRequest.newBuilder().setServer(survivor.getName()).build();
    cluster.call(AdminMethods.DECOMMISSION_SERVER, request);
    cluster.scheduler.runFor(Duration.ofSeconds(60));
    cluster.pollUntilClear(
        () ->
            cluster.getStatus(survivor).getLoad().getDisksList().stream()
                    .allMatch(disk -> disk.getState().equals("healthy"))
                ? ""
                : "a disk is failed");

    discardDisk();

    cluster.pollUntilClear(
        () -> cluster.getStatus(survivor).getDecommissioned() ? "" : "it still copies");
    assertThat(cluster.getStatus(survivor).getUnderReplicatedBytes()).isZero();
  }

  @Test
  void decommissionWaitsForALastCopyThatFailsItsReads() {
    failReadsOfLastCopy();
    DecommissionServerRequest request =
        DecommissionServerRequest.newBuilder().setServer(survivor.getName()).build();
    for (int second = 0; second < 600; second++) {
      assertThat(cluster.call(AdminMethods.DECOMMISSION_SERVER, request).getDecommissioned())
          .isFalse();
      cluster.scheduler.runFor(Duration.ofSeconds(1));
    }
    // Each retry fails the disk, and so has every server check its groups.
    assertThat(cluster.getStatus(survivor).getRepairEpoch()).isLessThan(40);

    survivor.getBadSector().mend();
    cluster.pollUntilClear(
        () -> cluster.getStatus(survivor).getDecommissioned() ? "" : "it still copies");

    assertThat(cluster.listHolders(shuffle))
        .filteredOn(server -> !server.equals(survivor))
        .hasSize(2);
  }

  @Test
  void removedServerWaitsForALastCopyThatFailsItsReads() {
    failReadsOfLastCopy();
    cluster.removeServer(survivor);
    cluster.scheduler.runFor(Duration.ofSeconds(60));

    survivor.getBadSector().mend();
    cluster.waitUntil("the exit", survivor::isRemoved);

    assertThat(cluster.listHolders(shuffle)).hasSize(2);
  }

  @Test
  void serverThatIsRemovedBetweenTwoRetriesOfItsDecommissionCopiesItsLastCopy() {
    failReadsOfLastCopy();
    cluster.call(
        AdminMethods.DECOMMISSION_SERVER,
        DecommissionServerRequest.newBuilder().setServer(survivor.getName()).build());
    cluster.scheduler.runFor(Duration.ofSeconds(400));
    survivor.getBadSector().mend();

    cluster.removeServer(survivor);
    cluster.waitUntil("the exit", survivor::isRemoved);

    assertThat(cluster.listHolders(shuffle)).hasSize(2);
  }

  @Test
  void repairFinishesWhenTheShuffleIsDeleted() {
    hideLastCopy(Restart.NEVER);

    cluster.await("the end", application.end());
    cluster.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getStatus(survivor).getUnderReplicatedBytes()).isZero();
  }

  @Test
  void statusCountsAMissingDiskAfterACrash() {
    survivor.getDisks().setCondition(failedDirectory, Condition.ALL_FAILS);
    survivor.losePower();
    otherHolder.erase(Duration.ofSeconds(1));
    cluster.scheduler.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getStatus(survivor).getRepairCheckPending()).isFalse();
    assertThat(cluster.getStatus(survivor).getUnderReplicatedBytes()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairOfAFailedDiskAloneFinishesWithoutIt(boolean restarts) {
    survivor.getDisks().setCondition(failedDirectory, Condition.ALL_FAILS);
    cluster.scheduler.runFor(Duration.ofSeconds(30));
    if (restarts) {
      restartSurvivor();
      cluster.scheduler.runFor(Duration.ofSeconds(30));
    }

    assertThat(cluster.getStatus(survivor).getRepairEpoch()).isPositive();
    assertThat(cluster.findHealthProblem(cluster.listServerStatuses())).isEmpty();
    assertThat(cluster.listHolders(shuffle)).hasSize(2);
  }

  private void failReadsOfLastCopy() {
    survivor.getBadSector().activate();
    otherHolder.erase(Duration.ofSeconds(1));
    cluster.scheduler.runFor(Duration.ofSeconds(60));
  }

  private void hideLastCopy(Restart restart) {
    survivor.getDisks().setCondition(failedDirectory, Condition.ALL_FAILS);
    otherHolder.getProcess().pause();
    if (restart == Restart.BEFORE_LOSS) {
      restartSurvivor();
    }
    otherHolder.erase(Duration.ofSeconds(1));
    cluster.scheduler.runFor(Duration.ofSeconds(30));
    if (restart == Restart.AFTER_LOSS) {
      restartSurvivor();
      cluster.scheduler.runFor(Duration.ofSeconds(30));
    }
  }

  /** Returns why the upgrade is not complete. The first start without the disk pauses it. */
  private String advanceUpgrade() {
    UpgradeStatus status = cluster.call(AdminMethods.GET_UPGRADE, Empty.getDefaultInstance());
    if (status.getState() == UpgradeState.UPGRADE_STATE_PAUSED) {
      assertThat(status.getPauseReason()).contains("without the complete checkpoint");
      cluster.call(AdminMethods.RESUME_UPGRADE, ResumeUpgradeRequest.getDefaultInstance());
    }
    return status.getState() == UpgradeState.UPGRADE_STATE_COMPLETED ? "" : status.toString();
  }

  private void restartSurvivor() {
    cluster.stopServer(survivor);
    cluster.waitUntil("the restart", survivor::isRunning);
  }

  private void addDisk(Path directory) {
    cluster.callServer(
        survivor, Methods.ADD_DISK, DiskRequest.newBuilder().setPath(directory.toString()).build());
  }

  private void discardDisk() {
    cluster.callServer(
        survivor,
        Methods.DRAIN_DISK,
        DiskRequest.newBuilder().setPath(failedDirectory.toString()).setForce(true).build());
  }
}
