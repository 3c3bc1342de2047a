package io.faro.cli.node;

import io.faro.cli.supervisor.NodeKind;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.core.config.Configuration;
import io.faro.core.config.Option;
import io.faro.server.ServerOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Finds a misspelt data directory before a planned restart takes its node down. */
final class DirectoryCheck {
  private DirectoryCheck() {}

  /**
   * Throws if {@code entries} add a data directory that does not exist. One of {@code
   * startConfiguration} may be absent, because a dead disk blocks no upgrade.
   */
  static void checkNewDirectories(
      NodeKind kind, Configuration startConfiguration, Supplier<Map<String, String>> entries)
      throws IOException {
    Option<?> option =
        kind == NodeKind.SERVER ? ServerOptions.DATA_DIRS : CoordinatorOptions.DATA_DIR;
    List<Path> directories;
    try {
      directories = getDirectories(kind, Configuration.parseKnown(entries.get(), List.of(option)));
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw new IOException("invalid configuration: " + e.getMessage(), e);
    }
    for (Path directory : directories) {
      if (!getDirectories(kind, startConfiguration).contains(directory)
          && !Files.isDirectory(directory)) {
        throw new IOException(
            "invalid configuration: %s now names %s, which is not a directory"
                .formatted(option.key(), directory));
      }
    }
  }

  private static List<Path> getDirectories(NodeKind kind, Configuration configuration) {
    return kind == NodeKind.SERVER
        ? configuration.get(ServerOptions.DATA_DIRS)
        : List.of(configuration.get(CoordinatorOptions.DATA_DIR));
  }
}
