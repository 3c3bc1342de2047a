package io.faro.cli.command;

import static io.faro.cli.command.CommandFailure.EXIT_FAILED;
import static io.faro.cli.command.CommandFailure.EXIT_TIMED_OUT;

import io.faro.transport.Display;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs the operator's executable for {@code faro maintenance run}. */
final class RestartCommand {
  /** A background child can keep the output open long after the executable has exited. */
  private static final long LAST_OUTPUT_TIMEOUT_MILLIS = 1_000;

  private RestartCommand() {}

  /** Refuses server names that the executable would parse as options. */
  static void checkArguments(List<String> names) {
    for (String name : names) {
      if (name.startsWith("-")) {
        throw new CommandFailure(
            EXIT_FAILED,
            "--command would take the server name '%s' for an option; use 'faro maintenance acquire' for it"
                .formatted(name));
      }
    }
  }

  /** Runs {@code executable} with {@code names}, and copies its output to standard error. */
  static void runCommand(String executable, List<String> names, Duration timeout)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(executable));
    command.addAll(names);
    Process process =
        new ProcessBuilder(command)
            .redirectInput(ProcessBuilder.Redirect.INHERIT)
            .redirectErrorStream(true)
            .start();
    Thread outputThread = new Thread(() -> copyOutput(process), "faro-command-output");
    outputThread.setDaemon(true);
    outputThread.start();
    if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.toHandle().destroy();
      descendants.forEach(ProcessHandle::destroy);
      throw new CommandFailure(
          EXIT_TIMED_OUT,
          command + " has not exited after " + Display.formatMillis(timeout.toMillis()));
    }
    outputThread.join(LAST_OUTPUT_TIMEOUT_MILLIS);
    if (process.exitValue() != 0) {
      throw new CommandFailure(EXIT_FAILED, command + " exited with code " + process.exitValue());
    }
  }

  private static void copyOutput(Process process) {
    try {
      process.getInputStream().transferTo(System.err);
    } catch (IOException e) {
      System.err.println("faro: cannot read the output of --command: " + e);
    }
  }
}
