package io.faro.client.internal.write;

import io.faro.client.FaroException;
import io.faro.client.LocationHint;
import io.faro.client.OutOfSpaceException;
import io.faro.client.ShuffleHandle;
import io.faro.client.WaitCause;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerTable;
import io.faro.client.internal.connection.WaitRecorder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Counts the unsaved slices of one attempt, between the writing thread and the client's loop.
 * Thread-safe. Futures are completed outside its lock.
 */
final class AttemptProgress {
  private record Waiter(long maxUnsavedBytes, CompletableFuture<Void> future) {}

  private final ClientContext context;
  private final WaitRecorder waitRecorder;
  private final WriteMemory memory;
  private final ShuffleHandle handle;
  private final long attemptId;
  private final List<Waiter> waiters = new ArrayList<>(1);
  private volatile long unsavedBytes;
  private volatile @Nullable FaroException failure;
  private int locationHint = LocationHint.NONE;
  private WaitCause waitCause = WaitCause.PUSH;
  private int delayingServerId;
  private long waitStartNanos;
  private boolean chargesMemory = true;

  AttemptProgress(ServerTable servers, WriteMemory memory, ShuffleHandle handle, long attemptId) {
    this.context = servers.getContext();
    this.waitRecorder = servers.getWaitRecorder();
    this.memory = memory;
    this.handle = handle;
    this.attemptId = attemptId;
  }

  ClientContext getContext() {
    return context;
  }

  ShuffleHandle getHandle() {
    return handle;
  }

  long getAttemptId() {
    return attemptId;
  }

  long getUnsavedBytes() {
    return unsavedBytes;
  }

  boolean hasFailed() {
    return failure != null;
  }

  synchronized int getLocationHint() {
    return locationHint;
  }

  synchronized void addUnsaved(long byteCount) {
    unsavedBytes += byteCount;
    memory.addUsedBytes(chargesMemory ? byteCount : 0);
  }

  /** Returns the unsaved bytes to the client's memory, even if a failed loop never drops them. */
  synchronized void stopCharging() {
    memory.addUsedBytes(chargesMemory ? -unsavedBytes : 0);
    chargesMemory = false;
  }

  synchronized void addLocation(int splitLevel, int candidateIndex) {
    locationHint = LocationHint.addLocation(locationHint, splitLevel, candidateIndex);
  }

  /** Records a slice that was saved or dropped, and what delayed it at which server. */
  void removeUnsaved(long byteCount, WaitCause cause, int serverId) {
    List<Waiter> satisfied = new ArrayList<>();
    synchronized (this) {
      addUnsaved(-byteCount);
      if (cause.compareTo(waitCause) >= 0) {
        waitCause = cause;
        delayingServerId = serverId;
      }
      waiters.removeIf(waiter -> unsavedBytes <= waiter.maxUnsavedBytes() && satisfied.add(waiter));
      if (!satisfied.isEmpty() && waiters.isEmpty()) {
        recordWait();
      }
    }
    satisfied.forEach(waiter -> waiter.future().complete(null));
  }

  /** Returns a future that completes when at most {@code maxUnsavedBytes} are unsaved. */
  synchronized CompletableFuture<Void> whenUnsavedAtMost(long maxUnsavedBytes) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    if (unsavedBytes <= maxUnsavedBytes) {
      return CompletableFuture.completedFuture(null);
    }
    if (waiters.isEmpty()) {
      waitStartNanos = context.getNanos();
      waitCause = WaitCause.PUSH;
      delayingServerId = 0;
    }
    Waiter waiter = new Waiter(maxUnsavedBytes, new CompletableFuture<>());
    waiters.add(waiter);
    return waiter.future();
  }

  /**
   * Fails the attempt, unless it has already failed. It must precede dropping any of its slices.
   */
  void fail(String problem) {
    fail(new WriteFailure(problem, false));
  }

  void fail(WriteFailure cause) {
    String message = "attempt " + attemptId + " of " + handle + " failed: " + cause.problem();
    FaroException exception =
        cause.outOfSpace() ? new OutOfSpaceException(message) : new FaroException(message);
    List<Waiter> failedWaiters;
    synchronized (this) {
      if (failure != null) {
        return;
      }
      failure = exception;
      failedWaiters = List.copyOf(waiters);
      waiters.clear();
      if (!failedWaiters.isEmpty()) {
        recordWait();
      }
    }
    failedWaiters.forEach(waiter -> waiter.future().completeExceptionally(exception));
  }

  private void recordWait() {
    waitRecorder.addWait(
        waitCause,
        handle.getKey().shuffleId(),
        delayingServerId,
        context.getNanos() - waitStartNanos);
  }
}
