package io.faro.testing.bench.fanout;

import io.faro.cli.supervisor.JavaCommand;
import io.faro.client.ClientOptions;
import io.faro.server.metrics.Counter;
import io.faro.testing.bench.fanout.ServerHostMain.CrashedServer;
import io.faro.testing.bench.fanout.ServerHostMain.Operation;
import io.faro.testing.bench.fanout.ServerHostMain.Request;
import io.faro.testing.bench.fanout.ServerHostMain.Servers;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator, and servers in five JVMs, whatever their number, so that fleets of all sizes have
 * equally warm code. The first JVM has 5% of the servers.
 */
final class FanOutFleet implements AutoCloseable {
  private static final int HOST_COUNT = 5;
  private static final int SERVERS_PER_STALLED_SERVER = 20;

  private final BenchCluster cluster;
  private final Path directory;
  private final List<ChildJvm> hosts = new ArrayList<>();

  private FanOutFleet(BenchCluster cluster, Path directory) {
    this.cluster = cluster;
    this.directory = directory;
  }

  /** Returns when all servers are members. {@code directory} is null for a temporary one. */
  static FanOutFleet start(int serverCount, @Nullable Path directory)
      throws IOException, InterruptedException {
    BenchCluster cluster =
        BenchCluster.start(
            directory == null ? null : Files.createDirectories(directory).resolve("coordinator"),
            spec -> spec.serverCount(0).coordinatorCount(1));
    FanOutFleet fleet =
        new FanOutFleet(cluster, directory == null ? cluster.createScratchDirectory() : directory);
    try {
      fleet.startHosts(serverCount);
      return fleet;
    } catch (IOException | RuntimeException e) {
      fleet.close();
      throw e;
    }
  }

  BenchCluster getCluster() {
    return cluster;
  }

  Path getDirectory() {
    return directory;
  }

  List<Process> getHostProcesses() {
    return hosts.stream().map(ChildJvm::getProcess).toList();
  }

  /** Returns the process of 5% of the servers. */
  Process getSmallHostProcess() {
    return hosts.get(0).getProcess();
  }

  /** Crashes the fullest server of one JVM. */
  CrashedServer crashServer() {
    return hosts
        .get(1)
        .call(new Request(Operation.CRASH_FULLEST_SERVER, null, null), CrashedServer.class);
  }

  long sumCounter(Counter counter) {
    Request request = new Request(Operation.SUM_COUNTER, null, counter);
    return hosts.stream().mapToLong(host -> host.call(request, Long.class)).sum();
  }

  @Override
  public void close() {
    hosts.forEach(ChildJvm::close);
    cluster.close();
  }

  private void startHosts(int serverCount) throws IOException {
    List<String> jvmOptions = JavaCommand.readOptions(JavaCommand.NODE_OPTIONS_FILE);
    for (int index = 0; index < HOST_COUNT; index++) {
      Path logFile = directory.resolve("servers-" + index + ".log");
      hosts.add(new ChildJvm(List.of(), jvmOptions, ServerHostMain.class, logFile));
    }
    Parallel.mapAll(
        IntStream.range(0, HOST_COUNT).boxed().toList(),
        index -> hosts.get(index).call(createStartRequest(index, serverCount), Long.class));
  }

  private Request createStartRequest(int hostIndex, int serverCount) {
    List<String> names =
        IntStream.range(0, serverCount)
            .filter(index -> getHostIndex(index) == hostIndex)
            .mapToObj(index -> "server-" + index)
            .toList();
    return new Request(
        Operation.START,
        new Servers(
            cluster.getClientProperties().getOrDefault(ClientOptions.COORDINATORS.key(), ""),
            cluster.getLocalCluster().getDirectory().getClusterKeyFile().toString(),
            directory.toString(),
            names),
        null);
  }

  private static int getHostIndex(int serverIndex) {
    return serverIndex % SERVERS_PER_STALLED_SERVER == 0 ? 0 : 1 + serverIndex % (HOST_COUNT - 1);
  }
}
