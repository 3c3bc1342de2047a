package io.faro.client.internal.read;

import io.faro.client.BlockBatch;
import io.faro.client.FaroException;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleReader;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The caller's end of a {@link ShuffleRead}. Once that has ended, it retains none of its state. */
public final class PrefetchingReader implements ShuffleReader {
  private final EventLoop loop;
  private final BatchQueue batches;
  private volatile @Nullable ShuffleRead operation;

  /** What a call of {@link #readBatch} has thrown, possibly after it had taken a batch. */
  private volatile @Nullable Error callFailure;

  public PrefetchingReader(
      ServerTable servers, ReadResources resources, ShuffleHandle handle, ReadRequest request) {
    this.loop = servers.getContext().loop();
    this.batches = new BatchQueue(servers.getContext());
    this.operation = new ShuffleRead(servers, resources, handle, request, batches);
    batches.getProducedFuture().thenRun(() -> operation = null);
  }

  /** Starts to locate and prefetch. */
  public void start() {
    ShuffleRead current = operation;
    if (current != null) {
      loop.execute(current::start);
    }
  }

  /** Returns a future that completes when the read has ended in any way. */
  public CompletableFuture<?> getEndFuture() {
    return batches.getDrainedFuture();
  }

  /** Fails the read. It must run on the client's loop. */
  public void abort(FaroException reason) {
    ShuffleRead current = operation;
    if (current != null) {
      current.onFailed(reason);
    } else {
      batches.fail(reason);
    }
  }

  @Override
  public CompletableFuture<Optional<BlockBatch>> readBatch() {
    Error failure = callFailure;
    if (failure != null) {
      return CompletableFuture.failedFuture(
          new FaroException("an earlier readBatch call threw " + failure, failure));
    }
    CompletableFuture<Optional<BlockBatch>> result = null;
    try {
      result = batches.take();
      ShuffleRead current = operation;
      if (current != null && batches.notifiesOnTake()) {
        loop.execute(current::advance);
      }
      return result;
    } catch (Error e) {
      callFailure = e;
      if (result != null) {
        result.thenAccept(batch -> batch.ifPresent(BlockBatch::close));
      }
      throw e;
    }
  }

  @Override
  public void close() {
    if (!getEndFuture().isDone()) {
      loop.execute(() -> abort(new FaroException("the reader is closed")));
    }
  }
}
