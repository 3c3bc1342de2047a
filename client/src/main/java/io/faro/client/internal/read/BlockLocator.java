package io.faro.client.internal.read;

import io.faro.client.FaroException;
import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.HedgePolicy;
import io.faro.client.internal.connection.ServerCalls;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.Durability;
import io.faro.core.block.BlockRanges;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches the servers until a {@link RangeTable} is complete. Confined to the client's loop.
 *
 * <p>It asks one hinted candidate at a time. While a hinted one is unavailable, it keeps asking the
 * candidates to which repair copies, asks the others on which repair counts a copy, and adds
 * another every ten seconds. Once all hinted ones have answered, it doubles the depth up to the
 * whole cluster. Loss takes two passes, each with a new answer from every member, because repair
 * can copy a block to a server that has already answered. In the second one, no server may be down
 * or fail. A leader must have confirmed the members since the read began. A change of membership
 * starts over, and so does a removed server that still runs.
 */
final class BlockLocator implements LocateCall.Listener {
  static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  private static final Duration WIDENING_INTERVAL = Duration.ofSeconds(10);

  /** A waiting search repeats its queries after this time plus a quarter of its age. */
  private static final Duration MIN_REPEAT_INTERVAL = Duration.ofMillis(200);

  private static final Duration MAX_REPEAT_INTERVAL = Duration.ofSeconds(4);
  private static final Duration FORMER_MEMBER_PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int PASSES_BEFORE_LOSS = 2;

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
  private final Runnable serverObserver = this::advanceSearch;
  private final SearchHistory history;
  private final boolean replicated;
  private final long creationNanos;

  /** The servers from which the read may still fetch located blocks. */
  private final Set<ServerLink> sourceLinks = new LinkedHashSet<>();

  /** The removed or replaced servers that did not answer in this search. */
  private final Set<Member> stoppedFormerMembers = new HashSet<>();

  private @Nullable List<SearchTarget> targets;
  private EventLoop.@Nullable Timer tickTimer;
  private ClusterMap passClusterMap;
  private String lastProblem = "no server has answered";
  private int failedPassCount;
  private int extraDepth;
  private long searchStartNanos;
  private long lastRepeatNanos;
  private boolean searchesAllServers;

  /** When a removed or replaced server last answered. */
  private long formerMemberNanos;

  /** Whether blocks have been located since {@link #targets} was computed. */
  private boolean targetsOutdated;

  /** Whether the pass has had to wait for a server, during which blocks may have moved. */
  private boolean passInterrupted;

  private boolean endingPass;
  private boolean awaitsMapConfirmation;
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
    this.history = new SearchHistory(context);
    this.replicated = handle.getDurability() == Durability.REPLICATED;
    this.passClusterMap = servers.getClusterMap();
    this.creationNanos = context.getNanos();
  }

  /** Starts a pass. It is needed whenever blocks become missing, which earlier answers omit. */
  void startPass() {
    if (closed) {
      return;
    }
    history.invalidateResponses();
    targets = null;
    passClusterMap = servers.getClusterMap();
    lastRepeatNanos = context.getNanos();
    if (tickTimer == null) {
      searchStartNanos = context.getNanos();
      tickTimer = context.loop().scheduleRepeating(TICK_INTERVAL, this::advanceSearch);
      servers.addObserver(serverObserver);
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
    servers.fetchCurrentMap(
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
    passInterrupted = true;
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
      failedPassCount = 0;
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
        .mapToLong(call -> call.link.getLastProgressNanos())
        .max()
        .orElse(WaitBudget.NOT_QUEUED);
  }

  String getLastProblem() {
    return lastProblem;
  }

  void close() {
    closed = true;
    sourceLinks.forEach(ServerLink::removeReader);
    sourceLinks.clear();
    stopSearch();
  }

  @Override
  public void onPage(LocateCall call, BlockRanges ranges, ReceivedBlocks blocks, boolean finished) {
    int byteCount = blocks.getByteCount() + ranges.size() * BlockRanges.RANGE_BYTES;
    long latencyNanos = context.getNanos() - call.startNanos;
    boolean isFast = hedging.isFast(latencyNanos);
    boolean refundsHedge = isFast || blocks.getByteCount() == 0;
    if (ranges.size() > 0 && sourceLinks.add(call.link)) {
      call.link.addReader();
    }
    inlineBlocks.add(blocks);
    rejections.addAcceptedRanges(call.link.getServerId(), ranges);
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
    removeCall(call, true);
    recordFailure(call.link, failure);
    advanceSearch();
  }

  private void advanceSearch() {
    if (tickTimer == null || endingPass) {
      return;
    }
    if (table.isComplete()) {
      stopSearch();
      return;
    }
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
        ? hedging.isOverdue(context.getNanos() - call.startNanos)
        : !hedging.isFast(context.getNanos() - call.startNanos);
  }

  /** Sends requests, waits or ends the pass. Returns false if it only extended the search. */
  private boolean runRound() {
    // A new list takes time in proportion to all streams, which is too much for each answer.
    if (targets == null || (targetsOutdated && history.getPendingCalls().isEmpty())) {
      targets = SearchTarget.listTargets(handle, table.getRequest(), table.listIncompleteStreams());
      targetsOutdated = false;
    }
    targets.removeIf(target -> target.isComplete(table));
    SearchRound round = new SearchRound(servers, history, replicated && !searchesAllServers);
    targets.forEach(target -> round.addTarget(target, extraDepth));
    passInterrupted |= round.serverDown;
    if (round.unavailableServer != null) {
      listener.onSlowServer(round.unavailableServer.getServerId());
    }
    if (!round.getQueries().isEmpty()) {
      startCalls(round);
      return true;
    }
    if (round.serverWithoutSocket != null) {
      awaitSocket(round.serverWithoutSocket);
      return true;
    }
    if (round.connecting || (round.holderUnavailable && !round.holderDown && !delayed)) {
      // If every holder is up and has a pending request, more requests would only add to the load.
      return true;
    }
    servers.refreshClusterMap();
    int depthLimit = servers.getClusterMap().getMembers().size();
    boolean hasCorruptBlock = rejections.hasMissingCorruptBlock();
    if ((round.holderUnavailable || hasCorruptBlock) && !searchesAllServers) {
      long intervalCount = (context.getNanos() - searchStartNanos) / WIDENING_INTERVAL.toNanos();
      depthLimit = (int) Math.min(depthLimit, round.movedBlockDepth + intervalCount);
    }
    if (extraDepth < depthLimit) {
      extraDepth = Math.min(depthLimit, Math.max(SearchRound.REPAIR_DEPTH, 2 * extraDepth));
      return false;
    }
    boolean mapComplete =
        servers.getClusterMap().listsEveryHolderSince(handle.getClusterMapVersion());
    awaitsMapConfirmation &= !servers.isMapConfirmedSince(creationNanos);
    if (awaitsMapConfirmation) {
      servers.requestMapConfirmation();
    }
    servers.replaceStaleMap(searchStartNanos);
    boolean awaitsFormerMember =
        !context.hasElapsed(formerMemberNanos, FORMER_MEMBER_PROBE_INTERVAL);
    if (round.unavailableServer == null
        && !awaitsFormerMember
        && !hasCorruptBlock
        && mapComplete
        && !awaitsMapConfirmation) {
      endPass();
      return true;
    }
    String refusal = servers.findCredentialRefusal(searchStartNanos);
    if (refusal != null) {
      listener.onFailed(new FaroException("cannot read " + handle + ": " + refusal));
      return true;
    }
    if (round.unavailableServer == null && awaitsMapConfirmation) {
      lastProblem = "no server has heard from a coordinator, so their cluster map may lack servers";
    } else if (round.unavailableServer == null && !awaitsFormerMember) {
      lastProblem =
          mapComplete
              ? "every copy of a block arrives with an invalid checksum"
              : "the coordinators were recovered from a copy that may lack servers";
    } else if (round.unavailableServer != null && !round.unavailableServer.isReadable()) {
      lastProblem = round.unavailableServer.describeProblem();
    }
    markDelayed();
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
    endingPass = true;
    servers.fetchCurrentMap(
        () -> {
          endingPass = false;
          advanceSearch();
        });
  }

  /** A wider search would need more sockets. A search without retries has no other timeout. */
  private void awaitSocket(ServerLink link) {
    lastProblem = link.describeProblem();
    markDelayed();
    if (!history.allowsRetries()
        && context.hasElapsed(searchStartNanos, context.settings().readTimeout())) {
      listener.onFailed(new FaroException("cannot search " + handle + ": " + lastProblem));
    }
  }

  /** While a holder has a request, every other one is a hedge. */
  private void startCalls(SearchRound round) {
    long nowNanos = context.getNanos();
    LocateCall original =
        history.getPendingCalls().stream()
            .filter(call -> call.query.asksHolder)
            .findFirst()
            .orElse(null);
    int inlineBytes = inlineBlocks.computeShareBytes(round.getQueries().size());
    for (SearchRound.Query query : round.getQueries()) {
      LocateCall call =
          new LocateCall(
              handle.getKey(), table, inlineBlocks, query, history.getEpoch(), nowNanos, this);
      if (original != null) {
        if (!hedging.tryStartHedge(inlineBytes, nowNanos - original.startNanos)) {
          return;
        }
        call.hedgeBytes = inlineBytes;
      }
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
        call.link.recordSlowRead();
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
    failedPassCount = 0;
    rejections.clearOmittedBlocks();
    recordFailure(
        call.link,
        new RpcException(
            ErrorCode.ERROR_CODE_UNAVAILABLE, "it has a failed, hung or missing disk"));
  }

  /** Every member has answered, and blocks are still missing. */
  private void endPass() {
    endingPass = true;
    markDelayed();
    int endedEpoch = history.getEpoch();
    servers.refreshClusterMapFromAll(
        () -> {
          List<Member> formerMembers =
              listFormerMembers(servers.getClusterMap()).stream()
                  .filter(member -> !stoppedFormerMembers.contains(member))
                  .toList();
          servers
              .getFormerMemberProbe()
              .findRunning(
                  formerMembers,
                  running -> {
                    if (running.isEmpty() && stoppedFormerMembers.addAll(formerMembers)) {
                      // Their last copies may have arrived behind this pass.
                      failedPassCount = 0;
                    }
                    evaluatePass(endedEpoch, running);
                  });
        });
  }

  private void evaluatePass(int endedEpoch, Optional<Member> runningFormerMember) {
    endingPass = false;
    ClusterMap clusterMap = servers.getClusterMap();
    if (closed || endedEpoch != history.getEpoch() || table.isComplete()) {
      advanceSearch();
    } else if (!listServerIds(passClusterMap).equals(listServerIds(clusterMap))
        || !listFormerMembers(passClusterMap).equals(listFormerMembers(clusterMap))) {
      failedPassCount = 0;
      startPass();
    } else if (runningFormerMember.isPresent()) {
      formerMemberNanos = context.getNanos();
      lastProblem =
          "the removed "
              + runningFormerMember.get().describe()
              + " still runs, and may have blocks to copy";
    } else if (!servers.isMapConfirmedSince(creationNanos)) {
      awaitsMapConfirmation = true;
      passInterrupted = true;
    } else if (++failedPassCount >= PASSES_BEFORE_LOSS && !passInterrupted) {
      listener.onLost();
    } else {
      startFinalPass();
    }
  }

  private List<Member> listFormerMembers(ClusterMap clusterMap) {
    return clusterMap.listFormerMembersSince(handle.decodeClusterMap());
  }

  /** The earlier locations of a running read are renewed, so that a loss names all its attempts. */
  private void startFinalPass() {
    passInterrupted = false;
    rejections.clearOmittedBlocks();
    if (table.hasBeenComplete()) {
      table.removeAllServers();
    }
    startPass();
  }

  private static List<Integer> listServerIds(ClusterMap clusterMap) {
    return clusterMap.getMembers().stream().map(Member::serverId).toList();
  }

  private void markDelayed() {
    delayed = true;
    listener.onDelayed();
  }

  private void stopSearch() {
    if (tickTimer != null) {
      tickTimer.cancel();
      tickTimer = null;
      servers.removeObserver(serverObserver);
    }
    history.getPendingCalls().forEach(LocateCall::cancel);
    history.getPendingCalls().clear();
    inlineBlocks.stop();
    stoppedFormerMembers.clear();
    targets = null;
    extraDepth = 0;
    delayed = false;
  }
}
