package io.faro.cli;

import static io.faro.cli.support.CommandResult.runAdmin;
import static io.faro.cli.support.CommandResult.runProcess;
import static io.faro.cli.support.CommandResult.startAdmin;
import static io.faro.cli.support.Waits.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.cli.supervisor.JavaCommand;
import io.faro.cli.support.Clusters;
import io.faro.cli.support.CommandResult;
import io.faro.cli.support.ExhaustedClientMain;
import io.faro.cli.support.Programs;
import io.faro.cli.support.TestApplication;
import io.faro.testing.support.Processes;
import io.faro.transport.Methods;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Processes that reach their limit of open files continue when descriptors are free again. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileDescriptorExhaustionIT {
  private static final String CAUSE = "Too many open files";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private LocalCluster cluster;

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void clientWaitsForDescriptorsAndNamesTheCauseAtItsTimeout() throws Exception {
    Programs.findOrSkip("prlimit");
    cluster = LocalCluster.start(Clusters.createSpec(directory).serverCount(2).build());

    CommandResult result =
        runProcess(
            directory,
            "env",
            "LC_ALL=C",
            JavaCommand.getExecutable(),
            Clusters.JVM_OPTION,
            "-cp",
            JavaCommand.getClassPath(),
            ExhaustedClientMain.class.getName(),
            cluster.getDirectory().getClientPropertiesFile());

    result.assertSuccess();
    assertThat(result.output())
        .contains("verified the shuffle")
        .containsPattern("write failed: .*" + CAUSE);
    assertThat(result.output() + result.errorOutput()).doesNotContain("\tat ");
  }

  @Test
  void serversLoseNothingAndRecoverTheirDisks() throws Exception {
    Programs.findOrSkip("prlimit");
    cluster = LocalCluster.start(Clusters.createSpec(directory).serverCount(2).build());
    List<LocalNode> servers = cluster.getServers();
    try (TestApplication writer = new TestApplication(cluster.getClientProperties(), "writer");
        TestApplication reader = new TestApplication(cluster.getClientProperties(), "reader")) {
      TestApplication.Shuffle shuffle = writer.writeShuffle();

      exhaustDescriptors(servers);
      FutureTask<?> read = startVerification(reader, shuffle);
      // The lock makes the server flush, which needs a new segment file.
      runAdmin(cluster, "maintenance acquire server-1 --timeout 0").assertFailure(4, "server-1");
      for (LocalNode server : servers) {
        awaitLogMessage(server, "accept.*" + CAUSE);
      }
      awaitLogMessage(servers.get(0), "Cannot write .*segment: .*" + CAUSE);
      assertThat(read).isNotDone();
      restoreDescriptors(servers);

      read.get();
      runAdmin(cluster, "maintenance release server-1").assertSuccess();
      await()
          .until(
              () -> runAdmin(cluster, "disk list --json").parseJson().findValuesAsText("state"),
              List.of("healthy", "healthy")::equals);
      assertThat(servers).extracting(LocalNode::getStartCount).containsOnly(1);

      // Only the disk that had failed can serve this read.
      servers.get(1).hold();
      servers.get(1).findProcess().ifPresent(Processes::kill);
      servers.get(0).findProcess().ifPresent(Processes::terminate);
      writer.verifyShuffle(shuffle);
    }
  }

  @Test
  void coordinatorsElectALeaderAfterTheyCouldNotSaveTheirVotes() throws Exception {
    Programs.findOrSkip("prlimit");
    cluster =
        LocalCluster.start(
            Clusters.createSpec(directory).serverCount(2).coordinatorCount(3).build());
    List<LocalNode> coordinators = cluster.getCoordinators();
    // A coordinator that is still joining has no vote to save.
    await()
        .untilAsserted(
            () ->
                assertThat(cluster.getAdminClient().getStatus().getCoordinatorsList())
                    .filteredOn(
                        status -> status.getState() == CoordinatorState.COORDINATOR_STATE_FOLLOWER)
                    .hasSize(2));
    try (TestApplication application = new TestApplication(cluster.getClientProperties(), "old")) {
      TestApplication.Shuffle shuffle = application.writeShuffle();
      LocalNode leader = cluster.getLeader();

      exhaustDescriptors(coordinators);
      Processes.sendSignal(leader.findProcess().orElseThrow(), "STOP");
      for (LocalNode follower : coordinators.stream().filter(node -> node != leader).toList()) {
        awaitLogMessage(follower, "raft-meta.*" + CAUSE);
      }
      Processes.sendSignal(leader.findProcess().orElseThrow(), "CONT");
      // The old leader steps down, and its own election fails.
      awaitLogMessage(leader, "raft-meta.*" + CAUSE);
      restoreDescriptors(coordinators);

      cluster.awaitServing();
      assertThat(runAdmin(cluster, "app list").assertSuccess().output()).contains("old");
      application.verifyShuffle(shuffle);
    }
    try (TestApplication application = new TestApplication(cluster.getClientProperties(), "new")) {
      application.verifyShuffle(application.writeShuffle());
    }
  }

  @Test
  void coordinatorJoinsAfterItCouldNotSaveItsIdentity() throws Exception {
    Programs.findOrSkip("prlimit");
    cluster = LocalCluster.start(Clusters.createSpec(directory).serverCount(2).build());
    LocalNode added = cluster.addCoordinator();
    awaitLogMessage(added, "is listening");
    // This directory fails the join until the leader has connected and no descriptor is free.
    Path conflictingDirectory =
        Files.createDirectory(added.getDataDirectories().get(0).resolve("identity"));
    String addition = "coordinator add " + added.getAddress();
    CompletableFuture<CommandResult> firstAddition = startAdmin(cluster, addition);
    awaitLogMessage(added, "Cannot join");
    exhaustDescriptors(List.of(added));
    awaitLogMessage(added, "Cannot join.*" + CAUSE);
    Files.delete(conflictingDirectory);
    restoreDescriptors(List.of(added));

    // The first command may have timed out on a busy machine.
    firstAddition.get();
    runAdmin(cluster, addition).assertSuccess();
    runAdmin(cluster, "coordinator transfer-leader " + added.getAddress()).assertSuccess();
    try (TestApplication application = new TestApplication(cluster.getClientProperties(), "new")) {
      application.verifyShuffle(application.writeShuffle());
    }
  }

  @Test
  void coordinatorContinuesAfterItCouldNotStartALogSegment() throws Exception {
    Programs.findOrSkip("prlimit");
    cluster = LocalCluster.start(Clusters.createSpec(directory).serverCount(2).build());
    LocalNode coordinator = cluster.getCoordinators().get(0);
    Credential credential =
        KeyRing.load(cluster.getDirectory().getClusterKeyFile()).issue(Principal.of(Role.CLIENT));
    try (AdminClient client =
        new AdminClient(
            cluster.getCoordinatorAddresses(),
            () -> credential,
            Tls.DISABLED,
            Duration.ofSeconds(3))) {
      long firstId = registerApplication(client, 0);
      exhaustDescriptors(List.of(coordinator));
      long lastId = firstId;
      try {
        // The coordinator starts a segment after 4 MB, which is about 1,700 registrations.
        for (int index = 1; index < 2_500; index++) {
          lastId = registerApplication(client, index);
        }
      } catch (RpcException expected) {
        restoreDescriptors(List.of(coordinator));
      }
      assertThat(coordinator.getLogFile()).content().contains(CAUSE);

      await().ignoreException(RpcException.class).until(() -> registerApplication(client, -1) != 0);
      runAdmin(cluster, "app show " + firstId).assertSuccess();
      runAdmin(cluster, "app show " + lastId).assertSuccess();
    }
  }

  /** Appends about 2.4 kB to the Raft log, and returns the application's id. */
  private static long registerApplication(AdminClient client, int requestIndex) {
    String text = "€".repeat(256);
    RegisterApplicationRequest request =
        RegisterApplicationRequest.newBuilder()
            .setRequestId("request-" + requestIndex)
            .setName(text)
            .setUser(text)
            .setExternalId(text)
            .build();
    return client.call(Methods.REGISTER_APPLICATION, request).getApplicationId();
  }

  private static FutureTask<?> startVerification(
      TestApplication application, TestApplication.Shuffle shuffle) {
    FutureTask<?> task =
        new FutureTask<>(
            () -> {
              application.verifyShuffle(shuffle);
              return null;
            });
    new Thread(task, "verification").start();
    return task;
  }

  private static void awaitLogMessage(LocalNode node, String regex) {
    await().untilAsserted(() -> assertThat(node.getLogFile()).content().containsPattern(regex));
  }

  /** Descriptors 0 to 2 are in use, so the nodes keep their open files and can open no other. */
  private void exhaustDescriptors(List<LocalNode> nodes) throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      runProcess(directory, "prlimit", "--nofile=3:", "--pid", node.getPid().orElseThrow())
          .assertSuccess();
    }
  }

  /** A node that has exited meanwhile gets its supervisor's limit at its next start. */
  private void restoreDescriptors(List<LocalNode> nodes) throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      for (long pid : node.getPid().stream().toArray()) {
        runProcess(directory, "prlimit", "--nofile=1024:", "--pid", pid);
      }
    }
  }
}
