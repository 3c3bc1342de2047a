package io.faro.cli.command;

import ch.qos.logback.classic.Level;
import io.faro.cli.config.Logging;
import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.supervisor.JavaCommand;
import io.faro.cli.supervisor.NodeKind;
import io.faro.cli.supervisor.NodeLauncher;
import io.faro.cli.supervisor.PidFile;
import io.faro.cli.supervisor.StateDirectory;
import io.faro.cli.supervisor.Supervisor;
import io.faro.core.NodeLifecycle;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the implementation of the {@code supervise} subcommands. */
public final class Supervision {
  static final String SUMMARY = "Run the process, restart it when it exits, and switch versions.";
  static final String DETAILS =
      "An upgrade selects the version; a crash or a reboot keeps it. A new version that cannot"
          + " start is replaced by the previous one. SIGTERM stops the process without losing"
          + " data, and then the supervisor. The process gets the JVM options in $FARO_JAVA_OPTS.";

  @SuppressWarnings("NullAway.Init")
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "Properties file, which is read again at each start.")
  private Path configurationFile;

  @SuppressWarnings("NullAway.Init")
  @Option(
      names = "--state-dir",
      required = true,
      paramLabel = "DIR",
      description = "Persistent directory in which the supervisor records the version.")
  private Path stateDirectory;

  @Option(
      names = "--versions-dir",
      paramLabel = "DIR",
      description = "Holds each version as faro-VERSION. Default: the one that holds this version.")
  private @Nullable Path versionsDirectory;

  @Option(
      names = "--restart-delay",
      paramLabel = "DURATION",
      description = "Time from an exit to the next start. Default: 0s.")
  private Duration restartDelay = Duration.ZERO;

  /** Returns the JVM options that the operator has set for servers and coordinators. */
  static List<String> getNodeJvmOptions() {
    String options = System.getenv().getOrDefault("FARO_JAVA_OPTS", "").strip();
    return options.isEmpty() ? List.of() : List.of(options.split("\\s+"));
  }

  /** Supervises {@code mainClass} until SIGTERM or its removal, and returns the exit code. */
  public int superviseNode(NodeKind kind, String mainClass)
      throws IOException, InterruptedException {
    Logging.configure(Level.INFO);
    // Only the syntax is checked here, because a newer version may have more options.
    PropertiesFiles.read(configurationFile);
    Files.createDirectories(stateDirectory);
    NodeLauncher launcher =
        new NodeLauncher(
            kind,
            versionsDirectory != null
                ? versionsDirectory
                : Path.of(System.getProperty("faro.home", "."), "..").toAbsolutePath().normalize(),
            JavaCommand.getClassPath(),
            mainClass,
            getNodeJvmOptions(),
            configurationFile);
    Supervisor supervisor =
        new Supervisor(
            new StateDirectory(stateDirectory),
            launcher,
            Redirect.INHERIT,
            Supervisor.Timing.withRestartDelay(restartDelay),
            process -> {});
    try (PidFile unused = PidFile.acquire(stateDirectory.resolve("supervisor.pid"))) {
      supervisor.startWithArchiveCache();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAndHalt(supervisor)));
      return supervisor.awaitStop();
    }
  }

  /** Halts, because the JVM's exit code after SIGTERM would be 143 whatever the node's was. */
  private static void stopAndHalt(Supervisor supervisor) {
    supervisor.requestStop(false);
    try {
      Runtime.getRuntime().halt(supervisor.awaitStop());
    } catch (InterruptedException e) {
      Runtime.getRuntime().halt(NodeLifecycle.EXIT_FAILED);
    }
  }
}
