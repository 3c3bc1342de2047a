package io.faro.client.internal.read;

import io.faro.client.BlockBatch;
import io.faro.client.DataLossException;
import io.faro.client.DataUnavailableException;
import io.faro.client.FaroException;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleReader;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ClientMetrics;
import io.faro.client.internal.connection.ServerTable;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One read: it locates every block, then delivers batches. Its state is confined to the client's
 * loop.
 */
public final class PrefetchingReader implements ShuffleReader, BlockLocator.Listener {
  private final ClientContext context;
  private final ServerTable servers;
  private final ShuffleHandle handle;
  private final BlockTable table;
  private final BlockLocator locator;
  private final WaitBudget waitBudget;

  /** Completes normally after the last batch, or with the failure that every later call repeats. */
  private final CompletableFuture<Optional<BlockBatch>> ended = new CompletableFuture<>();

  private final AtomicReference<@Nullable CompletableFuture<Optional<BlockBatch>>> pendingRead =
      new AtomicReference<>();
  private @Nullable BlockFetcher fetcher;

  public PrefetchingReader(ServerTable servers, ShuffleHandle handle, ReadRequest request) {
    this.context = servers.getContext();
    this.servers = servers;
    this.handle = handle;
    this.table = new BlockTable(request);
    this.locator =
        new BlockLocator(
            servers, handle, table, BlockFetcher.computeBatchBytes(context.settings()), this);
    this.waitBudget =
        new WaitBudget(servers, this::isProgressing, locator::searchAllServers, this::onTimeout);
  }

  /** Starts to locate and prefetch. */
  public void start() {
    context
        .loop()
        .execute(
            () -> {
              servers.updateClusterMap(handle);
              locator.startPass();
              onLocated();
            });
  }

  /** Returns a future that completes when the read has ended in any way. */
  public CompletableFuture<?> getEndFuture() {
    return ended;
  }

  @Override
  public CompletableFuture<Optional<BlockBatch>> readBatch() {
    CompletableFuture<Optional<BlockBatch>> result = new CompletableFuture<>();
    if (!pendingRead.compareAndSet(null, result)) {
      throw new IllegalStateException("the previous readBatch call is still pending");
    }
    if (ended.isDone()) {
      reportEnd();
    } else {
      context.loop().execute(this::startWait);
    }
    return result;
  }

  @Override
  public void close() {
    if (!ended.isDone()) {
      context
          .loop()
          .execute(() -> onFailed(new FaroException("the reader of " + handle + " is closed")));
    }
  }

  @Override
  public void onLocated() {
    if (ended.isDone()) {
      return;
    }
    if (fetcher != null) {
      fetcher.fetchRelocatedBlocks();
    } else if (table.isComplete()) {
      fetcher = new BlockFetcher(servers, handle.getKey(), table, locator, this::deliverBatch);
    }
    deliverBatch();
  }

  @Override
  public void onDelayed() {
    waitBudget.markDelayed();
  }

  @Override
  public void onLost() {
    int[] streams = table.listIncompleteStreams();
    onFailed(
        new DataLossException(
            handle, listPartitions(streams), listAttemptIds(table.getRequest(), streams)));
  }

  @Override
  public void onFailed(FaroException failure) {
    if (!ended.isDone()) {
      releaseResources();
      ended.completeExceptionally(failure);
      reportEnd();
    }
  }

  static long[] listAttemptIds(ReadRequest request, int[] streams) {
    return Arrays.stream(streams).mapToLong(request::getAttemptId).sorted().distinct().toArray();
  }

  private int[] listPartitions(int[] streams) {
    return Arrays.stream(streams).map(table.getRequest()::getPartition).distinct().toArray();
  }

  private boolean isProgressing() {
    return locator.isProgressing() || (fetcher != null && fetcher.isProgressing());
  }

  private void onTimeout() {
    int[] streams =
        table.isComplete() && fetcher != null
            ? new int[] {fetcher.getPendingStream()}
            : table.listIncompleteStreams();
    onFailed(
        new DataUnavailableException(
            handle,
            listPartitions(streams),
            listAttemptIds(table.getRequest(), streams),
            context.settings().readTimeout(),
            locator.getLastProblem()));
  }

  private void startWait() {
    deliverBatch();
    if (pendingRead.get() != null && !ended.isDone()) {
      waitBudget.startWait();
      if (locator.isDelayed()) {
        waitBudget.markDelayed();
      }
    }
  }

  private void deliverBatch() {
    CompletableFuture<Optional<BlockBatch>> result = pendingRead.get();
    if (result == null || fetcher == null || ended.isDone()) {
      return;
    }
    BlockBatch batch = null;
    if (!fetcher.isExhausted()) {
      batch = fetcher.pollBatch();
      if (batch == null) {
        return;
      }
    }
    waitBudget.endWait();
    locator.recordDelivery();
    pendingRead.set(null);
    if (batch == null) {
      releaseResources();
      ended.complete(Optional.empty());
      result.complete(Optional.empty());
    } else if (!result.complete(Optional.of(batch))) {
      // The caller cancelled the future. Continuing would skip this batch.
      batch.close();
      onFailed(new FaroException("a read of " + handle + " was cancelled"));
    }
  }

  /** Passes the outcome of the read to the pending call. Any thread may call it. */
  private void reportEnd() {
    CompletableFuture<Optional<BlockBatch>> result = pendingRead.getAndSet(null);
    if (result != null) {
      ended.whenComplete(
          (value, failure) -> {
            if (failure == null) {
              result.complete(value);
            } else {
              result.completeExceptionally(failure);
            }
          });
    }
  }

  private void releaseResources() {
    waitBudget.endWait();
    locator.close();
    if (fetcher != null) {
      fetcher.close();
    }
    table.releasePayloads();
    context.metrics().add(ClientMetrics.Counter.FETCHED_BYTES, table.getReceivedBytes());
    context.metrics().add(ClientMetrics.Counter.DUPLICATE_BLOCKS, table.getDuplicateCount());
    context
        .listener()
        .onReadEnded(
            handle.getKey(),
            waitBudget.getUsedTime(),
            table.getReceivedBytes(),
            table.getDuplicateCount());
  }
}
