package io.faro.client.internal.connection;

import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.Display;
import io.faro.transport.Methods;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.WriteRefusal;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection to one server, and the failure detector for it. Confined to the client's loop,
 * where all callbacks run.
 *
 * <p>While a {@link ServerWatch} has the link, it probes a server that has been quiet for {@link
 * #PING_INTERVAL}: it connects if necessary, and asks for the phase. The transport closes a
 * connection that stays silent during a request. An unwatched link sends nothing.
 *
 * <p>Each server also relays which others the coordinator finds silent. Those count as down until
 * they answer a probe, so the clients of a job do not wait for one timeout each.
 *
 * <p>A probe that lacks a socket waits in the {@link SocketQueue}, and leaves the state unchanged.
 */
public final class ServerLink {
  /** What this client knows of the server. The cluster map only gives the initial state. */
  public enum State {
    /** No connection is ready, and no failure is known. */
    CONNECTING,
    UP,
    /** It takes reads only. */
    DRAINING,
    DOWN
  }

  /** Shorter than any restart, so that a server that has answered within it has kept its memory. */
  public static final Duration PING_INTERVAL = Duration.ofMillis(250);

  /** How long a new attempt to reach a server that is down is worth waiting for. */
  public static final Duration RECHECK_TIMEOUT = PING_INTERVAL.multipliedBy(2);

  /** A healthy watched server answers at least twice in this period. */
  public static final Duration RESPONSIVE_PERIOD = PING_INTERVAL.multipliedBy(3);

  /** How long an opening connection keeps its turn while another server may be ready. */
  public static final Duration CONNECT_WAIT = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(ServerLink.class);
  private static final Duration SLOW_READ_PENALTY = Duration.ofSeconds(10);

  private final ClientContext context;
  private final ServerTable table;
  private final RpcClient rpcClient;
  private final ServerCalls calls;
  private final Set<ServerWatch> watches = new LinkedHashSet<>();
  private Member member;
  private State state;
  private @Nullable RpcConnection connection;
  private EventLoop.@Nullable Timer pingTimer;
  private Set<Integer> relayedSilentIds = Set.of();
  private WriteRefusal writeRefusal = WriteRefusal.WRITE_REFUSAL_NONE;
  private boolean isolated;
  private boolean unregistered;
  private boolean credentialRefused;
  private boolean lacksSocket;
  private boolean queuedForSocket;
  private long socketTicket;
  private long probeRequestNanos;
  private int readerCount;
  private boolean probing;
  private boolean closed;
  private String lastProblem = "has not answered";

  /** Rises when the link disconnects on purpose, which invalidates the probe in progress. */
  private int generation;

  private long probeStartNanos;

  /** When the phase was last requested. */
  private long pingNanos;

  /** Unlike {@link #probeStartNanos}, it includes the wait for a socket. */
  private long connectStartNanos;

  /** When a probe last ended or a drain was announced; 0 if the next probe is due at once. */
  private long evidenceNanos;

  private long slowReadNanos;
  private boolean wasSilent;

  /** Whether the server has drained since it was last up. */
  private boolean drained;

  /** When the server last answered a probe after a silence. */
  private long recoveryNanos;

  ServerLink(ClientContext context, ServerTable table, RpcClient rpcClient, Member member) {
    this.context = context;
    this.table = table;
    this.rpcClient = rpcClient;
    this.calls = new ServerCalls(context, () -> connection, () -> lastProblem);
    this.member = member;
    this.state = member.status() == Member.Status.ACTIVE ? State.CONNECTING : State.DOWN;
  }

  public int getServerId() {
    return member.serverId();
  }

  public Member getMember() {
    return member;
  }

  public ServerCalls getCalls() {
    return calls;
  }

  /** Returns the open connection, if any. Its identity stands for the server's incarnation. */
  public @Nullable RpcConnection getConnection() {
    return connection != null && connection.isOpen() ? connection : null;
  }

  public boolean isIndependentOf(ServerLink other) {
    return member.isIndependentOf(other.member);
  }

  public State getState() {
    return state;
  }

  public boolean isWritable() {
    return state == State.UP && getConnection() != null;
  }

  public boolean isReadable() {
    return (state == State.UP || state == State.DRAINING) && getConnection() != null;
  }

  /** Returns whether the server is known to take no pushes. */
  public boolean hasFailed() {
    return state == State.DRAINING || state == State.DOWN;
  }

  /**
   * Returns whether no failure is known, but a probe has been unanswered for {@code minAge} while
   * no general delay explains that.
   */
  public boolean isSuspected(Duration minAge) {
    return !hasFailed() && !isResponsive() && isProbePending(minAge) && isSilenceSignificant();
  }

  /** Returns whether a server of this one's rack has recently failed by silence. */
  public boolean isInFailingRack() {
    return table.hasRecentTimeoutInRack(member.rackHash());
  }

  /**
   * Returns whether a short silence is a sign of a failure. Late answers of other servers explain
   * it, unless its rack is failing.
   */
  public boolean isSilenceSignificant() {
    return !table.areAnswersLate() || isInFailingRack();
  }

  /** Returns whether the server says that it would not hear of its removal from the cluster. */
  public boolean isIsolated() {
    return isolated && isWritable();
  }

  /** Returns whether the server's process says that no coordinator knows of it. */
  public boolean isUnregistered() {
    return unregistered;
  }

  public boolean hasFullDisks() {
    return state == State.DRAINING && writeRefusal == WriteRefusal.WRITE_REFUSAL_DISKS_FULL;
  }

  /**
   * Returns whether the server takes no pushes, and no restart or drain in progress is the cause.
   */
  public boolean isOutOfService() {
    return !isWritable()
        && (isReportedDead()
            || member.status() == Member.Status.DECOMMISSIONING
            || (state == State.DRAINING
                && (writeRefusal == WriteRefusal.WRITE_REFUSAL_DECOMMISSIONING
                    || writeRefusal == WriteRefusal.WRITE_REFUSAL_DISKS_FAILED)));
  }

  /** Returns whether the probe waits for a socket, or has only just been granted one. */
  public boolean waitsForSocket() {
    return lacksSocket && probing && !isProbePending(RECHECK_TIMEOUT);
  }

  /** Returns whether the server may be disconnected only because this process lacks sockets. */
  public boolean lacksSocket() {
    return lacksSocket;
  }

  public boolean isResponsive() {
    return !context.hasElapsed(calls.getLastResponseNanos(), RESPONSIVE_PERIOD);
  }

  /** Returns whether the server has only just answered after a silence. */
  public boolean isRecovering() {
    return !context.hasElapsed(recoveryNanos, RECHECK_TIMEOUT);
  }

  public boolean isSlowForReads() {
    return !context.hasElapsed(slowReadNanos, SLOW_READ_PENALTY);
  }

  public boolean isReportedDead() {
    return member.status() == Member.Status.DEAD;
  }

  /** Returns when the server last showed that queued reads advance. */
  public long getLastProgressNanos() {
    return connection == null
        ? 0
        : Math.max(
            calls.getLastQueueProgressNanos(),
            context.getNanos() - connection.getNanosSinceProgress());
  }

  public long getLastResponseNanos() {
    return calls.getLastResponseNanos();
  }

  /**
   * Returns the latest time at which the server is known to have been alive. That is the start of a
   * request, because its response may have waited in the network or during a pause of this process.
   */
  public long getLastAliveNanos() {
    return calls.getLastAnsweredRequestNanos();
  }

  /** Returns whether a connection has been opening for less than {@code maxAge}. */
  public boolean isConnecting(Duration maxAge) {
    return state == State.CONNECTING && probing && !context.hasElapsed(connectStartNanos, maxAge);
  }

  /** Returns whether the server is down by outdated evidence, and a probe will soon renew it. */
  public boolean isRechecking() {
    return isOutdated() && probing && !isProbePending(RECHECK_TIMEOUT);
  }

  /**
   * Probes a server that is not up, unless the evidence for that is recent. A draining server
   * announces its next phase, so only the loss of its connection can go unnoticed.
   */
  public void probeIfDue() {
    boolean due =
        switch (state) {
          case CONNECTING -> true;
          case UP -> false;
          case DRAINING -> context.hasElapsed(evidenceNanos, RpcConnection.SILENCE_TIMEOUT);
          case DOWN -> isOutdated() || context.hasElapsed(evidenceNanos, PING_INTERVAL);
        };
    if (due) {
      probe();
    }
  }

  /** Probes at once a server that has been quiet for a ping interval, even if it is up. */
  public void probeIfQuiet() {
    if (context.hasElapsed(getLastEvidenceNanos(), PING_INTERVAL)) {
      probe();
    }
  }

  /**
   * Makes sure that a ping from {@code nanos} or later is under way, whose answer notifies the
   * watches. It does not wait for an older probe, which would take up to another round trip.
   */
  public void pingUnlessSentSince(long nanos) {
    if (pingNanos < nanos) {
      pingNanos = context.getNanos();
      // The periodic probe reads the phase, and handles a failure.
      calls.callWithoutTimeout(
          Methods.GET_PHASE, Empty.getDefaultInstance(), notice -> notifyWatches(), failure -> {});
    }
  }

  /** Records that a push on {@code rejectingConnection} met the split signal. */
  public void recordSplit(@Nullable RpcConnection rejectingConnection, RpcException reason) {
    if (isWritable() && rejectingConnection == connection) {
      setState(State.DRAINING, String.valueOf(reason.getMessage()));
    }
  }

  /**
   * One server may have returned by the time another fails, as between two waves. So only a probe
   * after the latest failure shows that both are unavailable.
   */
  private boolean isOutdated() {
    return state == State.DOWN
        && (evidenceNanos < table.getLastFailureNanos()
            || context.hasElapsed(evidenceNanos, RpcConnection.SILENCE_TIMEOUT));
  }

  private boolean isProbePending(Duration minAge) {
    return probing && !queuedForSocket && context.hasElapsed(probeStartNanos, minAge);
  }

  /** Connects if necessary and asks for the phase, unless a probe is in progress. */
  public void probe() {
    probeRequestNanos = context.getNanos();
    if (probing || closed) {
      return;
    }
    probing = true;
    probeStartNanos = context.getNanos();
    connectStartNanos = probeStartNanos;
    if (getConnection() != null) {
      requestPhase();
      return;
    }
    socketTicket = context.sockets().takeTicket();
    if (context.sockets().hasWaitingLink()) {
      awaitSocket();
    } else {
      openConnection();
    }
  }

  private void awaitSocket() {
    lacksSocket = true;
    queuedForSocket = true;
    lastProblem = context.sockets().getLastFailure();
    context.sockets().addWaitingLink(socketTicket, this);
  }

  /** Ends the wait for a socket. Returns false if no request needs the connection any more. */
  boolean useSocket() {
    queuedForSocket = false;
    probing = !context.hasElapsed(probeRequestNanos, RECHECK_TIMEOUT);
    if (probing) {
      probeStartNanos = context.getNanos();
      openConnection();
    }
    return probing;
  }

  private void openConnection() {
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
          } else if (failure == null) {
            onConnected(opened);
          } else if (RpcException.from(failure).lacksSocket()) {
            // A failed probe would divert requests to spares, which need further sockets.
            context
                .sockets()
                .recordLinkFailure(String.valueOf(RpcException.from(failure).getMessage()));
            awaitSocket();
          } else {
            failProbe(RpcException.from(failure));
          }
        });
  }

  /** Keeps the connection from being reclaimed until {@link #removeReader}. */
  public void addReader() {
    readerCount++;
  }

  public void removeReader() {
    readerCount--;
  }

  /** Makes readers prefer other servers for a while. */
  public void recordSlowRead() {
    slowReadNanos = context.getNanos();
  }

  /** Returns the server's identity and its latest failure, for error messages. */
  public String describeProblem() {
    return this + ": " + lastProblem;
  }

  @Override
  public String toString() {
    return member.describe();
  }

  ServerTable getTable() {
    return table;
  }

  boolean hasRefusedCredential() {
    return credentialRefused;
  }

  void updateMember(Member current) {
    if (!current.equals(member)) {
      evidenceNanos = 0;
    }
    boolean moved = !current.address().equals(member.address());
    member = current;
    // A process that still answers at the previous address has been replaced.
    if (moved && !closed) {
      closeConnection();
      setState(State.CONNECTING, "has not answered");
    }
  }

  /**
   * Marks the server as down, unless this client has better evidence: a recent response, or a
   * pending call, whose connection has a timeout. A probe in progress continues.
   */
  void recordReportedSilence() {
    if (!hasFailed()
        && !calls.hasPendingCall()
        && context.hasElapsed(calls.getLastResponseNanos(), RpcConnection.SILENCE_TIMEOUT)) {
      setState(State.DOWN, "its heartbeats have stopped");
    }
  }

  void addWatch(ServerWatch watch) {
    watches.add(watch);
    schedulePing();
  }

  void removeWatch(ServerWatch watch) {
    watches.remove(watch);
  }

  void closeIfIdle(Duration idleTime) {
    if (connection != null) {
      connection.closeIfIdle(idleTime);
    }
  }

  /** A slice watches every server that has one of its copies, until the slice is saved. */
  boolean isIdle(Duration minQuietTime) {
    return watches.isEmpty()
        && readerCount == 0
        && !calls.hasPendingCall()
        && context.hasElapsed(calls.getLastResponseNanos(), minQuietTime);
  }

  /** Closes a connection without a call. The state changes at once, so no call can race it. */
  void reclaimConnection() {
    closeConnection();
    lacksSocket = true;
    evidenceNanos = 0;
    setState(state == State.UP ? State.CONNECTING : State.DOWN, "disconnected to free a socket");
  }

  void close() {
    closed = true;
    closeConnection();
    setState(State.DOWN, "the connection was closed locally");
  }

  private void schedulePing() {
    if (pingTimer == null && !watches.isEmpty() && !closed) {
      long quietNanos = context.getNanos() - getLastEvidenceNanos();
      long delayNanos =
          PING_INTERVAL.toNanos() - (quietNanos < PING_INTERVAL.toNanos() ? quietNanos : 0);
      pingTimer = context.loop().schedule(Duration.ofNanos(delayNanos), this::onPingTimer);
    }
  }

  private void onPingTimer() {
    pingTimer = null;
    if (!watches.isEmpty()) {
      probeIfQuiet();
    }
    schedulePing();
  }

  /** Any response shows that a server is still up, but only a probe that it is up again. */
  private long getLastEvidenceNanos() {
    return state == State.UP ? calls.getLastResponseNanos() : evidenceNanos;
  }

  private void closeConnection() {
    generation++;
    probing = false;
    queuedForSocket = false;
    context.sockets().removeWaitingLink(socketTicket);
    if (connection != null) {
      connection.close();
      connection = null;
      context.sockets().removeConnectedLink(this);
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
    wasSilent |= isProbePending(PING_INTERVAL);
    connection = opened;
    context.sockets().addConnectedLink(this);
    relayedSilentIds = Set.of();
    credentialRefused = false;
    opened
        .getCloseFuture()
        .thenAccept(cause -> context.loop().execute(() -> onClosed(opened, cause)));
    requestPhase();
  }

  private void requestPhase() {
    int probeGeneration = generation;
    pingNanos = context.getNanos();
    calls.callWithoutTimeout(
        Methods.GET_PHASE,
        Empty.getDefaultInstance(),
        notice -> {
          if (probeGeneration == generation) {
            lacksSocket = false;
            if (isProbePending(RECHECK_TIMEOUT)) {
              context.lateServers().recordLateAnswer(this, context.getNanos());
            }
            if (wasSilent || isProbePending(RESPONSIVE_PERIOD)) {
              wasSilent = false;
              recoveryNanos = context.getNanos();
            }
            setPhase(notice);
            finishProbe();
            notifyWatches();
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
    if (isRechecking()) {
      notifyWatches();
    }
    lacksSocket = false;
    credentialRefused = failure.getCode() == ErrorCode.ERROR_CODE_UNAUTHENTICATED;
    setState(State.DOWN, String.valueOf(failure.getMessage()));
    finishProbe();
    table.refreshClusterMap();
  }

  private void finishProbe() {
    probing = false;
    evidenceNanos = context.getNanos();
    table.notifyObservers();
  }

  private void onPhaseNotice(int noticeGeneration, PhaseNotice notice) {
    if (noticeGeneration == generation && connection != null) {
      setPhase(notice);
    }
  }

  private void setPhase(PhaseNotice notice) {
    WriteRefusal refusal = notice.getWriteRefusal();
    writeRefusal = refusal;
    isolated = notice.getIsolated();
    unregistered = notice.getUnregistered();
    switch (notice.getPhase()) {
      case SERVER_PHASE_SERVING -> setState(State.UP, "connected");
      case SERVER_PHASE_DRAINING ->
          setState(
              State.DRAINING,
              refusal == WriteRefusal.WRITE_REFUSAL_NONE
                  ? "draining"
                  : Display.formatEnum(refusal).replace('_', ' '));
      default -> setState(State.DOWN, Display.formatEnum(notice.getPhase()));
    }
    if (!relayedSilentIds.containsAll(notice.getSilentServerIdsList())) {
      table.recordReportedSilence(notice.getSilentServerIdsList(), relayedSilentIds);
    }
    relayedSilentIds = Set.copyOf(notice.getSilentServerIdsList());
  }

  /** An idle connection that ends says nothing about the server's present state. */
  private void onClosed(RpcConnection closedConnection, RpcException cause) {
    if (closedConnection == connection) {
      connection = null;
      context.sockets().removeConnectedLink(this);
      evidenceNanos = 0;
      boolean idle = state == State.UP && !calls.hasPendingCall() && watches.isEmpty();
      setState(idle ? State.CONNECTING : State.DOWN, String.valueOf(cause.getMessage()));
    }
  }

  private void setState(State newState, String description) {
    lastProblem = description;
    if (newState == State.DOWN && isProbePending(RESPONSIVE_PERIOD)) {
      wasSilent = true;
      // A restarted server is slow while all clients connect, which says nothing about the others.
      if (!drained && member.status() != Member.Status.MAINTENANCE) {
        table.recordTimeout(member);
      }
    }
    drained = newState == State.DRAINING || (drained && newState != State.UP);
    if (newState != state) {
      boolean hadFailed = hasFailed();
      state = newState;
      evidenceNanos = state == State.DRAINING ? context.getNanos() : evidenceNanos;
      if (hasFailed() && !hadFailed && !closed) {
        LOG.info("Not pushing to {}", describeProblem());
        table.recordFailure();
      }
      notifyWatches();
      table.notifyObservers();
    }
  }

  private void notifyWatches() {
    watches.forEach(ServerWatch::notifyListener);
  }
}
