package io.faro.server;

import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.assertFailsWith;
import static io.faro.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.transport.Methods;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.LocateResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadProgressTest extends ClusterFixture {
  @Test
  void suspendsTheTimeoutOfAQueuedReadOnlyIfItAcceptsProgress() {
    cluster.startServers(1);
    cluster.connect(1).push(REPLICATED_GROUP, 1);
    cluster.stop(1);
    cluster.start(1);
    TestClient otherReader = cluster.connect(1);
    Runnable unblockReads = cluster.getFiles(1).blockReads();
    CompletableFuture<LocateResponse> acceptingRead = startRead(true, Duration.ofSeconds(9));
    CompletableFuture<LocateResponse> earlierVersionRead = startRead(false, Duration.ofSeconds(10));
    FetchRequest emptyFetch =
        FetchRequest.newBuilder().setApplicationId(otherReader.applicationId()).build();

    waitUntil(
        () -> {
          otherReader.call(Methods.FETCH, emptyFetch);
          return earlierVersionRead.isDone();
        });
    unblockReads.run();

    assertFailsWith(ErrorCode.ERROR_CODE_TIMEOUT, () -> TestClient.await(earlierVersionRead));
    assertThat(acceptingRead).succeedsWithin(TestClient.TIMEOUT);
  }

  private CompletableFuture<LocateResponse> startRead(boolean acceptsProgress, Duration timeout) {
    TestClient client = cluster.connect(1);
    return client
        .connection()
        .call(
            Methods.LOCATE,
            client
                .newLocate()
                .setMaxInlineBytes(TestClient.BLOCK_BYTES)
                .setAcceptsProgress(acceptsProgress)
                .build(),
            timeout);
  }
}
