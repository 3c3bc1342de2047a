package io.faro.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.core.placement.GroupPlacement;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Blocking requests of one application to one server. Each attempt has one block, in partition 0 of
 * shuffle 0.
 *
 * @param notices the phases that the server has announced
 */
record TestClient(RpcConnection connection, long applicationId, List<ServerPhase> notices) {
  static final int PAYLOAD_BYTES = 256 << 10;
  static final int BLOCK_BYTES = BlockFormat.HEADER_BYTES + PAYLOAD_BYTES;
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Returns the result, or throws the {@link RpcException} itself. */
  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw RpcException.from(e);
    }
  }

  <Q extends MessageLite, R extends MessageLite> R call(Method<Q, R> method, Q request) {
    return await(connection.call(method, request, TIMEOUT));
  }

  PushRequest.Builder newPush(GroupPlacement placement) {
    return PushRequest.newBuilder()
        .setApplicationId(applicationId)
        .addSlices(
            PushSlice.newBuilder()
                .setPlacement(ProtoConversions.toProto(placement))
                .setByteCount(BLOCK_BYTES));
  }

  ByteBuf newBlock(long attemptId) {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    new SplittableRandom(attemptId).nextBytes(block.array());
    BlockFormat.writeHeader(block, 0, attemptId, 0, 0, PAYLOAD_BYTES, true);
    new BlockFormat.Checksummer(new ShuffleKey(applicationId, 0), block).seal(0);
    return Unpooled.wrappedBuffer(block);
  }

  PushResponse push(PushRequest.Builder request, ByteBuf payload) {
    return await(connection.call(Methods.PUSH, request.build(), payload, TIMEOUT)).response();
  }

  PushResponse push(GroupPlacement placement, long attemptId) {
    return push(newPush(placement), newBlock(attemptId));
  }

  LocateRequest.Builder newLocate() {
    return LocateRequest.newBuilder()
        .setApplicationId(applicationId)
        .addAllPartitionRanges(List.of(0, 1))
        .setAttempts(ByteString.copyFrom(AttemptSet.ALL.encode()));
  }

  /** Locates and fetches every block, compares its bytes, and returns the attempt ids. */
  Set<Long> readAttempts() {
    Set<Long> attemptIds = new TreeSet<>();
    long cursor = 0;
    do {
      LocateResponse page = call(Methods.LOCATE, newLocate().setCursor(cursor).build());
      BlockIndex entries = BlockIndex.decode(page.getBlockIndex().asReadOnlyByteBuffer());
      for (int index = 0; index < entries.size(); index++) {
        BlockIndex entry = new BlockIndex();
        entry.add(entries, index);
        ByteBuf block = fetch(entry);
        if (block.isReadable()) {
          assertThat(block).isEqualTo(newBlock(entry.getAttemptId(0)));
          attemptIds.add(entry.getAttemptId(0));
        }
        block.release();
      }
      cursor = page.getNextCursor();
    } while (cursor != 0);
    return attemptIds;
  }

  ByteBuf fetch(BlockIndex entries) {
    FetchRequest request =
        FetchRequest.newBuilder()
            .setApplicationId(applicationId)
            .setBlockIndex(ByteString.copyFrom(entries.encode()))
            .build();
    return await(connection.call(Methods.FETCH, request, Unpooled.EMPTY_BUFFER, TIMEOUT)).payload();
  }
}
