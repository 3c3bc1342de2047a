package io.faro.testing.harness;

import io.faro.cli.local.LocalNode;
import io.faro.core.LocalFiles;
import io.faro.testing.support.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Faults of a local cluster's nodes. A signal has no effect on a node that is down. */
public final class Nodes {
  private Nodes() {}

  /** Sends SIGKILL, and waits for the exit. */
  public static void kill(LocalNode node) {
    node.findProcess().ifPresent(Processes::kill);
  }

  /** Sends SIGKILL, and keeps the node down until {@link LocalNode#release}. */
  public static void killAndHold(LocalNode node) {
    node.hold();
    kill(node);
  }

  /** Sends SIGTERM, and waits for the planned stop. */
  public static void terminate(LocalNode node) {
    node.findProcess().ifPresent(Processes::terminate);
  }

  /** Sends a signal such as {@code STOP}, and returns false if the node is down. */
  public static boolean sendSignal(LocalNode node, String signalName)
      throws IOException, InterruptedException {
    Optional<Process> process = node.findProcess();
    return process.isPresent() && Processes.sendSignal(process.get(), signalName);
  }

  /** Empties the data directories of a node that is down. */
  public static void eraseDataDirectories(LocalNode node) throws IOException {
    for (Path directory : node.getDataDirectories()) {
      LocalFiles.deleteRecursively(directory);
      Files.createDirectory(directory);
    }
  }
}
