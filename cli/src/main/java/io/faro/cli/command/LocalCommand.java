package io.faro.cli.command;

import ch.qos.logback.classic.Level;
import io.faro.cli.Main;
import io.faro.cli.config.Logging;
import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.local.BackgroundLauncher;
import io.faro.cli.local.ClusterDirectory;
import io.faro.cli.local.LocalCluster;
import io.faro.cli.local.LocalClusterSpec;
import io.faro.cli.local.LocalStatus;
import io.faro.cli.output.Table;
import io.faro.transport.net.TlsOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code faro local}. */
@Command(name = "local", description = "Run a cluster of processes on this machine's loopback.")
final class LocalCommand {
  @SuppressWarnings("NullAway.Init")
  @Spec
  private CommandSpec spec;

  /** The cluster that a subcommand works on. */
  static final class Target {
    @SuppressWarnings("NullAway.Init")
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Directory of the cluster's configuration, secrets, data and logs.")
    Path path;

    @Mixin final Output output = new Output();

    ClusterDirectory getExistingDirectory() {
      return new ClusterDirectory(path).requireCluster();
    }
  }

  /** The options of {@code start} that describe the cluster. */
  static final class Layout {
    @Option(names = "--servers", paramLabel = "N", description = "Number of servers. Default: 6.")
    @Nullable Integer serverCount;

    @Option(
        names = "--coordinators",
        paramLabel = "N",
        description = "Number of coordinators; 3 survive the loss of one. Default: 1.")
    @Nullable Integer coordinatorCount;

    @Option(
        names = "--buffer-size",
        paramLabel = "SIZE",
        description = "Memory buffer of each server. Default: 256m.")
    @Nullable String bufferSize;

    @Option(
        names = "--disks",
        paramLabel = "N",
        description = "Data directories of each new server. Default: 1.")
    int dataDirectoryCount = 1;

    @Option(
        names = "--restart-delay",
        paramLabel = "DURATION",
        description = "Time from a process's exit to its next start. Default: 0s.")
    Duration restartDelay = Duration.ZERO;

    @Option(
        names = "--versions-dir",
        paramLabel = "DIR",
        description = "Holds other versions, unpacked as faro-VERSION. Default: DIR/versions.")
    @Nullable Path versionsDirectory;

    @Option(
        names = "--server-option",
        paramLabel = "KEY=VALUE",
        description = "An option of every server. Repeatable.")
    Map<String, String> serverOptions = new LinkedHashMap<>();

    @Option(
        names = "--coordinator-option",
        paramLabel = "KEY=VALUE",
        description = "An option of every coordinator. Repeatable.")
    Map<String, String> coordinatorOptions = new LinkedHashMap<>();

    LocalClusterSpec createSpec(ClusterDirectory directory) {
      String[] jvmOptions = Supervision.getNodeJvmOptions().toArray(String[]::new);
      LocalClusterSpec.Builder builder =
          LocalClusterSpec.builder(directory.path())
              .dataDirectoryCount(dataDirectoryCount)
              .restartDelay(restartDelay)
              .serverJvmOptions(jvmOptions)
              .coordinatorJvmOptions(jvmOptions);
      if (serverCount != null) {
        builder.serverCount(serverCount);
      }
      if (coordinatorCount != null) {
        builder.coordinatorCount(coordinatorCount);
      }
      if (versionsDirectory != null) {
        builder.versionsDirectory(versionsDirectory);
      }
      if (bufferSize != null) {
        builder.serverOption("buffer-size", bufferSize);
      }
      serverOptions.forEach(builder::serverOption);
      coordinatorOptions.forEach(builder::coordinatorOption);
      return builder.build();
    }
  }

  @Command(
      name = "start",
      description = {
        "Start a cluster in the background, and return when every server serves.",
        "A launcher restarts any process that exits. DIR/spark.properties configures Spark. A"
            + " stopped cluster starts again with its data, and a larger --servers adds to it."
      })
  void startCluster(
      @Mixin Target target,
      @Mixin Layout layout,
      @Option(names = "--foreground", description = "Run until SIGTERM or SIGINT instead.")
          boolean foreground)
      throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(target.path);
    LocalClusterSpec clusterSpec = layout.createSpec(directory);
    if (foreground) {
      runLauncher(clusterSpec, target.output);
      return;
    }
    List<String> arguments =
        new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
    arguments.remove("--json");
    arguments.add("--foreground");
    BackgroundLauncher.start(directory, Main.class.getName(), arguments);
    LocalStatus status = LocalStatus.read(directory);
    target.output.printResult(
        toJson(status),
        """
        %s

        Spark properties  %s
        Status page       %s (any user name; the password is in %s)
        To stop           faro local stop --dir %s\
        """
            .formatted(
                formatTable(status),
                directory.getSparkPropertiesFile(),
                getStatusPageUrl(directory, status),
                directory.getMonitorCredentialFile(),
                target.path));
  }

  @Command(name = "status", description = "List the cluster's processes.")
  void printStatus(@Mixin Target target) throws IOException {
    LocalStatus status = LocalStatus.read(target.getExistingDirectory());
    target.output.printResult(toJson(status), formatTable(status));
  }

  @Command(name = "stop", description = "Flush and stop every process. The data stays in DIR.")
  void stopCluster(
      @Mixin Target target,
      @Option(names = "--force", description = "Kill the processes without a flush.") boolean force,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "10m",
              description = "How long to wait for the processes. Default: 10m.")
          Duration timeout)
      throws IOException, InterruptedException {
    if (!BackgroundLauncher.stop(target.getExistingDirectory(), force, timeout)) {
      throw new CommandFailure(
          CommandFailure.EXIT_TIMED_OUT,
          "processes are still running after --timeout; see 'faro local status', or use --force");
    }
    target.output.printResult(Map.of("stopped", true), "Stopped the cluster in " + target.path);
  }

  private static void runLauncher(LocalClusterSpec clusterSpec, Output output)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.create(clusterSpec)) {
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::stop));
      cluster.startNodes();
      output.printProgress(BackgroundLauncher.READY_LINE);
      Logging.configure(Level.INFO);
      new CountDownLatch(1).await();
    }
  }

  private static String getStatusPageUrl(ClusterDirectory directory, LocalStatus status) {
    boolean usesTls =
        PropertiesFiles.read(directory.getAdminPropertiesFile())
            .containsKey(TlsOptions.TRUST_FILE.key());
    return (usesTls ? "https://" : "http://") + status.coordinators().get(0).httpAddress() + "/";
  }

  private static String formatTable(LocalStatus status) {
    Table table = new Table("ID", "PID", "ADDRESS", "STATE", "VERSION");
    for (LocalStatus.Node node :
        Stream.concat(status.coordinators().stream(), status.servers().stream()).toList()) {
      table.addRow(
          node.name(),
          node.pid().isPresent() ? node.pid().getAsLong() : "",
          node.address(),
          node.state(),
          node.version());
    }
    return table.toString();
  }

  private static Map<String, Object> toJson(LocalStatus status) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("coordinators", status.coordinators().stream().map(LocalCommand::toJson).toList());
    json.put("servers", status.servers().stream().map(LocalCommand::toJson).toList());
    return json;
  }

  private static Map<String, @Nullable Object> toJson(LocalStatus.Node node) {
    Map<String, @Nullable Object> json = new LinkedHashMap<>();
    json.put("id", node.name());
    json.put("pid", node.pid().isPresent() ? node.pid().getAsLong() : null);
    json.put("address", node.address());
    json.put("http_address", node.httpAddress());
    json.put("state", node.state());
    json.put("version", node.version());
    json.put("data_dirs", node.dataDirectories().stream().map(Path::toString).toList());
    return json;
  }
}
