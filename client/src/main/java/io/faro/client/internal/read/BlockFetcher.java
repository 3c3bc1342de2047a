package io.faro.client.internal.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.faro.client.BlockBatch;
import io.faro.client.ClientSettings;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ClientMetrics;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.Limits;
import io.faro.core.ShuffleKey;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.Methods;
import io.faro.transport.proto.CorruptionReport;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the blocks of a complete {@link BlockTable} in delivery order, a bounded number of
 * batches ahead. A block that fails returns to the {@link BlockLocator}. Confined to the client's
 * loop.
 */
final class BlockFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(BlockFetcher.class);
  private static final int PREFETCHED_BATCH_COUNT = 4;

  /** The prefetched batches, the one that the caller holds, and the locator's inline blocks. */
  private static final int BATCHES_PER_BUFFER = PREFETCHED_BATCH_COUNT + 2;

  /** How often a fetch is checked. A faster one shows that the client's link is not saturated. */
  private static final Duration FAILOVER_INTERVAL = Duration.ofSeconds(2);

  /** A half-open range of {@link #blocks}. */
  private record Batch(int start, int end) {}

  /** A request in flight. It is abandoned when its blocks are searched elsewhere. */
  private static final class Fetch {
    final ServerLink link;
    final int[] blocks;
    final long startNanos;
    EventLoop.@Nullable Timer failoverTimer;
    boolean abandoned;

    Fetch(ServerLink link, int[] blocks, long startNanos) {
      this.link = link;
      this.blocks = blocks;
      this.startNanos = startNanos;
    }
  }

  private final ClientContext context;
  private final ServerTable servers;
  private final ShuffleKey shuffle;
  private final BlockTable table;
  private final BlockLocator locator;
  private final Runnable onLoaded;
  private final int[] blocks;
  private final int maxBatchBytes;
  private final Deque<Batch> batches = new ArrayDeque<>();
  private final List<Fetch> fetches = new ArrayList<>();
  private int batchedCount;
  private int loadedCount;
  private boolean mayBeSaturated;
  private boolean closed;

  BlockFetcher(
      ServerTable servers,
      ShuffleKey shuffle,
      BlockTable table,
      BlockLocator locator,
      Runnable onLoaded) {
    this.context = servers.getContext();
    this.servers = servers;
    this.shuffle = shuffle;
    this.table = table;
    this.locator = locator;
    this.onLoaded = onLoaded;
    this.blocks = table.listBlocksInOrder();
    this.maxBatchBytes = computeBatchBytes(context.settings());
    addBatches();
  }

  static int computeBatchBytes(ClientSettings settings) {
    return (int) Math.min(Limits.MAX_FETCH_BYTES, settings.readBufferBytes() / BATCHES_PER_BUFFER);
  }

  boolean isExhausted() {
    return batches.isEmpty();
  }

  /** Returns the next batch, or null if it is not fully loaded. */
  @Nullable BlockBatch pollBatch() {
    Batch batch = batches.element();
    while (loadedCount < batch.end() && table.isLoaded(blocks[loadedCount])) {
      loadedCount++;
    }
    if (loadedCount < batch.end()) {
      return null;
    }
    LoadedBatch loaded = new LoadedBatch(batch.end() - batch.start());
    for (int index = batch.start(); index < batch.end(); index++) {
      table.deliver(blocks[index], loaded);
    }
    batches.remove();
    addBatches();
    return loaded;
  }

  /** Returns the stream of the block that the read needs next. */
  int getPendingStream() {
    return table.getStream(blocks[Math.min(loadedCount, blocks.length - 1)]);
  }

  /** Fetches the prefetched batches' blocks that have a new location. */
  void fetchRelocatedBlocks() {
    batches.forEach(this::fetchLocatedBlocks);
  }

  /**
   * Returns whether a fetch waits at a {@linkplain ServerLink#isProgressing progressing} server.
   */
  boolean isProgressing() {
    return fetches.stream().anyMatch(fetch -> fetch.link.isProgressing());
  }

  void close() {
    closed = true;
  }

  private void addBatches() {
    while (batches.size() < PREFETCHED_BATCH_COUNT && batchedCount < blocks.length) {
      int start = batchedCount;
      long byteCount = table.getBlockLength(blocks[batchedCount++]);
      while (batchedCount < blocks.length
          && batchedCount - start < Limits.MAX_FETCH_BLOCKS
          && byteCount + table.getBlockLength(blocks[batchedCount]) <= maxBatchBytes) {
        byteCount += table.getBlockLength(blocks[batchedCount++]);
      }
      batches.add(new Batch(start, batchedCount));
      fetchLocatedBlocks(batches.getLast());
    }
  }

  private void fetchLocatedBlocks(Batch batch) {
    Map<Integer, IntArrayList> blocksByServerId = new LinkedHashMap<>();
    for (int index = batch.start(); index < batch.end(); index++) {
      int block = blocks[index];
      if (table.tryStartFetch(block)) {
        blocksByServerId
            .computeIfAbsent(table.getServerId(block), serverId -> new IntArrayList())
            .add(block);
      }
    }
    blocksByServerId.forEach(
        (serverId, serverBlocks) -> fetchBlocks(serverId, serverBlocks.toIntArray()));
  }

  private void fetchBlocks(int serverId, int[] requestedBlocks) {
    ServerLink link = servers.findLink(serverId);
    if (link == null) {
      RpcException failure =
          new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, "it was removed from the cluster");
      context.loop().execute(() -> onFailed(serverId, requestedBlocks, failure));
      return;
    }
    FetchRequest request =
        FetchRequest.newBuilder()
            .setApplicationId(shuffle.applicationId())
            .setShuffleId(shuffle.shuffleId())
            .setBlockIndex(encodeEntries(requestedBlocks))
            .setFailOnStall(locator.shouldFailOnStall(serverId))
            .setAcceptsProgress(true)
            .build();
    Fetch fetch = new Fetch(link, requestedBlocks, context.getNanos());
    fetches.add(fetch);
    if (locator.isReplicated() && !mayBeSaturated) {
      fetch.failoverTimer =
          context.loop().scheduleRepeating(FAILOVER_INTERVAL, () -> failOverIfSlow(fetch));
    }
    link.call(
        Methods.FETCH,
        request,
        Unpooled.EMPTY_BUFFER,
        reply -> new ReceivedBlocks(shuffle, reply.payload()),
        payload -> {
          removeFetch(fetch);
          onFetched(fetch, payload);
        },
        failure -> {
          removeFetch(fetch);
          abandonFetch(fetch, failure);
        });
  }

  private void removeFetch(Fetch fetch) {
    fetches.remove(fetch);
    if (fetch.failoverTimer != null) {
      fetch.failoverTimer.cancel();
    }
  }

  /**
   * A request does not time out while its server progresses. The other replica is tried at once if
   * only this connection has a backlog, and otherwise after the request timeout. Later fetches stay
   * if they are slow too, since the client's link or the whole fleet may be the cause.
   */
  private void failOverIfSlow(Fetch fetch) {
    ServerLink link = fetch.link;
    if (fetch.abandoned || !link.isProgressing()) {
      return;
    }
    if ((link.hasBacklog() && servers.countBackloggedLinks() == 1)
        || (context.hasElapsed(fetch.startNanos, context.settings().requestTimeout())
            && !locator.hasOtherSlowReplica(fetch.blocks[0], link))) {
      mayBeSaturated = true;
      abandonFetch(fetch, new RpcException(ErrorCode.ERROR_CODE_TIMEOUT, "it answers slowly"));
    }
  }

  private void abandonFetch(Fetch fetch, RpcException failure) {
    if (!fetch.abandoned) {
      fetch.abandoned = true;
      fetch.link.recordSlowRead();
      onFailed(fetch.link.getServerId(), fetch.blocks, failure);
    }
  }

  private void onFetched(Fetch fetch, ReceivedBlocks payload) {
    if (closed) {
      payload.buffer.release();
      return;
    }
    mayBeSaturated &= context.hasElapsed(fetch.startNanos, FAILOVER_INTERVAL);
    table.addBlocks(payload);
    ServerLink link = fetch.link;
    // The blocks of an abandoned fetch may be in another one.
    int[] absentBlocks =
        fetch.abandoned
            ? new int[0]
            : Arrays.stream(fetch.blocks).filter(table::isFetching).toArray();
    if (payload.corrupt && absentBlocks.length > 1) {
      // A corrupt length hides the valid blocks after it. Bisection isolates the corrupt ones.
      int middle = absentBlocks.length / 2;
      fetchBlocks(link.getServerId(), Arrays.copyOfRange(absentBlocks, 0, middle));
      fetchBlocks(
          link.getServerId(), Arrays.copyOfRange(absentBlocks, middle, absentBlocks.length));
    } else if (absentBlocks.length > 0) {
      if (payload.corrupt) {
        reportCorruption(link, absentBlocks);
      }
      Arrays.stream(absentBlocks).forEach(block -> table.rejectLocation(block, payload.corrupt));
      locator.startPass();
    }
    onLoaded.run();
  }

  private void onFailed(int serverId, int[] requestedBlocks, RpcException failure) {
    if (!closed) {
      table.dropLocations(serverId, requestedBlocks);
      locator.recordFailure(serverId, failure);
      locator.startPass();
    }
  }

  private void reportCorruption(ServerLink link, int[] corruptBlocks) {
    LOG.warn("A block of {} from {} failed its checksum; reading another copy", shuffle, link);
    context.metrics().add(ClientMetrics.Counter.CORRUPT_BLOCKS, corruptBlocks.length);
    CorruptionReport report =
        CorruptionReport.newBuilder()
            .setApplicationId(shuffle.applicationId())
            .setShuffleId(shuffle.shuffleId())
            .setBlockIndex(encodeEntries(corruptBlocks))
            .build();
    link.call(
        Methods.REPORT_CORRUPTION,
        report,
        response -> {},
        failure ->
            LOG.warn("Cannot report the corrupt block to {}: {}", link, failure.getMessage()));
  }

  private ByteString encodeEntries(int[] selectedBlocks) {
    return UnsafeByteOperations.unsafeWrap(table.toIndex(selectedBlocks).encode());
  }
}
