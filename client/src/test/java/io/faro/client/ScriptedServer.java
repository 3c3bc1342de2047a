package io.faro.client;

import com.google.protobuf.ByteString;
import io.faro.core.Address;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.server.flow.ReadProgress;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.proto.ClusterMapResponse;
import io.faro.transport.proto.CorruptionReport;
import io.faro.transport.proto.CreditResponse;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.FetchResponse;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.WaitTimes;
import io.faro.transport.proto.WriteRefusal;
import io.faro.transport.rpc.Call;
import io.faro.transport.rpc.PayloadReceiver;
import io.faro.transport.rpc.RpcException;
import io.faro.transport.rpc.RpcServer;
import io.faro.transport.rpc.RpcService;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A server for client tests that keeps blocks in a list, and whose answers a test controls. */
final class ScriptedServer {
  private static final int BLOCKS_PER_PAGE = 50;

  final int serverId;
  final List<ByteBuffer> blocks = new ArrayList<>();
  final List<PushRequest> pushes = new ArrayList<>();
  final List<CorruptionReport> corruptionReports = new ArrayList<>();
  final List<WaitTimes> reportedWaits = new ArrayList<>();
  final List<Runnable> heldAnswers = new ArrayList<>();

  Function<PushRequest, PushResponse> pushHandler = request -> PushResponse.getDefaultInstance();
  Predicate<ByteBuffer> isOmittedFromFetch = block -> false;
  UnaryOperator<LocateResponse> locateRewriter = response -> response;
  boolean holdsAcknowledgements;
  boolean holdsCredits;
  boolean grantsRedirectedCredits;
  boolean holdsReads;
  boolean hasStalledDisk;
  int locateCount;
  String host;
  KeyRing keyRing;

  private final ClientTestBase cluster;
  private SimulatedProcess process;
  private ReadProgress readProgress;
  private RpcServer rpcServer;
  private ServerPhase phase;
  private WriteRefusal writeRefusal;
  private long startMapVersion;

  ScriptedServer(ClientTestBase cluster, int serverId) {
    this.cluster = cluster;
    this.serverId = serverId;
    this.keyRing = cluster.keyRing;
    this.host = "server" + serverId;
    start();
  }

  Address getAddress() {
    return new Address(host, 1);
  }

  /** Starts a new incarnation, which has the blocks of the previous one. */
  void start() {
    process = new SimulatedProcess(cluster.scheduler, host);
    phase = ServerPhase.SERVER_PHASE_SERVING;
    writeRefusal = WriteRefusal.WRITE_REFUSAL_NONE;
    startMapVersion = cluster.clusterMap.getVersion();
    readProgress = new ReadProgress(process);
    RpcService service =
        new RpcService()
            .handleWithPayload(Methods.PUSH, (call, length) -> admitPush(call))
            .handle(
                Methods.ACQUIRE_CREDIT,
                call ->
                    answer(
                        holdsCredits
                            && !(grantsRedirectedCredits && call.getRequest().getRedirected()),
                        () -> call.respond(CreditResponse.newBuilder().setCreditId(7).build())))
            .handle(
                Methods.LOCATE,
                call ->
                    answerRead(
                        call,
                        call.getRequest().getAcceptsProgress(),
                        holdsReads,
                        () -> locate(call)))
            .handle(Methods.FETCH, this::admitFetch)
            .handle(
                Methods.REPORT_WAITS,
                call -> {
                  reportedWaits.add(call.getRequest().getWaitTimes());
                  call.respond(Empty.getDefaultInstance());
                })
            .handle(Methods.GET_PHASE, call -> call.respond(newPhaseNotice()))
            .handle(
                Methods.GET_CLUSTER_MAP,
                call ->
                    call.respond(
                        ClusterMapResponse.newBuilder()
                            .setMemberList(ProtoConversions.encodeClusterMap(cluster.clusterMap))
                            .build()))
            .handle(
                Methods.REPORT_CORRUPTION,
                call -> {
                  corruptionReports.add(call.getRequest());
                  call.respond(Empty.getDefaultInstance());
                });
    rpcServer = new RpcServer(process, cluster.network.attach(process), () -> keyRing, service);
    rpcServer.setIdentity(serverId, cluster.scheduler.getRandom().nextLong());
    try {
      rpcServer.listen(getAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void drain() {
    phase = ServerPhase.SERVER_PHASE_DRAINING;
    rpcServer.broadcast(Methods.PHASE_CHANGED, newPhaseNotice());
  }

  void fillDisks() {
    writeRefusal = WriteRefusal.WRITE_REFUSAL_DISKS_FULL;
    drain();
  }

  /** Exits and keeps the blocks. */
  void stop() {
    heldAnswers.clear();
    process.close();
  }

  /** Exits and loses the blocks. */
  void crash() {
    stop();
    blocks.clear();
  }

  void pause() {
    process.pause();
  }

  void releaseHeldAnswers() {
    holdsAcknowledgements = false;
    holdsCredits = false;
    holdsReads = false;
    hasStalledDisk = false;
    heldAnswers.forEach(Runnable::run);
    heldAnswers.clear();
  }

  /** Answers the oldest held request, and tells the other readers. */
  void advanceReadQueue() {
    if (!heldAnswers.isEmpty()) {
      heldAnswers.remove(0).run();
    }
    readProgress.reportProgress();
  }

  void admitOnlyRedirectedPushes() {
    holdsCredits = true;
    pushHandler =
        request -> {
          if (!request.getRedirected()) {
            throw new RpcException(ErrorCode.ERROR_CODE_NO_CREDIT, "full");
          }
          return PushResponse.getDefaultInstance();
        };
  }

  void requireCredits() {
    holdsCredits = true;
    pushHandler =
        request -> {
          if (request.getCreditId() == 0) {
            throw new RpcException(ErrorCode.ERROR_CODE_NO_CREDIT, "full");
          }
          return PushResponse.newBuilder().setCongested(true).build();
        };
  }

  private PhaseNotice newPhaseNotice() {
    return PhaseNotice.newBuilder()
        .setPhase(phase)
        .setWriteRefusal(writeRefusal)
        .setStartMapVersion(startMapVersion)
        .build();
  }

  private void answer(boolean isHeld, Runnable answer) {
    if (isHeld) {
      heldAnswers.add(answer);
    } else {
      answer.run();
    }
  }

  /** Like a real server, refuses a held read that is no longer awaited. */
  private void answerRead(Call<?, ?> call, boolean acceptsProgress, boolean isHeld, Runnable read) {
    ReadProgress.PendingRead pendingRead = readProgress.addRead(call.getSession(), acceptsProgress);
    answer(
        isHeld,
        () -> {
          if (pendingRead.isAwaited()) {
            read.run();
          } else {
            call.fail(new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, "expired read"));
          }
          readProgress.removeRead(pendingRead, true);
        });
  }

  private PayloadReceiver admitPush(Call<PushRequest, PushResponse> call) {
    if (phase != ServerPhase.SERVER_PHASE_SERVING) {
      throw new RpcException(ErrorCode.ERROR_CODE_SPLIT, "draining");
    }
    PushResponse response = pushHandler.apply(call.getRequest());
    return new PayloadReceiver() {
      @Override
      public void onPayload(ByteBuf payload) {
        pushes.add(call.getRequest());
        while (payload.isReadable()) {
          byte[] block = new byte[BlockFormat.getBlockLength(payload.nioBuffer().slice(), 0)];
          payload.readBytes(block);
          blocks.add(ByteBuffer.wrap(block));
        }
        payload.release();
        answer(holdsAcknowledgements, () -> call.respond(response));
      }

      @Override
      public void onAborted() {}
    };
  }

  /** The run id of a block is its index in {@link #blocks}. */
  private void locate(Call<LocateRequest, LocateResponse> call) {
    locateCount++;
    LocateRequest request = call.getRequest();
    AttemptSet attempts = AttemptSet.decode(request.getAttempts().asReadOnlyByteBuffer());
    BlockIndex entries = new BlockIndex();
    ByteBuf inlineBlocks = Unpooled.buffer();
    int index = (int) request.getCursor();
    for (int matchCount = 0; index < blocks.size() && matchCount < BLOCKS_PER_PAGE; index++) {
      ByteBuffer block = blocks.get(index);
      int partition = BlockFormat.getPartition(block, 0);
      long attemptId = BlockFormat.getAttemptId(block, 0);
      long boundaryCount =
          request.getPartitionRangesList().stream()
              .filter(boundary -> boundary <= partition)
              .count();
      if (boundaryCount % 2 == 1 && attempts.contains(attemptId)) {
        matchCount++;
        if (inlineBlocks.readableBytes() + block.capacity() <= request.getMaxInlineBytes()
            && !isOmittedFromFetch.test(block)) {
          inlineBlocks.writeBytes(block.duplicate().clear());
        } else {
          entries.add(
              index,
              attemptId,
              partition,
              BlockFormat.getSequence(block, 0),
              block.capacity() - BlockFormat.HEADER_BYTES,
              BlockFormat.isLast(block, 0));
        }
      }
    }
    LocateResponse response =
        LocateResponse.newBuilder()
            .setBlockIndex(ByteString.copyFrom(entries.encode()))
            .setNextCursor(index < blocks.size() ? index : 0)
            .build();
    call.respond(locateRewriter.apply(response), inlineBlocks);
  }

  private void admitFetch(Call<FetchRequest, FetchResponse> call) {
    if (hasStalledDisk && call.getRequest().getFailOnStall()) {
      throw new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, "stalled read");
    }
    answerRead(
        call,
        call.getRequest().getAcceptsProgress(),
        holdsReads || hasStalledDisk,
        () -> fetch(call));
  }

  private void fetch(Call<FetchRequest, FetchResponse> call) {
    BlockIndex entries =
        BlockIndex.decode(call.getRequest().getBlockIndex().asReadOnlyByteBuffer());
    ByteBuf payload = Unpooled.buffer();
    for (int index = 0; index < entries.size(); index++) {
      int runId = (int) entries.getRunId(index);
      if (runId < blocks.size() && !isOmittedFromFetch.test(blocks.get(runId))) {
        payload.writeBytes(blocks.get(runId).duplicate().clear());
      }
    }
    call.respond(FetchResponse.getDefaultInstance(), payload);
  }
}
