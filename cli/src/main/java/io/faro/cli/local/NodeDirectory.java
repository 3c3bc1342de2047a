package io.faro.cli.local;

import io.faro.cli.supervisor.NodeKind;
import io.faro.cli.supervisor.StateDirectory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The layout of one node's directory in a local cluster. */
public record NodeDirectory(NodeKind kind, Path path) {
  public String getName() {
    return path.getFileName().toString();
  }

  public Path getConfigurationFile() {
    return path.resolve(kind.getLabel() + ".properties");
  }

  public Path getLogFile() {
    return path.resolve(kind.getLabel() + ".log");
  }

  public StateDirectory getStateDirectory() {
    return new StateDirectory(path);
  }

  /** Returns the data directories that {@code options} names. */
  public List<Path> getDataDirectories(Map<String, String> options) {
    String value = options.get(kind == NodeKind.SERVER ? "data-dirs" : "data-dir");
    return Arrays.stream(Objects.requireNonNull(value).split(",")).map(Path::of).toList();
  }
}
