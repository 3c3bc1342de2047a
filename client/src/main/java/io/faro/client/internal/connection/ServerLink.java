package io.faro.client.internal.connection;

import com.google.protobuf.MessageLite;
import io.faro.core.placement.Member;
import io.faro.transport.Methods;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.Reply;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection to one server, and what this client knows of the server's availability. Confined
 * to the client's loop, where all callbacks run.
 *
 * <p>A link is writable, failed (the last evidence says that it takes no pushes) or unknown (not
 * connected, and nothing has failed). A probe connects if necessary and asks for the phase. The
 * status in the cluster map never excludes a server; it decides only whether a probe is worth a
 * wait.
 */
public final class ServerLink {
  private static final Logger LOG = LoggerFactory.getLogger(ServerLink.class);
  private static final long MIN_PROBE_INTERVAL_MILLIS = 30;
  private static final long MAX_PROBE_INTERVAL_MILLIS = 600;
  private static final Duration SLOW_READ_PENALTY = Duration.ofSeconds(10);

  /** Bounds the wait for a server that sends keepalives but never answers. */
  private static final Duration MAX_QUEUE_TIME = Duration.ofHours(1);

  private final ClientContext context;
  private final ServerTable table;
  private final RpcClient rpcClient;
  private Member member;
  private @Nullable RpcConnection connection;
  private ServerPhase phase = ServerPhase.SERVER_PHASE_RECOVERING;
  private boolean failed;
  private boolean credentialRefused;
  private boolean probing;
  private boolean closed;
  private String lastProblem = "has not answered";

  /** Rises when the link disconnects on purpose, which invalidates the probe in progress. */
  private int generation;

  private int pendingCallCount;
  private long probeIntervalMillis = MIN_PROBE_INTERVAL_MILLIS;
  private long probeStartNanos;
  private long nextProbeNanos;
  private long lastObservationNanos;
  private long failureNanos;
  private long lastResponseNanos;
  private long slowReadNanos;
  private long startMapVersion;

  ServerLink(ClientContext context, ServerTable table, RpcClient rpcClient, Member member) {
    this.context = context;
    this.table = table;
    this.rpcClient = rpcClient;
    this.member = member;
  }

  public int getServerId() {
    return member.serverId();
  }

  public Member getMember() {
    return member;
  }

  /** Returns the open connection, if any. Its identity stands for the server's incarnation. */
  public @Nullable RpcConnection getConnection() {
    return connection != null && connection.isOpen() ? connection : null;
  }

  public boolean isWritable() {
    return getConnection() != null && phase == ServerPhase.SERVER_PHASE_SERVING;
  }

  public boolean isReadable() {
    return isWritable() || (getConnection() != null && phase == ServerPhase.SERVER_PHASE_DRAINING);
  }

  /** Returns whether the open connection may soon end because the server is silent. */
  public boolean isSuspected() {
    RpcConnection openConnection = getConnection();
    return openConnection != null && openConnection.isSuspected();
  }

  /** Returns whether responses are arriving, but so slowly that others may wait behind them. */
  public boolean hasBacklog() {
    RpcConnection openConnection = getConnection();
    return openConnection != null && openConnection.hasBacklog();
  }

  /** Returns whether requests wait for a transfer, or in a queue of the server that advances. */
  public boolean isProgressing() {
    RpcConnection openConnection = getConnection();
    return openConnection != null && openConnection.isProgressing();
  }

  public boolean isSlowForReads() {
    return !context.hasElapsed(slowReadNanos, SLOW_READ_PENALTY);
  }

  public boolean isReportedDead() {
    return member.status() == Member.Status.DEAD;
  }

  /** Returns the cluster map version at the last planned restart of the server; 0 if unknown. */
  public long getStartMapVersion() {
    return startMapVersion;
  }

  public boolean hasFailed() {
    return failed;
  }

  /** Returns when the server stopped taking pushes; meaningful while {@link #hasFailed}. */
  public long getFailureNanos() {
    return failureNanos;
  }

  public long getLastResponseNanos() {
    return lastResponseNanos;
  }

  /**
   * Returns whether a probe of a presumably healthy server started less than {@code maxAge} ago.
   */
  public boolean isConnecting(Duration maxAge) {
    return probing
        && !failed
        && member.status() == Member.Status.ACTIVE
        && !context.hasElapsed(probeStartNanos, maxAge);
  }

  /** Probes a server that is not writable, unless it was probed recently. */
  public void probeIfDue() {
    if (!isWritable() && (!failed || context.getNanos() >= nextProbeNanos)) {
      probe();
    }
  }

  /** Also probes a writable server, if it has not answered for {@code maxAge}. */
  public void probeIfIdle(Duration maxAge) {
    if (isWritable() && context.hasElapsed(lastResponseNanos, maxAge)) {
      probe();
    } else {
      probeIfDue();
    }
  }

  /**
   * Probes a server that is not writable, unless the evidence for that is from {@code sinceNanos}
   * or later. Returns whether such a probe is running and started less than {@code maxAge} ago.
   */
  public boolean requireObservationSince(long sinceNanos, Duration maxAge) {
    if (isWritable() || (failed && lastObservationNanos >= sinceNanos)) {
      return false;
    }
    probe();
    return probing && !context.hasElapsed(probeStartNanos, maxAge);
  }

  /** Asks for the phase, connecting first if necessary. Observers of the table hear the outcome. */
  public void probe() {
    if (probing || closed) {
      return;
    }
    probing = true;
    probeStartNanos = context.getNanos();
    if (getConnection() != null) {
      requestPhase();
      return;
    }
    int probeGeneration = generation;
    Notification.Listener listener =
        Methods.PHASE_CHANGED.newListener(
            notice -> context.loop().execute(() -> onPhaseNotice(probeGeneration, notice)));
    context.runOnCompletion(
        rpcClient.connect(member.address(), listener),
        (opened, failure) -> {
          if (probeGeneration != generation) {
            if (opened != null) {
              opened.close();
            }
          } else if (failure != null) {
            failProbe(RpcException.from(failure));
          } else {
            onConnected(opened);
          }
        });
  }

  /** Stops pushes to this server until a probe finds it serving. Reads continue. */
  public void rejectPushes(RpcConnection rejectingConnection, RpcException reason) {
    if (isWritable() && rejectingConnection == connection) {
      phase = ServerPhase.SERVER_PHASE_DRAINING;
      recordFailure(String.valueOf(reason.getMessage()), context.getNanos());
    }
  }

  public void recordAcceptedPush() {
    probeIntervalMillis = MIN_PROBE_INTERVAL_MILLIS;
  }

  /** Makes readers prefer other servers for a while. */
  public void recordSlowRead() {
    slowReadNanos = context.getNanos();
  }

  /** Calls a method that has no payload. */
  public <Q extends MessageLite, R extends MessageLite> void call(
      Method<Q, R> method, Q request, Consumer<R> onSuccess, Consumer<RpcException> onFailure) {
    call(method, request, Unpooled.EMPTY_BUFFER, ServerLink::discardPayload, onSuccess, onFailure);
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
    if (connection == null) {
      payload.release();
      RpcException failure = new RpcException(ErrorCode.ERROR_CODE_CONNECTION_FAILED, lastProblem);
      context.loop().execute(() -> onFailure.accept(failure));
      return;
    }
    pendingCallCount++;
    context.runOnCompletion(
        connection
            .call(method, request, payload, context.settings().requestTimeout())
            .thenApply(decoder),
        (result, failure) -> {
          pendingCallCount--;
          if (failure == null) {
            lastResponseNanos = context.getNanos();
            onSuccess.accept(result);
          } else {
            onFailure.accept(RpcException.from(failure));
          }
        });
  }

  /**
   * Calls a method that the server may queue for as long as the connection is alive, and returns
   * the action that cancels the call. Unless that runs first, one of the callbacks runs in a later
   * task of the loop.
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
    CompletableFuture<Reply<R>> reply =
        connection == null
            ? CompletableFuture.failedFuture(
                new RpcException(ErrorCode.ERROR_CODE_CONNECTION_FAILED, lastProblem))
            : connection.call(method, request, Unpooled.EMPTY_BUFFER, MAX_QUEUE_TIME);
    AtomicBoolean cancelled = new AtomicBoolean();
    pendingCallCount++;
    context.runOnCompletion(
        reply.thenApply(decoder),
        (result, failure) -> {
          pendingCallCount--;
          if (failure == null) {
            lastResponseNanos = context.getNanos();
            (cancelled.get() ? discard : onSuccess).accept(result);
          } else if (!cancelled.get()) {
            onFailure.accept(RpcException.from(failure));
          }
        });
    return () -> {
      cancelled.set(true);
      reply.cancel(false);
    };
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

  /** Returns the server's identity and its latest failure, for error messages. */
  public String describeProblem() {
    return this + ": " + lastProblem;
  }

  @Override
  public String toString() {
    return "server " + member.serverId() + " at " + member.address();
  }

  boolean hasRefusedCredential() {
    return credentialRefused;
  }

  void updateMember(Member current) {
    if (!current.equals(member)) {
      nextProbeNanos = 0;
    }
    if (!current.address().equals(member.address()) && getConnection() == null) {
      closeConnection();
      failed = false;
    }
    member = current;
  }

  void closeIfIdle(Duration idleTime) {
    if (connection != null) {
      connection.closeIfIdle(idleTime);
    }
  }

  void close() {
    closed = true;
    failed = true;
    lastProblem = "the connection was closed locally";
    closeConnection();
  }

  private void closeConnection() {
    generation++;
    probing = false;
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private void onConnected(RpcConnection opened) {
    if (opened.getServerId() != member.serverId()) {
      opened.close();
      failProbe(
          new RpcException(
              ErrorCode.ERROR_CODE_CONNECTION_FAILED,
              "the address answers with server id " + opened.getServerId()));
      return;
    }
    connection = opened;
    credentialRefused = false;
    phase = ServerPhase.SERVER_PHASE_RECOVERING;
    opened
        .getCloseFuture()
        .thenAccept(cause -> context.loop().execute(() -> onClosed(opened, cause)));
    requestPhase();
  }

  private void requestPhase() {
    int probeGeneration = generation;
    call(
        Methods.GET_PHASE,
        Empty.getDefaultInstance(),
        notice -> {
          if (probeGeneration == generation) {
            probing = false;
            setPhase(notice, probeStartNanos);
          }
        },
        failure -> {
          if (probeGeneration == generation) {
            closeConnection();
            failProbe(failure);
          }
        });
  }

  private void failProbe(RpcException failure) {
    probing = false;
    credentialRefused = failure.getCode() == ErrorCode.ERROR_CODE_UNAUTHENTICATED;
    recordFailure(String.valueOf(failure.getMessage()), probeStartNanos);
    table.refreshClusterMap();
  }

  private void onPhaseNotice(int noticeGeneration, PhaseNotice notice) {
    if (noticeGeneration == generation && connection != null) {
      setPhase(notice, context.getNanos());
    }
  }

  private void setPhase(PhaseNotice notice, long observationNanos) {
    phase = notice.getPhase();
    startMapVersion = notice.getStartMapVersion();
    if (phase == ServerPhase.SERVER_PHASE_SERVING) {
      failed = false;
      table.notifyObservers();
    } else {
      recordFailure("its phase is " + phase, observationNanos);
    }
  }

  /** An idle connection that ends says nothing about the server's present state. */
  private void onClosed(RpcConnection closedConnection, RpcException cause) {
    if (closedConnection != connection) {
      return;
    }
    connection = null;
    if (failed || pendingCallCount > 0) {
      recordFailure(String.valueOf(cause.getMessage()), context.getNanos());
    } else {
      table.notifyObservers();
    }
  }

  private void recordFailure(String problem, long observationNanos) {
    lastProblem = problem;
    lastObservationNanos = Math.max(lastObservationNanos, observationNanos);
    if (!failed) {
      LOG.info("Not pushing to {}", describeProblem());
      failed = true;
      failureNanos = context.getNanos();
      lastObservationNanos = failureNanos;
    }
    long delayMillis =
        context.platform().getRandom().nextLong(probeIntervalMillis / 2, probeIntervalMillis);
    nextProbeNanos = context.getNanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    probeIntervalMillis = Math.min(MAX_PROBE_INTERVAL_MILLIS, 2 * probeIntervalMillis);
    table.notifyObservers();
  }
}
