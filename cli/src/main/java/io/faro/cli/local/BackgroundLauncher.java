package io.faro.cli.local;

import io.faro.cli.supervisor.ClassDataArchive;
import io.faro.cli.supervisor.JavaCommand;
import io.faro.cli.supervisor.PidFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Starts and stops the background process that supervises a local cluster. */
public final class BackgroundLauncher {
  /** The line that the launcher prints when every server serves. */
  public static final String READY_LINE = "The cluster is ready";

  private static final long POLL_INTERVAL_MILLIS = 20;

  private BackgroundLauncher() {}

  /**
   * Runs {@code mainClass} with {@code arguments} in a new session, until it prints {@link
   * #READY_LINE}. If it exits instead, its output is the message of the exception.
   */
  public static void start(ClusterDirectory directory, String mainClass, List<String> arguments)
      throws IOException, InterruptedException {
    OptionalLong owner = PidFile.findOwner(directory.getLauncherPidFile());
    if (owner.isPresent()) {
      throw new IOException(
          "the cluster in %s is already running, with launcher process %d"
              .formatted(directory.path(), owner.getAsLong()));
    }
    Files.createDirectories(directory.path());
    List<String> command = new ArrayList<>();
    command.add(findOnPath("setsid").isPresent() ? "setsid" : "nohup");
    command.add(JavaCommand.getExecutable());
    command.addAll(JavaCommand.readOptions(JavaCommand.COMMAND_OPTIONS_FILE));
    command.addAll(ClassDataArchive.getJvmOptions(JavaCommand.getClassPath()));
    command.addAll(List.of("-cp", JavaCommand.getClassPath(), mainClass));
    command.addAll(arguments);
    Path logFile = directory.getLauncherLogFile();
    Process process =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(logFile.toFile())
            .redirectErrorStream(true)
            .start();
    // The launcher bounds its own start-up, and exits if that fails.
    while (!StartupWait.readTail(logFile).contains(READY_LINE)) {
      if (!process.isAlive()) {
        throw new IOException("the launcher exited:\n" + StartupWait.readTail(logFile).strip());
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /**
   * Sends SIGTERM to the launcher, or SIGKILL if {@code force} is set, and returns whether every
   * process has exited within {@code timeout}.
   */
  public static boolean stop(ClusterDirectory directory, boolean force, Duration timeout)
      throws IOException, InterruptedException {
    PidFile.findOwner(directory.getLauncherPidFile()).stream()
        .boxed()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .forEach(force ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    long startNanos = System.nanoTime();
    for (Path pidFile : directory.getPidFiles()) {
      while (PidFile.findOwner(pidFile).isPresent()) {
        if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
    return true;
  }

  /** Returns whether a directory of the environment variable PATH holds {@code executable}. */
  public static Optional<Path> findOnPath(String executable) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(directory -> Path.of(directory, executable))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
