package io.faro.cli.local;

import io.faro.cli.supervisor.NodeKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The layout of a local cluster's directory. */
public record ClusterDirectory(Path path) {
  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  /** Returns this directory, or fails if no cluster was ever started in it. */
  public ClusterDirectory requireCluster() {
    if (!Files.exists(getAdminPropertiesFile())) {
      throw new IllegalArgumentException(
          path + " holds no local cluster; create one with 'faro local start --dir DIR'");
    }
    return this;
  }

  public Path getClusterKeyFile() {
    return path.resolve("cluster.key");
  }

  public Path getAdminCredentialFile() {
    return path.resolve("admin.credential");
  }

  public Path getClientCredentialFile() {
    return path.resolve("client.credential");
  }

  public Path getMonitorCredentialFile() {
    return path.resolve("monitor.credential");
  }

  /** Returns the file of the options that administrative commands connect with. */
  public Path getAdminPropertiesFile() {
    return path.resolve("admin.properties");
  }

  /** Returns the file of the options that the Java client connects with. */
  public Path getClientPropertiesFile() {
    return path.resolve("client.properties");
  }

  public Path getSparkPropertiesFile() {
    return path.resolve("spark.properties");
  }

  /** Returns the default directory of further versions, each unpacked as {@code faro-VERSION}. */
  public Path getVersionsDirectory() {
    return path.resolve("versions");
  }

  public Path getLauncherPidFile() {
    return path.resolve("launcher.pid");
  }

  /** Returns the pid files of the launcher and of every node. */
  List<Path> getPidFiles() {
    List<Path> files = new ArrayList<>(List.of(getLauncherPidFile()));
    for (NodeKind kind : NodeKind.values()) {
      IntStream.range(0, countNodes(kind))
          .forEach(index -> files.add(getNode(kind, index).getStateDirectory().getNodePidFile()));
    }
    return files;
  }

  public Path getLauncherLogFile() {
    return path.resolve("launcher.log");
  }

  /** Returns the directory of the node with the zero-based {@code index}. Names count from 1. */
  public NodeDirectory getNode(NodeKind kind, int index) {
    return new NodeDirectory(kind, path.resolve(kind.getLabel() + "-" + (index + 1)));
  }

  /** Returns the number of configured nodes of {@code kind}. */
  public int countNodes(NodeKind kind) {
    return (int)
        IntStream.iterate(0, i -> Files.exists(getNode(kind, i).getConfigurationFile()), i -> i + 1)
            .count();
  }
}
