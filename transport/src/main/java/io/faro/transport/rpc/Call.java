package io.faro.transport.rpc;

import com.google.protobuf.MessageLite;
import io.faro.transport.proto.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** A received request. Any thread may answer it, and only the first answer is sent. */
public final class Call<Q extends MessageLite, R extends MessageLite> {
  private final Session session;
  private final int requestId;
  private final long requestBytes;
  private final Q request;
  private final AtomicBoolean responded = new AtomicBoolean();
  private volatile boolean cancelled;

  Call(Session session, Frame frame, Q request) {
    this.session = session;
    this.requestId = frame.requestId();
    this.requestBytes = frame.estimateParsedBytes();
    this.request = request;
  }

  public Q getRequest() {
    return request;
  }

  public Session getSession() {
    return session;
  }

  /** Returns whether nobody waits for the answer. The call must still be answered. */
  public boolean isCancelled() {
    return cancelled || !session.isOpen();
  }

  /** Throws {@code PERMISSION_DENIED} unless the caller may access {@code applicationId}. */
  public void checkAccess(long applicationId) {
    if (!session.getPrincipal().canAccess(applicationId)) {
      throw new RpcException(
          ErrorCode.ERROR_CODE_PERMISSION_DENIED,
          "the credential is not that of application " + applicationId);
    }
  }

  public void respond(R response) {
    respond(response, Unpooled.EMPTY_BUFFER);
  }

  /**
   * Responds, and takes ownership of {@code payload}, which may be composite. The future completes
   * normally once the payload is released, whether or not it was sent.
   */
  public CompletableFuture<Void> respond(R response, ByteBuf payload) {
    return sendResponse(Frame.RESPONSE, response, payload);
  }

  /** Answers with the error that {@link RpcException#from} gives for {@code failure}. */
  public void fail(Throwable failure) {
    sendResponse(Frame.ERROR, session.connection.toError(failure), Unpooled.EMPTY_BUFFER);
  }

  /** Answers with the outcome of {@code result}. */
  public void completeWith(CompletableFuture<R> result) {
    result.whenComplete(
        (response, failure) -> {
          if (failure == null) {
            respond(response);
          } else {
            fail(failure);
          }
        });
  }

  void cancel() {
    cancelled = true;
  }

  private CompletableFuture<Void> sendResponse(int kind, MessageLite message, ByteBuf payload) {
    if (!responded.compareAndSet(false, true)) {
      payload.release();
      return CompletableFuture.completedFuture(null);
    }
    return session.connection.sendResponse(
        session,
        new Frame(kind, 0, requestId, message.toByteArray(), payload.readableBytes()),
        payload,
        requestBytes);
  }
}
