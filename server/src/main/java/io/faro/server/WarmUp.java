package io.faro.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockRanges;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import io.faro.storage.BlockStore;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.NettyNetwork;
import io.faro.transport.net.Network;
import io.faro.transport.net.Tls;
import io.faro.transport.proto.CachedGroup;
import io.faro.transport.proto.CreditRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.FetchRangesRequest;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.proto.StandbyRequest;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.Reply;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcServer;
import io.faro.transport.rpc.RpcService;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs pushes and reads through a server's handlers before its port opens, so that no job waits for
 * class loading. It uses a loopback port and a key that only it knows. See
 * journal/restart-latency.md.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** The coordinator issues only positive application ids. */
  private static final ShuffleKey SHUFFLE = new ShuffleKey(0, 0);

  private static final int PARTITION_COUNT = 64;
  private static final GroupPlacement PLACEMENT =
      new GroupPlacement(0, 0, PARTITION_COUNT, 0, 0, List.of(), Durability.DISK);

  /** The second round is the first whose read fetches a block. */
  private static final int ROUND_COUNT = 2;

  private static final int PAYLOAD_BYTES = 1 << 10;
  private static final int BLOCK_BYTES = BlockFormat.HEADER_BYTES + PAYLOAD_BYTES;
  private static final int MAX_CREDIT_REQUESTS = 5;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** More rounds cost seconds of CPU time, and gained nothing (journal/process-overlap.md). */
  private static final int SCRATCH_CONNECTION_COUNT = 3;

  private static final int SCRATCH_ROUNDS_PER_CONNECTION = 8;

  /** No read waits for a successor's warm-up. */
  private static final Duration SCRATCH_TIMEOUT = Duration.ofSeconds(10);

  private record Target(RpcService service, BlockStore store) {}

  private final RpcConnection connection;
  private final Duration timeout;

  private WarmUp(RpcConnection connection, Duration timeout) {
    this.timeout = timeout;
    this.connection = connection;
  }

  /**
   * Starts the warm-up on a thread of its own. It begins with the transport, while the store is
   * recovered, and continues when the result is applied. That future never fails, and the store
   * ends unchanged.
   */
  static BiFunction<RpcService, BlockStore, CompletableFuture<Void>> start() {
    CompletableFuture<Target> target = new CompletableFuture<>();
    CompletableFuture<Void> finished = new CompletableFuture<>();
    Thread thread = new Thread(() -> run(target, finished), "faro-warm-up");
    thread.setDaemon(true);
    thread.start();
    return (service, store) -> {
      target.complete(new Target(service, store));
      return finished;
    };
  }

  private static void run(CompletableFuture<Target> target, CompletableFuture<Void> finished) {
    try (Platform platform = new SystemPlatform();
        Network network = new NettyNetwork(1, Tls.DISABLED)) {
      var unused = listen(platform, network, "127.0.0.1", new RpcService(), TIMEOUT).get();
      listen(platform, network, "127.0.0.1", target.join().service, TIMEOUT)
          .get()
          .sendRequests(target.join().store);
      finished.complete(null);
    } catch (IOException | CompletionException e) {
      LOG.debug("The warm-up ended early", e);
    } finally {
      finished.complete(null);
    }
  }

  /** Runs handshakes, pushes, flushes and reads against the service of a scratch store. */
  static void runScratchRounds(Platform platform, Network network, String host, RpcService service)
      throws IOException {
    Supplier<WarmUp> connector = listen(platform, network, host, service, SCRATCH_TIMEOUT);
    for (int index = 0; index < SCRATCH_CONNECTION_COUNT; index++) {
      WarmUp client = connector.get();
      for (int round = 0; round < SCRATCH_ROUNDS_PER_CONNECTION; round++) {
        client.call(Methods.GET_PHASE, Empty.getDefaultInstance(), Unpooled.EMPTY_BUFFER);
        client.pushBlocks(
            (long) index * SCRATCH_ROUNDS_PER_CONNECTION + round, client.acquireCredit());
        client.readPartition(round);
      }
      client.requestStandby();
      client.connection.close();
    }
  }

  /** Returns a source of connections to {@code service}, whose certificate names {@code host}. */
  private static Supplier<WarmUp> listen(
      Platform platform, Network network, String host, RpcService service, Duration timeout)
      throws IOException {
    KeyRing keyRing = KeyRing.generate(platform.getRandom());
    Address bound =
        new RpcServer(platform, network, () -> keyRing, service)
            .listen(new Address("127.0.0.1", 0));
    Address address = new Address(host, bound.port(), bound.host());
    RpcClient client =
        new RpcClient(platform, network, () -> keyRing.issue(Principal.of(Role.CLUSTER)));
    return () -> new WarmUp(client.connect(address, Notification.Listener.NONE).join(), timeout);
  }

  private void sendRequests(BlockStore store) {
    try {
      for (int attemptId = 0; attemptId < ROUND_COUNT; attemptId++) {
        pushBlocks(attemptId, /* creditId= */ 0);
        readPartition(attemptId);
      }
      requestStandby();
    } finally {
      store.deleteApplication(SHUFFLE.applicationId());
    }
  }

  /** Waits for space for one push, because flushes may lag. Returns 0 if none became free. */
  private long acquireCredit() {
    CreditRequest request =
        CreditRequest.newBuilder()
            .setApplicationId(SHUFFLE.applicationId())
            .setByteCount(PARTITION_COUNT * BLOCK_BYTES)
            .build();
    long creditId = 0;
    for (int count = 0; count < MAX_CREDIT_REQUESTS && creditId == 0; count++) {
      creditId = call(Methods.ACQUIRE_CREDIT, request, Unpooled.EMPTY_BUFFER).getCreditId();
    }
    return creditId;
  }

  private void pushBlocks(long attemptId, long creditId) {
    ByteBuffer blocks = ByteBuffer.allocate(PARTITION_COUNT * BLOCK_BYTES);
    BlockFormat.Checksummer checksummer = new BlockFormat.Checksummer(SHUFFLE, blocks);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      int offset = partition * BLOCK_BYTES;
      BlockFormat.writeHeader(blocks, offset, attemptId, partition, 0, PAYLOAD_BYTES, true);
      checksummer.seal(offset);
    }
    PushSlice.Builder slice =
        PushSlice.newBuilder()
            .setPlacement(ProtoConversions.toProto(PLACEMENT))
            .setByteCount(blocks.capacity());
    PushRequest request =
        PushRequest.newBuilder()
            .setApplicationId(SHUFFLE.applicationId())
            .setCreditId(creditId)
            .addSlices(slice)
            .build();
    call(Methods.PUSH, request, Unpooled.wrappedBuffer(blocks));
  }

  /** Peers of the next wave send this request while the server serves jobs. No server has id 0. */
  private void requestStandby() {
    CachedGroup.Builder group =
        CachedGroup.newBuilder()
            .setApplicationId(SHUFFLE.applicationId())
            .setPlacement(ProtoConversions.toProto(PLACEMENT));
    call(
        Methods.SET_STANDBY,
        StandbyRequest.newBuilder().addGroups(group).build(),
        Unpooled.EMPTY_BUFFER);
  }

  /** Locates one partition in memory and on disk, and fetches the first range that is listed. */
  private void readPartition(int partition) {
    LocateRequest.Builder locateRequest =
        LocateRequest.newBuilder()
            .setApplicationId(SHUFFLE.applicationId())
            .setShuffleId(SHUFFLE.shuffleId())
            .addAllPartitionRanges(List.of(partition, partition + 1))
            .setAttempts(ByteString.copyFrom(AttemptSet.ALL.encode()))
            .setMaxInlineBytes(BLOCK_BYTES)
            .setMaxRangeBytes(4 * PAYLOAD_BYTES);
    call(Methods.LOCATE, locateRequest.clone().setMemoryOnly(true).build(), Unpooled.EMPTY_BUFFER);
    ByteString ranges =
        call(Methods.LOCATE, locateRequest.build(), Unpooled.EMPTY_BUFFER).getBlockRanges();
    FetchRangesRequest fetchRequest =
        FetchRangesRequest.newBuilder()
            .setApplicationId(SHUFFLE.applicationId())
            .setShuffleId(SHUFFLE.shuffleId())
            .setBlockRanges(ranges.substring(0, Math.min(ranges.size(), BlockRanges.RANGE_BYTES)))
            .setMaxBytes(Limits.MAX_FETCH_BYTES)
            .build();
    call(Methods.FETCH_RANGES, fetchRequest, Unpooled.EMPTY_BUFFER);
  }

  private <Q extends MessageLite, R extends MessageLite> R call(
      Method<Q, R> method, Q request, ByteBuf payload) {
    Reply<R> reply = connection.call(method, request, payload, timeout).join();
    reply.payload().release();
    return reply.response();
  }
}
