package io.faro.server.flow;

import io.faro.core.runtime.Platform;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares memory fairly among applications, by the rule of a {@link Headroom}. Urgent requests have
 * their own queue, and no other request is granted while one waits. Thread-safe.
 */
public final class MemoryBudget {
  /** The memory behind a budget. Its figures exclude the budget's reservations. */
  public interface Pool {
    long getFreeBytes();

    long getUsedBytes(long applicationId);
  }

  /** Bounds the heap that waiting requests occupy. */
  private static final long MAX_QUEUED_HEAP_BYTES = 64 << 20;

  private static final int WAITER_HEAP_BYTES = 512;

  private final Platform platform;
  private final Pool pool;
  private final Headroom headroom;
  private final Duration maxWait;
  private final FairQueue<Waiter> waiters;
  private final FairQueue<Waiter> urgentWaiters;
  private final Map<Long, Long> reservedBytesByApplication = new HashMap<>();
  private final Map<Long, Long> queuedHeapBytesByApplication = new HashMap<>();
  private long reservedBytes;

  /**
   * The part of the reserve that urgent requests have used. Other grants lower it by their size, so
   * they get half of the freed memory and do not wait until the reserve is whole again.
   */
  private long borrowedBytes;

  private long queuedHeapBytes;
  private boolean serving;

  public MemoryBudget(Platform platform, Pool pool, Headroom headroom, Duration maxWait) {
    this.platform = platform;
    this.pool = pool;
    this.headroom = headroom;
    this.maxWait = maxWait;
    this.waiters = new FairQueue<>(this::getRank, headroom.getMaxOvertakeBytes());
    this.urgentWaiters = new FairQueue<>(this::getRank, headroom.getMaxOvertakeBytes());
  }

  /** Returns a pool of {@code capacityBytes} that only reservations use. */
  public static Pool newFixedPool(long capacityBytes) {
    return new Pool() {
      @Override
      public long getFreeBytes() {
        return capacityBytes;
      }

      @Override
      public long getUsedBytes(long applicationId) {
        return 0;
      }
    };
  }

  /** Reserves memory now, unless it is short or a waiting request has precedence. */
  public synchronized @Nullable Reservation tryReserve(
      long applicationId, long byteCount, boolean urgent) {
    if (!isAvailable(applicationId, byteCount, urgent)) {
      return null;
    }
    getQueue(urgent).recordGrant(applicationId, byteCount);
    return newReservation(applicationId, byteCount, urgent);
  }

  /** Returns whether {@link #tryReserve} would succeed. */
  public synchronized boolean isAvailable(long applicationId, long byteCount, boolean urgent) {
    return canReserve(applicationId, byteCount, urgent) && getQueue(urgent).isFirst(applicationId);
  }

  /**
   * Reserves memory once it is free. The future fails with {@code UNAVAILABLE} if the queue is
   * full, if the wait exceeds {@code maxWait}, or once {@code isNeeded} is false.
   *
   * @param requestBytes the heap that the caller's request occupies while it waits
   */
  public synchronized CompletableFuture<Reservation> reserve(
      long applicationId,
      long byteCount,
      boolean urgent,
      int requestBytes,
      BooleanSupplier isNeeded) {
    Reservation reservation = tryReserve(applicationId, byteCount, urgent);
    if (reservation != null) {
      return CompletableFuture.completedFuture(reservation);
    }
    return enqueue(applicationId, byteCount, urgent, requestBytes, isNeeded);
  }

  private CompletableFuture<Reservation> enqueue(
      long applicationId,
      long byteCount,
      boolean urgent,
      int requestBytes,
      BooleanSupplier isNeeded) {
    long ownHeapBytes = queuedHeapBytesByApplication.getOrDefault(applicationId, 0L);
    if (ownHeapBytes + requestBytes >= MAX_QUEUED_HEAP_BYTES - queuedHeapBytes) {
      return CompletableFuture.failedFuture(
          newUnavailableException(getWaiterCount() + " requests wait for memory"));
    }
    Waiter waiter =
        new Waiter(
            applicationId,
            byteCount,
            requestBytes + WAITER_HEAP_BYTES,
            platform.getNanoTime(),
            isNeeded,
            new CompletableFuture<>());
    getQueue(urgent).add(applicationId, waiter);
    addQueuedHeapBytes(applicationId, waiter.heapBytes);
    return waiter.result;
  }

  /** Grants the waiting requests that fit. Call it when the pool has gained free memory. */
  public void serveWaiters() {
    synchronized (this) {
      // A grant may release its reservation at once; the flag prevents unbounded recursion.
      if (serving || getWaiterCount() == 0) {
        return;
      }
      serving = true;
    }
    while (true) {
      Waiter waiter;
      Reservation reservation;
      synchronized (this) {
        boolean urgent = urgentWaiters.size() > 0;
        waiter = pollWaiter(urgent);
        if (waiter == null) {
          serving = false;
          return;
        }
        addQueuedHeapBytes(waiter.applicationId, -waiter.heapBytes);
        reservation = newReservation(waiter.applicationId, waiter.byteCount, urgent);
      }
      if (waiter.isNeeded.getAsBoolean()) {
        waiter.result.complete(reservation);
      } else {
        reservation.release();
        waiter.result.completeExceptionally(newUnavailableException("the request was abandoned"));
      }
    }
  }

  /** Fails the requests that have waited for {@code maxWait} or are no longer needed. */
  public void expireWaiters() {
    long nowNanos = platform.getNanoTime();
    failWaiters(
        waiter ->
            nowNanos - waiter.startNanos >= maxWait.toNanos() || !waiter.isNeeded.getAsBoolean(),
        newUnavailableException("no memory became free in time"));
    serveWaiters();
  }

  /** Fails every waiting request with {@code failure}. */
  public void failAllWaiters(RpcException failure) {
    failWaiters(waiter -> true, failure);
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  public synchronized int getWaiterCount() {
    return waiters.size() + urgentWaiters.size();
  }

  private void failWaiters(Predicate<Waiter> filter, RpcException failure) {
    List<Waiter> removed;
    synchronized (this) {
      removed = urgentWaiters.removeAll(filter);
      removed.addAll(waiters.removeAll(filter));
      removed.forEach(waiter -> addQueuedHeapBytes(waiter.applicationId, -waiter.heapBytes));
    }
    removed.forEach(waiter -> waiter.result.completeExceptionally(failure));
  }

  private FairQueue<Waiter> getQueue(boolean urgent) {
    return urgent ? urgentWaiters : waiters;
  }

  private @Nullable Waiter pollWaiter(boolean urgent) {
    FairQueue<Waiter> queue = getQueue(urgent);
    Waiter waiter = queue.peekNext();
    if (waiter == null || !canReserve(waiter.applicationId, waiter.byteCount, urgent)) {
      return null;
    }
    queue.recordGrant(waiter.applicationId, waiter.byteCount);
    queue.removeFirst(waiter.applicationId);
    return waiter;
  }

  private boolean canReserve(long applicationId, long byteCount, boolean urgent) {
    long remainingBytes = pool.getFreeBytes() - reservedBytes - byteCount;
    return (urgent || urgentWaiters.size() == 0)
        && remainingBytes
            >= headroom.getRequiredFreeBytes(getUsedBytes(applicationId), urgent, borrowedBytes);
  }

  private long getRank(long applicationId) {
    return headroom.getRank(getUsedBytes(applicationId));
  }

  private long getUsedBytes(long applicationId) {
    return pool.getUsedBytes(applicationId)
        + reservedBytesByApplication.getOrDefault(applicationId, 0L);
  }

  private Reservation newReservation(long applicationId, long byteCount, boolean urgent) {
    addReservedBytes(applicationId, byteCount);
    borrowedBytes =
        urgent
            ? Math.max(borrowedBytes, headroom.reserveBytes() - pool.getFreeBytes() + reservedBytes)
            : Math.max(0, borrowedBytes - byteCount);
    return new Reservation(applicationId, byteCount);
  }

  private void addReservedBytes(long applicationId, long byteCount) {
    reservedBytes += byteCount;
    addToTotal(reservedBytesByApplication, applicationId, byteCount);
  }

  private void addQueuedHeapBytes(long applicationId, long byteCount) {
    queuedHeapBytes += byteCount;
    addToTotal(queuedHeapBytesByApplication, applicationId, byteCount);
  }

  private static void addToTotal(Map<Long, Long> totals, long applicationId, long byteCount) {
    if (totals.merge(applicationId, byteCount, Long::sum) == 0) {
      totals.remove(applicationId);
    }
  }

  private static RpcException newUnavailableException(String message) {
    return new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, message);
  }

  private record Waiter(
      long applicationId,
      long byteCount,
      int heapBytes,
      long startNanos,
      BooleanSupplier isNeeded,
      CompletableFuture<Reservation> result) {}

  /** Memory that is set aside for one request. */
  public final class Reservation {
    private final long applicationId;
    private long byteCount;

    private Reservation(long applicationId, long byteCount) {
      this.applicationId = applicationId;
      this.byteCount = byteCount;
    }

    /** Returns whether the reservation is of {@code ownerId} and has {@code neededBytes}. */
    public boolean covers(long ownerId, long neededBytes) {
      synchronized (MemoryBudget.this) {
        return applicationId == ownerId && byteCount >= neededBytes;
      }
    }

    /** Returns all memory beyond {@code remainingBytes} to the budget. */
    public void shrinkTo(long remainingBytes) {
      synchronized (MemoryBudget.this) {
        long releasedBytes = Math.max(0, byteCount - remainingBytes);
        byteCount -= releasedBytes;
        addReservedBytes(applicationId, -releasedBytes);
      }
      serveWaiters();
    }

    /** Returns the memory to the budget. Idempotent. */
    public void release() {
      shrinkTo(0);
    }
  }
}
