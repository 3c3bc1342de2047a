package io.faro.testing.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.admin.AdminOptions;
import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.local.LocalNode;
import io.faro.core.Address;
import io.faro.core.LocalFiles;
import io.faro.testing.harness.Nodes;
import io.faro.transport.AdminMethods;
import io.faro.transport.Methods;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.CoordinatorRequest;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.ListApplicationsRequest;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three coordinator processes through failures of processes and disks. */
@Timeout(240)
class CoordinatorGroupIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final List<Long> applicationIds = new ArrayList<>();
  private LocalCluster cluster;
  private AdminClient admin;
  private AdminClient driver;
  private LocalNode leader;
  private LocalNode firstFollower;
  private LocalNode secondFollower;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            LocalClusterSpec.builder(directory.resolve("cluster"))
                .serverCount(0)
                .coordinatorCount(3)
                .coordinatorJvmOptions("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC")
                .build());
    admin = cluster.getAdminClient();
    driver = AdminOptions.createClient(cluster.getClientProperties(), TIMEOUT);
    waitForGroup(3);
    registerApplications();
  }

  @AfterEach
  void stopCluster() {
    driver.close();
    cluster.close();
  }

  @Test
  void stateSurvivesLossOfTheLeaderAndRestartOfAll() throws Exception {
    Nodes.killAndHold(leader);
    registerApplications();
    // The remaining follower has watched this one, so the two form a quorum without the third.
    Nodes.kill(firstFollower);
    registerApplications();
    leader.release();
    waitForGroup(3);

    Nodes.sendSignal(leader, "STOP");
    registerApplications();
    Nodes.sendSignal(leader, "CONT");
    waitForGroup(3);

    cluster.getCoordinators().forEach(Nodes::killAndHold);
    cluster.getCoordinators().forEach(LocalNode::release);
    waitForGroup(3);
    assertNoApplicationIsLost();
  }

  @Test
  void erasedCoordinatorsRejoinAsNewPeersFromASnapshot() throws Exception {
    List<String> originalPeerIds = listPeerIds();
    // A planned stop writes a snapshot.
    cluster.getCoordinators().forEach(LocalNode::hold);
    cluster.getCoordinators().forEach(Nodes::terminate);
    for (LocalNode node : cluster.getCoordinators()) {
      Nodes.killAndHold(node);
      LocalFiles.deleteRecursively(getDataDirectory(node));
      cluster.getCoordinators().forEach(LocalNode::release);
      waitForGroup(3);
      registerApplications();
    }
    assertThat(listPeerIds()).doesNotContainAnyElementsOf(originalPeerIds);
    assertNoApplicationIsLost();
  }

  @Test
  void oldDiskDoesNotVoteAndCatchesUp() throws Exception {
    LocalNode restored = firstFollower;
    LocalNode lagging = secondFollower;
    Path backup = directory.resolve("backup");
    Nodes.killAndHold(restored);
    Nodes.copyDirectory(getDataDirectory(restored), backup);
    restored.release();
    waitForGroup(3);
    Nodes.killAndHold(lagging);
    registerApplications();

    // Only the leader now has the last applications, and the other two would be a majority.
    Nodes.killAndHold(leader);
    restoreDisk(restored, backup);
    lagging.release();
    for (LocalNode node : List.of(restored, lagging)) {
      waitForRefusal(node, "does not vote until it hears from [" + leader.getAddress() + "]");
    }
    assertNoLeaderIsElected();
    leader.release();
    waitForGroup(3);
    assertNoApplicationIsLost();

    // A leader that remembers the lost acknowledgements refills the disk too.
    transferLeadership(lagging);
    registerApplications();
    restoreDisk(restored, backup);
    waitForGroup(3);
    transferLeadership(restored);
    assertNoApplicationIsLost();
  }

  @Test
  void quorumLossNeedsRecoveryWhichRepeatsNoId() throws Exception {
    LocalNode survivor = firstFollower;
    // Stopping the other follower first ensures that the survivor has acknowledged everything.
    Nodes.killAndHold(secondFollower);
    registerApplications();
    Nodes.killAndHold(survivor);
    Path backup = directory.resolve("backup");
    Nodes.copyDirectory(getDataDirectory(survivor), backup);
    survivor.release();
    secondFollower.release();
    long lostId = registerApplication();

    for (LocalNode node : List.of(leader, secondFollower)) {
      Nodes.killAndHold(node);
      LocalFiles.deleteRecursively(getDataDirectory(node));
    }
    restoreDisk(survivor, backup);
    leader.release();
    secondFollower.release();
    waitForRefusal(leader, "has an empty data-dir");
    waitForRefusal(survivor, "knows no leader");
    assertNoLeaderIsElected();

    Nodes.killAndHold(survivor);
    Nodes.recoverCoordinator(survivor);
    survivor.release();
    waitForGroup(3);
    assertNoApplicationIsLost();
    assertThat(registerApplication()).isGreaterThan(lostId);
  }

  @Test
  void leaderIsReplacedByAnAddedCoordinator() throws Exception {
    LocalNode added = cluster.addCoordinator();
    LocalNode removed = leader;
    assertThat(admin.call(AdminMethods.ADD_COORDINATOR, newRequest(added)).getCoordinatorsCount())
        .isEqualTo(4);
    assertThat(
            admin.call(AdminMethods.REMOVE_COORDINATOR, newRequest(removed)).getCoordinatorsList())
        .extracting(CoordinatorStatus::getAddress)
        .hasSize(3)
        .doesNotContain(removed.getAddress().toString());
    await().atMost(TIMEOUT).until(() -> removed.getPid().isEmpty());

    transferLeadership(added);
    Nodes.killAndHold(firstFollower);
    registerApplications();
    assertNoApplicationIsLost();
    assertThat(removed.getStartCount()).isEqualTo(1);
  }

  @Test
  void removedCoordinatorNamesTheLeaderBeforeItExits() throws Exception {
    LocalNode removed = leader;
    try (AdminClient oldDriver =
        new AdminClient(
            List.of(removed.getAddress()), this::issueCredential, Tls.DISABLED, TIMEOUT)) {
      // These lengthen the renewal interval, and with it the time until the exit, to 15 s.
      IntStream.range(0, 2_500).parallel().forEach(index -> registerApplication());
      admin.call(AdminMethods.REMOVE_COORDINATOR, newRequest(removed));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(removed.getLogFile()).content().contains("was removed"));

      assertThat(oldDriver.getStatus().getCoordinatorsCount()).isEqualTo(2);
    }
  }

  @Test
  void absentCoordinatorRejoinsUnderALeaderThatWasAddedMeanwhile() throws Exception {
    LocalNode absent = firstFollower;
    // The silence ends the others' watch of it.
    Nodes.sendSignal(absent, "STOP");
    LocalNode added = cluster.addCoordinator();
    admin.call(AdminMethods.ADD_COORDINATOR, newRequest(added));
    admin.call(AdminMethods.REMOVE_COORDINATOR, newRequest(secondFollower));
    transferLeadership(added);
    await().atMost(TIMEOUT).until(() -> secondFollower.getPid().isEmpty());
    Nodes.kill(absent);

    waitForGroup(3);
    assertNoApplicationIsLost();
  }

  @Test
  void coordinatorWhoseDiskHangsExitsAndCatchesUp() throws Exception {
    LocalNode faulty = firstFollower;
    Path pipe = blockTermWrites(faulty);
    Nodes.kill(leader);
    await().atMost(TIMEOUT.multipliedBy(2)).until(() -> faulty.getStartCount() > 1);
    Nodes.killAndHold(faulty);
    Files.deleteIfExists(pipe);
    faulty.release();

    waitForGroup(3);
    assertNoApplicationIsLost();
  }

  @Test
  void followerThatDoesNotAdvanceIsNotReady() throws Exception {
    blockTermWrites(firstFollower);
    transferLeadership(secondFollower);

    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(RpcException.class)
        .until(
            () -> {
              registerApplication();
              return findNodes(
                      admin.getStatus().getCoordinatorsList(),
                      CoordinatorState.COORDINATOR_STATE_CATCHING_UP)
                  .contains(firstFollower);
            });
    assertThat(firstFollower.getStartCount()).isOne();
  }

  @Test
  void leadershipMovesToTheOnlyCoordinatorThatAServerReaches() {
    Credential credential =
        KeyRing.load(cluster.getDirectory().getClusterKeyFile()).issue(Principal.of(Role.CLUSTER));
    Address address = firstFollower.getAddress();
    try (AdminClient server =
        new AdminClient(List.of(address), () -> credential, Tls.DISABLED, TIMEOUT)) {
      // Only a leader checks whether the server is registered.
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(
                          () ->
                              server.callNode(
                                  address,
                                  Methods.HEARTBEAT,
                                  HeartbeatRequest.getDefaultInstance()))
                      .hasMessageContaining("is not registered"));
    }
  }

  @Test
  void logWithoutAConfigurationCanStillBeRecovered() throws Exception {
    LocalNode survivor = leader;
    // A planned stop writes the snapshot that replaces the log.
    survivor.hold();
    Nodes.terminate(survivor);
    cluster.getCoordinators().forEach(Nodes::killAndHold);
    Files.delete(findFile(survivor, "raft-meta.conf"));
    try (Stream<Path> paths = Files.list(findFile(survivor, "current"))) {
      for (Path segment :
          paths.filter(path -> path.getFileName().toString().startsWith("log_")).toList()) {
        Files.delete(segment);
      }
    }
    survivor.release();
    waitForRefusal(survivor, "waits for a leader");
    Nodes.killAndHold(survivor);

    assertThat(Nodes.recoverCoordinator(survivor))
        .contains("10 applications", firstFollower.getAddress().toString());
  }

  /** Opening a named pipe blocks, and Ratis writes each new term to the returned one. */
  private static Path blockTermWrites(LocalNode node) throws Exception {
    Path pipe = findFile(node, "raft-meta").resolveSibling("raft-meta.tmp");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    return pipe;
  }

  private Credential issueCredential() {
    return KeyRing.load(cluster.getDirectory().getClusterKeyFile()).issue(Principal.of(Role.ADMIN));
  }

  private static Path findFile(LocalNode node, String name) throws IOException {
    try (Stream<Path> paths = Files.walk(getDataDirectory(node))) {
      return paths.filter(path -> path.endsWith(name)).findFirst().orElseThrow();
    }
  }

  /** Waits until every member is ready, and records their roles. */
  private void waitForGroup(int memberCount) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(RpcException.class)
        .untilAsserted(
            () -> {
              List<CoordinatorStatus> members = admin.getStatus().getCoordinatorsList();
              List<LocalNode> followers =
                  findNodes(members, CoordinatorState.COORDINATOR_STATE_FOLLOWER);
              assertThat(followers)
                  .as("the followers of %s", members)
                  .hasSize(memberCount - 1)
                  .allMatch(LocalNode::isReady);
              assertThat(followers).allMatch(this::isCaughtUp);
              leader = findNodes(members, CoordinatorState.COORDINATOR_STATE_LEADER).get(0);
              firstFollower = followers.get(0);
              secondFollower = followers.get(1);
            });
  }

  /** Asks the process itself, because the leader's last poll may predate its restart. */
  private boolean isCaughtUp(LocalNode node) {
    try {
      URI.create("http://" + node.getHttpAddress() + "/ready").toURL().openStream().close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private List<LocalNode> findNodes(List<CoordinatorStatus> members, CoordinatorState state) {
    List<String> addresses =
        members.stream()
            .filter(member -> member.getState() == state)
            .map(CoordinatorStatus::getAddress)
            .toList();
    return cluster.getCoordinators().stream()
        .filter(node -> addresses.contains(node.getAddress().toString()))
        .toList();
  }

  private void waitForRefusal(LocalNode node, String expectedText) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        () ->
                            admin.callNode(
                                node.getAddress(),
                                AdminMethods.GET_STATUS,
                                Empty.getDefaultInstance()))
                    .hasMessageContaining(expectedText));
  }

  /** The client's timeout spans at least two election timeouts. */
  private void assertNoLeaderIsElected() {
    try (AdminClient client =
        AdminOptions.createClient(
            PropertiesFiles.read(cluster.getDirectory().getAdminPropertiesFile()),
            Duration.ofSeconds(4))) {
      assertThatThrownBy(client::getStatus).hasMessageContaining("no coordinator");
    }
  }

  private void assertNoApplicationIsLost() {
    assertThat(applicationIds).isSorted().doesNotHaveDuplicates();
    assertThat(
            admin
                .call(AdminMethods.LIST_APPLICATIONS, ListApplicationsRequest.getDefaultInstance())
                .getApplicationsList())
        .extracting(ApplicationStatus::getApplicationId)
        .containsExactlyInAnyOrderElementsOf(applicationIds);
  }

  private void registerApplications() {
    IntStream.range(0, 10).forEach(index -> applicationIds.add(registerApplication()));
  }

  private long registerApplication() {
    return driver
        .call(
            Methods.REGISTER_APPLICATION,
            RegisterApplicationRequest.newBuilder()
                .setRequestId(UUID.randomUUID().toString())
                .build())
        .getApplicationId();
  }

  private void transferLeadership(LocalNode target) {
    assertThat(
            findNodes(
                admin.call(AdminMethods.TRANSFER_LEADER, newRequest(target)).getCoordinatorsList(),
                CoordinatorState.COORDINATOR_STATE_LEADER))
        .containsExactly(target);
  }

  private List<String> listPeerIds() {
    return admin.getStatus().getCoordinatorsList().stream()
        .map(CoordinatorStatus::getPeerId)
        .toList();
  }

  private static void restoreDisk(LocalNode node, Path backup) throws IOException {
    Nodes.killAndHold(node);
    LocalFiles.deleteRecursively(getDataDirectory(node));
    Nodes.copyDirectory(backup, getDataDirectory(node));
    node.release();
  }

  private static Path getDataDirectory(LocalNode node) {
    return node.getDataDirectories().get(0);
  }

  private static CoordinatorRequest newRequest(LocalNode node) {
    return CoordinatorRequest.newBuilder().setAddress(node.getAddress().toString()).build();
  }
}
