package io.faro.cli.local;

import io.faro.cli.supervisor.NodeKind;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.core.Limits;
import io.faro.core.config.Configuration;
import io.faro.core.config.Option;
import io.faro.server.ServerOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a {@link LocalCluster} runs. Node indexes are zero-based. */
public record LocalClusterSpec(
    ClusterDirectory directory,
    Nodes servers,
    Nodes coordinators,
    int dataDirectoryCount,
    Duration restartDelay,
    Path versionsDirectory) {
  public static final int DEFAULT_SERVER_COUNT = 6;

  /**
   * The nodes of one kind. An option in {@code optionsByIndex} overrides one in {@code options}.
   */
  public record Nodes(
      int count,
      Map<String, String> options,
      Map<Integer, Map<String, String>> optionsByIndex,
      String mainClass,
      List<String> jvmOptions) {
    Map<String, String> getOptions(int index) {
      Map<String, String> merged = new LinkedHashMap<>(options);
      merged.putAll(optionsByIndex.getOrDefault(index, Map.of()));
      return merged;
    }
  }

  /** Starts from the nodes that {@code directory} holds, or from 6 servers and 1 coordinator. */
  public static Builder builder(Path directory) {
    return new Builder(new ClusterDirectory(directory));
  }

  Nodes getNodes(NodeKind kind) {
    return kind == NodeKind.SERVER ? servers : coordinators;
  }

  /** Builds a {@link LocalClusterSpec}. */
  public static final class Builder {
    private final ClusterDirectory directory;
    private final NodesBuilder servers = new NodesBuilder(NodeKind.SERVER);
    private final NodesBuilder coordinators = new NodesBuilder(NodeKind.COORDINATOR);
    private int dataDirectoryCount = 1;
    private Duration restartDelay = Duration.ZERO;
    private Path versionsDirectory;

    private Builder(ClusterDirectory directory) {
      this.directory = directory;
      this.versionsDirectory = directory.getVersionsDirectory();
      int existingServerCount = directory.countNodes(NodeKind.SERVER);
      servers.count = existingServerCount > 0 ? existingServerCount : DEFAULT_SERVER_COUNT;
      coordinators.count = Math.max(1, directory.countNodes(NodeKind.COORDINATOR));
    }

    public Builder serverCount(int count) {
      servers.count = count;
      return this;
    }

    public Builder coordinatorCount(int count) {
      coordinators.count = count;
      return this;
    }

    /** Sets the number of data directories of each server. */
    public Builder dataDirectoryCount(int count) {
      dataDirectoryCount = count;
      return this;
    }

    /** Sets the time from a node's exit to its next start. */
    public Builder restartDelay(Duration delay) {
      restartDelay = delay;
      return this;
    }

    /** Sets the directory of further versions, each unpacked as {@code faro-VERSION}. */
    public Builder versionsDirectory(Path path) {
      versionsDirectory = path.toAbsolutePath();
      return this;
    }

    public Builder serverOption(String key, String value) {
      servers.options.put(key, value);
      return this;
    }

    public Builder serverOption(int index, String key, String value) {
      servers.putOption(index, key, value);
      return this;
    }

    public Builder coordinatorOption(String key, String value) {
      coordinators.options.put(key, value);
      return this;
    }

    public Builder serverJvmOptions(String... options) {
      servers.jvmOptions.addAll(List.of(options));
      return this;
    }

    public Builder coordinatorJvmOptions(String... options) {
      coordinators.jvmOptions.addAll(List.of(options));
      return this;
    }

    public LocalClusterSpec build() {
      Limits.checkRange("server count", servers.count, 0, 1_000);
      Limits.checkRange("coordinator count", coordinators.count, 1, 7);
      Limits.checkRange("data directory count", dataDirectoryCount, 1, 64);
      if (directory.path().toString().contains(",")) {
        throw new IllegalArgumentException(
            "directory "
                + directory.path()
                + " contains a comma, which separates data directories");
      }
      return new LocalClusterSpec(
          directory,
          servers.build(ServerOptions.ALL),
          coordinators.build(CoordinatorOptions.ALL),
          dataDirectoryCount,
          restartDelay,
          versionsDirectory);
    }
  }

  private static final class NodesBuilder {
    final Map<String, String> options = new LinkedHashMap<>();
    final Map<Integer, Map<String, String>> optionsByIndex = new HashMap<>();
    final List<String> jvmOptions = new ArrayList<>();
    final String mainClass;
    int count;

    NodesBuilder(NodeKind kind) {
      this.mainClass = kind.getMainClass();
    }

    void putOption(int index, String key, String value) {
      Map<String, String> nodeOptions =
          new LinkedHashMap<>(optionsByIndex.getOrDefault(index, Map.of()));
      nodeOptions.put(key, value);
      optionsByIndex.put(index, nodeOptions);
    }

    /** Rejects an invalid option before it is written, because later starts would keep it. */
    Nodes build(List<Option<?>> knownOptions) {
      Configuration.parse(options, knownOptions);
      optionsByIndex.values().forEach(entries -> Configuration.parse(entries, knownOptions));
      return new Nodes(
          count,
          new LinkedHashMap<>(options),
          Map.copyOf(optionsByIndex),
          mainClass,
          List.copyOf(jvmOptions));
    }
  }
}
