package io.faro.server;

import static io.faro.server.TestClient.BLOCK_BYTES;
import static io.faro.server.TestCluster.assertFailsWith;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.placement.GroupPlacement;
import io.faro.server.metrics.Counter;
import io.faro.transport.Methods;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PushRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class SyncPriorityTest extends ClusterFixture {
  private static final GroupPlacement OTHER_GROUP =
      new GroupPlacement(0, 0, 4, 1, 0, List.of(), Durability.DISK);

  @Test
  void syncsARedirectedPushBeforeEarlierPushes() {
    cluster.startServers(1);
    TestClient client = cluster.connect(1);
    ControlledFiles files = cluster.getFiles(1);
    files.blockSegmentWrites();
    // The first push occupies the disk's only group commit, so that the others queue.
    startSyncPush(client, TestCluster.DISK_GROUP, 0, false);
    for (int attemptId = 1; attemptId < 4; attemptId++) {
      startSyncPush(client, TestCluster.DISK_GROUP, attemptId, false);
    }
    CompletableFuture<?> queuedPush = startSyncPush(client, TestCluster.DISK_GROUP, 4, false);
    CompletableFuture<?> redirectedPush = startSyncPush(client, OTHER_GROUP, 5, true);
    waitUntil(() -> cluster.getStatus(1).counters().get(Counter.PUSHED_BYTES) == 6L * BLOCK_BYTES);

    // Enough for the first push and the redirected one, but not for the four queued pushes.
    files.blockSegmentWritesAfter(3L * BLOCK_BYTES);

    assertThat(redirectedPush).succeedsWithin(Duration.ofSeconds(10));
    assertThat(queuedPush).isNotDone();
    files.unblockSegmentWrites();
    assertThat(queuedPush).succeedsWithin(TestClient.TIMEOUT);
  }

  @Test
  void refusesSyncPushesWhileEveryDiskIsStalled() {
    cluster.startServers(1);
    TestClient client = cluster.connect(1);
    ControlledFiles files = cluster.getFiles(1);
    files.blockSegmentWrites();
    List<CompletableFuture<?>> pushes = new ArrayList<>();

    // The interval keeps the waiting pushes from filling the buffer.
    Awaitility.await()
        .pollInterval(Duration.ofMillis(500))
        .atMost(TestClient.TIMEOUT)
        .until(
            () -> {
              pushes.add(startSyncPush(client, TestCluster.DISK_GROUP, pushes.size(), false));
              return pushes.stream().anyMatch(CompletableFuture::isCompletedExceptionally);
            });

    PushRequest.Builder syncPush = client.newPush(TestCluster.DISK_GROUP).setSync(true);
    assertFailsWith(
        ErrorCode.ERROR_CODE_UNAVAILABLE, () -> client.push(syncPush, client.newBlock(1000)));
    assertThat(client.push(TestCluster.REPLICATED_GROUP, 1001)).isNotNull();
    files.unblockSegmentWrites();
    assertThat(pushes.get(0)).succeedsWithin(TestClient.TIMEOUT);
  }

  private static CompletableFuture<?> startSyncPush(
      TestClient client, GroupPlacement placement, long attemptId, boolean redirected) {
    PushRequest request = client.newPush(placement).setSync(true).setRedirected(redirected).build();
    return client
        .connection()
        .call(Methods.PUSH, request, client.newBlock(attemptId), TestClient.TIMEOUT);
  }
}
