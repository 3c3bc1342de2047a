package io.faro.server;

import static io.faro.server.TestCluster.APPLICATION_ID;
import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.assertFailsWith;
import static io.faro.server.TestCluster.waitUntil;

import io.faro.transport.Methods;
import io.faro.transport.proto.CreditRequest;
import io.faro.transport.proto.ErrorCode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StalledDiskCreditTest extends ClusterFixture {
  private static final CreditRequest REQUEST =
      CreditRequest.newBuilder()
          .setApplicationId(APPLICATION_ID)
          .setByteCount(TestClient.BLOCK_BYTES)
          .build();

  @Test
  void refusesAWaitingCreditRequestWhileEveryDiskIsStalled() {
    cluster.startServers(1);
    TestClient client = cluster.connect(1);
    cluster.getFiles(1).blockSegmentWrites();
    assertFailsWith(
        ErrorCode.ERROR_CODE_NO_CREDIT,
        () -> IntStream.range(0, 100).forEach(id -> client.push(REPLICATED_GROUP, id)));

    assertFailsWith(
        ErrorCode.ERROR_CODE_UNAVAILABLE, () -> client.call(Methods.ACQUIRE_CREDIT, REQUEST));

    cluster.getFiles(1).unblockSegmentWrites();
    waitUntil(
        () ->
            client
                .connection()
                .call(Methods.ACQUIRE_CREDIT, REQUEST, TestClient.TIMEOUT)
                .handle((credit, failure) -> failure == null && credit.getCreditId() != 0)
                .join());
  }
}
