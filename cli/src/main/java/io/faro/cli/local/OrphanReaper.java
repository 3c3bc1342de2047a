package io.faro.cli.local;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;

/**
 * Kills the registered processes when this JVM exits, even by SIGKILL. A child process collects
 * their pids from a pipe, and acts when the kernel closes it.
 */
final class OrphanReaper implements AutoCloseable {
  private static final String SCRIPT =
      """
      trap '' HUP INT TERM
      pids=$(awk '$1 == "add" { live[$2] } $1 == "remove" { delete live[$2] }
                  END { for (pid in live) print pid }')
      [ -z "$pids" ] || kill -s KILL $pids
      """;

  private final PrintStream pipe;

  OrphanReaper() throws IOException {
    Process process =
        new ProcessBuilder("sh", "-c", SCRIPT)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
    this.pipe = new PrintStream(process.getOutputStream(), true, US_ASCII);
  }

  void register(Process process) {
    pipe.println("add " + process.pid());
    process.onExit().thenRun(() -> pipe.println("remove " + process.pid()));
  }

  @Override
  public void close() {
    pipe.close();
  }
}
