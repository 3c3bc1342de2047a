package io.faro.testing.bench.wide;

import io.faro.cli.local.LocalCluster;
import io.faro.core.Address;
import io.faro.core.runtime.SystemPlatform;
import io.faro.server.ServerSettings;
import io.faro.server.ShuffleServer;
import io.faro.server.metrics.ServerStatus;
import io.faro.storage.StorageSettings;
import io.faro.storage.file.LocalFileAccess;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.Polling;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;

/**
 * A coordinator process, and real servers that share this JVM and its I/O threads. Hundreds of them
 * fit on one machine, and their code is compiled once.
 */
final class SharedJvmFleet implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int IO_THREAD_COUNT = 4;

  /** A server allocates its buffer as it fills. */
  private static final long BUFFER_BYTES = 256 << 20;

  private final BenchCluster cluster;
  private final SystemPlatform platform = new SystemPlatform();
  private final NettyNetwork network =
      new NettyNetwork(IO_THREAD_COUNT, Tls.forClient(Optional.empty()));
  private final List<ShuffleServer> servers = new ArrayList<>();

  private SharedJvmFleet(BenchCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts the servers, and returns when all are members. */
  static SharedJvmFleet start(int serverCount)
      throws IOException, InterruptedException, TimeoutException {
    SharedJvmFleet fleet =
        new SharedJvmFleet(
            BenchCluster.start(null, spec -> spec.serverCount(0).coordinatorCount(1)));
    try {
      fleet.startServers(serverCount);
      return fleet;
    } catch (IOException | InterruptedException | TimeoutException | RuntimeException e) {
      fleet.close();
      throw e;
    }
  }

  BenchCluster getCluster() {
    return cluster;
  }

  long sumStatistic(ToLongFunction<ServerStatus> getter) {
    return servers.stream().map(server -> server.getStatus().join()).mapToLong(getter).sum();
  }

  @Override
  public void close() {
    servers.forEach(ShuffleServer::close);
    network.close();
    platform.close();
    cluster.close();
  }

  private void startServers(int serverCount)
      throws IOException, InterruptedException, TimeoutException {
    LocalCluster coordinators = cluster.getLocalCluster();
    KeyRing keyRing = KeyRing.load(coordinators.getDirectory().getClusterKeyFile());
    for (int index = 0; index < serverCount; index++) {
      Path directory = cluster.createScratchDirectory();
      ServerSettings settings =
          ServerSettings.of(
              "server-" + index,
              new Address("127.0.0.1", 0),
              coordinators.getCoordinatorAddresses(),
              StorageSettings.of(List.of(directory), BUFFER_BYTES));
      servers.add(
          ShuffleServer.start(settings, platform, network, new LocalFileAccess(true), () -> keyRing)
              .join());
    }
    Polling.waitUntil(
        "the registration of " + serverCount + " servers",
        START_TIMEOUT,
        () -> servers.stream().allMatch(server -> server.getReadyFuture().isDone()));
  }
}
