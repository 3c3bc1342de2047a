package io.faro.client.read;

import io.faro.client.FaroException;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.session.ClientContext;
import io.faro.client.session.ServerLink;
import io.faro.client.session.ServerTable;
import io.faro.core.Hashing;
import io.faro.core.block.BlockIndex;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.Methods;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.rpc.Reply;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Searches the servers until a {@link BlockTable} is complete. Confined to the client's loop.
 *
 * <p>It asks one hinted candidate at a time. While a hinted one is unavailable, it waits and adds a
 * candidate every few seconds. Once all have answered, it doubles the depth up to the whole
 * cluster. Loss takes two consecutive passes over an unchanged membership, because repair can move
 * a block to a server that has already answered.
 */
final class BlockLocator implements SearchRound.History {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);

  /** After this time, a request no longer keeps the search from asking the next candidate. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(400);

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration WIDENING_INTERVAL = Duration.ofSeconds(10);

  /** Repair copies to the next available candidates, so these are searched without delay. */
  private static final int INITIAL_EXTRA_DEPTH = 2;

  private static final int MAX_INLINE_BYTES = 1 << 20;
  private static final int PASSES_BEFORE_LOSS = 2;

  /** Receives the events of a search. */
  interface Listener {
    /** Called after each page of locations. */
    void onLocated();

    /** Called whenever the search is delayed by a server that failed or does not answer. */
    void onDelayed();

    void onLost();

    void onFailed(FaroException failure);
  }

  private record Page(BlockIndex entries, long nextCursor, ReceivedBlocks inlineBlocks) {}

  private final ClientContext context;
  private final ServerTable servers;
  private final ShuffleHandle handle;
  private final BlockTable table;
  private final Listener listener;
  private final Runnable serverObserver = this::advance;
  private final Map<GroupPlacement, IntSet> answeredServerIds = new HashMap<>();
  private final Map<ServerLink, Long> requestStartNanos = new LinkedHashMap<>();
  private final Map<Integer, Long> failureNanosByServerId = new HashMap<>();
  private @Nullable List<SearchTarget> targets;
  private EventLoop.@Nullable Timer tickTimer;
  private ClusterMap passClusterMap;
  private String lastProblem = "no server has answered";
  private int inlineBudgetBytes;
  private int passId;
  private int failedPassCount;
  private int extraDepth;
  private long searchStartNanos;
  private long lastFailureNanos;
  private boolean searchesAllServers;
  private boolean endingPass;
  private boolean delayed;
  private boolean closed;

  /**
   * Creates a search whose responses carry at most {@code inlineBudgetBytes} of blocks in total.
   */
  BlockLocator(
      ServerTable servers,
      ShuffleHandle handle,
      BlockTable table,
      int inlineBudgetBytes,
      Listener listener) {
    this.context = servers.getContext();
    this.servers = servers;
    this.handle = handle;
    this.table = table;
    this.inlineBudgetBytes = inlineBudgetBytes;
    this.listener = listener;
    this.passClusterMap = servers.getClusterMap();
  }

  /** Starts a pass. It is needed whenever blocks become missing, which earlier answers omit. */
  void startPass() {
    if (closed) {
      return;
    }
    passId++;
    answeredServerIds.clear();
    targets = null;
    passClusterMap = servers.getClusterMap();
    lastFailureNanos = context.getNanos();
    if (tickTimer == null) {
      searchStartNanos = context.getNanos();
      tickTimer = context.loop().scheduleRepeating(TICK_INTERVAL, this::advance);
      servers.addObserver(serverObserver);
    }
    advance();
  }

  /** Stops waiting for the hinted candidates before asking the others. */
  void searchAllServers() {
    searchesAllServers = true;
    advance();
  }

  /** Records that a request to {@code serverId} failed, so that other servers are asked first. */
  void recordFailure(int serverId, RpcException failure) {
    lastProblem = "server " + serverId + ": " + failure.getMessage();
    lastFailureNanos = context.getNanos();
    failureNanosByServerId.put(serverId, lastFailureNanos);
    if (ServerLink.isPermanent(failure)) {
      listener.onFailed(new FaroException("cannot read " + handle + ": " + lastProblem, failure));
    } else {
      markDelayed();
    }
  }

  /** Records that the read has delivered blocks, so that a later loss needs its own passes. */
  void recordDelivery() {
    if (table.isComplete()) {
      failedPassCount = 0;
    }
  }

  /** Returns whether the search in progress has met a server that failed or does not answer. */
  boolean isDelayed() {
    return delayed;
  }

  String getLastProblem() {
    return lastProblem;
  }

  void close() {
    closed = true;
    stopSearch();
  }

  @Override
  public boolean hasAnswered(SearchTarget target, ServerLink link) {
    IntSet serverIds = answeredServerIds.get(target.placement);
    return serverIds != null && serverIds.contains(link.getServerId());
  }

  @Override
  public boolean isSuspended(ServerLink link) {
    return requestStartNanos.containsKey(link)
        || !context.hasElapsed(
            failureNanosByServerId.getOrDefault(link.getServerId(), 0L), RETRY_DELAY);
  }

  private void advance() {
    if (tickTimer == null || endingPass) {
      return;
    }
    if (table.isComplete()) {
      stopSearch();
      return;
    }
    for (long startNanos : requestStartNanos.values()) {
      if (!context.hasElapsed(startNanos, HEDGE_DELAY)) {
        return;
      }
    }
    requestStartNanos.keySet().forEach(ServerLink::recordSlowRead);
    boolean widened;
    do {
      widened = !runRound();
    } while (widened);
  }

  /** Sends requests, waits or ends the pass. Returns false if it only raised the depth. */
  private boolean runRound() {
    if (targets == null) {
      targets = SearchTarget.listTargets(handle, table);
    }
    ReadRequest request = table.getRequest();
    boolean swapFirstTwo =
        (Hashing.combine(request.getPartition(0), request.getAttemptId(0)) & 1) == 1;
    SearchRound round = new SearchRound(servers, this, lastFailureNanos);
    targets.forEach(target -> round.addTarget(target, extraDepth, swapFirstTwo));
    if (!round.requests.isEmpty()) {
      int inlineBytes =
          Math.min(MAX_INLINE_BYTES, Math.max(0, inlineBudgetBytes) / round.requests.size());
      round.requests.forEach((link, linkTargets) -> sendRequest(link, linkTargets, inlineBytes));
      return true;
    }
    if (round.connecting) {
      return true;
    }
    servers.refreshClusterMap();
    int depthLimit = servers.getClusterMap().getMembers().size();
    if (round.holderUnavailable && !searchesAllServers) {
      long intervalCount = (context.getNanos() - searchStartNanos) / WIDENING_INTERVAL.toNanos();
      depthLimit = (int) Math.min(depthLimit, INITIAL_EXTRA_DEPTH + intervalCount);
    }
    if (extraDepth < depthLimit) {
      extraDepth = Math.min(depthLimit, Math.max(INITIAL_EXTRA_DEPTH, 2 * extraDepth));
      return false;
    }
    if (round.unavailableServer == null) {
      endPass();
    } else {
      if (!round.unavailableServer.isReadable()) {
        lastProblem = round.unavailableServer.describeProblem();
      }
      markDelayed();
    }
    return true;
  }

  private void sendRequest(ServerLink link, List<SearchTarget> linkTargets, int inlineBytes) {
    // The located blocks of a partly located stream would be transferred again.
    boolean partlyLocated =
        linkTargets.stream()
            .anyMatch(target -> target.streams.intStream().anyMatch(table::hasLocatedBlocks));
    LocateRequest request =
        SearchTarget.newLocateRequest(handle.getKey(), table.getRequest(), linkTargets)
            .setMaxInlineBytes(partlyLocated ? 0 : inlineBytes)
            .build();
    requestPage(link, linkTargets, request, passId);
  }

  private void requestPage(
      ServerLink link, List<SearchTarget> linkTargets, LocateRequest request, int requestPassId) {
    requestStartNanos.put(link, context.getNanos());
    inlineBudgetBytes -= request.getMaxInlineBytes();
    link.call(
        Methods.LOCATE,
        request,
        Unpooled.EMPTY_BUFFER,
        reply -> decodePage(request, reply),
        page -> onPage(link, linkTargets, request, requestPassId, page),
        failure -> {
          requestStartNanos.remove(link);
          if (tickTimer != null) {
            recordFailure(link.getServerId(), failure);
            advance();
          }
        });
  }

  private Page decodePage(LocateRequest request, Reply<LocateResponse> reply) {
    LocateResponse response = reply.response();
    if ((response.getNextCursor() != 0 && response.getNextCursor() <= request.getCursor())
        || response.getBlockIndex().size() % BlockIndex.ENTRY_BYTES != 0) {
      reply.payload().release();
      throw new RpcException(
          ErrorCode.ERROR_CODE_INTERNAL,
          "malformed locate response to cursor " + request.getCursor());
    }
    return new Page(
        BlockIndex.decode(response.getBlockIndex().asReadOnlyByteBuffer()),
        response.getNextCursor(),
        new ReceivedBlocks(handle.getKey(), reply.payload()));
  }

  private void onPage(
      ServerLink link,
      List<SearchTarget> linkTargets,
      LocateRequest request,
      int requestPassId,
      Page page) {
    requestStartNanos.remove(link);
    if (tickTimer == null) {
      page.inlineBlocks().buffer.release();
      return;
    }
    int unusedInlineBytes =
        Math.max(0, request.getMaxInlineBytes() - page.inlineBlocks().view.limit());
    inlineBudgetBytes += unusedInlineBytes;
    table.addBlocks(page.inlineBlocks());
    table.addLocations(link.getServerId(), page.entries());
    targets = null;
    if (page.inlineBlocks().corrupt && request.getMaxInlineBytes() > 0) {
      // Only index entries tell which blocks are corrupt.
      requestPage(
          link, linkTargets, request.toBuilder().setMaxInlineBytes(0).build(), requestPassId);
    } else if (page.nextCursor() != 0 && !table.isComplete()) {
      LocateRequest next =
          request.toBuilder()
              .setCursor(page.nextCursor())
              .setMaxInlineBytes(unusedInlineBytes)
              .build();
      requestPage(link, linkTargets, next, requestPassId);
    } else if (page.nextCursor() == 0 && requestPassId == passId) {
      for (SearchTarget target : linkTargets) {
        answeredServerIds
            .computeIfAbsent(target.placement, key -> new IntOpenHashSet())
            .add(link.getServerId());
      }
    }
    advance();
    listener.onLocated();
  }

  /** Every member has answered, and blocks are still missing. */
  private void endPass() {
    endingPass = true;
    markDelayed();
    int endedPassId = passId;
    servers.refreshClusterMapFromAll(
        () -> {
          endingPass = false;
          if (closed || endedPassId != passId || table.isComplete()) {
            advance();
            return;
          }
          boolean sameMembers =
              listServerIds(passClusterMap).equals(listServerIds(servers.getClusterMap()));
          failedPassCount = sameMembers ? failedPassCount + 1 : 0;
          if (failedPassCount >= PASSES_BEFORE_LOSS) {
            listener.onLost();
          } else {
            table.clearRejectedLocations();
            startPass();
          }
        });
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
    extraDepth = 0;
    inlineBudgetBytes = 0;
    delayed = false;
  }
}
