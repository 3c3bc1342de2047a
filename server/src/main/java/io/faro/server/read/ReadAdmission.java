package io.faro.server.read;

import com.google.protobuf.MessageLite;
import io.faro.server.metrics.Counter;
import io.faro.server.metrics.Counters;
import io.faro.server.read.MemoryBudget.Reservation;
import io.faro.transport.rpc.Call;
import io.faro.transport.rpc.Reply;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Admits reads to the server's read memory. Each holds its memory from before it touches the store
 * until its response has left the process, so slow readers cannot exhaust the server. Large disk
 * reads have their own half of it, so that cached and small reads do not wait for a disk.
 * Thread-safe.
 */
final class ReadAdmission {
  /** A disk read up to this size costs little more than its seek. */
  static final int SMALL_READ_BYTES = 128 << 10;

  /**
   * What one step of a read needs.
   *
   * @param memoryBytes the most that the step allocates
   * @param diskBytes the most that it reads from disks
   * @param heapBytes what it retains while it waits
   * @param isAwaited false once the caller has stopped waiting
   */
  record Demand(
      long applicationId,
      long memoryBytes,
      long diskBytes,
      int heapBytes,
      BooleanSupplier isAwaited) {}

  private final Counters counters;
  private final MemoryBudget fastReadBudget;
  private final MemoryBudget diskReadBudget;
  private final AtomicLong queuedDiskBytes = new AtomicLong();

  ReadAdmission(Counters counters, long capacityBytes) {
    this.counters = counters;
    this.fastReadBudget = new MemoryBudget(capacityBytes / 2);
    this.diskReadBudget = new MemoryBudget(capacityBytes / 2);
  }

  int getWaiterCount() {
    return fastReadBudget.getWaiterCount() + diskReadBudget.getWaiterCount();
  }

  long getReservedBytes() {
    return fastReadBudget.getReservedBytes() + diskReadBudget.getReservedBytes();
  }

  void removeAbandonedWaiters() {
    fastReadBudget.removeAbandonedWaiters();
    diskReadBudget.removeAbandonedWaiters();
  }

  /** Returns the bytes that accepted reads have yet to get from disks. */
  long getQueuedDiskBytes() {
    return queuedDiskBytes.get();
  }

  /** Runs a step whose result is on the heap, and frees its memory when it ends. */
  <T> CompletableFuture<T> runStep(Demand demand, Supplier<CompletableFuture<T>> step) {
    CompletableFuture<Reservation> reserved = reserve(demand);
    return runReserved(demand, reserved, step)
        .whenComplete((result, failure) -> reserved.thenAccept(Reservation::release));
  }

  /** Runs the final step of {@code call}. The future completes when the reply has been sent. */
  <R extends MessageLite> CompletableFuture<Void> runAndRespond(
      Call<?, R> call, Demand demand, Supplier<CompletableFuture<Reply<R>>> step) {
    CompletableFuture<Reservation> reserved = reserve(demand);
    return runReserved(demand, reserved, step)
        .thenCompose(reply -> sendReply(call, reply, reserved.join()))
        .whenComplete((result, failure) -> reserved.thenAccept(Reservation::release));
  }

  private CompletableFuture<Reservation> reserve(Demand demand) {
    MemoryBudget budget = demand.diskBytes <= SMALL_READ_BYTES ? fastReadBudget : diskReadBudget;
    return budget.reserve(
        demand.applicationId,
        demand.memoryBytes + demand.heapBytes,
        demand.heapBytes,
        demand.isAwaited);
  }

  private <T> CompletableFuture<T> runReserved(
      Demand demand, CompletableFuture<Reservation> reserved, Supplier<CompletableFuture<T>> step) {
    queuedDiskBytes.addAndGet(demand.diskBytes);
    return reserved
        .thenCompose(reservation -> step.get())
        .whenComplete((result, failure) -> queuedDiskBytes.addAndGet(-demand.diskBytes));
  }

  private <R extends MessageLite> CompletableFuture<Void> sendReply(
      Call<?, R> call, Reply<R> reply, Reservation reservation) {
    ByteBuf payload = reply.payload();
    long responseBytes = payload.capacity() + (long) reply.response().getSerializedSize();
    counters.add(Counter.FETCHED_BYTES, payload.readableBytes());
    CompletableFuture<Void> sent = call.respond(reply.response(), payload);
    reservation.shrinkTo(responseBytes);
    return sent;
  }
}
