package io.faro.server.read;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockFormat;
import io.faro.core.block.BlockIndex;
import io.faro.core.runtime.Platform;
import io.faro.server.flow.Headroom;
import io.faro.server.flow.MemoryBudget;
import io.faro.server.flow.MemoryBudget.Reservation;
import io.faro.server.flow.ReadProgress;
import io.faro.server.metrics.Counter;
import io.faro.server.metrics.Counters;
import io.faro.server.request.ApplicationTable;
import io.faro.server.request.Failures;
import io.faro.server.request.PhaseState;
import io.faro.storage.BlockStore;
import io.faro.storage.LocateQuery;
import io.faro.storage.LocateResult;
import io.faro.storage.ReadControl;
import io.faro.transport.proto.CorruptionReport;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.FetchResponse;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.rpc.Call;
import io.faro.transport.rpc.Reply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Serves reads. Each holds memory from before it touches the store until its response has left the
 * process, so slow readers cannot exhaust the server. Thread-safe.
 */
public final class ReadService {
  /** One application may use 4/5 of the read memory. */
  private static final int SHARE_FACTOR = 4;

  /** {@link ReadProgress} ends a wait much earlier unless the queue advances. */
  private static final Duration MAX_MEMORY_WAIT = Duration.ofHours(1);

  private static final int MAX_INDEX_PAGE_BYTES = Limits.MAX_FETCH_BLOCKS * BlockIndex.ENTRY_BYTES;

  private final BlockStore store;
  private final PhaseState phase;
  private final ApplicationTable applications;
  private final Counters counters;
  private final MemoryBudget budget;
  private final ReadProgress progress;

  public ReadService(
      Platform platform,
      BlockStore store,
      PhaseState phase,
      ApplicationTable applications,
      Counters counters,
      long readBufferBytes) {
    this.store = store;
    this.phase = phase;
    this.applications = applications;
    this.counters = counters;
    this.progress = new ReadProgress(platform);
    this.budget =
        new MemoryBudget(
            platform,
            MemoryBudget.newFixedPool(readBufferBytes),
            new Headroom(SHARE_FACTOR, 0),
            MAX_MEMORY_WAIT);
  }

  public void locate(Call<LocateRequest, LocateResponse> call) {
    LocateRequest request = call.getRequest();
    ShuffleKey shuffle = authorizeRead(call, request.getApplicationId(), request.getShuffleId());
    LocateQuery query =
        new LocateQuery(
            shuffle,
            request.getPartitionRangesList(),
            AttemptSet.decode(request.getAttempts().asReadOnlyByteBuffer()),
            request.getMaxInlineBytes(),
            request.getCursor());
    serveRead(
        call,
        shuffle,
        request.getAcceptsProgress(),
        query.maxInlineBytes() + MAX_INDEX_PAGE_BYTES,
        () ->
            store
                .locate(query, new ReadControl(request.getFailOnStall(), false, call::isCancelled))
                .thenApply(ReadService::toReply));
  }

  public void fetch(Call<FetchRequest, FetchResponse> call) {
    FetchRequest request = call.getRequest();
    ShuffleKey shuffle = authorizeRead(call, request.getApplicationId(), request.getShuffleId());
    BlockIndex entries = BlockIndex.decode(request.getBlockIndex().asReadOnlyByteBuffer());
    serveRead(
        call,
        shuffle,
        request.getAcceptsProgress(),
        sumBlockBytes(entries),
        () ->
            store
                .fetch(
                    shuffle,
                    entries,
                    new ReadControl(request.getFailOnStall(), false, call::isCancelled))
                .thenApply(blocks -> new Reply<>(FetchResponse.getDefaultInstance(), blocks)));
  }

  public void checkReportedBlocks(Call<CorruptionReport, Empty> call) {
    CorruptionReport report = call.getRequest();
    ShuffleKey shuffle = authorizeRead(call, report.getApplicationId(), report.getShuffleId());
    BlockIndex entries = BlockIndex.decode(report.getBlockIndex().asReadOnlyByteBuffer());
    serveRead(
        call,
        shuffle,
        /* acceptsProgress= */ false,
        sumBlockBytes(entries),
        () ->
            store
                .checkBlocks(shuffle, entries)
                .thenApply(
                    ignored -> new Reply<>(Empty.getDefaultInstance(), Unpooled.EMPTY_BUFFER)));
  }

  /** Reads from memory still complete while a disk hangs, which is no progress for the others. */
  public void reportProgress() {
    if (!store.hasSuspectedDisk()) {
      progress.reportProgress();
    }
  }

  public MemoryBudget getBudget() {
    return budget;
  }

  private ShuffleKey authorizeRead(Call<?, ?> call, long applicationId, int shuffleId) {
    applications.authorize(call, applicationId);
    phase.checkReadable();
    return new ShuffleKey(applicationId, shuffleId);
  }

  private <Q extends MessageLite, R extends MessageLite> void serveRead(
      Call<Q, R> call,
      ShuffleKey shuffle,
      boolean acceptsProgress,
      long maxResponseBytes,
      Supplier<CompletableFuture<Reply<R>>> read) {
    int requestBytes = call.getRequest().getSerializedSize();
    ReadProgress.PendingRead pendingRead = progress.addRead(call.getSession(), acceptsProgress);
    CompletableFuture<Reservation> reserved =
        budget.reserve(
            shuffle.applicationId(),
            maxResponseBytes + requestBytes,
            /* urgent= */ false,
            requestBytes,
            () -> !call.isCancelled() && pendingRead.isAwaited());
    reserved
        .thenCompose(
            reservation -> read.get().thenCompose(reply -> sendReply(call, reply, reservation)))
        .whenComplete(
            (ignored, failure) -> {
              progress.removeRead(pendingRead, failure == null);
              reserved.thenAccept(Reservation::release);
              if (failure != null) {
                call.fail(Failures.toRpcException(failure));
              }
            });
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<Void> sendReply(
      Call<Q, R> call, Reply<R> reply, Reservation reservation) {
    ByteBuf payload = reply.payload();
    long responseBytes = payload.capacity() + (long) reply.response().getSerializedSize();
    counters.add(Counter.FETCHED_BYTES, payload.readableBytes());
    CompletableFuture<Void> sent = call.respond(reply.response(), payload);
    reservation.shrinkTo(responseBytes);
    return sent;
  }

  private static Reply<LocateResponse> toReply(LocateResult result) {
    return new Reply<>(
        LocateResponse.newBuilder()
            .setBlockIndex(UnsafeByteOperations.unsafeWrap(result.entries().encode()))
            .setNextCursor(result.nextCursor())
            .setIncomplete(result.incomplete())
            .build(),
        result.inlineBlocks());
  }

  /** Returns the bytes of the blocks of {@code entries}, which must be within the limits. */
  private static long sumBlockBytes(BlockIndex entries) {
    long byteCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      byteCount += BlockFormat.HEADER_BYTES + (long) entries.getPayloadLength(index);
    }
    if (entries.size() > Limits.MAX_FETCH_BLOCKS || byteCount > Limits.MAX_FETCH_BYTES) {
      throw new IllegalArgumentException(
          "block_index names %d blocks of %d bytes; the limits are %d and %d"
              .formatted(
                  entries.size(), byteCount, Limits.MAX_FETCH_BLOCKS, Limits.MAX_FETCH_BYTES));
    }
    return byteCount;
  }
}
