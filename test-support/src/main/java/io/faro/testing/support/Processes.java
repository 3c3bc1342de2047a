package io.faro.testing.support;

import java.io.IOException;

/** Sends signals to a child process. */
public final class Processes {
  private Processes() {}

  /** Sends SIGKILL, and waits for the exit. */
  public static void kill(Process process) {
    process.destroyForcibly().onExit().join();
  }

  /** Sends SIGTERM, and waits for the exit. */
  public static void terminate(Process process) {
    process.destroy();
    process.onExit().join();
  }

  /**
   * Sends a signal such as {@code STOP}, without waiting for its effect. False if it has exited.
   */
  public static boolean sendSignal(Process process, String signalName)
      throws IOException, InterruptedException {
    String pid = Long.toString(process.pid());
    return new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signalName, pid)
            .start()
            .waitFor()
        == 0;
  }
}
