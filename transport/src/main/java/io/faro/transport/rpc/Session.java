package io.faro.transport.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.faro.core.FeatureLevel;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.StreamHandler;
import io.faro.transport.proto.Challenge;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.Hello;
import io.faro.transport.proto.RpcError;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening end of a connection. Thread-safe. */
public final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** A silent client may hold reserved memory that other clients wait for. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration FRAME_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_PENDING_CALLS = 65_536;

  // The estimated heap of the objects, without the headers.
  private static final int SESSION_BYTES = 2048;
  private static final int CALL_BYTES = 512;

  private final RpcServer server;
  private final long id;
  private final ByteStream stream;
  private final FramedConnection connection;
  private final ResponseQueue responses;
  private final Map<Integer, Call<?, ?>> unansweredCalls = new HashMap<>();
  private final ByteString challengeNonce;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile @Nullable Credential credential;
  private volatile FeatureLevel featureLevel = FeatureLevel.V0_2_1;
  private volatile long lastUseNanos;
  private EventLoop.@Nullable Timer handshakeTimer;
  private Runnable stopCountingHandshake = () -> {};
  private int pendingCallCount;

  /** This session's part of the {@link SessionMemory}. */
  private long reservedBytes;

  private int partialHeaderBytes;
  private boolean closeAfterResponses;

  Session(RpcServer server, long id, ByteStream stream) {
    this.server = server;
    this.id = id;
    this.stream = stream;
    this.challengeNonce = FramedConnection.newNonce(server.getPlatform());
    this.lastUseNanos = server.getPlatform().getNanoTime();
    this.connection = new FramedConnection(stream, server.getAllocator(), new Endpoint());
    this.responses = new ResponseQueue(connection);
  }

  /** Returns an id that is unique in this listener. */
  public long getId() {
    return id;
  }

  public Principal getPrincipal() {
    return Objects.requireNonNull(credential).getPrincipal();
  }

  /** Returns the highest level that both ends support. The cluster's may be lower. */
  public FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  public String getRemoteAddress() {
    return stream.getRemoteAddress();
  }

  public boolean isOpen() {
    return !closed.isDone();
  }

  public CompletableFuture<Void> getCloseFuture() {
    return closed;
  }

  /** Sends a notification, in order with the answers that the calling thread gives. */
  public <M extends MessageLite> void sendNotification(Notification<M> notification, M message) {
    Frame frame = Frame.of(Frame.NOTIFICATION, notification.id(), 0, message);
    stream
        .getLoop()
        .execute(
            () -> {
              if (credential != null) {
                connection.send(frame);
              }
            });
  }

  /** Tells the peer that its reads are in a queue that advances. */
  public void reportProgress() {
    stream.getLoop().execute(() -> connection.send(FramedConnection.PROGRESS));
  }

  /** Closes the connection at once. */
  public void close() {
    stream.getLoop().execute(() -> connection.close("closed locally"));
  }

  /** Closes the connection as soon as it has no unanswered request. */
  void closeAfterResponses() {
    stream
        .getLoop()
        .execute(
            () -> {
              closeAfterResponses = true;
              closeIfNoPendingCalls();
            });
  }

  /** Closes the connection if its key was removed, or if it has been idle for too long. */
  void closeIfExpired(long nowNanos) {
    Credential currentCredential = credential;
    if (currentCredential != null && !server.getKeyRing().hasKey(currentCredential.getKeyId())) {
      close();
    } else if (nowNanos - lastUseNanos > IDLE_TIMEOUT.toNanos()) {
      closeAfterResponses();
    }
  }

  StreamHandler start() {
    EventLoop loop = stream.getLoop();
    handshakeTimer = loop.schedule(HANDSHAKE_TIMEOUT, () -> connection.close("handshake timeout"));
    stopCountingHandshake = server.getHandshakeLimit().add(this::close);
    Challenge challenge = Challenge.newBuilder().setNonce(challengeNonce).build();
    loop.execute(() -> connection.send(Frame.of(Frame.HANDSHAKE, 0, 0, challenge)));
    return connection;
  }

  /** Lets the peer cancel {@code call}. It must run on the stream's loop. */
  void addCall(int requestId, Call<?, ?> call) {
    unansweredCalls.put(requestId, call);
  }

  /** {@code requestBytes} is the estimated heap of the request, which is still reserved. */
  CompletableFuture<Void> sendResponse(Frame frame, ByteBuf payload, long requestBytes) {
    CompletableFuture<Void> released = new CompletableFuture<>();
    connection.execute(
        () -> {
          // A handler keeps its request until the response is sent, but not after an error. So the
          // requests that a full queue refuses do not add up behind a slow link.
          boolean keepsRequest = frame.kind() != Frame.ERROR;
          if (!keepsRequest) {
            unansweredCalls.remove(frame.requestId());
            releaseMemory(requestBytes);
          }
          long heldBytes = CALL_BYTES + frame.header().length + (keepsRequest ? requestBytes : 0);
          Call<?, ?> call = unansweredCalls.get(frame.requestId());
          reserveMemory(frame.header().length);
          responses
              .send(frame, payload, () -> call != null && call.isCancelled())
              .thenRun(
                  () -> {
                    unansweredCalls.remove(frame.requestId());
                    pendingCallCount--;
                    releaseMemory(heldBytes);
                    released.complete(null);
                    closeIfNoPendingCalls();
                  });
        });
    return released;
  }

  RpcError toError(Throwable failure) {
    RpcError error = RpcException.from(failure).getError();
    if (error.getCode() != ErrorCode.ERROR_CODE_INTERNAL
        && error.getCode() != ErrorCode.ERROR_CODE_LOCAL_FAILURE) {
      return error;
    }
    LOG.error("A request from {} failed", getRemoteAddress(), failure);
    return error.toBuilder().setCode(ErrorCode.ERROR_CODE_INTERNAL).build();
  }

  /** Closes the connection if its principal holds too much. Returns whether it is still open. */
  private boolean reserveMemory(long byteCount) {
    if (isOpen() && server.getMemory().tryReserve(getPrincipal(), byteCount)) {
      reservedBytes += byteCount;
    } else if (isOpen()) {
      long refusalCount = server.getMemory().getRefusalCount();
      if (Long.bitCount(refusalCount) == 1) {
        LOG.warn(
            "Closing the connection from {}, {} so far: the connections, unanswered requests and"
                + " unread responses of {} exceed its share of the heap",
            getRemoteAddress(),
            refusalCount,
            getPrincipal());
      }
      connection.close("the peer holds too much memory");
    }
    return isOpen();
  }

  /** The end of the connection releases everything. */
  private void releaseMemory(long byteCount) {
    if (isOpen() && byteCount > 0) {
      reservedBytes -= byteCount;
      server.getMemory().release(getPrincipal(), byteCount);
    }
  }

  private void closeIfNoPendingCalls() {
    if (closeAfterResponses && pendingCallCount == 0) {
      connection.close("closed after the last answer");
    }
  }

  private void authenticatePeer(Hello hello) {
    byte[][] nonces = {challengeNonce.toByteArray(), hello.getNonce().toByteArray()};
    Credential claimedCredential =
        Arrays.stream(Role.values())
            .filter(role -> role.name().equals(hello.getRole()))
            .findFirst()
            .map(role -> new Principal(role, hello.getApplicationId()))
            .map(principal -> server.getKeyRing().find(principal, hello.getKeyId()))
            .orElse(null);
    if (claimedCredential == null
        || !MessageDigest.isEqual(
            claimedCredential.sign(FramedConnection.HELLO_PURPOSE, nonces),
            hello.getProof().toByteArray())) {
      refuseCredential("the credential was not issued by a current key of this cluster");
      return;
    }
    if (!server.servesCluster(hello.getClusterId())) {
      refuseCredential("the credential belongs to another cluster");
      return;
    }
    ByteString namedAddress = RpcConnection.getNamedAddress(hello);
    if (!namedAddress.isEmpty() && !namedAddress.toStringUtf8().equals(server.getPeerAddress())) {
      refuseCredential(
          server.getPeerAddress().isEmpty()
              ? "it is not a coordinator"
              : "its advertised-address is " + server.getPeerAddress());
      return;
    }
    featureLevel = FeatureLevel.fromNumber(hello.getMaxFeatureLevel());
    credential = claimedCredential;
    cancelHandshakeTimer();
    reserveMemory(SESSION_BYTES);
    byte[] proof = claimedCredential.sign(FramedConnection.WELCOME_PURPOSE, nonces);
    connection.send(Frame.of(Frame.HANDSHAKE, 0, 0, server.newWelcome(proof)));
  }

  private void refuseCredential(String message) {
    RpcError error = new RpcException(ErrorCode.ERROR_CODE_UNAUTHENTICATED, message).getError();
    server.countRefusedCredential();
    connection.send(Frame.of(Frame.ERROR, 0, 0, error));
    connection.close(message);
  }

  private @Nullable PayloadReceiver onRequest(Frame frame) throws ProtocolException {
    if (++pendingCallCount > MAX_PENDING_CALLS) {
      throw new ProtocolException("more than " + MAX_PENDING_CALLS + " unanswered requests");
    }
    if (!reserveMemory(CALL_BYTES + frame.estimateParsedBytes())) {
      return null;
    }
    lastUseNanos = server.getPlatform().getNanoTime();
    try {
      return server.getService().dispatch(this, frame);
    } catch (RuntimeException e) {
      new Call<>(this, frame, RpcError.getDefaultInstance()).fail(e);
      return null;
    }
  }

  private void cancelHandshakeTimer() {
    if (handshakeTimer != null) {
      handshakeTimer.cancel();
      handshakeTimer = null;
      stopCountingHandshake.run();
    }
  }

  private final class Endpoint implements FramedConnection.Endpoint {
    @Override
    public int getMaxHeaderBytes() {
      if (credential == null) {
        return Frame.MAX_HANDSHAKE_HEADER_BYTES;
      }
      return getPrincipal().role() == Role.CLUSTER
          ? Frame.MAX_HEADER_BYTES
          : Frame.MAX_CLIENT_HEADER_BYTES;
    }

    @Override
    public void onPartialHeader(int byteCount) {
      // Small headers, which include those of the handshake, are part of SESSION_BYTES.
      if (byteCount > Frame.MAX_HANDSHAKE_HEADER_BYTES) {
        reserveMemory(byteCount - partialHeaderBytes);
        partialHeaderBytes = byteCount;
      } else {
        releaseMemory(partialHeaderBytes);
        partialHeaderBytes = 0;
      }
    }

    @Override
    public @Nullable PayloadReceiver onFrame(Frame frame) throws IOException {
      if (credential == null && frame.kind() == Frame.HANDSHAKE) {
        authenticatePeer(Hello.parseFrom(frame.header()));
        return null;
      }
      if (credential == null || frame.kind() != Frame.REQUEST) {
        throw new ProtocolException("unexpected frame kind " + frame.kind());
      }
      return onRequest(frame);
    }

    @Override
    public Duration getSilenceTimeout() {
      return SILENCE_TIMEOUT;
    }

    @Override
    public Duration getFrameTimeout() {
      return FRAME_TIMEOUT;
    }

    @Override
    public boolean isBusy() {
      return pendingCallCount > 0;
    }

    @Override
    public void onTick() {
      // Only the connecting end has request timeouts.
    }

    @Override
    public void onCancel(int requestId) {
      Call<?, ?> call = unansweredCalls.get(requestId);
      if (call != null) {
        call.cancel();
      }
    }

    @Override
    public void onClosed(String reason, @Nullable Error localFailure) {
      LOG.debug("Connection from {} ended: {}", getRemoteAddress(), reason);
      cancelHandshakeTimer();
      releaseMemory(reservedBytes);
      closed.complete(null);
    }
  }
}
