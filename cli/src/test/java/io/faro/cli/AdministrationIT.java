package io.faro.cli;

import static io.faro.cli.support.CommandResult.runAdmin;
import static io.faro.cli.support.Waits.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.cli.support.Clusters;
import io.faro.cli.support.TestApplication;
import io.faro.client.FaroException;
import io.faro.testing.support.Processes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the administrative commands against a cluster that holds an unread shuffle. */
class AdministrationIT {
  @TempDir Path directory;
  private LocalCluster cluster;
  private TestApplication application;
  private TestApplication.Shuffle unread;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = LocalCluster.start(Clusters.createSpec(directory).serverCount(3).build());
    application = new TestApplication(cluster.getClientProperties(), "nightly report");
    unread = application.writeShuffle();
  }

  @AfterEach
  void stopCluster() {
    try (LocalCluster unusedCluster = cluster;
        TestApplication unusedApplication = application) {
      // Closes those that were started.
    }
  }

  @Test
  void restartsServersUnderMaintenanceLocks() throws Exception {
    LocalNode server = cluster.getNode("server-1");
    try (TestApplication.Load unused = application.startLoad()) {
      runAdmin(cluster, "maintenance acquire server-1 --reason kernel").assertSuccess();
      assertThat(runAdmin(cluster, "status").output()).contains("kernel", "maintenance: 1");
      runAdmin(cluster, "maintenance acquire server-2 --timeout 0").assertFailure(4, "domain");

      runAdmin(cluster, "maintenance release server-1 --after-restart --timeout 0")
          .assertFailure(4, "[server-1] to restart");

      // A drained server has nothing to lose.
      server.hold();
      server.findProcess().ifPresent(Processes::kill);
      server.release();
      runAdmin(cluster, "maintenance release server-1 --after-restart").assertSuccess();

      runAdmin(cluster, "maintenance run server-2 --command false").assertFailure(1, "code 1");
      runAdmin(cluster, "maintenance release server-2").assertSuccess();
      JsonNode result =
          runAdmin(
                  cluster,
                  "maintenance run server-2 server-3 --json --command " + writeRestartScript())
              .assertSuccess()
              .parseJson();
      assertThat(result.get("restarted")).hasSize(2);
    }
    assertThat(cluster.getServers()).extracting(LocalNode::getStartCount).containsOnly(2);
    assertThat(cluster.getAdminClient().getStatus().getLocksList()).isEmpty();

    server.hold();
    runAdmin(cluster, "maintenance run server-1 --ttl 2s --command " + writeRestartScript())
        .assertFailure(1, "'server-1' did not return");
    application.verifyShuffle(unread);
  }

  @Test
  void repeatedRemovalOfANumericNameLeavesTheServerWithThatId() throws Exception {
    LocalNode server = cluster.getNode("server-1");
    server.hold();
    server.findProcess().ifPresent(Processes::kill);
    runAdmin(cluster, "server remove --force server-1").assertSuccess();
    int otherId = cluster.getAdminClient().getStatus().getServers(0).getServerId();
    server.setOption("name", Integer.toString(otherId));
    server.setOption("data-dirs", Files.createDirectory(directory.resolve("empty")).toString());
    server.release();
    await().until(() -> cluster.getAdminClient().getStatus().getServersCount() == 3);

    runAdmin(cluster, "server remove --force " + otherId).assertSuccess();
    runAdmin(cluster, "server remove --force " + otherId).assertFailure(1, "no server has");

    assertThat(runAdmin(cluster, "server list --json").parseJson().findValuesAsText("name"))
        .containsExactlyInAnyOrder("server-2", "server-3");
  }

  @Test
  void keepsDataWhileServersAreAddedAndDecommissioned() throws Exception {
    try (TestApplication.Load unused = application.startLoad()) {
      cluster.addServer();
      runAdmin(cluster, "server remove server-1").assertFailure(1, "decommission");
      for (String name : List.of("server-1", "server-2")) {
        runAdmin(cluster, "server decommission --wait " + name).assertSuccess();
        runAdmin(cluster, "server remove " + name).assertSuccess();
        await().until(() -> cluster.getNode(name).getPid().isEmpty());
      }
    }
    assertThat(runAdmin(cluster, "server list --json").parseJson().findValuesAsText("name"))
        .containsExactly("server-3", "server-4");
    assertThat(cluster.getNode("server-1").getStartCount()).as("start count").isEqualTo(1);

    // Only the added server remains, so the decommissions must have copied every block to it.
    cluster.getNode("server-3").hold();
    cluster.getNode("server-3").findProcess().ifPresent(Processes::kill);
    application.verifyShuffle(unread);
  }

  @Test
  void keepsDataWhileEveryDiskIsReplaced() throws Exception {
    cluster.getServers().forEach(node -> node.findProcess().ifPresent(Processes::terminate));
    cluster.awaitServing();
    try (TestApplication.Load unused = application.startLoad()) {
      for (LocalNode server : cluster.getServers()) {
        Path newDisk = Files.createDirectory(directory.resolve("new-" + server.getName()));
        Path oldDisk = server.getDataDirectories().get(0);
        runAdmin(cluster, "disk add " + server + " " + newDisk).assertSuccess();
        runAdmin(cluster, "disk drain " + server + " " + oldDisk).assertSuccess();
        server.setOption("data-dirs", newDisk.toString());
      }
      await()
          .untilAsserted(
              () ->
                  assertThat(
                          runAdmin(cluster, "disk list --json")
                              .parseJson()
                              .findValuesAsText("state"))
                      .filteredOn("drained"::equals)
                      .hasSize(3));
    }
    runAdmin(cluster, "disk drain server-9 /none").assertFailure(1, "server-9");
    for (LocalNode server : cluster.getServers()) {
      server.hold();
      server.findProcess().ifPresent(Processes::terminate);
      Path nodeDirectory = server.getConfigurationFile().getParent();
      Files.move(nodeDirectory.resolve("data-1"), nodeDirectory.resolve("unmounted"));
    }
    cluster.getServers().forEach(LocalNode::release);
    application.verifyShuffle(unread);
  }

  @Test
  void showsAndEvictsApplication() {
    await()
        .until(
            () -> runAdmin(cluster, "app show engine-id-7 --json").parseJson(),
            shown -> shown.get("stored_bytes").longValue() > 0);
    assertThat(runAdmin(cluster, "app list").assertSuccess().output())
        .contains("nightly report", "alice", "engine-id-7", "running");
    assertThat(runAdmin(cluster, "app show " + application.getId()).assertSuccess().output())
        .contains("flow control", "unavailable servers");
    JsonNode failure =
        runAdmin(cluster, "app show absent --json").assertFailure(1, "absent").parseJson();
    assertThat(failure.get("error").asText()).contains("absent");

    runAdmin(cluster, "app evict engine-id-7").assertSuccess();

    assertThat(runAdmin(cluster, "app list").output()).doesNotContain("nightly report");
    assertThat(runAdmin(cluster, "app list --all").output()).contains("evicted");
    await()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> application.verifyShuffle(unread))
                    .isInstanceOf(FaroException.class));
  }

  /** Returns a script that sends SIGTERM to the named servers, and does not wait for them. */
  private Path writeRestartScript() throws Exception {
    Path script = directory.resolve("restart");
    Files.writeString(
        script, "#!/bin/sh\nfor name; do kill $(cat \"$(dirname \"$0\")/$name/node.pid\"); done\n");
    return Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
  }
}
