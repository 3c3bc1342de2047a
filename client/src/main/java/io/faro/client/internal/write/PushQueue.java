package io.faro.client.internal.write;

import io.faro.client.WaitCause;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ClientMetrics;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.transport.Methods;
import io.faro.transport.proto.CreditRequest;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary or the redirected copies that wait for one server. It batches them across attempts,
 * limits the pushes in flight, and acquires credits while the server is congested. Confined to the
 * client's loop.
 */
final class PushQueue {
  /**
   * The bytes in flight are limited to this many full pushes; beyond this count, small ones wait.
   */
  private static final int WINDOW_PUSH_COUNT = 4;

  private static final int MAX_SLICES_PER_PUSH = 4096;
  private static final Duration CREDIT_STALL_TIMEOUT = Duration.ofMillis(500);

  /** How long a stall or a congestion signal describes the server. */
  private static final Duration SIGNAL_LIFETIME = Duration.ofSeconds(2);

  /** Receives the outcome of each copy that leaves the queue, exactly once. */
  interface Listener {
    void onAcknowledged(List<Slice.Copy> copies, PushResponse response);

    /** The server had no room for the copy, which must be queued again. */
    void onRefused(Slice.Copy copy);

    /** The copy is not stored. {@code failure} is null if it was never sent. */
    void onFailed(Slice.Copy copy, @Nullable RpcException failure);
  }

  private final ClientContext context;
  private final long applicationId;
  private final WriteWindow window;
  private final PushLatencies latencies;
  private final ServerLink link;
  private final Listener listener;
  private final boolean redirected;
  private final int maxPushBytes;

  /**
   * A refused copy keeps its position, so that a slice's servers take their copies in one order.
   */
  private final SortedSet<Slice.Copy> queuedCopies =
      new TreeSet<>(Comparator.comparingLong(copy -> copy.sequence));

  /** For each request in flight, the time at which it counts as stalled. */
  private final LongArrayList stallDeadlines = new LongArrayList();

  private long queuedBytes;
  private long inFlightBytes;
  private boolean congested;
  private boolean creditPending;
  private boolean drainScheduled;
  private long congestionNanos;
  private long stallNanos;
  private long acknowledgementNanos;

  PushQueue(
      ServerTable servers,
      WriteWindow window,
      PushLatencies latencies,
      ServerLink link,
      boolean redirected,
      Listener listener) {
    this.window = window;
    this.latencies = latencies;
    this.redirected = redirected;
    this.context = servers.getContext();
    this.applicationId = servers.getApplicationId();
    this.link = link;
    this.listener = listener;
    this.maxPushBytes = context.settings().maxPushBytes();
  }

  /** Queues {@code copy}. It is sent in a later task, together with those queued until then. */
  void add(Slice.Copy copy) {
    queuedCopies.add(copy);
    copy.redirected = redirected;
    queuedBytes += copy.slice.byteCount;
    scheduleDrain();
  }

  /** Returns whether {@code copy} was in the queue. */
  boolean remove(Slice.Copy copy) {
    boolean removed = queuedCopies.remove(copy);
    queuedBytes -= removed ? copy.slice.byteCount : 0;
    return removed;
  }

  long getAcknowledgementNanos() {
    return acknowledgementNanos;
  }

  /** Returns whether a push or credit request has recently taken unusually long. */
  private boolean isStalled() {
    long nowNanos = context.getNanos();
    for (int index = 0; index < stallDeadlines.size(); index++) {
      if (nowNanos >= stallDeadlines.getLong(index)) {
        stallNanos = nowNanos;
      }
    }
    return nowNanos - stallNanos < SIGNAL_LIFETIME.toNanos();
  }

  /** Returns whether queued copies should move. Redirected ones leave at the first congestion. */
  boolean isDelaying() {
    return redirected ? !hasHeadroom() : isStalled();
  }

  /**
   * Returns whether {@code copy} waits in a delaying queue, or its own push has stalled. A push
   * that was just sent with a credit has not, however long the credit took.
   */
  boolean isDelayed(Slice.Copy copy) {
    return copy.isQueued()
        ? isDelaying()
        : context.hasElapsed(copy.sendNanos, latencies.getStallTimeout(copy.sync));
  }

  /** Returns whether a delay is due to the server's memory, and not to slow pushes. */
  boolean isCongested() {
    return congested || !context.hasElapsed(congestionNanos, SIGNAL_LIFETIME);
  }

  /** Returns whether nothing suggests that the server would delay more pushes. */
  boolean hasHeadroom() {
    return !creditPending && context.hasElapsed(congestionNanos, SIGNAL_LIFETIME) && !isStalled();
  }

  void scheduleDrain() {
    if (!drainScheduled && !queuedCopies.isEmpty()) {
      drainScheduled = true;
      context.loop().execute(this::drainQueue);
    }
  }

  private void drainQueue() {
    drainScheduled = false;
    RpcConnection connection = link.getConnection();
    if (connection == null || !link.isWritable()) {
      takeQueuedCopies().forEach(copy -> listener.onFailed(copy, null));
      return;
    }
    while (!queuedCopies.isEmpty() && !creditPending && isWindowOpen()) {
      if (congested) {
        requestCredit(connection);
      } else {
        sendPush(connection, takeBatch(maxPushBytes), 0);
      }
    }
  }

  private boolean isWindowOpen() {
    return inFlightBytes < (long) WINDOW_PUSH_COUNT * maxPushBytes
        && (stallDeadlines.size() < WINDOW_PUSH_COUNT || queuedBytes >= maxPushBytes / 2);
  }

  private void requestCredit(RpcConnection connection) {
    int byteCount =
        Math.max(
            queuedCopies.first().slice.byteCount,
            (int) Math.min(queuedBytes, window.getQuantumBytes()));
    long stallDeadline = startRequest(CREDIT_STALL_TIMEOUT);
    creditPending = true;
    link.call(
        Methods.ACQUIRE_CREDIT,
        CreditRequest.newBuilder()
            .setApplicationId(applicationId)
            .setByteCount(byteCount)
            .setRedirected(redirected)
            .build(),
        credit -> {
          creditPending = false;
          finishRequest(stallDeadline);
          if (credit.getCreditId() != 0 && link.getConnection() == connection) {
            List<Slice.Copy> batch = link.isWritable() ? takeBatch(byteCount) : List.of();
            if (batch.isEmpty()) {
              returnCredit(credit.getCreditId());
            } else {
              sendPush(connection, batch, credit.getCreditId());
            }
          }
        },
        failure -> {
          creditPending = false;
          finishRequest(stallDeadline);
          onRequestFailed(connection, takeQueuedCopies(), failure);
        });
  }

  /**
   * Frees the space of a credit whose copies have moved elsewhere, with a push of no slices. If
   * that fails, the credit expires.
   */
  private void returnCredit(long creditId) {
    link.call(
        Methods.PUSH,
        PushRequest.newBuilder().setApplicationId(applicationId).setCreditId(creditId).build(),
        response -> {},
        failure -> {});
  }

  private void sendPush(RpcConnection connection, List<Slice.Copy> batch, long creditId) {
    boolean sync = batch.get(0).sync;
    PushRequest.Builder request =
        PushRequest.newBuilder()
            .setApplicationId(applicationId)
            .setSync(sync)
            .setRedirected(redirected)
            .setCreditId(creditId);
    ByteBuf[] parts = new ByteBuf[batch.size()];
    long nowNanos = context.getNanos();
    for (int index = 0; index < parts.length; index++) {
      Slice.Copy copy = batch.get(index);
      copy.connection = connection;
      copy.sendNanos = nowNanos;
      if (creditId != 0 && copy.slice.waitCause == WaitCause.PUSH) {
        copy.slice.waitCause = WaitCause.FLOW_CONTROL;
      }
      request.addSlices(
          PushSlice.newBuilder()
              .setPlacement(copy.placement)
              .setByteCount(copy.slice.byteCount)
              .setForwardServerId(
                  copy.forwardedCopy == null ? 0 : copy.forwardedCopy.link.getServerId()));
      parts[index] = copy.slice.blocks.retainedDuplicate();
    }
    ByteBuf payload = Unpooled.wrappedBuffer(parts);
    int byteCount = payload.readableBytes();
    // A forwarded push may wait 2 s for another server, which says nothing about this one.
    boolean forwarded = batch.stream().anyMatch(copy -> copy.forwardedCopy != null);
    long stallDeadline = startRequest(latencies.getStallTimeout(sync || forwarded));
    inFlightBytes += byteCount;
    context.metrics().add(ClientMetrics.Counter.PUSHED_BYTES, byteCount);
    link.call(
        Methods.PUSH,
        request.build(),
        payload,
        ServerLink::discardPayload,
        response -> {
          inFlightBytes -= byteCount;
          acknowledgementNanos = context.getNanos();
          if (!forwarded) {
            latencies.recordLatency(link.getServerId(), sync, acknowledgementNanos - nowNanos);
          }
          link.recordAcceptedPush();
          setCongested(response.getCongested());
          finishRequest(stallDeadline);
          listener.onAcknowledged(batch, response);
        },
        failure -> {
          inFlightBytes -= byteCount;
          finishRequest(stallDeadline);
          if (failure.getCode() == ErrorCode.ERROR_CODE_NO_CREDIT) {
            setCongested(true);
            batch.forEach(listener::onRefused);
          } else {
            onRequestFailed(connection, batch, failure);
          }
        });
  }

  /**
   * Removes the first copy that fits, and those after it that also fit and need the same
   * acknowledgement.
   */
  private List<Slice.Copy> takeBatch(int maxBytes) {
    List<Slice.Copy> batch = new ArrayList<>();
    long byteCount = 0;
    for (Slice.Copy copy : queuedCopies) {
      if (batch.isEmpty() && copy.slice.byteCount > maxBytes) {
        continue;
      }
      byteCount += copy.slice.byteCount;
      if (!batch.isEmpty()
          && (byteCount > maxBytes
              || copy.sync != batch.get(0).sync
              || batch.size() == MAX_SLICES_PER_PUSH)) {
        break;
      }
      batch.add(copy);
    }
    batch.forEach(this::remove);
    return batch;
  }

  private List<Slice.Copy> takeQueuedCopies() {
    List<Slice.Copy> copies = List.copyOf(queuedCopies);
    queuedCopies.clear();
    queuedBytes = 0;
    return copies;
  }

  private void onRequestFailed(
      RpcConnection connection, List<Slice.Copy> copies, RpcException failure) {
    if (!ServerLink.isPermanent(failure)) {
      link.rejectPushes(connection, failure);
    }
    copies.forEach(copy -> listener.onFailed(copy, failure));
  }

  private void setCongested(boolean isCongested) {
    congested = isCongested;
    if (isCongested) {
      congestionNanos = context.getNanos();
    }
  }

  private long startRequest(Duration stallTimeout) {
    long stallDeadline = context.getNanos() + stallTimeout.toNanos();
    stallDeadlines.add(stallDeadline);
    return stallDeadline;
  }

  private void finishRequest(long stallDeadline) {
    stallDeadlines.rem(stallDeadline);
    scheduleDrain();
  }
}
