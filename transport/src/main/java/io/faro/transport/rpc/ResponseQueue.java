package io.faro.transport.rpc;

import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.RpcError;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Passes one payload at a time to a connection. So on a saturated link, a response without a
 * payload waits behind one payload only, and a queued payload can still be cancelled. The sessions
 * take turns. Confined to the stream's loop.
 */
final class ResponseQueue {
  private record Response(
      Frame frame,
      ByteBuf payload,
      BooleanSupplier isCancelled,
      CompletableFuture<Void> released) {}

  private final FramedConnection connection;
  private final Map<Session, Queue<Response>> queuesBySession = new LinkedHashMap<>();
  private boolean sending;

  ResponseQueue(FramedConnection connection) {
    this.connection = connection;
  }

  /** Takes ownership of {@code payload}. The future completes once the payload is released. */
  CompletableFuture<Void> send(
      Session session, Frame frame, ByteBuf payload, BooleanSupplier isCancelled) {
    if (!payload.isReadable()) {
      return connection.send(frame, payload);
    }
    CompletableFuture<Void> released = new CompletableFuture<>();
    queuesBySession
        .computeIfAbsent(session, key -> new ArrayDeque<>())
        .add(new Response(frame, payload, isCancelled, released));
    if (!sending) {
      sendQueuedResponses();
    }
    return released;
  }

  private void sendQueuedResponses() {
    sending = true;
    while (!queuesBySession.isEmpty()) {
      Session session = queuesBySession.keySet().iterator().next();
      Queue<Response> queue = Objects.requireNonNull(queuesBySession.remove(session));
      Response response = queue.remove();
      if (!queue.isEmpty()) {
        queuesBySession.put(session, queue);
      }
      CompletableFuture<Void> sent = sendResponse(response);
      sent.thenAccept(response.released()::complete);
      if (!sent.isDone()) {
        sent.thenRun(this::sendQueuedResponses);
        return;
      }
    }
    sending = false;
  }

  private CompletableFuture<Void> sendResponse(Response response) {
    if (!response.isCancelled().getAsBoolean()) {
      return connection.send(response.frame(), response.payload());
    }
    response.payload().release();
    RpcError error = new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, "cancelled").getError();
    return connection.send(Frame.of(Frame.ERROR, 0, response.frame().requestId(), error));
  }
}
