package io.faro.cli;

import static io.faro.cli.support.CommandResult.runProcess;
import static io.faro.cli.support.Waits.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.local.BackgroundLauncher;
import io.faro.cli.local.ClusterDirectory;
import io.faro.cli.local.PortReservations;
import io.faro.cli.supervisor.PidFile;
import io.faro.cli.support.Builds;
import io.faro.cli.support.CommandResult;
import io.faro.cli.support.MarkdownLinks;
import io.faro.cli.support.TestApplication;
import io.faro.core.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the unpacked archive through its script, in a directory whose path has a space. */
class DistributionIT {
  private final List<Process> processes = new ArrayList<>();
  private Path directory;
  private Path home;
  private ClusterDirectory clusterDirectory;

  @BeforeEach
  void unpackArchive(@TempDir Path temporaryDirectory) throws Exception {
    directory = Files.createDirectory(temporaryDirectory.resolve("my files"));
    Path versionsDirectory = Files.createDirectory(directory.resolve("opt"));
    Path archive = Path.of("target", "faro-" + Version.CURRENT + ".tar.gz").toAbsolutePath();
    runProcess(directory, "tar", "-xzf", archive, "-C", versionsDirectory).assertSuccess();
    home = versionsDirectory.resolve("faro-" + Version.CURRENT);
    try (Stream<Path> entries = Files.list(versionsDirectory)) {
      assertThat(entries).containsExactly(home);
    }
    clusterDirectory = new ClusterDirectory(directory.resolve("cluster"));
  }

  @AfterEach
  void killProcesses() throws Exception {
    for (Process process : processes) {
      List<ProcessHandle> children = process.children().toList();
      process.destroyForcibly().waitFor();
      children.forEach(ProcessHandle::destroyForcibly);
    }
    BackgroundLauncher.stop(clusterDirectory, true, Duration.ofMinutes(1));
  }

  @Test
  void runsLocalCluster() throws Exception {
    assertThat(home.resolve("spark/faro-spark.jar")).isRegularFile();
    assertThat(home.resolve("flink/faro-flink.jar")).isRegularFile();
    assertThat(home.resolve("deploy/systemd/faro-server.service")).isRegularFile();
    runScript("local start --dir cluster --buffer-size lots")
        .assertFailure(2, "buffer-size", "lots");

    JsonNode started =
        runScript("local start --dir cluster --servers 2 --json").assertSuccess().parseJson();
    runScript("local start --dir cluster").assertFailure(1, "already running");
    assertThat(started.at("/coordinators/0/state").asText()).isEqualTo("leader");
    JsonNode server = started.at("/servers/1");
    assertThat(server.fieldNames())
        .toIterable()
        .contains("id", "pid", "address", "state", "version", "data_dirs");
    assertThat(server.get("version").asText()).isEqualTo(Version.CURRENT);
    assertThat(Path.of(server.at("/data_dirs/0").asText())).isNotEmptyDirectory();
    assertThat(PropertiesFiles.read(clusterDirectory.getSparkPropertiesFile()))
        .containsEntry("spark.shuffle.manager", "io.faro.spark.FaroShuffleManager")
        .containsEntry("spark.faro.coordinators", started.at("/coordinators/0/address").asText());

    Map<String, String> properties =
        PropertiesFiles.read(clusterDirectory.getClientPropertiesFile());
    try (TestApplication application = new TestApplication(properties, "job")) {
      TestApplication.Shuffle unread = application.writeShuffle();
      long killedPid = server.get("pid").longValue();
      ProcessHandle.of(killedPid).orElseThrow().destroyForcibly();
      await()
          .until(
              () -> getLocalStatus().at("/servers/1"),
              node -> node.get("pid").isNumber() && node.get("pid").longValue() != killedPid);

      runScript("local stop --dir cluster").assertSuccess();
      assertThat(getLocalStatus().findValuesAsText("state"))
          .containsExactly("down", "down", "down");
      JsonNode restarted =
          runScript("local start --dir cluster --json").assertSuccess().parseJson();
      assertThat(restarted.findValuesAsText("address"))
          .isEqualTo(started.findValuesAsText("address"));
      application.verifyShuffle(unread);
    }

    // No node outlives a launcher that is killed.
    long launcherPid = PidFile.findOwner(clusterDirectory.getLauncherPidFile()).orElseThrow();
    ProcessHandle.of(launcherPid).orElseThrow().destroyForcibly();
    await().until(() -> getLocalStatus().findValues("pid").stream().allMatch(JsonNode::isNull));
  }

  @Test
  void documentsNameOnlyFilesThatExist() throws IOException {
    assertThat(MarkdownLinks.findBrokenLinks(home)).isEmpty();
    assertThat(MarkdownLinks.findBrokenLinks(Path.of(".."))).isEmpty();
    assertThat(home.resolve("README.md"))
        .content()
        .contains("bin/faro local start")
        .doesNotContain("bin/faro demo", "bin/faro-bench", "mvn ");
  }

  /** Follows docs/deployment.md, with one coordinator and one server. */
  @Test
  void runsSupervisedHosts() throws Exception {
    try (PortReservations ports = new PortReservations()) {
      writeConfigurationFiles(ports);
      runScript("archive-classes").assertSuccess();
      runScript("key create --key-file cluster.key").assertSuccess();
      runScript("credential create --key-file cluster.key --role admin --output admin.credential")
          .assertSuccess();
      runScript("coordinator init --config coordinator.properties").assertSuccess();
      runScript("coordinator init --config coordinator.properties").assertFailure(2, "already");
      runScript("server run --config server.properties --set bufer-size=1g")
          .assertFailure(2, "bufer-size");
      startScript("coordinator supervise --config coordinator.properties --state-dir coordinator");
      String superviseServer = "server supervise --config server.properties --state-dir server";
      Process supervisor = startScript(superviseServer);
      awaitServer(Version.CURRENT);
      assertThat(getServerCommandLine())
          .contains("-XX:SharedArchiveFile=" + home.toRealPath().resolve("lib/classes.jsa"));

      runScript("upgrade start --target-version 99.0.0 --admin-config admin.properties")
          .assertFailure(1, "is not installed in " + home.toRealPath().getParent() + ";");
      Builds.install(directory, "99.0.0");
      Files.move(directory.resolve("faro-99.0.0"), home.resolveSibling("faro-99.0.0"));
      await().until(() -> findCachedArchive("99.0.0").isPresent());
      runScript("upgrade start --target-version 99.0.0 --wait --admin-config admin.properties")
          .assertSuccess();
      long serverPid = PidFile.findOwner(directory.resolve("server/node.pid")).orElseThrow();
      assertThat(Files.readString(Path.of("/proc/" + serverPid + "/maps")))
          .contains(findCachedArchive("99.0.0").orElseThrow().getFileName().toString());
      supervisor.destroy();
      assertThat(supervisor.waitFor()).isZero();
      assertThat(PidFile.findOwner(directory.resolve("server/node.pid"))).isEmpty();

      // As after a power loss, the old version's supervisor starts the new version, whose class
      // archive is truncated.
      Path archive = findCachedArchive("99.0.0").orElseThrow();
      byte[] content = Files.readAllBytes(archive);
      Files.delete(archive);
      Files.write(archive, Arrays.copyOf(content, content.length / 2));
      Files.delete(directory.resolve("server/ready-version"));
      startScript(superviseServer);
      await().until(() -> Files.exists(directory.resolve("server/ready-version")));
      assertThat(directory.resolve("server/ready-version")).hasContent("99.0.0");
    }
  }

  private void writeConfigurationFiles(PortReservations ports) throws Exception {
    String coordinator = ports.reserveAddress().toString();
    Files.createDirectory(directory.resolve("ssd"));
    PropertiesFiles.write(
        directory.resolve("coordinator.properties"),
        Map.of(
            "listen-address", coordinator, "cluster-key-file", "cluster.key", "data-dir", "raft"));
    PropertiesFiles.write(
        directory.resolve("server.properties"),
        Map.of(
            "name", "host-1",
            "coordinators", coordinator,
            "listen-address", ports.reserveAddress().toString(),
            "cluster-key-file", "cluster.key",
            "data-dirs", "ssd"));
    PropertiesFiles.write(
        directory.resolve("admin.properties"),
        Map.of("coordinators", coordinator, "credential-file", "admin.credential"));
  }

  private String getServerCommandLine() throws IOException {
    long pid = PidFile.findOwner(directory.resolve("server/node.pid")).orElseThrow();
    return ProcessHandle.of(pid).orElseThrow().info().commandLine().orElseThrow();
  }

  private Optional<Path> findCachedArchive(String version) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("server"), 2)) {
      return files
          .filter(file -> file.getFileName().toString().matches(version + "-.*\\.jsa"))
          .findFirst();
    } catch (UncheckedIOException e) {
      // The supervisor has deleted a temporary file during the walk.
      return Optional.empty();
    }
  }

  private void awaitServer(String version) {
    await()
        .until(
            () -> runScript("server list --admin-config admin.properties").output(),
            output -> output.contains("serving") && output.contains(version));
  }

  private JsonNode getLocalStatus() {
    return CommandResult.runFaro("local", "status", "--json", "--dir", clusterDirectory.path())
        .assertSuccess()
        .parseJson();
  }

  private CommandResult runScript(String arguments) throws Exception {
    return runProcess(directory, buildCommand(arguments).toArray());
  }

  private Process startScript(String arguments) throws Exception {
    Process process =
        new ProcessBuilder(buildCommand(arguments))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private List<String> buildCommand(String arguments) {
    return Stream.concat(
            Stream.of(home.resolve("bin/faro").toString()), Stream.of(arguments.split(" ")))
        .toList();
  }
}
