package io.faro.client.internal.connection;

import io.faro.client.internal.connection.RecoveryBudget.Purpose;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.Display;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.WriteRefusal;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the applications of a {@link ServerPool} know of one server. Confined to the client's loop.
 *
 * <p>While a {@link ServerWatch} has the link, it probes a server that has been quiet for {@link
 * #PING_INTERVAL}. The transport closes a connection that stays silent during a request. An
 * unwatched link sends nothing. Times are those of the {@link ActiveClock}.
 */
public final class ServerLink {
  /** The cluster map only gives the initial state. */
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

  /** The interval of the probes of a server that is down, while the recovery budget is empty. */
  private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(10);

  private final ClientContext context;
  private final ActiveClock clock;
  private final ServerPool pool;
  private final ServerConnection connection;
  private final LinkActivity activity;
  private final Set<ServerWatch> watches = new LinkedHashSet<>();
  private Member member;
  private State state;
  private String problem = "has not answered";
  private PhaseNotice phase = PhaseNotice.getDefaultInstance();
  private @Nullable ErrorCode probeError;
  private EventLoop.@Nullable Timer pingTimer;

  /** When a probe last ended or a drain was announced; 0 if the next probe is due at once. */
  private long probeResultNanos;

  /** When the server last answered after a silence; {@link Long#MAX_VALUE} during one. */
  private long recoveryNanos;

  /** Whether the server has drained since it was last up. */
  private boolean restarting;

  ServerLink(ServerPool pool, Member member) {
    this.context = pool.getContext();
    this.clock = context.clock();
    this.pool = pool;
    this.member = member;
    this.state = member.status() == Member.Status.ACTIVE ? State.CONNECTING : State.DOWN;
    this.activity = new LinkActivity(context);
    this.connection = new ServerConnection(pool, this);
  }

  public int getServerId() {
    return member.serverId();
  }

  public Member getMember() {
    return member;
  }

  public LinkActivity getActivity() {
    return activity;
  }

  /** Returns the open connection, if any. Its identity stands for the server's incarnation. */
  public @Nullable RpcConnection getConnection() {
    return connection.get();
  }

  public State getState() {
    return state;
  }

  public boolean isIndependentOf(ServerLink other) {
    return member.isIndependentOf(other.member);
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

  public boolean isReportedDead() {
    return member.status() == Member.Status.DEAD;
  }

  /** Returns whether the server says that it would not hear of its removal from the cluster. */
  public boolean isIsolated() {
    return phase.getIsolated() && isWritable();
  }

  /** Returns whether the server's process says that no coordinator knows of it. */
  public boolean isUnregistered() {
    return phase.getUnregistered();
  }

  public boolean hasFullDisks() {
    return refusesWrites(WriteRefusal.WRITE_REFUSAL_DISKS_FULL);
  }

  /** Returns whether the server takes no pushes, and no restart in progress is the cause. */
  public boolean isOutOfService() {
    return !isWritable()
        && (isReportedDead()
            || member.status() == Member.Status.DECOMMISSIONING
            || refusesWrites(WriteRefusal.WRITE_REFUSAL_DECOMMISSIONING)
            || refusesWrites(WriteRefusal.WRITE_REFUSAL_DISKS_FAILED));
  }

  public boolean isResponsive() {
    return !activity.isQuietFor(RESPONSIVE_PERIOD);
  }

  /** Returns whether the server has only just answered after a silence. */
  public boolean isRecovering() {
    return !clock.hasElapsed(recoveryNanos, RECHECK_TIMEOUT);
  }

  /** Returns whether the server has had less than {@code maxAge} to accept a connection. */
  public boolean isConnecting(Duration maxAge) {
    return state == State.CONNECTING && connection.isProbing() && !isProbePending(maxAge);
  }

  /** Returns whether the server is down by outdated evidence, and a probe will soon renew it. */
  public boolean isRechecking() {
    return isOutdated() && connection.isProbing() && !isProbePending(RECHECK_TIMEOUT);
  }

  /** Returns whether a probe waits for a socket, so that the state may be outdated for any time. */
  public boolean isProbeDeferred() {
    return connection.getState() == ServerConnection.State.AWAITING_SOCKET;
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
          case DRAINING -> clock.hasElapsed(probeResultNanos, RpcConnection.SILENCE_TIMEOUT);
          case DOWN -> isOutdated() || clock.hasElapsed(probeResultNanos, PING_INTERVAL);
        };
    if (due) {
      startProbe();
    }
  }

  /** Probes at once a server that has been quiet for a ping interval, even if it is up. */
  public void probeIfQuiet() {
    if (getQuietNanos() >= PING_INTERVAL.toNanos()) {
      startProbe();
    }
  }

  /**
   * Makes sure that a ping from the real time {@code nanos} or later is under way, whose answer
   * notifies the watches. An older probe would take up to another round trip.
   */
  public void pingUnlessSentSince(long nanos) {
    if (activity.getLastPingNanos() < nanos) {
      // The periodic probe reads the phase, and handles a failure.
      getProbeCalls().ping(this, notice -> notifyWatches(), failure -> {});
    }
  }

  /** Records that a push on {@code rejectingConnection} met the split signal. */
  public void recordSplit(@Nullable RpcConnection rejectingConnection, RpcException reason) {
    if (isWritable() && rejectingConnection == getConnection()) {
      setState(State.DRAINING, String.valueOf(reason.getMessage()));
    }
  }

  /** Returns the server's identity and its latest failure, for error messages. */
  public String describeProblem() {
    return this + ": " + getProblem();
  }

  @Override
  public String toString() {
    return member.describe();
  }

  String getProblem() {
    return isProbeDeferred() ? context.sockets().getLastFailure() : problem;
  }

  /** As {@link ServerConnection#getProbeCalls}. */
  ServerCalls getProbeCalls() {
    return connection.getProbeCalls();
  }

  /** As {@link ServerConnection#replaceProbeCalls}. */
  void replaceProbeCalls(ServerCalls failed, RpcException failure) {
    connection.replaceProbeCalls(failed, failure);
  }

  ServerPool getPool() {
    return pool;
  }

  boolean isProbePending(Duration minAge) {
    return connection.getProbeAgeNanos() >= minAge.toNanos();
  }

  boolean hasRefusedHandshake() {
    return probeError == ErrorCode.ERROR_CODE_UNAUTHENTICATED;
  }

  /** A slice watches every server that has one of its copies, until the slice is saved. */
  boolean isIdle(Duration minQuietTime) {
    return watches.isEmpty() && !activity.isInUse() && activity.isQuietFor(minQuietTime);
  }

  void addWatch(ServerWatch watch) {
    watches.add(watch);
    schedulePing();
  }

  void removeWatch(ServerWatch watch) {
    watches.remove(watch);
  }

  void updateMember(Member current) {
    Member previous = member;
    member = current;
    probeResultNanos = current.equals(previous) ? probeResultNanos : 0;
    // A process that still answers at the previous address has been replaced.
    if (!current.address().equals(previous.address())) {
      disconnect(State.CONNECTING, "has not answered");
    }
  }

  /**
   * Marks the server as down, unless this client has better evidence: a recent response, or a
   * pending call, whose connection has a timeout. A probe in progress continues.
   */
  void onReportedSilence() {
    if (!hasFailed()
        && !activity.hasPendingCall()
        && activity.isQuietFor(RpcConnection.SILENCE_TIMEOUT)) {
      recordSilence(connection.getProbeAgeNanos());
      setState(State.DOWN, "its heartbeats have stopped");
    }
  }

  void onConnected(long probeAgeNanos) {
    recoveryNanos = probeAgeNanos >= PING_INTERVAL.toNanos() ? Long.MAX_VALUE : recoveryNanos;
    phase = phase.toBuilder().clearSilentServerIds().build();
    probeError = null;
    activity.recordSlowPush(Delay.NONE);
  }

  void onProbeAnswered(PhaseNotice notice, long ageNanos) {
    if (ageNanos >= RECHECK_TIMEOUT.toNanos()) {
      context.detector().recordLateAnswer(this);
    }
    probeResultNanos = clock.getNanos();
    if (recoveryNanos == Long.MAX_VALUE || ageNanos >= RESPONSIVE_PERIOD.toNanos()) {
      recoveryNanos = probeResultNanos;
    }
    onPhase(notice);
    notifyWatches();
  }

  void onPhase(PhaseNotice notice) {
    PhaseNotice previous = phase;
    phase = notice;
    switch (notice.getPhase()) {
      case SERVER_PHASE_SERVING -> setState(State.UP, "connected");
      case SERVER_PHASE_DRAINING ->
          setState(State.DRAINING, Display.formatEnum(notice.getWriteRefusal()).replace('_', ' '));
      default -> setState(State.DOWN, Display.formatEnum(notice.getPhase()));
    }
    pool.getSilenceReports()
        .applyList(notice.getSilentServerIdsList(), previous.getSilentServerIdsList());
    if (notice.getSuccessorListening() && !previous.getSuccessorListening()) {
      if (isIdle(RESPONSIVE_PERIOD)) {
        disconnect(State.CONNECTING, "has restarted");
      } else {
        connection.connectToSuccessor();
      }
    }
  }

  void onProbeFailed(RpcException failure, long ageNanos) {
    if (isOutdated() && ageNanos < RECHECK_TIMEOUT.toNanos()) {
      notifyWatches();
    }
    recordSilence(ageNanos);
    probeError = failure.getCode();
    setState(State.DOWN, String.valueOf(failure.getMessage()));
    probeResultNanos = clock.getNanos();
    pool.getMaps().refresh();
  }

  /**
   * An idle connection that ends says nothing about the server's present state. The successor of a
   * restarting server may be listening already.
   */
  void onClosed(RpcException cause) {
    boolean idle = state == State.UP && !activity.hasPendingCall() && watches.isEmpty();
    disconnect(idle ? State.CONNECTING : State.DOWN, String.valueOf(cause.getMessage()));
    if (restarting && !activity.isQuietFor(FailureDetector.MEMORY)) {
      startProbe();
    }
  }

  /** The state changes at once, so no call can race the end of the connection. */
  void disconnect(State newState, String reason) {
    connection.disconnect();
    probeResultNanos = 0;
    setState(newState, reason);
  }

  private void setState(State newState, String description) {
    State previous = state;
    state = newState;
    problem = description;
    restarting = state == State.DRAINING || (restarting && state != State.UP);
    if (state != previous) {
      probeResultNanos = state == State.DRAINING ? clock.getNanos() : probeResultNanos;
      if (hasFailed() && (previous == State.CONNECTING || previous == State.UP) && pool.has(this)) {
        LOG.info("Not pushing to {}", describeProblem());
        pool.recordFailure();
      }
      notifyWatches();
    }
    pool.getSilenceReports().updateSubscription(this);
  }

  /** A restarted server is slow while all clients connect, which says nothing about the others. */
  private void recordSilence(long probeAgeNanos) {
    if (probeAgeNanos >= RESPONSIVE_PERIOD.toNanos()) {
      recoveryNanos = Long.MAX_VALUE;
      if (!restarting && member.status() != Member.Status.MAINTENANCE) {
        context.detector().recordTimeout(member);
      }
    }
  }

  private boolean refusesWrites(WriteRefusal refusal) {
    return state == State.DRAINING && phase.getWriteRefusal() == refusal;
  }

  /**
   * One server may have returned by the time another fails, as between two waves. So only a probe
   * after the latest failure shows that both are unavailable.
   */
  private boolean isOutdated() {
    return state == State.DOWN
        && (probeResultNanos < pool.getLastFailureNanos()
            || clock.hasElapsed(probeResultNanos, RpcConnection.SILENCE_TIMEOUT));
  }

  private void startProbe() {
    if (pool.has(this)
        && (state != State.DOWN
            || context.budget().allows(Purpose.PROBE)
            || clock.hasElapsed(probeResultNanos, MAX_PROBE_INTERVAL))) {
      connection.startProbe();
    }
  }

  /** Any response shows that a server is still up, but only a probe that it is up again. */
  private long getQuietNanos() {
    return state == State.UP ? activity.getQuietNanos() : clock.getNanosSince(probeResultNanos);
  }

  private void schedulePing() {
    if (pingTimer == null && !watches.isEmpty() && pool.has(this)) {
      long remainingNanos = PING_INTERVAL.toNanos() - getQuietNanos();
      Duration delay = remainingNanos > 0 ? Duration.ofNanos(remainingNanos) : PING_INTERVAL;
      pingTimer = context.loop().schedule(delay, this::onPingTimer);
    }
  }

  private void onPingTimer() {
    pingTimer = null;
    if (!watches.isEmpty()) {
      probeIfQuiet();
    }
    schedulePing();
  }

  private void notifyWatches() {
    watches.forEach(ServerWatch::notifyListener);
  }
}
