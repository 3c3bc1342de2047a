package io.faro.client.internal.read;

import io.faro.client.FaroException;
import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.RecoveryBudget.Purpose;
import io.faro.client.internal.connection.ServerCalls;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.client.internal.connection.ServerWatch;
import io.faro.core.Durability;
import io.faro.core.block.BlockRanges;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches the servers until a {@link RangeTable} is complete. Confined to the client's loop.
 *
 * <p>A {@link SearchRound} selects the servers, one hinted candidate at a time. If none is left to
 * ask, the {@link SearchSchedule} widens the search, and finally the {@link LossProof} decides.
 */
final class BlockLocator implements LocateCall.Listener {
  static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  private enum State {
    /** No block is missing. */
    IDLE,
    SEARCHING,
    /** The search has met a server that failed or is down, or has asked all that are up. */
    DELAYED,
    CLOSED
  }

  /** Receives the events of a search. */
  interface Listener {
    /** Called after each page of locations, with the bytes of its ranges and blocks. */
    void onLocated(int serverId, int byteCount);

    /** Called whenever the search is delayed by a server that failed or is down. */
    void onDelayed();

    /** Called for a server that the search waits for or passes over. */
    default void onSlowServer(int serverId) {}

    void onLost();

    /**
     * Called repeatedly after {@link #stopWaiting}, while only unavailable servers are left to ask.
     */
    default void onExhausted() {}

    void onFailed(FaroException failure);
  }

  private final ClientContext context;
  private final ServerTable servers;
  private final ShuffleHandle handle;
  private final RangeTable table;
  private final RejectedLocations rejections;
  private final InlineBlocks inlineBlocks;
  private final PendingQueries pending;
  private final Listener listener;
  private final ServerWatch watch;
  private final SearchHistory history;
  private final boolean replicated;
  private final LossProof proof;

  /** The servers from which the read may still fetch located blocks. */
  private final Set<ServerLink> sourceLinks = new LinkedHashSet<>();

  private State state = State.IDLE;
  private SearchSchedule schedule = new SearchSchedule(0);
  private @Nullable List<SearchTarget> targets;
  private EventLoop.@Nullable Timer tickTimer;
  private String lastProblem = "no server has answered";
  private boolean searchesAllServers;

  /** Whether blocks have been located since {@link #targets} was computed. */
  private boolean targetsOutdated;

  BlockLocator(
      ServerTable servers,
      ReadResources resources,
      ShuffleHandle handle,
      RangeTable table,
      InlineBlocks inlineBlocks,
      Listener listener) {
    this.context = servers.getContext();
    this.servers = servers;
    this.handle = handle;
    this.table = table;
    this.rejections = new RejectedLocations(table);
    this.inlineBlocks = inlineBlocks;
    this.pending = new PendingQueries(context, resources.locateHedging);
    this.listener = listener;
    this.watch = new ServerWatch(context, this::advanceState);
    this.history = new SearchHistory(context, pending);
    this.replicated = handle.getDurability() == Durability.REPLICATED;
    this.proof = new LossProof(servers, handle, this::advanceState);
  }

  /** Starts a pass. It is needed whenever blocks become missing, which earlier answers omit. */
  void startPass() {
    startPass(false);
  }

  /** Stops waiting for the hinted candidates before asking the others. */
  void searchAllServers() {
    searchesAllServers = true;
  }

  /** Ends the retries of unavailable servers. The available ones are still asked. */
  void stopWaiting() {
    history.stopRetries();
    advanceState();
  }

  /** Records that a request to {@code link} failed, so that other servers are asked first. */
  void recordFailure(ServerLink link, RpcException failure) {
    lastProblem = link + ": " + failure.getMessage();
    listener.onSlowServer(link.getServerId());
    history.recordFailure(link.getServerId(), failure);
    proof.recordInterruption();
    if (ServerCalls.isPermanent(failure)) {
      listener.onFailed(new FaroException("cannot read " + handle + ": " + lastProblem, failure));
    } else {
      markDelayed();
    }
  }

  RejectedLocations getRejections() {
    return rejections;
  }

  /** A server is asked again only if the other replicas could not replace it. */
  boolean shouldFailOnStall(int serverId) {
    return replicated && !history.hasFailed(serverId);
  }

  boolean hasOnlyCachedBlocks(int serverId) {
    return history.hasOnlyCachedBlocks(serverId);
  }

  /** Records that the read has delivered blocks, so that a later loss needs its own passes. */
  void recordDelivery() {
    if (table.isComplete()) {
      proof.reset();
    }
  }

  /** Returns whether the search in progress has met a server that failed or is down. */
  boolean isDelayed() {
    return state == State.DELAYED;
  }

  /** Returns the last progress of a holder at which the search is queued. */
  long getProgressNanos() {
    return pending
        .selectHolderCalls()
        .mapToLong(call -> servers.getCalls().getLastProgressNanos(call.link))
        .max()
        .orElse(WaitBudget.NOT_QUEUED);
  }

  String getLastProblem() {
    return lastProblem;
  }

  void close() {
    sourceLinks.forEach(link -> link.getActivity().removeReader());
    sourceLinks.clear();
    setState(State.CLOSED);
  }

  @Override
  public void onPage(LocateCall call, BlockRanges ranges, ReceivedBlocks blocks, boolean finished) {
    int serverId = call.link.getServerId();
    int byteCount = blocks.getByteCount() + ranges.size() * BlockRanges.RANGE_BYTES;
    boolean hasBlocks = blocks.getByteCount() > 0;
    if (ranges.size() > 0 && sourceLinks.add(call.link)) {
      call.link.getActivity().addReader();
    }
    inlineBlocks.add(blocks);
    call.hasRejectedBlocks |= !rejections.addAcceptedRanges(serverId, ranges);
    targetsOutdated |= byteCount > 0;
    if (finished || table.isComplete()) {
      if (pending.removeAnswered(call, byteCount, hasBlocks) && table.isComplete()) {
        pending.markSlowServers(call);
      } else if (finished) {
        recordAnswer(call);
      }
      advanceState();
    }
    if (state != State.CLOSED) {
      listener.onLocated(serverId, byteCount);
    }
  }

  @Override
  public void onFailure(LocateCall call, RpcException failure) {
    pending.removeFailed(call);
    recordFailure(call.link, failure);
    advanceState();
  }

  private void setState(State newState) {
    state = newState;
    if (state == State.SEARCHING) {
      schedule = new SearchSchedule(context.getNanos());
      tickTimer = context.loop().scheduleRepeating(TICK_INTERVAL, this::advanceState);
    } else if (state != State.DELAYED && tickTimer != null) {
      tickTimer.cancel();
      tickTimer = null;
      watch.close();
      pending.cancelAll();
      inlineBlocks.stop();
      targets = null;
    }
  }

  /** Only a pass that {@code repeats} the previous one adds to its proof. */
  private void startPass(boolean repeats) {
    if (state == State.IDLE) {
      setState(State.SEARCHING);
    }
    history.invalidateResponses();
    proof.startPass(history.getEpoch(), repeats);
    schedule.recordRepeat(context.getNanos());
    targets = null;
    advanceState();
  }

  private void advanceState() {
    if (state == State.IDLE || state == State.CLOSED) {
      return;
    }
    if (table.isComplete()) {
      setState(State.IDLE);
      return;
    }
    watch.removeIf(ServerLink::isReadable);
    boolean needsRound = pending.areAllOverdue();
    while (needsRound) {
      needsRound = runRound();
    }
  }

  /** Sends queries, waits or ends the pass. Returns true if there may be more to ask at once. */
  private boolean runRound() {
    List<SearchTarget> current = updateTargets();
    SearchRound round = new SearchRound(servers, history, watch, replicated && !searchesAllServers);
    current.forEach(target -> round.addTarget(target, schedule.getExtraDepth()));
    if (round.serverDown) {
      proof.recordInterruption();
    }
    if (round.unavailableServer != null) {
      listener.onSlowServer(round.unavailableServer.getServerId());
    }
    if (!round.getQueries().isEmpty()) {
      startCalls(round);
      return false;
    }
    if (round.connectingServer != null) {
      awaitConnection(round.connectingServer);
      return false;
    }
    if (round.holderUnavailable && !round.holderDown && state != State.DELAYED) {
      // If every holder is up and has a pending request, more requests would only add to the load.
      return false;
    }
    servers.getMaps().refresh();
    boolean corrupt = rejections.hasMissingCorruptBlock();
    if (schedule.tryWiden(computeDepthLimit(round, current, corrupt))) {
      return true;
    }
    servers.getMaps().replaceStaleMap(schedule.startNanos);
    markDelayed();
    boolean passComplete = round.unavailableServer == null;
    boolean mayProveLoss =
        !corrupt
            && schedule.getExtraDepth() >= servers.getClusterMap().getMembers().size()
            && (passComplete || history.allowsRetries());
    switch (mayProveLoss ? proof.evaluate(current, passComplete) : LossProof.Verdict.BLOCKED) {
      case CHECKING -> {}
      case RESTART -> startNextPass(false);
      case NEXT_PASS -> startNextPass(true);
      case LOST -> listener.onLost();
      case BLOCKED -> {
        return awaitServers(round, corrupt);
      }
    }
    return false;
  }

  /** A new list takes time in proportion to all streams, which is too much for each answer. */
  private List<SearchTarget> updateTargets() {
    if (targets == null || (targetsOutdated && pending.isEmpty())) {
      targets = SearchTarget.listTargets(handle, table.getRequest(), table.listIncompleteStreams());
      targetsOutdated = false;
    }
    targets.removeIf(target -> target.isComplete(table));
    return targets;
  }

  private int computeDepthLimit(SearchRound round, List<SearchTarget> current, boolean corrupt) {
    int memberCount = servers.getClusterMap().getMembers().size();
    if (searchesAllServers) {
      return memberCount;
    }
    if (!context.budget().allows(Purpose.PROBE)) {
      return Math.min(memberCount, SearchRound.REPAIR_DEPTH);
    }
    int intervalCount = schedule.countWideningIntervals(context.getNanos());
    // The proof of a loss needs each server's answer from before or after its wave.
    boolean suspectsLoss =
        intervalCount > 0 && current.stream().anyMatch(t -> t.hasLostHolder(servers, handle));
    return (round.holderUnavailable || corrupt) && !suspectsLoss
        ? Math.min(memberCount, round.movedBlockDepth + intervalCount)
        : memberCount;
  }

  private void startCalls(SearchRound round) {
    LocateCall original = pending.selectHolderCalls().findFirst().orElse(null);
    int inlineBytes = inlineBlocks.computeShareBytes(round.getQueries().size());
    long nowNanos = context.clock().getNanos();
    for (SearchRound.Query query : round.getQueries()) {
      LocateCall call =
          new LocateCall(
              servers.getCalls(),
              handle.getKey(),
              table,
              inlineBlocks,
              query,
              history.getEpoch(),
              nowNanos,
              this);
      if (!pending.tryAdd(call, original, inlineBytes)) {
        return;
      }
      int serverId = query.link.getServerId();
      if (!query.memoryOnly) {
        history.recordDiskQuery(serverId);
      }
      call.start(inlineBytes, shouldFailOnStall(serverId));
    }
  }

  private void recordAnswer(LocateCall call) {
    history.recordResponse(call);
    proof.recordAnswer(call);
    OptionalLong deletedId = call.findDeletedAttempt();
    if (deletedId.isPresent()) {
      failSearch("attempt " + deletedId.getAsLong() + " was deleted");
    } else if (call.incomplete && !call.uncached && !table.isComplete()) {
      // The blocks that a fetch has omitted may return with the disk, at the same locations.
      rejections.clearOmittedBlocks();
      String problem = "it has a failed, hung or missing disk";
      recordFailure(call.link, new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, problem));
    }
  }

  /** Only the wait for a socket can be long. A search without retries has no other timeout. */
  private void awaitConnection(ServerLink link) {
    if (link.isProbeDeferred()) {
      lastProblem = link.describeProblem();
      markDelayed();
      if (!history.allowsRetries()
          && context.hasElapsed(schedule.startNanos, context.settings().readTimeout())) {
        failSearch(lastProblem);
      }
    }
  }

  /** Returns true if the search must repeat its queries now. */
  private boolean awaitServers(SearchRound round, boolean corrupt) {
    if (round.unavailableServer == null) {
      lastProblem =
          corrupt ? "every copy of a block arrives with an invalid checksum" : proof.getProblem();
    } else if (!round.unavailableServer.isReadable()) {
      lastProblem = round.unavailableServer.describeProblem();
    }
    String refusal = servers.findCredentialRefusal(schedule.startNanos);
    if (refusal != null) {
      failSearch(refusal);
    } else if (!history.allowsRetries()) {
      if (pending.isEmpty() && !round.probing) {
        listener.onExhausted();
      }
    } else if (schedule.isRepeatDue(context.getNanos())) {
      repeatQueries(corrupt);
      return true;
    }
    return false;
  }

  /** Repair may have restored a block on the server that omitted it. */
  private void repeatQueries(boolean corrupt) {
    schedule.recordRepeat(context.getNanos());
    rejections.clearOmittedBlocks();
    if (corrupt) {
      rejections.clearCorruptBlocks();
      history.invalidateResponses();
    } else {
      history.expireNearResponses();
    }
  }

  /**
   * While all servers answer, the earlier locations of a running read are renewed, so that a loss
   * names all its attempts.
   */
  private void startNextPass(boolean repeats) {
    rejections.clearOmittedBlocks();
    boolean renewsLocations = proof.hasCleanPass() && table.hasBeenComplete();
    if (renewsLocations) {
      table.removeAllServers();
    }
    startPass(repeats && !renewsLocations);
  }

  /** A fetch can fail between two searches, and then delays the next. */
  private void markDelayed() {
    if (state == State.IDLE) {
      setState(State.SEARCHING);
    }
    if (state == State.SEARCHING) {
      setState(State.DELAYED);
    }
    listener.onDelayed();
  }

  private void failSearch(String problem) {
    listener.onFailed(new FaroException("cannot read " + handle + ": " + problem));
  }
}
