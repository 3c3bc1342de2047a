package io.faro.server;

import static io.faro.server.TestCluster.APPLICATION_ID;
import static io.faro.server.TestCluster.REPLICATED_GROUP;
import static io.faro.server.TestCluster.waitUntil;

import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import io.faro.transport.proto.PushRequest;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The last copy of a run has one bad sector. */
class BadSectorRepairTest extends ClusterFixture {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "in one large extent, 32, 30000, 450000, 1",
    "in a short extent, 32, 1000, 16000, 5",
    "in the first of several batches, 14, 250000, 100000, 1",
    "in the first section of the index, 20000, 8, 12000, 4096",
    "in the first of several pages, 100000, 8, 700000, 130"
  })
  void copiesTheReadableBlocks(
      String location, int blockCount, int payloadBytes, long badOffset, int maxLostCount) {
    cluster.startServers(3);
    pushBlocks(1, blockCount, payloadBytes);
    pushBlocks(2, blockCount, payloadBytes);
    cluster.stop(1);
    cluster.start(1);
    cluster.getFiles(1).setBadOffset(badOffset);

    markDead(2);

    waitUntil(
        () -> cluster.getStatus(3).storage().appendedBlockCount() >= blockCount - maxLostCount);
    waitUntil(() -> coordinator.getHeartbeat(1).getHiddenBytes() > 0);
  }

  private void pushBlocks(int serverId, int blockCount, int payloadBytes) {
    int blockBytes = BlockFormat.HEADER_BYTES + payloadBytes;
    ByteBuffer blocks = ByteBuffer.allocate(blockCount * blockBytes);
    BlockFormat.Checksummer checksummer =
        new BlockFormat.Checksummer(new ShuffleKey(APPLICATION_ID, 0), blocks);
    for (int index = 0; index < blockCount; index++) {
      BlockFormat.writeHeader(blocks, index * blockBytes, index, 0, 0, payloadBytes, true);
      checksummer.seal(index * blockBytes);
    }
    TestClient client = cluster.connect(serverId);
    PushRequest.Builder request = client.newPush(REPLICATED_GROUP);
    request.getSlicesBuilder(0).setByteCount(blocks.capacity());
    client.push(request, Unpooled.wrappedBuffer(blocks));
  }
}
