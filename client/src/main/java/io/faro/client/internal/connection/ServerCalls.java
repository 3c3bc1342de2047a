package io.faro.client.internal.connection;

import com.google.protobuf.MessageLite;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.RpcError;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.Reply;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls on the current connection of a {@link ServerLink}, and runs their callbacks on the
 * client's loop, to which it is confined. Without a connection, a call fails at once.
 */
public final class ServerCalls {
  /** Bounds the wait for a server that sends keepalives but never answers. */
  private static final Duration MAX_QUEUE_TIME = Duration.ofHours(1);

  /** Above the 20 s in which a disk that is not hung completes an operation. */
  private static final Duration MIN_STALL_TIMEOUT = Duration.ofSeconds(25);

  private static final Duration FULL_QUEUE_RETRY_DELAY = Duration.ofMillis(500);

  private final ClientContext context;
  private final Supplier<@Nullable RpcConnection> connectionSupplier;
  private final Supplier<String> problemSupplier;
  private int pendingCallCount;
  private long lastResponseNanos;
  private long lastQueueProgressNanos;
  private long lastAnsweredRequestNanos;

  /** {@code problemSupplier} gives the error message of a call that has no connection. */
  ServerCalls(
      ClientContext context,
      Supplier<@Nullable RpcConnection> connectionSupplier,
      Supplier<String> problemSupplier) {
    this.context = context;
    this.connectionSupplier = connectionSupplier;
    this.problemSupplier = problemSupplier;
  }

  /** Calls a method that has no payload. */
  public <Q extends MessageLite, R extends MessageLite> void call(
      Method<Q, R> method, Q request, Consumer<R> onSuccess, Consumer<RpcException> onFailure) {
    call(method, request, Unpooled.EMPTY_BUFFER, ServerCalls::discardPayload, onSuccess, onFailure);
  }

  /** Calls a method that has no payload, and that the server may queue. */
  public <Q extends MessageLite, R extends MessageLite> void callWithoutTimeout(
      Method<Q, R> method, Q request, Consumer<R> onSuccess, Consumer<RpcException> onFailure) {
    runOnReply(
        context.getNanos(),
        startCall(method, request, Unpooled.EMPTY_BUFFER, MAX_QUEUE_TIME)
            .thenApply(ServerCalls::discardPayload),
        onSuccess,
        onFailure);
  }

  /**
   * Calls a method and takes ownership of {@code payload}. Exactly one of the callbacks runs, in a
   * later task of the loop.
   *
   * @param decoder runs on the I/O thread, and takes ownership of the reply's payload
   */
  public <Q extends MessageLite, R extends MessageLite, T> void call(
      Method<Q, R> method,
      Q request,
      ByteBuf payload,
      Function<Reply<R>, T> decoder,
      Consumer<T> onSuccess,
      Consumer<RpcException> onFailure) {
    runOnReply(
        context.getNanos(),
        startCall(method, request, payload, context.settings().requestTimeout()).thenApply(decoder),
        onSuccess,
        onFailure);
  }

  /**
   * Calls a method that the server may queue for as long as it shows progress, and returns the
   * action that cancels the call. Unless that runs first, one of the callbacks runs in a later task
   * of the loop. A request that finds the server's queue full is repeated while that advances.
   *
   * @param decoder runs on the I/O thread, and takes ownership of the reply's payload
   * @param discard gets a decoded reply of a cancelled call
   */
  public <Q extends MessageLite, R extends MessageLite, T> Runnable callCancellably(
      Method<Q, R> method,
      Q request,
      Function<Reply<R>, T> decoder,
      Consumer<T> discard,
      Consumer<T> onSuccess,
      Consumer<RpcException> onFailure) {
    QueuedCall<Q, R, T> call =
        new QueuedCall<>(method, request, decoder, discard, onSuccess, onFailure);
    call.send();
    return call::cancel;
  }

  /** The decoder of a reply that has no payload. */
  public static <R> R discardPayload(Reply<R> reply) {
    reply.payload().release();
    return reply.response();
  }

  /** Returns whether neither a retry nor another server can make the request succeed. */
  public static boolean isPermanent(RpcException failure) {
    return switch (failure.getCode()) {
      case ERROR_CODE_APPLICATION_ENDED,
          ERROR_CODE_QUOTA_EXCEEDED,
          ERROR_CODE_PERMISSION_DENIED,
          ERROR_CODE_INVALID_ARGUMENT,
          ERROR_CODE_LOCAL_FAILURE ->
          true;
      default -> false;
    };
  }

  boolean hasPendingCall() {
    return pendingCallCount > 0;
  }

  long getLastResponseNanos() {
    return lastResponseNanos;
  }

  /** Returns when the refusal of a full queue last showed that it advances. */
  long getLastQueueProgressNanos() {
    return lastQueueProgressNanos;
  }

  long getLastAnsweredRequestNanos() {
    return lastAnsweredRequestNanos;
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<Reply<R>> startCall(
      Method<Q, R> method, Q request, ByteBuf payload, Duration timeout) {
    RpcConnection connection = connectionSupplier.get();
    if (connection != null) {
      return connection.call(method, request, payload, timeout);
    }
    payload.release();
    return CompletableFuture.failedFuture(
        new RpcException(ErrorCode.ERROR_CODE_CONNECTION_FAILED, problemSupplier.get()));
  }

  private <T> void runOnReply(
      long requestNanos,
      CompletableFuture<T> reply,
      Consumer<T> onSuccess,
      Consumer<RpcException> onFailure) {
    pendingCallCount++;
    context.runOnCompletion(
        reply,
        (result, failure) -> {
          pendingCallCount--;
          if (failure == null) {
            lastResponseNanos = context.getNanos();
            lastAnsweredRequestNanos = Math.max(lastAnsweredRequestNanos, requestNanos);
            onSuccess.accept(result);
          } else {
            onFailure.accept(RpcException.from(failure));
          }
        });
  }

  private final class QueuedCall<Q extends MessageLite, R extends MessageLite, T> {
    private final Method<Q, R> method;
    private final Q request;
    private final Function<Reply<R>, T> decoder;
    private final Consumer<T> discard;
    private final Consumer<T> onSuccess;
    private final Consumer<RpcException> onFailure;
    private final Duration stallTimeout =
        Collections.max(List.of(context.settings().requestTimeout(), MIN_STALL_TIMEOUT));
    private final long startNanos = context.getNanos();
    private long progressNanos = startNanos;
    private long queueProgress = -1;
    private @Nullable CompletableFuture<Reply<R>> reply;
    private boolean cancelled;

    QueuedCall(
        Method<Q, R> method,
        Q request,
        Function<Reply<R>, T> decoder,
        Consumer<T> discard,
        Consumer<T> onSuccess,
        Consumer<RpcException> onFailure) {
      this.method = method;
      this.request = request;
      this.decoder = decoder;
      this.discard = discard;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    void send() {
      if (cancelled) {
        return;
      }
      long requestNanos = context.getNanos();
      RpcConnection connection = connectionSupplier.get();
      reply =
          connection == null
              ? startCall(method, request, Unpooled.EMPTY_BUFFER, stallTimeout)
              : connection.callQueued(method, request, stallTimeout);
      runOnReply(
          requestNanos,
          reply.thenApply(decoder),
          result -> (cancelled ? discard : onSuccess).accept(result),
          this::handleFailure);
    }

    void cancel() {
      cancelled = true;
      if (reply != null) {
        reply.cancel(false);
      }
    }

    private void handleFailure(RpcException failure) {
      if (cancelled) {
        return;
      }
      RpcError error = failure.getError();
      if (error.hasQueueProgress()) {
        if (queueProgress >= 0 && queueProgress != error.getQueueProgress()) {
          progressNanos = context.getNanos();
          lastQueueProgressNanos = progressNanos;
        }
        queueProgress = error.getQueueProgress();
      }
      if (error.hasQueueProgress()
          && !context.hasElapsed(progressNanos, stallTimeout)
          && !context.hasElapsed(startNanos, MAX_QUEUE_TIME)) {
        context.loop().schedule(FULL_QUEUE_RETRY_DELAY, this::send);
      } else {
        onFailure.accept(failure);
      }
    }
  }
}
