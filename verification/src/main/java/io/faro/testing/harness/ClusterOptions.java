package io.faro.testing.harness;

import io.faro.cli.local.LocalClusterSpec;
import io.faro.core.config.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a running cluster, or describe the one that a scenario starts. */
public final class ClusterOptions {
  /** The peak load of a server of the small profile, before replication. */
  public static final double PEAK_BYTES_PER_SECOND = 1.45e6;

  @Option(names = "--servers", description = "The number of server processes to start.")
  private int serverCount;

  @Option(names = "--coordinator-count", description = "The number of coordinators to start.")
  private int coordinatorCount = 1;

  @Option(names = "--buffer-size", description = "The buffer of each server.")
  private String bufferSize;

  @Option(
      names = "--disk-bandwidth",
      description = "Bytes per second of each server's reads and writes together; 0 for no limit.")
  private String diskBandwidth;

  @Option(
      names = "--restart-delay",
      description =
          "The time from a server's exit to its next start. With --coordinators, state it.")
  private Duration restartDelay = Duration.ZERO;

  @Option(names = "--server-option", paramLabel = "KEY=VALUE", description = "For every server.")
  private Map<String, String> serverOptions = new LinkedHashMap<>();

  @Option(
      names = "--coordinator-option",
      paramLabel = "KEY=VALUE",
      description = "For every coordinator.")
  private Map<String, String> coordinatorOptions = new LinkedHashMap<>();

  @Option(
      names = "--node-option",
      paramLabel = "KEY=VALUE",
      description = "For every server and coordinator, such as the TLS options.")
  private Map<String, String> nodeOptions = new LinkedHashMap<>();

  @Option(names = "--server-jvm-option", paramLabel = "OPTION", description = "For every server.")
  private List<String> serverJvmOptions = new ArrayList<>();

  @Option(names = "--versions-dir", description = "The directory of further installed versions.")
  private @Nullable Path versionsDirectory;

  @Option(
      names = "--dir",
      description = "A new directory for data and logs, which is kept. Default: a temporary one.")
  private @Nullable Path directory;

  @Option(
      names = "--coordinators",
      paramLabel = "HOST:PORT,...",
      description = "Use this running cluster instead of starting one. Needs --cluster-key-file.")
  private @Nullable String coordinators;

  @Option(names = "--cluster-key-file", description = "The running cluster's key file.")
  private @Nullable Path clusterKeyFile;

  @Option(names = "--tls-trust-file", description = "The running cluster's CA, if it uses TLS.")
  private @Nullable Path trustFile;

  private ClusterOptions(int serverCount, String bufferSize, String diskBandwidth) {
    this.serverCount = serverCount;
    this.bufferSize = bufferSize;
    this.diskBandwidth = diskBandwidth;
  }

  /** Defaults to servers of 1/400 of the full size: a 256 MiB buffer and a 5 MiB/s disk. */
  public static ClusterOptions ofSmallProfile(int serverCount) {
    return new ClusterOptions(serverCount, "256m", "5m");
  }

  /** Defaults to servers that use the disk at its full speed. */
  public static ClusterOptions ofUnthrottled(int serverCount, String bufferSize) {
    return new ClusterOptions(serverCount, bufferSize, "0");
  }

  /** Changes the default disk throttle, a size per second such as {@code 5m}. */
  public ClusterOptions withDiskBandwidth(String bandwidth) {
    diskBandwidth = bandwidth;
    return this;
  }

  /** Changes the default restart delay. */
  public ClusterOptions withRestartDelay(Duration delay) {
    restartDelay = delay;
    return this;
  }

  public void raiseCoordinatorCount(int minCount) {
    coordinatorCount = Math.max(coordinatorCount, minCount);
  }

  /** Returns whether {@link #openCluster} starts the processes. */
  public boolean isLocal() {
    return coordinators == null;
  }

  public boolean hasDirectory() {
    return directory != null;
  }

  int getServerCount() {
    return serverCount;
  }

  public Duration getRestartDelay() {
    return restartDelay;
  }

  /** Returns the disk throttle in bytes per second, or 0. */
  public long getDiskBandwidth() {
    return Values.parseSize(diskBandwidth);
  }

  /** Connects to the running cluster, or starts one and waits until it serves. */
  public BenchCluster openCluster() throws IOException, InterruptedException {
    return openCluster(spec -> {});
  }

  /**
   * As {@link #openCluster()}. {@code customizer} has the last word on a cluster that it starts.
   */
  public BenchCluster openCluster(Consumer<LocalClusterSpec.Builder> customizer)
      throws IOException, InterruptedException {
    return openCluster(
        getDiskBandwidth() > 0
            ? NodeMains.ofServer(ThrottledServerMain.class)
            : NodeMains.PRODUCTION,
        customizer);
  }

  /** As {@link #openCluster(Consumer)}, and the nodes of a local cluster run {@code mains}. */
  public BenchCluster openCluster(NodeMains mains, Consumer<LocalClusterSpec.Builder> customizer)
      throws IOException, InterruptedException {
    if (coordinators == null) {
      return BenchCluster.start(
          directory,
          mains,
          ((Consumer<LocalClusterSpec.Builder>) this::configureSpec).andThen(customizer));
    }
    if (clusterKeyFile == null) {
      throw new IllegalArgumentException("--coordinators needs --cluster-key-file");
    }
    return BenchCluster.connect(coordinators, clusterKeyFile, trustFile);
  }

  private void configureSpec(LocalClusterSpec.Builder spec) {
    spec.serverCount(serverCount).coordinatorCount(coordinatorCount).restartDelay(restartDelay);
    spec.serverOption("buffer-size", bufferSize);
    nodeOptions.forEach(spec::coordinatorOption);
    nodeOptions.forEach(spec::serverOption);
    serverOptions.forEach(spec::serverOption);
    coordinatorOptions.forEach(spec::coordinatorOption);
    if (versionsDirectory != null) {
      spec.versionsDirectory(versionsDirectory);
    }

    if (getDiskBandwidth() > 0) {
      spec.serverJvmOptions(ThrottledServerMain.createJvmOption(getDiskBandwidth()));
    }
    spec.serverJvmOptions(serverJvmOptions.toArray(String[]::new));
  }
}
