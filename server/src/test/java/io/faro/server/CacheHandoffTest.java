package io.faro.server;

import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.transport.Methods;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.proto.StandbyRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Server 1 is the first candidate of {@code REPLICATED_GROUP}, and server 2 the second. */
class CacheHandoffTest extends ClusterFixture {
  private static final int BLOCK_COUNT = 10;

  /** Its second copies on server 2 replace whatever that server need not cache. */
  private static final GroupPlacement OTHER_GROUP =
      new GroupPlacement(0, 0, 1, 0, 0, List.of(3, 2, 1), Durability.REPLICATED);

  private TestClient second;

  @BeforeEach
  void startServers() {
    cluster.startServers(3);
    waitUntil(() -> coordinator.knowsCurrentMap(1) && coordinator.knowsCurrentMap(2));
    second = cluster.connect(2);
  }

  @Test
  void theSecondCandidateLoadsTheCachedGroupsOfTheNextWave() {
    pushBlocks(cluster.connect(1));
    pushBlocks(second);
    overwriteSpareMemory();

    coordinator.setOrders(1, HeartbeatResponse.newBuilder().setRestartsNext(true));

    waitUntil(() -> getDiskReadBytes() >= BLOCK_COUNT * TestClient.BLOCK_BYTES);
    overwriteSpareMemory();
    assertThat(readsFromMemory()).isTrue();
  }

  @Test
  void theSecondCandidateLoadsTheGroupsOfACrashedServerAndKeepsThemThroughItsNextWave() {
    pushBlocks(cluster.connect(1));
    cluster.connect(1, Principal.of(Role.ADMIN)).call(Methods.FLUSH, Empty.getDefaultInstance());
    pushBlocks(second);
    overwriteSpareMemory();

    cluster.crash(1);
    cluster.start(1);

    waitUntil(() -> getDiskReadBytes() >= BLOCK_COUNT * TestClient.BLOCK_BYTES);
    // The repair of OTHER_GROUP reads the disk too, which would count as a cache miss.
    waitUntil(() -> coordinator.isFullyReplicated(2));
    StandbyRequest release = StandbyRequest.newBuilder().setServerId(1).build();
    cluster.connect(2, Principal.of(Role.CLUSTER)).call(Methods.SET_STANDBY, release);
    overwriteSpareMemory();
    assertThat(readsFromMemory()).isTrue();
  }

  @Test
  void theSecondCandidateLoadsNothingIfNoReadIsExpectedDuringTheOutage() {
    pushBlocks(cluster.connect(1));
    pushBlocks(second);

    coordinator.setOrders(
        1, HeartbeatResponse.newBuilder().setRestartsNext(true).setOutageReadBytes(0));
    coordinator.setStatus(3, Member.Status.ACTIVE);
    waitUntil(() -> coordinator.knowsCurrentMap(1));
    overwriteSpareMemory();

    assertThat(readsFromMemory()).isFalse();
  }

  @Test
  void theSecondCandidateCachesWhatIsWrittenWhileTheFirstIsInMaintenance() {
    coordinator.setStatus(1, Member.Status.MAINTENANCE);
    waitUntil(() -> coordinator.knowsCurrentMap(2));

    pushBlocks(second);
    overwriteSpareMemory();

    assertThat(readsFromMemory()).isTrue();
  }

  @Test
  void theSecondCandidateOtherwiseCachesNothing() {
    pushBlocks(second);
    overwriteSpareMemory();

    assertThat(readsFromMemory()).isFalse();
  }

  @Test
  void theSecondCandidateCachesWhatItsWriterSelectsAndReportsItsOccupancy() {
    for (int attemptId = 0; attemptId < BLOCK_COUNT; attemptId++) {
      pushForCache(attemptId);
    }

    overwriteSpareMemory();

    assertThat(readsFromMemory()).isTrue();
    waitUntil(() -> pushForCache(0).getOccupiedPercent() > 0);
  }

  private PushResponse pushForCache(long attemptId) {
    PushRequest.Builder request = second.newPush(REPLICATED_GROUP);
    request.getSlicesBuilder(0).setCachingServerId(2);
    return second.push(request, second.newBlock(attemptId));
  }

  private void pushBlocks(TestClient client) {
    for (int attemptId = 0; attemptId < BLOCK_COUNT; attemptId++) {
      client.push(REPLICATED_GROUP, attemptId);
    }
    cluster.connect(2, Principal.of(Role.ADMIN)).call(Methods.FLUSH, Empty.getDefaultInstance());
  }

  private void overwriteSpareMemory() {
    TestClient client = cluster.connect(2, Principal.ofApplication(second.applicationId() + 1));
    TestClient admin = cluster.connect(2, Principal.of(Role.ADMIN));
    for (int index = 0; index < 2 * TestCluster.BUFFER_BYTES / TestClient.BLOCK_BYTES; index++) {
      client.push(OTHER_GROUP, index);
      if (index % 8 == 0) {
        admin.call(Methods.FLUSH, Empty.getDefaultInstance());
      }
    }
  }

  private boolean readsFromMemory() {
    long startBytes = getDiskReadBytes();
    assertThat(second.readAttempts()).hasSize(BLOCK_COUNT);
    return getDiskReadBytes() == startBytes;
  }

  private long getDiskReadBytes() {
    return cluster.getStatus(2).storage().diskReadBytes();
  }
}
