package io.faro.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.storage.format.ObjectKey;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.RemoveServerRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Two clusters with one id and object store, and the recoveries that resemble them. */
class ClusterCopyTest extends SimulationTestBase {
  /** It includes a lease's expiry, and the 6 hours of a probe. */
  private static final Duration DEFERRED_DELETION_TIME = Duration.ofMinutes(6 * 60 + 30);

  private final OverflowFixture original = new OverflowFixture(2);
  private final SimulatedCluster cluster = original.cluster;
  private final SimulatedBucket bucket = original.bucket;

  @Test
  void clusterFromACopyOfTheCoordinatorsAndTheOriginalDeleteNoObjectOfTheOther() {
    uploadShuffle(original);
    OverflowFixture copy = new OverflowFixture(startCopy(), "copy-executor");
    uploadShuffle(copy);
    Set<String> keys = listObjectKeys();

    cluster.scheduler.runFor(DEFERRED_DELETION_TIME);

    assertThat(listObjectKeys()).isEqualTo(keys);
    original.checkShuffles();
    copy.checkShuffles();
    for (OverflowFixture fixture : List.of(original, copy)) {
      cluster.await("the end", fixture.application.end());
      fixture.waitUntilDeleted(fixture.shuffles);
    }
  }

  @Test
  void copyDeletesNoObjectThroughAPauseOfTheOriginalAndAnOutageOfTheStore() {
    uploadShuffle(original);
    Set<String> keys = listObjectKeys();
    cluster.getServers().forEach(server -> server.getProcess().pause());
    startCopy();

    cluster.scheduler.runFor(Duration.ofHours(1));
    bucket.failureProbability = 1;
    cluster.scheduler.runFor(Duration.ofHours(2));
    bucket.failureProbability = 0;
    cluster.scheduler.runFor(Duration.ofHours(4));
    cluster.getServers().forEach(server -> server.getProcess().resume());
    cluster.scheduler.runFor(Duration.ofHours(2));

    assertThat(listObjectKeys()).isEqualTo(keys);
    original.checkShuffles();
  }

  @Test
  void recoveryAfterTheLossOfEveryNodeServesTheObjectsAndThenDeletesThem() {
    uploadShuffle(original);
    List<SimulatedServer> destroyed = cluster.getServers();
    destroyed.forEach(SimulatedServer::destroy);
    cluster.coordinators.restartFrom(cluster.coordinators.takeSnapshot());
    cluster.addServer();
    cluster.addServer();
    destroyed.forEach(cluster::removeServer);
    original.checkShuffles();

    cluster.await("the end", original.application.end());

    cluster.pollUntilClear(
        DEFERRED_DELETION_TIME, () -> bucket.objects.isEmpty() ? "" : "objects remain");
  }

  @Test
  void deletesAtOnceIfTheLeaderAndAllServersAreLostOneAfterTheOther() {
    uploadShuffle(original);
    cluster.coordinators.restartFrom(cluster.coordinators.takeSnapshot());
    original.replaceAllServers(server -> {}, () -> {});
    original.checkShuffles();

    cluster.await("the end", original.application.end());

    original.waitUntilDeleted(original.shuffles);
  }

  /** These nodes are the copy. The original would free its disks for the objects. */
  @Test
  void copyOfAllDisksDefersTheDeletionOfWhatItUploadsForAnApplicationOfTheOriginal() {
    writeShuffleToDisks();
    original.client.process.close();
    restartAllNodes();
    original.uploadEverything();
    Set<String> keys = listObjectKeys();
    assertThat(keys).isNotEmpty();

    cluster.scheduler.runFor(Duration.ofHours(1));

    assertThat(listObjectKeys()).isEqualTo(keys);
  }

  @Test
  void deletesAtOnceWhatItUploadsForADriverThatReturnsAfterARestartOfAllNodes() {
    writeShuffleToDisks();
    restartAllNodes();
    original.uploadEverything();
    assertThat(listObjectKeys()).isNotEmpty();

    cluster.await("the end", original.application.end());

    original.waitUntilDeleted(original.shuffles);
  }

  private void writeShuffleToDisks() {
    cluster.getServers().forEach(server -> server.limitDiskSpace(1L << 30));
    original.writeShuffles(1, Durability.REPLICATED);
  }

  private void restartAllNodes() {
    cluster.getServers().forEach(SimulatedServer::suspendRestarts);
    cluster.getServers().forEach(cluster::stopServer);
    assertThat(listObjectKeys()).isEmpty();
    cluster.coordinators.restartFrom(cluster.coordinators.takeSnapshot());
    cluster.getServers().forEach(SimulatedServer::resumeRestarts);
    cluster.waitUntilHealthy();
  }

  private static void uploadShuffle(OverflowFixture fixture) {
    fixture.writeShuffles(1, Durability.REPLICATED);
    fixture.uploadEverything();
    assertThat(fixture.bucket.listBlocks(fixture.shuffles.get(0).handle().getKey()).size())
        .isPositive();
  }

  /** Returns a cluster with two new servers, whose operator has removed those of the original. */
  private SimulatedCluster startCopy() {
    SimulatedCluster copy =
        new SimulatedCluster(
            cluster.scheduler,
            Topology.withoutRacks(0),
            bucket,
            cluster.network,
            cluster.keyRing,
            "copy-");
    copy.coordinators.restartFrom(cluster.coordinators.takeSnapshot());
    copy.addServer();
    copy.addServer();
    cluster.scheduler.runFor(Duration.ofMinutes(2));
    for (SimulatedServer server : cluster.getServers()) {
      copy.call(
          AdminMethods.REMOVE_SERVER,
          RemoveServerRequest.newBuilder().setServer(server.getName()).setForce(true).build());
    }
    return copy;
  }

  private Set<String> listObjectKeys() {
    return bucket.objects.keySet().stream()
        .filter(key -> ObjectKey.parse(key).isPresent())
        .collect(Collectors.toSet());
  }
}
