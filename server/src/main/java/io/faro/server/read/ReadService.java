package io.faro.server.read;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.faro.core.FeatureLevel;
import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockIndex;
import io.faro.core.block.BlockRanges;
import io.faro.core.block.RangeFilter;
import io.faro.core.runtime.Platform;
import io.faro.server.metrics.Counter;
import io.faro.server.metrics.Counters;
import io.faro.server.read.RangeReader.Summary;
import io.faro.server.read.ReadAdmission.Demand;
import io.faro.server.repair.RepairService;
import io.faro.server.request.ApplicationTable;
import io.faro.server.request.Failures;
import io.faro.server.request.PhaseState;
import io.faro.storage.BlockStore;
import io.faro.storage.LocateQuery;
import io.faro.storage.LocateResult;
import io.faro.storage.ReadControl;
import io.faro.storage.RepairTable;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.CorruptionReport;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.FetchRangesRequest;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.FetchResponse;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.rpc.Call;
import io.faro.transport.rpc.Reply;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Answers the read requests. Readers use ranges; repair uses one index entry for each block.
 * Thread-safe.
 */
public final class ReadService {
  private static final int MAX_INDEX_PAGE_BYTES = Limits.MAX_FETCH_BLOCKS * BlockIndex.ENTRY_BYTES;
  private static final int INDEX_THREAD_COUNT = 8;

  private final BlockStore store;
  private final PhaseState phase;
  private final ApplicationTable applications;
  private final ReaderMapVersions mapVersions;
  private final LongSupplier repairEpoch;
  private final ReadAdmission admission;
  private final Executor indexExecutor;
  private final RangeReader rangeReader;
  private final ReadProgress progress;
  private volatile long lastDiskReadBytes;

  public ReadService(
      Platform platform,
      BlockStore store,
      PhaseState phase,
      ApplicationTable applications,
      ReaderMapVersions mapVersions,
      Counters counters,
      LongSupplier repairEpoch,
      long readBufferBytes) {
    this.store = store;
    this.phase = phase;
    this.applications = applications;
    this.mapVersions = mapVersions;
    this.repairEpoch = repairEpoch;
    this.admission =
        new ReadAdmission(
            platform::getNanoTime,
            store.getTenants(),
            (call, byteCount) -> {
              counters.add(Counter.FETCHED_BYTES, byteCount);
              applications.addReadBytes(call, byteCount);
            },
            readBufferBytes);
    this.indexExecutor = platform.newBlockingExecutor("read-index", INDEX_THREAD_COUNT);
    this.rangeReader = new RangeReader(store, indexExecutor);
    this.progress = new ReadProgress(platform);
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
    // A peer lists blocks to count them as copies.
    boolean safeCopiesOnly = call.getSession().getPrincipal().role() == Role.CLUSTER;
    if (safeCopiesOnly && call.getSession().getFeatureLevel() == FeatureLevel.V0_2_1) {
      recordUnknownPeer(query);
    }
    ReadControl control =
        new ReadControl(
            request.getFailOnStall(),
            request.getMemoryOnly(),
            safeCopiesOnly,
            call::isCancelled,
            mapVersions.getRemovalVersion(call.getSession(), request));
    if (request.getFlush() && !ApplicationTable.isFromApplication(call)) {
      trackRead(
          call,
          progress.addRead(call.getSession(), false),
          () -> locateAndFlush(call, query, control));
    } else if (request.getMaxRangeBytes() <= 0) {
      servePerBlock(
          call,
          shuffle,
          request.getAcceptsProgress(),
          query.maxInlineBytes() + MAX_INDEX_PAGE_BYTES,
          () -> store.locate(query, control).thenApply(page -> toPerBlockReply(page)));
    } else {
      trackRead(
          call,
          progress.addRead(call.getSession(), true),
          () ->
              control.memoryOnly()
                  ? locateInMemory(call, query, control)
                  : locateOnDisk(call, query, control));
    }
  }

  public void fetchRanges(Call<FetchRangesRequest, FetchResponse> call) {
    FetchRangesRequest request = call.getRequest();
    ShuffleKey shuffle = authorizeRead(call, request.getApplicationId(), request.getShuffleId());
    BlockRanges ranges = BlockRanges.decode(request.getBlockRanges().asReadOnlyByteBuffer());
    RangeFilter filter = new RangeFilter(ranges, request.getMaxBytes());
    LocateQuery query =
        new LocateQuery(shuffle, ranges.toPartitionRanges(), ranges.toAttemptSet(), 0, 0);
    ReadControl control = new ReadControl(request.getFailOnStall(), false, call::isCancelled);
    long diskBytes = request.getExpectsCached() ? 0 : request.getMaxBytes();
    trackRead(
        call,
        progress.addRead(call.getSession(), true),
        () ->
            admission.runAndRespond(
                call,
                newDemand(call, shuffle, request.getMaxBytes(), diskBytes, 0),
                () ->
                    rangeReader
                        .fetch(query, control, filter)
                        .thenApply(ReadService::toFetchReply)));
  }

  public void fetch(Call<FetchRequest, FetchResponse> call) {
    FetchRequest request = call.getRequest();
    ShuffleKey shuffle = authorizeRead(call, request.getApplicationId(), request.getShuffleId());
    BlockIndex entries = BlockIndex.decode(request.getBlockIndex().asReadOnlyByteBuffer());
    ReadControl control = new ReadControl(request.getFailOnStall(), false, call::isCancelled);
    servePerBlock(
        call,
        shuffle,
        request.getAcceptsProgress(),
        entries.checkFetchSize(),
        () -> store.fetch(shuffle, entries, control).thenApply(ReadService::toFetchReply));
  }

  public void checkReportedBlocks(Call<CorruptionReport, Empty> call) {
    CorruptionReport report = call.getRequest();
    ShuffleKey shuffle = authorizeRead(call, report.getApplicationId(), report.getShuffleId());
    BlockIndex entries = BlockIndex.decode(report.getBlockIndex().asReadOnlyByteBuffer());
    servePerBlock(
        call,
        shuffle,
        /* acceptsProgress= */ false,
        entries.checkFetchSize(),
        () ->
            // A peer asks before it gives up its own copy, so the copy on disk must be intact.
            (ApplicationTable.isFromApplication(call)
                    ? store.checkBlocks(shuffle, entries)
                    : store.checkFlushedBlocks(shuffle, entries))
                .thenApply(
                    ignored -> new Reply<>(Empty.getDefaultInstance(), Unpooled.EMPTY_BUFFER)));
  }

  /** On a slow disk, parts of reads count as progress. While a disk may be hung, nothing does. */
  public void reportProgress() {
    long diskReadBytes = store.getStatistics().diskReadBytes();
    if (diskReadBytes != lastDiskReadBytes) {
      lastDiskReadBytes = diskReadBytes;
      progress.recordCompletion();
    }
    if (!store.hasSuspectedDisk()) {
      progress.reportProgress();
    }
  }

  /** Fails the reads that wait for memory although their caller has stopped waiting. */
  public void removeAbandonedReads() {
    admission.removeAbandonedWaiters();
  }

  public int getWaitingReadCount() {
    return admission.getWaiterCount();
  }

  public long getReservedBytes() {
    return admission.getReservedBytes();
  }

  /** Flushes after the listing, because a block may arrive between an earlier flush and it. */
  private CompletableFuture<Void> locateAndFlush(
      Call<LocateRequest, LocateResponse> call, LocateQuery query, ReadControl control) {
    int maxBytes = query.maxInlineBytes() + MAX_INDEX_PAGE_BYTES;
    return admission
        .runStep(
            newDemand(call, query.shuffle(), maxBytes, maxBytes, 0),
            () -> store.locate(query, control))
        .thenCompose(
            page -> {
              page.inlineBlocks().release();
              LocateResponse response =
                  toPerBlockReply(page).response().toBuilder().setFlushed(true).build();
              CompletableFuture<Void> flushed =
                  page.entries().size() == 0
                      ? CompletableFuture.completedFuture(null)
                      : store.flush(query.shuffle());
              return flushed.thenRun(() -> call.respond(response));
            });
  }

  /** While memory is short, it returns few blocks inline, so that a small read does not wait. */
  private CompletableFuture<Void> locateInMemory(
      Call<LocateRequest, LocateResponse> call, LocateQuery fullQuery, ReadControl control) {
    long applicationId = fullQuery.shuffle().applicationId();
    int requestBytes = call.getRequest().getSerializedSize();
    int inlineBytes =
        admission.hasRoom(
                applicationId,
                (long) fullQuery.maxInlineBytes() + MAX_INDEX_PAGE_BYTES + requestBytes)
            ? fullQuery.maxInlineBytes()
            : Math.min(fullQuery.maxInlineBytes(), ReadAdmission.SMALL_READ_BYTES);
    LocateQuery query =
        new LocateQuery(
            fullQuery.shuffle(),
            fullQuery.partitionRanges(),
            fullQuery.attempts(),
            inlineBytes,
            fullQuery.cursor());
    return admission.runAndRespond(
        call,
        new Demand(
            applicationId,
            inlineBytes + MAX_INDEX_PAGE_BYTES,
            inlineBytes,
            0,
            requestBytes,
            () -> !call.isCancelled()),
        () ->
            summarize(call, query, control)
                .thenApply(
                    summary ->
                        toReply(
                            query,
                            summary.pages(),
                            summary.ranges(),
                            summary.pages().inlineBlocks())));
  }

  /** Reads the index first, so that the blocks wait for memory and disks by their real size. */
  private CompletableFuture<Void> locateOnDisk(
      Call<LocateRequest, LocateResponse> call, LocateQuery query, ReadControl control) {
    LocateQuery indexQuery =
        new LocateQuery(
            query.shuffle(), query.partitionRanges(), query.attempts(), 0, query.cursor());
    int indexBytes = ReadAdmission.SMALL_READ_BYTES;
    return admission
        .runStep(
            newDemand(call, query.shuffle(), indexBytes, indexBytes, 0),
            () -> summarize(call, indexQuery, control))
        .thenCompose(summary -> respondWithSummary(call, query, control, summary));
  }

  /** A request without inline bytes is usually one of several parts of a wide search. */
  private CompletableFuture<Summary> summarize(
      Call<LocateRequest, LocateResponse> call, LocateQuery query, ReadControl control) {
    LocateRequest request = call.getRequest();
    Executor executor = request.getMaxInlineBytes() > 0 ? Runnable::run : indexExecutor;
    return CompletableFuture.completedFuture(query)
        .thenComposeAsync(
            ignored -> rangeReader.summarize(query, control, request.getMaxRangeBytes()), executor);
  }

  /** Sends the blocks if all fit in the response and are readable, and otherwise their ranges. */
  private CompletableFuture<Void> respondWithSummary(
      Call<LocateRequest, LocateResponse> call,
      LocateQuery query,
      ReadControl control,
      Summary summary) {
    summary.pages().inlineBlocks().release();
    BlockIndex entries = summary.pages().entries();
    long byteCount = entries.sumBlockLengths();
    int rangeBytes = summary.ranges().size() * BlockRanges.RANGE_BYTES;
    Reply<LocateResponse> rangesReply =
        toReply(query, summary.pages(), summary.ranges(), Unpooled.EMPTY_BUFFER);
    if (byteCount == 0 || byteCount > query.maxInlineBytes()) {
      return admission.runAndRespond(
          call,
          newDemand(call, query.shuffle(), 0, 0, rangeBytes),
          () -> CompletableFuture.completedFuture(rangesReply));
    }
    int heapBytes = rangeBytes + entries.size() * BlockIndex.ENTRY_BYTES;
    return admission.runAndRespond(
        call,
        newDemand(call, query.shuffle(), byteCount, byteCount, heapBytes),
        () ->
            store
                .fetch(query.shuffle(), entries, control)
                .thenApply(
                    blocks -> {
                      if (blocks.readableBytes() == byteCount) {
                        return toReply(query, summary.pages(), new BlockRanges(), blocks);
                      }
                      blocks.release();
                      return rangesReply;
                    }));
  }

  private <R extends MessageLite> void servePerBlock(
      Call<?, R> call,
      ShuffleKey shuffle,
      boolean acceptsProgress,
      long maxResponseBytes,
      Supplier<CompletableFuture<Reply<R>>> read) {
    ReadProgress.PendingRead pendingRead = progress.addRead(call.getSession(), acceptsProgress);
    Demand demand =
        new Demand(
            shuffle.applicationId(),
            maxResponseBytes,
            maxResponseBytes,
            maxResponseBytes,
            call.getRequest().getSerializedSize(),
            () -> !call.isCancelled() && pendingRead.isAwaited());
    trackRead(call, pendingRead, () -> admission.runAndRespond(call, demand, read));
  }

  /** {@code read} answers the call, unless it fails. */
  private void trackRead(
      Call<?, ?> call,
      ReadProgress.PendingRead pendingRead,
      Supplier<CompletableFuture<Void>> read) {
    CompletableFuture.completedFuture(read)
        .thenCompose(Supplier::get)
        .whenComplete(
            (ignored, failure) -> {
              progress.removeRead(pendingRead);
              if (failure == null) {
                progress.recordCompletion();
              } else if (call.isCancelled()) {
                call.fail(new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, "cancelled"));
              } else {
                call.fail(Failures.toRpcException(failure));
              }
            });
  }

  /** A server of 0.2.1 relies on the copies that it lists, without naming itself as a holder. */
  private void recordUnknownPeer(LocateQuery query) {
    RepairTable table = store.getRepairTable();
    List<Integer> ranges = query.partitionRanges();
    for (int index = 0; index < ranges.size(); index += 2) {
      table
          .listGroups(query.shuffle(), ranges.get(index), ranges.get(index + 1))
          .forEach(
              group ->
                  RepairService.addPeersOrFail(table, group, List.of(RepairTable.UNKNOWN_PEER_ID)));
    }
  }

  private ShuffleKey authorizeRead(Call<?, ?> call, long applicationId, int shuffleId) {
    applications.authorize(call, applicationId);
    phase.checkReadable();
    ShuffleKey shuffle = new ShuffleKey(applicationId, shuffleId);
    applications.applyRecentDeletion(shuffle);
    return shuffle;
  }

  private static Demand newDemand(
      Call<?, ?> call, ShuffleKey shuffle, long memoryBytes, long diskBytes, int heapBytes) {
    return new Demand(
        shuffle.applicationId(),
        memoryBytes,
        memoryBytes,
        diskBytes,
        heapBytes + call.getRequest().getSerializedSize(),
        () -> !call.isCancelled());
  }

  private Reply<LocateResponse> toReply(
      LocateQuery query, LocateResult pages, BlockRanges ranges, ByteBuf blocks) {
    return new Reply<>(
        newResponse(pages)
            .setBlockRanges(UnsafeByteOperations.unsafeWrap(ranges.encode()))
            .setDeletedBelowAttemptId(pages.deletedBelowAttemptId())
            .setQueuedDiskBytes(admission.getQueuedDiskBytes(query.shuffle().applicationId()))
            .build(),
        blocks);
  }

  private Reply<LocateResponse> toPerBlockReply(LocateResult page) {
    return new Reply<>(
        newResponse(page)
            .setBlockIndex(UnsafeByteOperations.unsafeWrap(page.entries().encode()))
            .build(),
        page.inlineBlocks());
  }

  private LocateResponse.Builder newResponse(LocateResult page) {
    return LocateResponse.newBuilder()
        .setNextCursor(page.nextCursor())
        .setIncomplete(page.incomplete())
        .setRepairEpoch(repairEpoch.getAsLong())
        .setUncached(page.uncached())
        .setInObjects(page.inObjects());
  }

  private static Reply<FetchResponse> toFetchReply(ByteBuf blocks) {
    return new Reply<>(FetchResponse.getDefaultInstance(), blocks);
  }
}
