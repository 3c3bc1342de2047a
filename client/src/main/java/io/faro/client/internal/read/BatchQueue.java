package io.faro.client.internal.read;

import io.faro.client.BlockBatch;
import io.faro.client.FaroException;
import io.faro.client.internal.connection.ClientContext;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes batches from the client's loop to the caller, who takes a prefetched batch and learns of
 * the read's end without a thread switch. Thread-safe; futures complete with no lock held.
 */
final class BatchQueue {
  private record Delivery(
      CompletableFuture<Optional<BlockBatch>> take, Optional<BlockBatch> result) {
    boolean hasSucceeded() {
      return take.isDone() && !take.isCompletedExceptionally() && result.equals(take.join());
    }
  }

  private final ClientContext context;
  private final Queue<BlockBatch> batches = new ArrayDeque<>();
  private final CompletableFuture<Void> produced = new CompletableFuture<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private @Nullable CompletableFuture<Optional<BlockBatch>> pendingTake;

  /** Set while {@link #add} completes a take, which the caller can still complete first. */
  private @Nullable Delivery delivery;

  private @Nullable FaroException failure;
  private long waitStartNanos = WaitBudget.NO_WAIT;
  private boolean hasLastBatch;
  private volatile boolean notifiesOnTake;

  BatchQueue(ClientContext context) {
    this.context = context;
  }

  /** Returns a future that completes when the queue has its last batch or has failed. */
  CompletableFuture<Void> getProducedFuture() {
    return produced;
  }

  /** Returns a future that completes when the queue, in addition, holds no batch. */
  CompletableFuture<Void> getDrainedFuture() {
    return drained;
  }

  synchronized int size() {
    return batches.size();
  }

  /** Returns since when a take is pending, or {@link WaitBudget#NO_WAIT}. */
  synchronized long getWaitStartNanos() {
    return waitStartNanos;
  }

  /** Returns whether the producer has work that depends on the caller's takes. */
  boolean notifiesOnTake() {
    return notifiesOnTake;
  }

  void setNotifiesOnTake(boolean notifiesOnTake) {
    this.notifiesOnTake = notifiesOnTake;
  }

  CompletableFuture<Optional<BlockBatch>> take() {
    BlockBatch batch;
    synchronized (this) {
      CompletableFuture<?> previousTake =
          pendingTake == null && delivery != null ? delivery.take : pendingTake;
      if (previousTake != null && !previousTake.isDone()) {
        throw new IllegalStateException("the previous readBatch call is still pending");
      }
      if (pendingTake != null || (delivery != null && !delivery.hasSucceeded())) {
        return CompletableFuture.failedFuture(newCancellationFailure());
      }
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
      if (batches.isEmpty() && !hasLastBatch) {
        waitStartNanos = context.getNanos();
        pendingTake = new CompletableFuture<>();
        return pendingTake;
      }
      batch = batches.poll();
    }
    reportEnd();
    return CompletableFuture.completedFuture(Optional.ofNullable(batch));
  }

  /**
   * Takes ownership of {@code batch}. Returns false if the caller has itself completed its take, as
   * by {@code cancel} or {@code orTimeout}. The batch is then dropped, and every later take fails.
   */
  boolean add(@Nullable BlockBatch batch, boolean last) {
    Delivery current;
    synchronized (this) {
      current = pendingTake == null ? null : new Delivery(pendingTake, Optional.ofNullable(batch));
      delivery = current;
      removePendingTake();
      if (current == null && batch != null) {
        batches.add(batch);
      }
      hasLastBatch = last;
    }
    reportEnd();
    if (current != null && !current.take.complete(current.result)) {
      current.result.ifPresent(BlockBatch::close);
      return false;
    }
    synchronized (this) {
      delivery = null;
    }
    return true;
  }

  static FaroException newCancellationFailure() {
    return new FaroException(
        "the read was cancelled: the caller has completed the future of a readBatch call");
  }

  /** Frees the batches and fails every later take, unless the caller has taken the last batch. */
  void fail(FaroException cause) {
    CompletableFuture<Optional<BlockBatch>> take;
    synchronized (this) {
      if (failure != null || (hasLastBatch && batches.isEmpty())) {
        return;
      }
      failure = cause;
      batches.forEach(BlockBatch::close);
      batches.clear();
      take = removePendingTake();
    }
    reportEnd();
    if (take != null) {
      take.completeExceptionally(cause);
    }
  }

  private @Nullable CompletableFuture<Optional<BlockBatch>> removePendingTake() {
    CompletableFuture<Optional<BlockBatch>> take = pendingTake;
    pendingTake = null;
    waitStartNanos = WaitBudget.NO_WAIT;
    return take;
  }

  private void reportEnd() {
    boolean isProduced;
    boolean isEmpty;
    synchronized (this) {
      isProduced = hasLastBatch || failure != null;
      isEmpty = batches.isEmpty();
    }
    if (isProduced) {
      produced.complete(null);
      if (isEmpty) {
        drained.complete(null);
      }
    }
  }
}
