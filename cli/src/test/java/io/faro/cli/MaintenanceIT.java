package io.faro.cli;

import static io.faro.cli.support.CommandResult.runAdmin;
import static io.faro.cli.support.CommandResult.startAdmin;
import static io.faro.cli.support.Waits.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.cli.support.Clusters;
import io.faro.cli.support.CommandResult;
import io.faro.cli.support.TestApplication;
import io.faro.testing.support.Processes;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maintenance commands report success only for what has happened to the named server. */
class MaintenanceIT {
  private static final String STOP_SERVERS =
      "for name; do kill $(cat \"$(dirname \"$0\")/$name/node.pid\"); done";

  @TempDir Path directory;
  private LocalCluster cluster;
  private LocalNode server;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = LocalCluster.start(Clusters.createSpec(directory).serverCount(3).build());
    server = cluster.getNode("server-1");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void expiredLockIsNotARestart() throws IOException {
    runAdmin(cluster, "maintenance run server-1 --ttl 2s --command true")
        .assertFailure(1, "'server-1' did not return before its lock expired");
    runAdmin(cluster, "maintenance release server-1 --after-restart").assertFailure(1, "expired");
    runAdmin(cluster, "maintenance release --lock lock-1").assertFailure(1, "expired");

    runAdmin(
            cluster,
            "maintenance run server-1 --ttl 5s --timeout 5s --command " + writeScript("sleep 600"))
        .assertFailure(4, "has not exited");
    assertThat(server.getStartCount()).isEqualTo(1);
  }

  @Test
  void runFailsForALostDiskAlthoughItsLockHasExpired() throws Exception {
    cluster.close();
    cluster =
        LocalCluster.start(
            Clusters.createSpec(directory.resolve("disks"))
                .serverCount(1)
                .dataDirectoryCount(2)
                .build());
    server = cluster.getNode("server-1");

    runPastLockExpiry(
            () -> Files.move(server.getDataDirectories().get(1), directory.resolve("unmounted")))
        .assertFailure(1, "'server-1' has lost");
  }

  @ParameterizedTest
  @CsvSource({"disk, true, 1", "disk, false, 0", "replicated, true, 0"})
  void runFailsForErasedOnlyCopiesAlthoughItsLockHasExpired(
      String durability, boolean erased, int exitCode) throws Exception {
    Map<String, String> properties = new HashMap<>(cluster.getClientProperties());
    properties.put("durability", durability);
    try (TestApplication application = new TestApplication(properties, "job")) {
      application.writeShuffle();
      Path disk = server.getDataDirectories().get(0);

      CommandResult result =
          runPastLockExpiry(
              () -> {
                if (erased) {
                  Files.move(disk, directory.resolve("erased"));
                }
                return Files.createDirectories(disk);
              });

      if (exitCode == 0) {
        result.assertSuccess();
      } else {
        result.assertFailure(exitCode, "'server-1' has lost");
      }
    }
  }

  @Test
  void repeatedRunDrainsAndAwaitsTheCurrentProcess() throws Exception {
    runAdmin(cluster, "maintenance run server-1 --command " + writeScript(STOP_SERVERS, "exit 9"))
        .assertFailure(1, "code 9");
    await().until(() -> server.getStartCount() == 2);
    cluster.awaitServing();
    runAdmin(cluster, "maintenance acquire server-1").assertFailure(1, "restarted under it");

    runAdmin(cluster, "maintenance run server-1 --timeout 10s --command true")
        .assertFailure(4, "[server-1] to restart");
    assertThat(getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_MAINTENANCE);

    Path pidFile = directory.resolve("child.pid");
    Path script = writeScript("sleep 600 & echo $! >" + pidFile, STOP_SERVERS, "sleep 1");
    runAdmin(cluster, "maintenance run server-1 --command " + script).assertSuccess();
    assertThat(server.getStartCount()).isEqualTo(3);
    assertThat(ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())))
        .as("the background child, which run does not wait for")
        .hasValueSatisfying(child -> assertThat(child.destroy()).isTrue());
  }

  @Test
  void repeatedRunDoesNotTakeAStartInProgressForItsRestart() throws Exception {
    runAdmin(cluster, "maintenance run server-1 --command false").assertFailure(1, "code 1");
    server.hold();
    server.findProcess().ifPresent(Processes::terminate);
    await().until(() -> server.findProcess().isEmpty());
    Path calledFile = directory.resolve("called");
    CompletableFuture<CommandResult> run =
        startAdmin(
            cluster, "maintenance run server-1 --command " + writeScript("touch " + calledFile));
    await().until(() -> Files.deleteIfExists(calledFile));

    server.release();

    await().until(() -> run.isDone() || Files.exists(calledFile));
    assertThat(run).isNotDone();
    assertThat(getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_MAINTENANCE);
    server.findProcess().ifPresent(Processes::terminate);
    run.join().assertSuccess();
    assertThat(server.getStartCount()).isEqualTo(3);
  }

  @Test
  void crashUnderALockIsNotTheRestart() throws Exception {
    Path calledFile = directory.resolve("called");
    CompletableFuture<CommandResult> run =
        startAdmin(
            cluster, "maintenance run server-1 --command " + writeScript("touch " + calledFile));
    await().until(() -> Files.exists(calledFile));

    server.findProcess().ifPresent(Processes::kill);
    await().until(() -> server.getStartCount() == 2 && server.isReady());

    runAdmin(cluster, "maintenance release server-1 --after-restart --timeout 3s")
        .assertFailure(4, "[server-1] to restart");
    assertThat(run).isNotDone();
    assertThat(getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_MAINTENANCE);
    server.findProcess().ifPresent(Processes::terminate);
    run.join().assertSuccess();
    assertThat(server.getStartCount()).isEqualTo(3);
  }

  @Test
  void crashThatNoSupervisorMarksIsNotTheRestart() throws Exception {
    runAdmin(cluster, "maintenance acquire server-1").assertSuccess();

    // The supervisor treats the start after a hold as a new one.
    server.hold();
    server.findProcess().ifPresent(Processes::kill);
    await().until(() -> server.findProcess().isEmpty());
    server.release();
    await().until(() -> server.getStartCount() == 2 && server.isReady());

    runAdmin(cluster, "maintenance release server-1 --after-restart --timeout 3s")
        .assertFailure(4, "[server-1] to restart");
    server.findProcess().ifPresent(Processes::terminate);
    runAdmin(cluster, "maintenance release server-1 --after-restart").assertSuccess();
    assertThat(server.getStartCount()).isEqualTo(3);
  }

  @Test
  void concurrentCommandsWaitForTheWaveOfARun() throws Exception {
    Path startedFile = directory.resolve("started");
    Path proceedFile = directory.resolve("proceed");
    Path script =
        writeScript(
            "touch " + startedFile,
            "until test -e " + proceedFile + "; do sleep 0.1; done",
            STOP_SERVERS);
    CompletableFuture<CommandResult> firstRun =
        startAdmin(cluster, "maintenance run server-1 --timeout 3m --command " + script);
    await().until(() -> Files.exists(startedFile));

    runAdmin(cluster, "maintenance run server-1 --timeout 2s --command false")
        .assertFailure(4, "belongs to another command");
    runAdmin(cluster, "maintenance acquire server-1 --timeout 2s")
        .assertFailure(4, "belongs to another command");

    Files.createFile(proceedFile);
    firstRun.join().assertSuccess();
  }

  @Test
  void acquireFailsIfItsServerDiesBeforeTheFlush() throws Exception {
    server.hold();
    server.findProcess().ifPresent(Processes::kill);

    runAdmin(cluster, "maintenance acquire server-1").assertFailure(1, "confirms no flush");
  }

  @Test
  void repeatedRunStartsWithTheWaveThatFailed() throws Exception {
    String lastName =
        cluster.getAdminClient().getStatus().getServersList().stream()
            .max(Comparator.comparing(ServerStatus::getDomain))
            .orElseThrow()
            .getName();
    runAdmin(cluster, "maintenance run " + lastName + " --ttl 1h --command false")
        .assertFailure(1, "code 1");

    runAdmin(cluster, "maintenance run --timeout 1m --command " + writeScript(STOP_SERVERS))
        .assertSuccess();

    assertThat(cluster.getServers()).extracting(LocalNode::getStartCount).containsOnly(2);
  }

  @Test
  void waitingForADecommissionDoesNotUndoItsCancellation() throws Exception {
    try (TestApplication application = new TestApplication(cluster.getClientProperties(), "job")) {
      application.writeShuffle();
      // The copies cannot finish while their receivers are down.
      for (LocalNode receiver : cluster.getServers().subList(1, 3)) {
        receiver.hold();
        receiver.findProcess().ifPresent(Processes::terminate);
      }
      CompletableFuture<CommandResult> waiting =
          startAdmin(cluster, "server decommission server-1 --wait --timeout 1m");
      await().until(() -> getStatus() == MemberStatus.MEMBER_STATUS_DECOMMISSIONING);

      runAdmin(cluster, "server decommission server-1 --cancel").assertSuccess();

      waiting.join().assertFailure(1, "cancelled");
      assertThat(getStatus()).isEqualTo(MemberStatus.MEMBER_STATUS_ACTIVE);
    }
  }

  @Test
  void waitingForADecommissionFailsIfTheServerIsErased() throws Exception {
    try (TestApplication application = new TestApplication(cluster.getClientProperties(), "job")) {
      application.writeShuffle();
      server.hold();
      server.findProcess().ifPresent(Processes::terminate);
      await().until(() -> server.findProcess().isEmpty());
      CompletableFuture<CommandResult> waiting =
          startAdmin(cluster, "server decommission server-1 --wait --timeout 1m");
      await().until(() -> getStatus() == MemberStatus.MEMBER_STATUS_DECOMMISSIONING);

      Path disk = server.getDataDirectories().get(0);
      Files.move(disk, directory.resolve("erased"));
      Files.createDirectories(disk);
      server.release();

      waiting.join().assertFailure(1, "'server-1' has other data directories");
    }
  }

  @Test
  void releaseAwaitsTheRestartOfADeadOrDecommissioningServer() throws Exception {
    server.hold();
    server.findProcess().ifPresent(Processes::kill);
    await().until(() -> getStatus() == MemberStatus.MEMBER_STATUS_DEAD);
    runAdmin(cluster, "maintenance acquire server-1").assertFailure(1, "is dead", "--force");
    runAdmin(cluster, "maintenance acquire server-1 --force").assertSuccess();
    runAdmin(cluster, "maintenance release server-1 --after-restart --timeout 0")
        .assertFailure(4, "[server-1] to restart");
    server.release();
    runAdmin(cluster, "maintenance release server-1 --after-restart").assertSuccess();

    runAdmin(cluster, "server decommission server-1").assertSuccess();
    runAdmin(cluster, "maintenance acquire server-1").assertSuccess();
    server.findProcess().ifPresent(Processes::terminate);
    await()
        .until(
            () ->
                cluster.getAdminClient().getStatus().getLocks(0).getRestartedServerIdsCount() == 1);
    runAdmin(cluster, "maintenance release server-1 --after-restart --timeout 1m").assertSuccess();
  }

  /** Kills the server, calls {@code maintenance}, and starts the server after its lock's expiry. */
  private CommandResult runPastLockExpiry(Callable<?> maintenance) throws Exception {
    Path started = directory.resolve("started");
    Path finished = directory.resolve("finished");
    Path script =
        writeScript("touch " + started, "until test -e " + finished + "; do sleep 0.2; done");
    CompletableFuture<CommandResult> run =
        startAdmin(cluster, "maintenance run server-1 --ttl 3s --timeout 3m --command " + script);
    await().until(() -> Files.exists(started));

    server.hold();
    server.findProcess().ifPresent(Processes::kill);
    maintenance.call();
    await().until(() -> cluster.getAdminClient().getStatus().getLocksCount() == 0);
    server.release();
    await().until(() -> getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE && server.isReady());
    cluster.awaitServing();
    Files.createFile(finished);
    return run.join();
  }

  private MemberStatus getStatus() {
    return cluster.getAdminClient().getStatus().getServersList().stream()
        .filter(status -> status.getName().equals(server.getName()))
        .findFirst()
        .orElseThrow()
        .getStatus();
  }

  private Path writeScript(String... lines) throws IOException {
    Path script = directory.resolve("restart");
    Files.writeString(script, "#!/bin/sh\n" + String.join("\n", lines) + "\n");
    return Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
  }
}
