package io.faro.testing.harness;

import com.google.protobuf.ByteString;
import io.faro.client.ShuffleHandle;
import io.faro.core.Address;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.core.runtime.SystemPlatform;
import io.faro.transport.Methods;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.Reply;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Reads from one particular server, where a client would choose any replica. Calls block. */
public final class BlockInspector implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int PROBE_BYTES = 256 << 10;

  private final SystemPlatform platform = new SystemPlatform();
  private final NettyNetwork network;

  BlockInspector(Tls tls) {
    this.network = new NettyNetwork(1, tls);
  }

  /** Passes each page of the index entries that {@code server} has of a shuffle to a consumer. */
  public void listBlocks(Address server, ShuffleHandle shuffle, Consumer<BlockIndex> pageConsumer) {
    LocateRequest.Builder request = createRequest(shuffle, 0, shuffle.getPartitionCount());
    RpcConnection connection = connect(server, shuffle);
    try {
      do {
        LocateResponse response = connection.call(Methods.LOCATE, request.build(), TIMEOUT).join();
        pageConsumer.accept(BlockIndex.decode(response.getBlockIndex().asReadOnlyByteBuffer()));
        request.setCursor(response.getNextCursor());
      } while (request.getCursor() != 0);
    } finally {
      connection.close();
    }
  }

  /** Returns whether {@code server} serves a valid block of a partition of less than 256 KiB. */
  public boolean probeRead(Address server, ShuffleHandle shuffle, int partition) {
    LocateRequest request =
        createRequest(shuffle, partition, partition + 1).setMaxInlineBytes(PROBE_BYTES).build();
    try {
      RpcConnection connection = connect(server, shuffle);
      Reply<LocateResponse> reply =
          connection
              .call(Methods.LOCATE, request, Unpooled.EMPTY_BUFFER, TIMEOUT)
              .whenComplete((response, failure) -> connection.close())
              .join();
      try {
        ByteBuffer blocks = reply.payload().nioBuffer().slice();
        return new BlockFormat.Checksummer(shuffle.getKey(), blocks).isValid(0, blocks.limit());
      } finally {
        reply.payload().release();
      }
    } catch (CompletionException e) {
      return false;
    }
  }

  @Override
  public void close() {
    network.close();
    platform.close();
  }

  private RpcConnection connect(Address server, ShuffleHandle shuffle) {
    return new RpcClient(platform, network, shuffle::decodeCredential)
        .connect(server, Notification.Listener.NONE)
        .join();
  }

  private static LocateRequest.Builder createRequest(
      ShuffleHandle shuffle, int startPartition, int endPartition) {
    return LocateRequest.newBuilder()
        .setApplicationId(shuffle.getKey().applicationId())
        .setShuffleId(shuffle.getKey().shuffleId())
        .addPartitionRanges(startPartition)
        .addPartitionRanges(endPartition)
        .setAttempts(ByteString.copyFrom(AttemptSet.ALL.encode()));
  }
}
