package io.faro.testing.harness;

import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.local.LocalNode;
import io.faro.coordinator.CoordinatorProcess;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.core.LocalFiles;
import io.faro.core.config.Configuration;
import io.faro.testing.support.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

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

  /** Copies a node's data directory to {@code target}, which must not exist. */
  public static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Runs {@code faro coordinator recover} for a stopped coordinator, and returns its summary. */
  public static String recoverCoordinator(LocalNode node) throws IOException {
    return CoordinatorProcess.recover(
        Configuration.parse(
            PropertiesFiles.read(node.getConfigurationFile()), CoordinatorOptions.ALL));
  }
}
