package io.faro.testing.bench.wide;

import io.faro.cli.local.LocalCluster;
import io.faro.server.metrics.ServerStatus;
import io.faro.storage.file.LocalFileAccess;
import io.faro.testing.bench.SharedJvmServers;
import io.faro.testing.harness.BenchCluster;
import java.io.IOException;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;

/** A coordinator process, and servers that share this JVM. */
final class SharedJvmFleet implements AutoCloseable {
  private final BenchCluster cluster;
  private final SharedJvmServers servers;

  private SharedJvmFleet(BenchCluster cluster) {
    LocalCluster coordinators = cluster.getLocalCluster();
    this.cluster = cluster;
    this.servers =
        new SharedJvmServers(
            coordinators.getCoordinatorAddresses(),
            coordinators.getDirectory().getClusterKeyFile());
  }

  /** Starts the servers, and returns when all are members. */
  static SharedJvmFleet start(int serverCount)
      throws IOException, InterruptedException, TimeoutException {
    SharedJvmFleet fleet =
        new SharedJvmFleet(
            BenchCluster.start(null, spec -> spec.serverCount(0).coordinatorCount(1)));
    try {
      for (int index = 0; index < serverCount; index++) {
        fleet.servers.startServer(
            "server-" + index, fleet.cluster.createScratchDirectory(), new LocalFileAccess(true));
      }
      fleet.servers.awaitRegistration();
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
    return servers.sumStatistic(getter);
  }

  @Override
  public void close() {
    servers.close();
    cluster.close();
  }
}
