package io.faro.cli;

import static io.faro.cli.support.CommandResult.runAdmin;
import static io.faro.cli.support.Waits.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalNode;
import io.faro.cli.node.ServerMain;
import io.faro.cli.supervisor.JavaCommand;
import io.faro.cli.supervisor.NodeKind;
import io.faro.cli.supervisor.NodeLauncher;
import io.faro.cli.supervisor.StateDirectory;
import io.faro.cli.supervisor.Supervisor;
import io.faro.cli.support.Builds;
import io.faro.cli.support.Clusters;
import io.faro.cli.support.CommandResult;
import io.faro.cli.support.TestApplication;
import io.faro.core.Version;
import io.faro.testing.support.Processes;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.ServerStatus;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes the version of a cluster under load. The client keeps the old version throughout. */
class UpgradeIT {
  private static final String OLD = Version.CURRENT;
  private static final String NEW = "99.0.0";

  @TempDir Path directory;

  @Test
  void upgradesAfterCanaryAndRollback() throws Exception {
    try (LocalCluster cluster = startCluster(3);
        TestApplication application = new TestApplication(cluster.getClientProperties(), "job")) {
      Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      TestApplication.Shuffle unread = application.writeShuffle();
      try (TestApplication.Load unused = application.startLoad()) {
        JsonNode canary =
            runAdmin(
                    cluster,
                    "upgrade start --target-version " + NEW + " --max-waves 1 --wait --json")
                .assertSuccess()
                .parseJson();
        assertThat(canary.get("state").asText()).isEqualTo("paused");
        assertThat(getServerVersions(cluster)).containsExactlyInAnyOrder(NEW, OLD, OLD);
        runAdmin(cluster, "upgrade finalize").assertFailure(1, "paused");

        runAdmin(cluster, "upgrade resume --max-waves 1 --wait").assertSuccess();
        assertThat(getServerVersions(cluster)).containsExactlyInAnyOrder(NEW, NEW, OLD);
        runAdmin(cluster, "upgrade rollback --wait").assertSuccess();
        assertThat(getServerVersions(cluster)).containsExactly(OLD, OLD, OLD);
        assertThat(cluster.getServers())
            .extracting(LocalNode::getStartCount)
            .containsExactlyInAnyOrder(3, 3, 1);

        assertThat(
                runAdmin(cluster, "upgrade start --target-version " + NEW + " --wait")
                    .assertSuccess()
                    .output())
            .contains("Upgrade to " + NEW + " completed", "6 of 6 processes");
        runAdmin(cluster, "upgrade finalize").assertSuccess();
        runAdmin(cluster, "upgrade rollback").assertFailure(1, "finalized");
      }
      assertThat(getServerVersions(cluster)).containsExactly(NEW, NEW, NEW);
      assertThat(cluster.getAdminClient().getStatus().getCoordinatorsList())
          .extracting(CoordinatorStatus::getVersion)
          .containsExactly(NEW, NEW, NEW);
      application.verifyShuffle(unread);
    }
  }

  @Test
  void refusesBeforeAnyDrainWhatAHostCouldNotStart() throws Exception {
    try (LocalCluster cluster = startCluster(1)) {
      String upgrade = "upgrade start --target-version " + NEW;
      runAdmin(cluster, upgrade).assertFailure(1, "4 of the processes", NEW + " is not installed");

      Path library = Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      Path storageJar = Files.move(library.resolve("faro-storage.jar"), directory.resolve("moved"));
      runAdmin(cluster, upgrade).assertFailure(1, "4 of the processes", "faro-storage.jar");
      Files.move(storageJar, library.resolve("faro-storage.jar"));

      for (String name : List.of("faro-cli.jar", "ratis-server.jar")) {
        Path moved = Files.move(library.resolve(name), directory.resolve("moved"));
        runAdmin(cluster, upgrade).assertFailure(1, "4 of the processes", "incompletely installed");
        Files.move(moved, library.resolve(name));
      }

      cluster.getNode("server-3").setOption("bufer-size", "64m");
      runAdmin(cluster, "upgrade start").assertFailure(1, "server 'server-3'", "bufer-size");
      cluster.getCoordinators().get(0).setOption("dead-timeout", "soon");
      runAdmin(cluster, upgrade)
          .assertFailure(1, "2 of the processes", "bufer-size", "dead-timeout");
      Path file = cluster.getNode("server-1").getConfigurationFile();
      Files.writeString(
          file,
          Files.readString(file)
              .replaceFirst("data-dirs=.*", "DATA-DIRS=" + directory.resolve("dta")));
      runAdmin(cluster, upgrade)
          .assertFailure(1, "3 of the processes", "dta, which is not a directory");

      assertThat(runAdmin(cluster, "upgrade status").output()).contains("No upgrade");
      assertThat(cluster.getServers()).extracting(LocalNode::getStartCount).containsOnly(1);
    }
  }

  @Test
  void pausesAtVersionThatPassesItsCheckAndCannotStart() throws Exception {
    try (LocalCluster cluster = startCluster(1);
        TestApplication application = new TestApplication(cluster.getClientProperties(), "job")) {
      Path library = Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      TestApplication.Shuffle unread = application.writeShuffle();
      try (TestApplication.Load unused = application.startLoad()) {
        cluster.getServers().forEach(LocalNode::hold);
        runAdmin(cluster, "upgrade start --target-version " + NEW).assertSuccess();
        // A held supervisor starts no successor, which would find the fault before the exit.
        await()
            .until(() -> cluster.getServers().stream().anyMatch(node -> node.getPid().isEmpty()));
        Files.delete(library.resolve("faro-storage.jar"));
        cluster.getServers().forEach(LocalNode::release);
        runAdmin(cluster, "upgrade status --wait").assertFailure(1, "paused", NEW, OLD);

        runAdmin(cluster, "upgrade rollback --wait").assertSuccess();
      }
      assertThat(getServerVersions(cluster)).containsExactly(OLD, OLD, OLD);
      assertThat(cluster.getServers()).filteredOn(node -> node.getStartCount() == 1).hasSize(2);
      application.verifyShuffle(unread);
    }
  }

  @Test
  void rollsBackAfterRollingRestartAndKeepsThatVersionThroughAMisspeltOption() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(Clusters.createSpec(directory).serverCount(1).build())) {
      Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      runAdmin(cluster, "upgrade start --target-version " + NEW + " --wait").assertSuccess();
      runAdmin(cluster, "upgrade start --wait").assertSuccess();
      assertThat(runAdmin(cluster, "upgrade rollback --wait").assertSuccess().output())
          .contains("Rollback to " + OLD + " completed", "2 of 2 processes");
      assertThat(getServerVersions(cluster)).containsExactly(OLD);

      LocalNode server = cluster.getServers().get(0);
      String validConfiguration = Files.readString(server.getConfigurationFile());
      int startCount = server.getStartCount();
      server.setOption("bufer-size", "64m");
      server.findProcess().ifPresent(Processes::kill);
      await().atMost(Duration.ofMinutes(1)).until(() -> server.getStartCount() > startCount + 3);
      Files.writeString(server.getConfigurationFile(), validConfiguration);
      await().atMost(Duration.ofMinutes(1)).until(server::isReady);
      assertThat(server.getConfigurationFile().resolveSibling("ready-version")).hasContent(OLD);
    }
  }

  @Test
  void crashesUndoAnUpgradeButNeitherARollbackNorFinalize() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(Clusters.createSpec(directory).serverCount(1).build())) {
      Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      String upgrade = "upgrade start --target-version " + NEW + " --wait";
      runAdmin(cluster, upgrade).assertSuccess();
      assertThat(crashServerThreeTimes(cluster)).containsExactly(OLD);

      runAdmin(cluster, upgrade).assertSuccess();
      runAdmin(cluster, "upgrade rollback --wait").assertSuccess();
      assertThat(crashServerThreeTimes(cluster)).containsExactly(OLD);

      runAdmin(cluster, upgrade).assertSuccess();
      runAdmin(cluster, "upgrade finalize").assertSuccess();
      assertThat(crashServerThreeTimes(cluster)).containsExactly(NEW);
    }
  }

  @Test
  void crashesUndoAnUpgradeAlthoughTheFirstCoordinatorIsSilent() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(Clusters.createSpec(directory).serverCount(1).build());
        ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      runAdmin(cluster, "upgrade start --target-version " + NEW + " --wait").assertSuccess();
      String coordinators = cluster.getClientProperties().get("coordinators");
      LocalNode server = cluster.getServers().get(0);
      server.setOption("coordinators", "127.0.0.1:" + silent.getLocalPort() + "," + coordinators);

      assertThat(crashServerThreeTimes(cluster)).containsExactly(OLD);
    }
  }

  @Test
  void crashesUndoTheUpgradeOfACoordinatorThatDoesNotListItsPeers() throws Exception {
    try (LocalCluster cluster = startCluster(3)) {
      Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      runAdmin(cluster, "upgrade start --target-version " + NEW + " --wait").assertSuccess();
      // The last one to restart has the most of its trial left.
      LocalNode coordinator =
          Collections.max(
              cluster.getCoordinators(),
              Comparator.comparing(
                  node -> node.findProcess().orElseThrow().info().startInstant().orElseThrow()));
      Map<String, String> options = PropertiesFiles.read(coordinator.getConfigurationFile());
      options.remove("coordinators");
      PropertiesFiles.write(coordinator.getConfigurationFile(), options);

      crashThreeTimes(coordinator);

      assertThat(coordinator.getConfigurationFile().resolveSibling("ready-version"))
          .hasContent(OLD);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostThatBootsAfterARollbackLeavesTheRejectedVersion(boolean trialPassed) throws Exception {
    try (LocalCluster cluster = startCluster(1)) {
      Path versionsDirectory = cluster.getDirectory().getVersionsDirectory();
      Builds.install(versionsDirectory, NEW);
      runAdmin(cluster, "upgrade start --target-version " + NEW + " --max-waves 1 --wait")
          .assertSuccess();
      LocalNode server =
          cluster.getServers().stream()
              .filter(node -> node.getStartCount() > 1)
              .findFirst()
              .orElseThrow();
      server.hold();
      server.findProcess().ifPresent(Processes::kill);
      await().until(() -> server.findProcess().isEmpty());
      runAdmin(cluster, "upgrade rollback --wait").assertSuccess();
      StateDirectory state = new StateDirectory(server.getConfigurationFile().getParent());
      if (trialPassed) {
        state.write(StateDirectory.VersionFile.STABLE_VERSION, NEW);
        state.delete(StateDirectory.VersionFile.TRIAL_VERSION);
      }

      Supervisor supervisor =
          new Supervisor(
              state,
              new NodeLauncher(
                  NodeKind.SERVER,
                  versionsDirectory,
                  JavaCommand.getClassPath(),
                  ServerMain.class.getName(),
                  List.of(),
                  server.getConfigurationFile()),
              Redirect.DISCARD,
              Supervisor.Timing.withRestartDelay(Duration.ZERO),
              process -> {});
      supervisor.start();
      try {
        await().until(supervisor::isReady);
        assertThat(state.path().resolve("ready-version")).hasContent(OLD);
      } finally {
        supervisor.requestStop(true);
        supervisor.awaitStop();
      }
    }
  }

  @Test
  void waitFailsWhenARollbackReplacesItsUpgrade() throws Exception {
    try (LocalCluster cluster = startCluster(1)) {
      Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      cluster.getServers().forEach(LocalNode::hold);
      CompletableFuture<CommandResult> waiting =
          CommandResult.startAdmin(cluster, "upgrade start --wait --target-version " + NEW);
      await().until(() -> cluster.getServers().stream().anyMatch(node -> node.getPid().isEmpty()));

      runAdmin(cluster, "upgrade rollback").assertSuccess();
      cluster.getServers().forEach(LocalNode::release);

      waiting.join().assertFailure(1, "has replaced upgrade 1");
      runAdmin(cluster, "upgrade status --wait").assertSuccess();
      assertThat(getServerVersions(cluster)).containsExactly(OLD, OLD, OLD);
    }
  }

  /** Returns the versions afterwards. */
  private static List<String> crashServerThreeTimes(LocalCluster cluster) throws Exception {
    crashThreeTimes(cluster.getServers().get(0));
    cluster.awaitServing();
    return getServerVersions(cluster);
  }

  private static void crashThreeTimes(LocalNode node) {
    for (int crashCount = 0; crashCount < 3; crashCount++) {
      await().until(node::isReady);
      node.findProcess().ifPresent(Processes::kill);
    }
    await().until(node::isReady);
  }

  @Test
  void rollsBackServerWhoseStableVersionNoLongerStarts() throws Exception {
    try (LocalCluster cluster = startCluster(1)) {
      Path library = Builds.install(cluster.getDirectory().getVersionsDirectory(), NEW);
      runAdmin(cluster, "upgrade start --target-version " + NEW + " --max-waves 1 --wait")
          .assertSuccess();
      LocalNode canary =
          cluster.getServers().stream()
              .filter(n -> n.getStartCount() == 2)
              .findFirst()
              .orElseThrow();
      // The end of the trial period has the same effect.
      Path state = canary.getConfigurationFile().getParent();
      Files.writeString(state.resolve("stable-version"), NEW);
      Files.delete(state.resolve("trial-version"));
      Files.delete(library.resolve("faro-storage.jar"));
      canary.findProcess().ifPresent(Processes::kill);
      await().until(() -> canary.getStartCount() > 3);

      runAdmin(cluster, "upgrade rollback --wait").assertSuccess();

      cluster.awaitServing();
      assertThat(getServerVersions(cluster)).containsExactly(OLD, OLD, OLD);
    }
  }

  @Test
  void waveWaitsForASlowReadOfOneCopyThatMetThePreviousWave() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            Clusters.createSpec(directory)
                .serverCount(2)
                .restartDelay(Duration.ofSeconds(2))
                .build())) {
      Map<String, String> properties = new HashMap<>(cluster.getClientProperties());
      properties.putAll(
          Map.of("durability", "disk", "read.buffer-size", "1m", "read.timeout", "8s"));
      try (TestApplication application = new TestApplication(properties, "job")) {
        TestApplication.Shuffle shuffle = application.writeShuffle(128 << 10);
        runAdmin(cluster, "upgrade start").assertSuccess();
        await()
            .until(() -> cluster.getServers().stream().anyMatch(node -> node.getPid().isEmpty()));

        AtomicBoolean firstStream = new AtomicBoolean(true);
        application.verifyShuffle(
            shuffle,
            () -> {
              if (firstStream.getAndSet(false)) {
                await()
                    .atMost(Duration.ofMinutes(2))
                    .untilAsserted(
                        () ->
                            assertThat(runAdmin(cluster, "upgrade status").output())
                                .contains(
                                    "wave 1 of 2", "a read of application " + application.getId()));
              }
            });

        runAdmin(cluster, "upgrade status --wait").assertSuccess();
      }
    }
  }

  private LocalCluster startCluster(int coordinatorCount) throws Exception {
    return LocalCluster.start(
        Clusters.createSpec(directory).serverCount(3).coordinatorCount(coordinatorCount).build());
  }

  private static List<String> getServerVersions(LocalCluster cluster) {
    return cluster.getAdminClient().getStatus().getServersList().stream()
        .map(ServerStatus::getVersion)
        .toList();
  }
}
