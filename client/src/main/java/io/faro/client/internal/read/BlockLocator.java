package io.faro.client.internal.read;

import io.faro.client.FaroException;
import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.HedgePolicy;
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
 * <p>It asks one hinted candidate at a time. While a hinted one is unavailable, it keeps asking the
 * candidates to which repair copies, asks the others on which repair counts a copy, and adds
 * another every ten seconds. Once all hinted ones have answered, it doubles the depth up to the
 * whole cluster, and the {@link LossProof} decides.
 */
final class BlockLocator implements LocateCall.Listener {
  static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  private static final Duration WIDENING_INTERVAL = Duration.ofSeconds(10);

  /** A waiting search repeats its queries after this time plus a quarter of its age. */
  private static final Duration MIN_REPEAT_INTERVAL = Duration.ofMillis(200);

  private static final Duration MAX_REPEAT_INTERVAL = Duration.ofSeconds(4);

  /** Receives the events of a search. */
  interface Listener {
    /** Called after each page of locations, with the bytes of its ranges and blocks. */
    void onLocated(int serverId, int byteCount);

    /** Called whenever the search is delayed by a server that failed or is down. */
    void onDelayed();

    /** Called for a server that the search waits for or passes over. */
    default void onSlowServer(int serverId) {}

    void onLost();

    /** Called after {@link #stopWaiting}, when only unavailable servers are left to ask. */
    default void onExhausted() {}

    void onFailed(FaroException failure);
  }

  private final ClientContext context;
  private final ServerTable servers;
  private final ShuffleHandle handle;
  private final RangeTable table;
  private final RejectedLocations rejections;
  private final InlineBlocks inlineBlocks;
  private final HedgePolicy hedging;
  private final Listener listener;
  private final ServerWatch watch;
  private final SearchHistory history;
  private final boolean replicated;
  private final LossProof proof;

  /** The servers from which the read may still fetch located blocks. */
  private final Set<ServerLink> sourceLinks = new LinkedHashSet<>();

  private @Nullable List<SearchTarget> targets;
  private EventLoop.@Nullable Timer tickTimer;
  private String lastProblem = "no server has answered";
  private int extraDepth;
  private long searchStartNanos;
  private long lastRepeatNanos;
  private boolean searchesAllServers;

  /** Whether blocks have been located since {@link #targets} was computed. */
  private boolean targetsOutdated;

  private boolean fetchingFinalMap;
  private boolean prefetchingFinalMap;
  private boolean hasRefreshedFinalMap;
  private boolean delayed;
  private boolean closed;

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
    this.hedging = resources.locateHedging;
    this.listener = listener;
    this.watch = new ServerWatch(context, this::advanceSearch);
    this.history = new SearchHistory(context);
    this.replicated = handle.getDurability() == Durability.REPLICATED;
    this.proof = new LossProof(servers, handle, this::advanceSearch);
  }

  /** Starts a pass. It is needed whenever blocks become missing, which earlier answers omit. */
  void startPass() {
    startPass(false);
  }

  private void startPass(boolean repeats) {
    if (closed) {
      return;
    }
    history.invalidateResponses();
    targets = null;
    proof.startPass(history.getEpoch(), repeats);
    lastRepeatNanos = context.getNanos();
    if (tickTimer == null) {
      searchStartNanos = context.getNanos();
      tickTimer = context.loop().scheduleRepeating(TICK_INTERVAL, this::advanceSearch);
    }
    advanceSearch();
  }

  /** Stops waiting for the hinted candidates before asking the others. */
  void searchAllServers() {
    searchesAllServers = true;
  }

  /**
   * Requests the current map ahead of {@link #stopWaiting}. If the request is still pending then,
   * it is the search's last one, so that the two timeouts do not add up.
   */
  void prefetchFinalMap() {
    prefetchingFinalMap = true;
    servers
        .getMaps()
        .fetchCurrentMap(
            () -> {
              prefetchingFinalMap = false;
              hasRefreshedFinalMap = !history.allowsRetries();
              advanceSearch();
            });
  }

  /** Ends the retries of unavailable servers. The available ones are still asked. */
  void stopWaiting() {
    history.stopRetries();
    advanceSearch();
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
    return delayed;
  }

  /** Returns the last progress of a holder at which the search is queued. */
  long getProgressNanos() {
    return history.getPendingCalls().stream()
        .filter(call -> call.query.asksHolder)
        .mapToLong(call -> servers.getCalls().getLastProgressNanos(call.link))
        .max()
        .orElse(WaitBudget.NOT_QUEUED);
  }

  String getLastProblem() {
    return lastProblem;
  }

  void close() {
    closed = true;
    sourceLinks.forEach(link -> link.getActivity().removeReader());
    sourceLinks.clear();
    stopSearch();
  }

  @Override
  public void onPage(LocateCall call, BlockRanges ranges, ReceivedBlocks blocks, boolean finished) {
    int byteCount = blocks.getByteCount() + ranges.size() * BlockRanges.RANGE_BYTES;
    long latencyNanos = context.clock().getNanosSince(call.startNanos);
    boolean isFast = hedging.isFast(latencyNanos);
    boolean refundsHedge = isFast || blocks.getByteCount() == 0;
    if (ranges.size() > 0 && sourceLinks.add(call.link)) {
      call.link.getActivity().addReader();
    }
    inlineBlocks.add(blocks);
    call.hasRejectedBlocks |= !rejections.addAcceptedRanges(call.link.getServerId(), ranges);
    targetsOutdated |= byteCount > 0;
    if (finished || table.isComplete()) {
      removeCall(call, refundsHedge);
      call.cancel();
      hedging.recordResponse(byteCount, latencyNanos);
    }
    if (table.isComplete() && isFast) {
      markOvertakenServers(call);
    } else if (finished) {
      history.recordResponse(call);
      proof.recordAnswer(call);
      OptionalLong deletedId = call.findDeletedAttempt();
      if (deletedId.isPresent()) {
        listener.onFailed(
            new FaroException(
                "cannot read " + handle + ": attempt " + deletedId.getAsLong() + " was deleted"));
        return;
      }
      if (call.incomplete && !call.uncached && !table.isComplete()) {
        recordUnavailableDisk(call);
      }
    }
    if (finished || table.isComplete()) {
      advanceSearch();
    }
    listener.onLocated(call.link.getServerId(), byteCount);
  }

  @Override
  public void onFailure(LocateCall call, RpcException failure) {
    call.charged = false;
    removeCall(call, true);
    recordFailure(call.link, failure);
    advanceSearch();
  }

  private void advanceSearch() {
    if (tickTimer == null || fetchingFinalMap) {
      return;
    }
    if (table.isComplete()) {
      stopSearch();
      return;
    }
    watch.removeIf(ServerLink::isReadable);
    if (history.getPendingCalls().stream().allMatch(this::isOverdue)) {
      boolean widened;
      do {
        widened = !runRound();
      } while (widened);
    }
  }

  /** A server that is no holder rarely has the blocks, so its queue does not hold up the search. */
  private boolean isOverdue(LocateCall call) {
    return call.query.asksHolder
        ? hedging.isOverdue(context.clock().getNanosSince(call.startNanos))
        : !hedging.isFast(context.clock().getNanosSince(call.startNanos));
  }

  /** Sends requests, waits or ends the pass. Returns false if it only extended the search. */
  private boolean runRound() {
    // A new list takes time in proportion to all streams, which is too much for each answer.
    if (targets == null || (targetsOutdated && history.getPendingCalls().isEmpty())) {
      targets = SearchTarget.listTargets(handle, table.getRequest(), table.listIncompleteStreams());
      targetsOutdated = false;
    }
    targets.removeIf(target -> target.isComplete(table));
    SearchRound round = new SearchRound(servers, history, watch, replicated && !searchesAllServers);
    targets.forEach(target -> round.addTarget(target, extraDepth));
    if (round.serverDown) {
      proof.recordInterruption();
    }
    if (round.unavailableServer != null) {
      listener.onSlowServer(round.unavailableServer.getServerId());
    }
    if (!round.getQueries().isEmpty()) {
      startCalls(round);
      return true;
    }
    if (round.connectingServer != null) {
      awaitConnection(round.connectingServer);
      return true;
    }
    if (round.holderUnavailable && !round.holderDown && !delayed) {
      // If every holder is up and has a pending request, more requests would only add to the load.
      return true;
    }
    servers.getMaps().refresh();
    int memberCount = servers.getClusterMap().getMembers().size();
    int depthLimit = memberCount;
    boolean hasCorruptBlock = rejections.hasMissingCorruptBlock();
    long intervalCount = (context.getNanos() - searchStartNanos) / WIDENING_INTERVAL.toNanos();
    // The proof of a loss needs each server's answer from before or after its wave.
    boolean suspectsLoss =
        intervalCount > 0
            && targets.stream().anyMatch(target -> target.hasLostHolder(servers, handle));
    if ((round.holderUnavailable || hasCorruptBlock) && !searchesAllServers && !suspectsLoss) {
      depthLimit = (int) Math.min(depthLimit, round.movedBlockDepth + intervalCount);
    }
    if (!searchesAllServers && !context.budget().allows(Purpose.PROBE)) {
      depthLimit = Math.min(depthLimit, SearchRound.REPAIR_DEPTH);
    }
    if (extraDepth < depthLimit) {
      extraDepth = Math.min(depthLimit, Math.max(SearchRound.REPAIR_DEPTH, 2 * extraDepth));
      return false;
    }
    servers.getMaps().replaceStaleMap(searchStartNanos);
    markDelayed();
    boolean passComplete = round.unavailableServer == null;
    LossProof.Verdict verdict =
        !hasCorruptBlock && extraDepth >= memberCount && (passComplete || history.allowsRetries())
            ? proof.evaluate(targets, passComplete)
            : LossProof.Verdict.BLOCKED;
    switch (verdict) {
      case CHECKING -> {}
      case RESTART -> startNextPass(false);
      case NEXT_PASS -> startNextPass(true);
      case LOST -> listener.onLost();
      case BLOCKED -> {
        return awaitServers(round, hasCorruptBlock);
      }
    }
    return true;
  }

  /** Returns false if the search must repeat its queries now. */
  private boolean awaitServers(SearchRound round, boolean hasCorruptBlock) {
    String refusal = servers.findCredentialRefusal(searchStartNanos);
    if (refusal != null) {
      listener.onFailed(new FaroException("cannot read " + handle + ": " + refusal));
      return true;
    }
    if (round.unavailableServer == null) {
      lastProblem =
          hasCorruptBlock
              ? "every copy of a block arrives with an invalid checksum"
              : proof.getProblem();
    } else if (!round.unavailableServer.isReadable()) {
      lastProblem = round.unavailableServer.describeProblem();
    }
    if (history.allowsRetries()) {
      return !repeatIfDue(hasCorruptBlock);
    }
    if (history.getPendingCalls().isEmpty() && !round.probing && !prefetchingFinalMap) {
      endSearchWithoutRetries();
    }
    return true;
  }

  /** The servers that seem unavailable may have moved or left, and others may have the blocks. */
  private void endSearchWithoutRetries() {
    if (hasRefreshedFinalMap) {
      listener.onExhausted();
      return;
    }
    hasRefreshedFinalMap = true;
    fetchingFinalMap = true;
    servers
        .getMaps()
        .fetchCurrentMap(
            () -> {
              fetchingFinalMap = false;
              advanceSearch();
            });
  }

  /** Only the wait for a socket can be long. A search without retries has no other timeout. */
  private void awaitConnection(ServerLink link) {
    if (link.isProbeDeferred()) {
      lastProblem = link.describeProblem();
      markDelayed();
      if (!history.allowsRetries()
          && context.hasElapsed(searchStartNanos, context.settings().readTimeout())) {
        listener.onFailed(new FaroException("cannot search " + handle + ": " + lastProblem));
      }
    }
  }

  /** While a holder has a request, every other one is a hedge. */
  private void startCalls(SearchRound round) {
    long nowNanos = context.clock().getNanos();
    LocateCall original =
        history.getPendingCalls().stream()
            .filter(call -> call.query.asksHolder)
            .findFirst()
            .orElse(null);
    int inlineBytes = inlineBlocks.computeShareBytes(round.getQueries().size());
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
      if (original != null) {
        if (!hedging.tryStartHedge(inlineBytes, nowNanos - original.startNanos)) {
          return;
        }
        call.hedgeBytes = inlineBytes;
      }
      call.charged = !query.asksHolder && context.budget().tryAcquire(Purpose.PROBE, 0);
      int serverId = query.link.getServerId();
      if (!query.memoryOnly) {
        history.recordDiskQuery(serverId);
      }
      history.getPendingCalls().add(call);
      call.start(inlineBytes, shouldFailOnStall(serverId));
    }
  }

  private void removeCall(LocateCall call, boolean refundsHedge) {
    history.getPendingCalls().remove(call);
    if (call.charged) {
      context.budget().refund(Purpose.PROBE, 0);
    }
    if (call.hedgeBytes >= 0 && refundsHedge) {
      hedging.recordWin(call.hedgeBytes);
    }
  }

  /**
   * A server that is slow to read its memory has a slow link or process, which later reads avoid.
   */
  private void markOvertakenServers(LocateCall winner) {
    for (LocateCall call : history.getPendingCalls()) {
      if (call.query.memoryOnly && call.startNanos < winner.startNanos && isOverdue(call)) {
        call.link.getActivity().recordSlowRead();
      }
    }
  }

  private boolean repeatIfDue(boolean hasCorruptBlock) {
    long nowNanos = context.getNanos();
    long intervalNanos =
        Math.min(
            MAX_REPEAT_INTERVAL.toNanos(),
            MIN_REPEAT_INTERVAL.toNanos() + (nowNanos - searchStartNanos) / 4);
    if (nowNanos - lastRepeatNanos < intervalNanos) {
      return false;
    }
    lastRepeatNanos = nowNanos;
    // Repair may have restored a block on the server that omitted it.
    rejections.clearOmittedBlocks();
    if (hasCorruptBlock) {
      rejections.clearCorruptBlocks();
      history.invalidateResponses();
    } else {
      history.expireNearResponses();
    }
    return true;
  }

  /** The blocks that a fetch has omitted may return with the disk, at the same locations. */
  private void recordUnavailableDisk(LocateCall call) {
    rejections.clearOmittedBlocks();
    recordFailure(
        call.link,
        new RpcException(
            ErrorCode.ERROR_CODE_UNAVAILABLE, "it has a failed, hung or missing disk"));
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

  private void markDelayed() {
    delayed = true;
    listener.onDelayed();
  }

  private void stopSearch() {
    if (tickTimer != null) {
      tickTimer.cancel();
      tickTimer = null;
      watch.close();
    }
    for (LocateCall call : List.copyOf(history.getPendingCalls())) {
      call.cancel();
      removeCall(call, false);
    }
    inlineBlocks.stop();
    targets = null;
    extraDepth = 0;
    delayed = false;
  }
}
