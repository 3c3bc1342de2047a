package io.faro.server;

import static io.faro.server.TestCluster.DISK_GROUP;
import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.assertFailsWith;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepairTest extends ClusterFixture {
  @Test
  void copiesOnlyTheDeadServersBlocksToTheNextCandidate() {
    cluster.startServers(4);
    pushCopies(1, 1, 2);
    pushCopies(2, 1, 4);

    markDead(2);
    waitUntilReplicated(1, 4);

    assertThat(cluster.connect(3).readAttempts()).containsExactly(1L);
    assertThat(cluster.connect(4).readAttempts()).containsExactly(2L);
  }

  @Test
  void refillsAServerThatReturnsWithAnEmptyDisk() {
    cluster.startServers(3);
    for (long attemptId = 0; attemptId < 20; attemptId++) {
      pushCopies(attemptId, 1, 2);
    }

    cluster.crash(2);
    // A repair that starts before server 2 has written its identity correctly uses server 3.
    coordinator.setMapWithheld(true);
    cluster.start(2, directory.resolve("empty"));
    coordinator.setMapWithheld(false);
    waitUntilReplicated(1);

    assertThat(cluster.connect(2).readAttempts()).hasSize(20);
    assertThat(cluster.connect(3).readAttempts()).isEmpty();
  }

  @Test
  void repairsALossThatHappenedDuringItsOwnRestart() {
    cluster.startServers(3);
    pushCopies(1, 1, 2);

    cluster.stop(1);
    markDead(2);
    cluster.start(1);
    waitUntilReplicated(1);

    assertThat(cluster.connect(3).readAttempts()).containsExactly(1L);
  }

  @Test
  void plannedRestartStartsNoRepair() {
    cluster.startServers(3);
    pushCopies(1, 1, 2);

    cluster.stop(1);
    cluster.start(1);
    waitUntilReplicated(1, 2);

    assertThat(cluster.getStatus(1).requestCounts()).containsEntry("locate", 0L);
    assertThat(cluster.getStatus(2).requestCounts()).containsEntry("locate", 0L);
  }

  @Test
  void reportsASingleCopyWriteUntilASecondServerHasItAcrossACrash() {
    cluster.startServers(1);
    TestClient client = cluster.connect(1);

    client.push(client.newPush(REPLICATED_GROUP).setSync(true), client.newBlock(1));
    assertThat(cluster.getStatus(1).underReplicatedBytes()).isPositive();
    cluster.crash(1);
    long incarnation = cluster.start(1).getIncarnation();
    waitUntil(() -> coordinator.getRegistration(1).getIncarnation() == incarnation);
    waitUntil(() -> coordinator.knowsCurrentMap(1));
    assertThat(coordinator.isFullyReplicated(1)).isFalse();

    cluster.start(2);
    waitUntilReplicated(1);
    assertThat(cluster.connect(2).readAttempts()).containsExactly(1L);
  }

  @Test
  void restoresABlockThatWasCorruptOnDisk() throws IOException {
    cluster.startServers(2);
    pushCopies(1, 1, 2);
    cluster.stop(1);
    try (Stream<Path> files = Files.list(cluster.getDirectory(1))) {
      Path segment = files.filter(f -> f.toString().endsWith(".segment")).findAny().orElseThrow();
      byte[] content = Files.readAllBytes(segment);
      content[content.length / 2] ^= 1;
      Files.write(segment, content);
    }
    cluster.start(1);
    TestClient client = cluster.connect(1);

    assertThat(client.readAttempts()).isEmpty();
    waitUntil(() -> client.readAttempts().contains(1L));
  }

  @Test
  void decommissionLeavesTwoCopiesOnOtherServers() {
    cluster.startServers(3);
    pushCopies(1, 1, 2);

    coordinator.setStatus(1, Member.Status.DECOMMISSIONING);
    waitUntilReplicated(1);

    assertThat(cluster.connect(3).readAttempts()).containsExactly(1L);
    assertFailsWith(ErrorCode.ERROR_CODE_SPLIT, () -> cluster.connect(1).push(REPLICATED_GROUP, 2));
  }

  @Test
  void diskDurabilityIsCopiedOnceAndOnlyByADecommission() {
    cluster.startServers(4);
    TestClient client = cluster.connect(1);
    client.push(client.newPush(DISK_GROUP).setSync(true), client.newBlock(1));
    markDead(2);
    waitUntilReplicated(1);
    assertThat(cluster.connect(3).readAttempts()).isEmpty();

    coordinator.setStatus(1, Member.Status.DECOMMISSIONING);
    waitUntilReplicated(1);

    cluster.crash(3);
    cluster.start(3);
    assertThat(cluster.connect(3).readAttempts()).containsExactly(1L);
    assertThat(cluster.connect(4).readAttempts()).isEmpty();
  }

  @Test
  void decommissionWaitsForAFailedDiskThatHasTheOnlyCopy() {
    cluster.startServers(2);
    TestClient client = cluster.connect(1);
    client.push(client.newPush(DISK_GROUP).setSync(true), client.newBlock(1));
    cluster.stop(1);
    long incarnation = cluster.start(1).getIncarnation();
    waitUntil(() -> coordinator.getRegistration(1).getIncarnation() == incarnation);
    cluster.getFiles(1).setFailingReads(true);
    assertThat(cluster.connect(1).readAttempts()).isEmpty();

    coordinator.setStatus(1, Member.Status.DECOMMISSIONING);
    waitUntil(() -> coordinator.knowsCurrentMap(1));
    cluster.getFiles(1).setFailingReads(false);

    waitUntilReplicated(1);
    assertThat(cluster.connect(2).readAttempts()).containsExactly(1L);
  }

  @Test
  void separatesCopiesThatAWriterPlacedBeforeItKnewTheRacks() {
    cluster.startServers(3);
    ClusterMap previousMap = getClusterMap();
    coordinator.setRack(1, 1);
    coordinator.setRack(2, 1);
    coordinator.setRack(3, 2);
    waitUntilReplicated(1, 2, 3);

    pushCopy(1, previousMap);
    assertThat(pushCopy(2, previousMap).getMapVersion()).isEqualTo(getClusterMap().getVersion());

    TestClient client = cluster.connect(3);
    waitUntil(() -> client.readAttempts().contains(1L));
  }

  @Test
  void writeUnderAMapThatDiffersOnlyInAStatusStartsNoCheck() {
    cluster.startServers(3);
    ClusterMap previousMap = getClusterMap();
    coordinator.setStatus(3, Member.Status.MAINTENANCE);
    waitUntilReplicated(1);

    assertThat(pushCopy(1, previousMap).getMapVersion()).isZero();
    assertThat(cluster.getStatus(1).underReplicatedBytes()).isZero();
  }

  private PushResponse pushCopy(int serverId, ClusterMap map) {
    TestClient client = cluster.connect(serverId);
    PushRequest.Builder request = client.newPush(REPLICATED_GROUP);
    request
        .getSlicesBuilder(0)
        .setTopologyHash(map.getTopologyHash())
        .setFailureHash(map.getFailureHash());
    return client.push(request, client.newBlock(1));
  }

  private void waitUntilReplicated(int... serverIds) {
    for (int serverId : serverIds) {
      waitUntil(() -> coordinator.isFullyReplicated(serverId));
    }
  }
}
