package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.client.Application;
import io.faro.client.ShuffleSpec;
import io.faro.core.Durability;
import io.faro.testing.support.Scheduler;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.DecommissionServerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A cluster whose object store does not fail, and the shuffles of one application. */
final class OverflowFixture {
  static final int TEXT_LENGTH = 20_000;

  final SimulatedCluster cluster;
  final SimulatedBucket bucket;
  final SimulatedClient client;
  final Application application;
  final List<SimulatedClient.Shuffle> shuffles = new ArrayList<>();

  OverflowFixture(int serverCount) {
    this(newCluster(serverCount), "executor");
  }

  OverflowFixture(SimulatedCluster cluster, String clientHost) {
    this.cluster = cluster;
    this.bucket = cluster.bucket;
    this.client = new SimulatedClient(cluster, clientHost);
    this.application = client.registerApplication(cluster);
  }

  private static SimulatedCluster newCluster(int serverCount) {
    Scheduler scheduler = new Scheduler(1);
    SimulatedBucket bucket = new SimulatedBucket(scheduler);
    bucket.failureProbability = 0;
    SimulatedCluster cluster =
        new SimulatedCluster(scheduler, Topology.withoutRacks(serverCount), bucket);
    cluster.waitUntilHealthy();
    return cluster;
  }

  void writeShuffles(int shuffleCount, Durability durability) {
    for (int shuffleId = 0; shuffleId < shuffleCount; shuffleId++) {
      ShuffleSpec spec = new ShuffleSpec(shuffleId, 1, 0, durability);
      shuffles.add(client.writeShuffle(application.registerShuffle(spec), createText(shuffleId)));
    }
  }

  void checkShuffles() {
    for (SimulatedClient.Shuffle shuffle : shuffles) {
      assertThat(client.readShuffle(shuffle))
          .isEqualTo(createText(shuffle.handle().getKey().shuffleId()));
    }
  }

  /** Takes the disks' space away until they hold no block. */
  void uploadEverything() {
    uploadEverything(cluster.getServers());
  }

  void uploadEverything(List<SimulatedServer> servers) {
    cluster.scheduler.runFor(Duration.ofSeconds(61));
    servers.forEach(server -> server.limitDiskSpace(0));
    cluster.pollUntilClear(
        () ->
            servers.stream().allMatch(server -> server.getDisks().computeUsedBytes(".segment") == 0)
                ? ""
                : "a server keeps segments");
    cluster.getServers().forEach(server -> server.limitDiskSpace(1L << 30));
    cluster.waitUntilHealthy();
  }

  /** Restarts {@code servers} without the object store, and gives all servers large disks. */
  void removeObjectStore(List<SimulatedServer> servers) {
    cluster.getServers().forEach(server -> server.limitDiskSpace(1L << 30));
    for (SimulatedServer server : servers) {
      server.removeObjectStoreAtNextStart();
      cluster.stopServer(server);
      cluster.waitUntilHealthy();
    }
  }

  /** Destroys every server, and removes them all before an heir could see one of them dead. */
  void replaceAllServers(Consumer<SimulatedServer> onAdded, Runnable beforeRemoval) {
    List<SimulatedServer> destroyed = cluster.getServers();
    List<SimulatedServer> added = List.of(cluster.addServer(), cluster.addServer());
    cluster.waitUntilHealthy();
    added.forEach(onAdded);
    destroyed.forEach(SimulatedServer::destroy);
    beforeRemoval.run();
    destroyed.forEach(cluster::removeServer);
  }

  boolean decommission(SimulatedServer server) {
    return cluster
        .call(
            AdminMethods.DECOMMISSION_SERVER,
            DecommissionServerRequest.newBuilder().setServer(server.getName()).build())
        .getDecommissioned();
  }

  long sumReferenceCounts() {
    return cluster.getServers().stream()
        .mapToLong(server -> server.getStatistics().objects().objectCount())
        .sum();
  }

  void waitUntilDeleted(List<SimulatedClient.Shuffle> deleted) {
    cluster.pollUntilClear(
        Duration.ofMinutes(1),
        () ->
            deleted.stream()
                    .allMatch(shuffle -> bucket.listBlocks(shuffle.handle().getKey()).size() == 0)
                ? ""
                : "objects remain");
  }

  private static String createText(int shuffleId) {
    return "%05d".formatted(shuffleId).repeat(TEXT_LENGTH / 5);
  }
}
