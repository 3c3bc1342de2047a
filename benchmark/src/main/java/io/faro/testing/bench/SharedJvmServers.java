package io.faro.testing.bench;

import io.faro.core.Address;
import io.faro.core.runtime.Platform;
import io.faro.server.ServerSettings;
import io.faro.server.ShuffleServer;
import io.faro.server.metrics.ServerStatus;
import io.faro.storage.StorageSettings;
import io.faro.storage.file.FileAccess;
import io.faro.testing.harness.Polling;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;

/**
 * Real servers that share this JVM and its I/O threads. Hundreds of them fit on one machine, and
 * their code is compiled once.
 */
public final class SharedJvmServers implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int IO_THREAD_COUNT = 4;

  /** A server allocates its buffer as it fills. */
  private static final long BUFFER_BYTES = 256 << 20;

  private final Platform platform = new SharedThreadPlatform();
  private final NettyNetwork network =
      new NettyNetwork(IO_THREAD_COUNT, Tls.forClient(Optional.empty()));
  private final List<ShuffleServer> servers = new ArrayList<>();
  private final List<Address> coordinators;
  private final KeyRing keyRing;

  public SharedJvmServers(List<Address> coordinators, Path clusterKeyFile) {
    this.coordinators = coordinators;
    this.keyRing = KeyRing.load(clusterKeyFile);
  }

  public void startServer(String name, Path dataDirectory, FileAccess files) {
    ServerSettings settings =
        ServerSettings.of(
            name,
            new Address("127.0.0.1", 0),
            coordinators,
            StorageSettings.of(List.of(dataDirectory), BUFFER_BYTES));
    servers.add(ShuffleServer.start(settings, platform, network, files, () -> keyRing).join());
  }

  /** Returns when every started server is a member. */
  public void awaitRegistration() throws InterruptedException, TimeoutException {
    Polling.waitUntil(
        "the registration of " + servers.size() + " servers",
        START_TIMEOUT,
        () -> servers.stream().allMatch(server -> server.getReadyFuture().isDone()));
  }

  /** Stops the server with the most stored bytes as a crash does, and returns its last status. */
  public ServerStatus crashFullestServer() {
    ShuffleServer fullest = servers.get(0);
    ServerStatus fullestStatus = fullest.getStatus().join();
    for (ShuffleServer server : servers) {
      ServerStatus status = server.getStatus().join();
      if (status.storage().storedBytes() > fullestStatus.storage().storedBytes()) {
        fullest = server;
        fullestStatus = status;
      }
    }
    servers.remove(fullest);
    fullest.close();
    return fullestStatus;
  }

  public long sumStatistic(ToLongFunction<ServerStatus> getter) {
    return servers.stream().map(server -> server.getStatus().join()).mapToLong(getter).sum();
  }

  @Override
  public void close() {
    servers.forEach(ShuffleServer::close);
    network.close();
    platform.close();
  }
}
