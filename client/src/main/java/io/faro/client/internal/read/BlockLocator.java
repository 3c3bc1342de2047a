package io.faro.client.internal.read;

import io.faro.client.FaroException;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.Durability;
import io.faro.core.Hashing;
import io.faro.core.block.BlockIndex;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.Methods;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.proto.LocateResponse;
import io.faro.transport.rpc.Reply;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the servers until a {@link BlockTable} is complete. Confined to the client's loop.
 *
 * <p>It asks one hinted candidate at a time. While a hinted one is unavailable, it keeps asking the
 * candidates to which repair copies, and adds another every ten seconds. Once all hinted ones have
 * answered, it doubles the depth up to the whole cluster. Loss takes an answer from every member
 * and a second pass over the available ones, because repair can copy a block to a server that has
 * already answered. A change of membership starts over.
 */
final class BlockLocator {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);
  private static final Duration WIDENING_INTERVAL = Duration.ofSeconds(10);

  /** A waiting search repeats its questions after this time plus a quarter of its age. */
  private static final Duration MIN_REPEAT_INTERVAL = Duration.ofMillis(200);

  private static final Duration MAX_REPEAT_INTERVAL = Duration.ofSeconds(4);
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

  private record Page(
      BlockIndex entries, long nextCursor, boolean incomplete, ReceivedBlocks inlineBlocks) {}

  private final ClientContext context;
  private final ServerTable servers;
  private final ShuffleHandle handle;
  private final BlockTable table;
  private final Listener listener;
  private final Runnable serverObserver = this::advanceSearch;
  private final SearchHistory history;
  private @Nullable List<SearchTarget> targets;
  private EventLoop.@Nullable Timer tickTimer;
  private ClusterMap passClusterMap;
  private String lastProblem = "no server has answered";
  private int inlineBudgetBytes;
  private int failedPassCount;
  private int extraDepth;
  private long searchStartNanos;
  private long lastRepeatNanos;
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
    this.history = new SearchHistory(context);
    this.passClusterMap = servers.getClusterMap();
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
    advanceSearch();
  }

  /** Records that a request to {@code serverId} failed, so that other servers are asked first. */
  void recordFailure(int serverId, RpcException failure) {
    lastProblem = "server " + serverId + ": " + failure.getMessage();
    history.recordFailure(serverId);
    if (ServerLink.isPermanent(failure)) {
      listener.onFailed(new FaroException("cannot read " + handle + ": " + lastProblem, failure));
    } else {
      markDelayed();
    }
  }

  /** Returns the {@code fail_on_stall} field of a request to {@code serverId}. */
  boolean shouldFailOnStall(int serverId) {
    return isReplicated() && history.canFailOver(serverId);
  }

  boolean isReplicated() {
    return handle.getPlacement(0).durability() == Durability.REPLICATED;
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

  /**
   * Returns whether a request waits at a {@linkplain ServerLink#isProgressing progressing} server.
   */
  boolean isProgressing() {
    return history.hasProgressingRequest();
  }

  /** Returns whether a second primary of the block's group is as slow as {@code link}. */
  boolean hasOtherSlowReplica(int block, ServerLink link) {
    int partition = table.getRequest().getPartition(table.getStream(block));
    CandidateList candidates =
        servers.getCandidates(
            handle.findPlacement(
                partition, table.getRequest().getLocationHint(table.getStream(block))));
    return IntStream.range(0, candidates.getPrimaryCount())
        .mapToObj(candidates::getLink)
        .anyMatch(other -> other != link && other.isProgressing());
  }

  String getLastProblem() {
    return lastProblem;
  }

  void close() {
    closed = true;
    stopSearch();
  }

  private void advanceSearch() {
    if (tickTimer == null || endingPass) {
      return;
    }
    if (table.isComplete()) {
      stopSearch();
      return;
    }
    if (history.awaitsResponse()) {
      return;
    }
    boolean widened;
    do {
      widened = !runRound();
    } while (widened);
  }

  /** Sends requests, waits or ends the pass. Returns false if it only extended the search. */
  private boolean runRound() {
    if (targets == null) {
      targets = SearchTarget.listTargets(handle, table);
    }
    ReadRequest request = table.getRequest();
    boolean swapFirstTwo =
        (Hashing.combine(request.getPartition(0), request.getAttemptId(0)) & 1) == 1;
    SearchRound round = new SearchRound(servers, history, handle);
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
    if (round.holderUnavailable && !round.holderDown && !delayed) {
      // Every holder is up and has a pending request. More requests would only add to the load.
      return true;
    }
    servers.refreshClusterMap();
    int depthLimit = servers.getClusterMap().getMembers().size();
    if ((round.holderUnavailable || table.hasCorruptLocations()) && !searchesAllServers) {
      long intervalCount = (context.getNanos() - searchStartNanos) / WIDENING_INTERVAL.toNanos();
      depthLimit = (int) Math.min(depthLimit, SearchRound.REPAIR_DEPTH + intervalCount);
    }
    if (extraDepth < depthLimit) {
      extraDepth = Math.min(depthLimit, Math.max(SearchRound.REPAIR_DEPTH, 2 * extraDepth));
      return false;
    }
    boolean mapComplete =
        servers.getClusterMap().listsEveryHolderSince(handle.getClusterMapVersion());
    if (round.unavailableServer == null && !table.hasCorruptLocations() && mapComplete) {
      endPass();
      return true;
    }
    String refusal = servers.findCredentialRefusal(searchStartNanos);
    if (refusal != null) {
      listener.onFailed(new FaroException("cannot read " + handle + ": " + refusal));
      return true;
    }
    if (round.unavailableServer == null) {
      lastProblem =
          mapComplete
              ? "every copy of a block arrives with an invalid checksum"
              : "the coordinators were recovered from a copy that may lack servers";
    } else if (!round.unavailableServer.isReadable()) {
      lastProblem = round.unavailableServer.describeProblem();
    }
    markDelayed();
    return !repeatIfDue();
  }

  private boolean repeatIfDue() {
    long nowNanos = context.getNanos();
    long intervalNanos =
        Math.min(
            MAX_REPEAT_INTERVAL.toNanos(),
            MIN_REPEAT_INTERVAL.toNanos() + (nowNanos - searchStartNanos) / 4);
    if (nowNanos - lastRepeatNanos < intervalNanos) {
      return false;
    }
    lastRepeatNanos = nowNanos;
    if (table.hasCorruptLocations()) {
      table.clearCorruptLocations();
      history.invalidateResponses();
    } else {
      history.expireNearResponses();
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
            .setFailOnStall(shouldFailOnStall(link.getServerId()))
            .setAcceptsProgress(true)
            .build();
    requestPage(link, linkTargets, request, history.getEpoch());
  }

  private void requestPage(
      ServerLink link, List<SearchTarget> linkTargets, LocateRequest request, int requestEpoch) {
    history.startRequest(link);
    inlineBudgetBytes -= request.getMaxInlineBytes();
    link.call(
        Methods.LOCATE,
        request,
        Unpooled.EMPTY_BUFFER,
        reply -> decodePage(request, reply),
        page -> onPage(link, linkTargets, request, requestEpoch, page),
        failure -> {
          history.finishRequest(link);
          if (tickTimer != null) {
            recordFailure(link.getServerId(), failure);
            advanceSearch();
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
        response.getIncomplete(),
        new ReceivedBlocks(handle.getKey(), reply.payload()));
  }

  private void onPage(
      ServerLink link,
      List<SearchTarget> linkTargets,
      LocateRequest request,
      int requestEpoch,
      Page page) {
    history.finishRequest(link);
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
    int answerEpoch = page.incomplete() ? SearchHistory.NO_EPOCH : requestEpoch;
    if (page.inlineBlocks().corrupt && request.getMaxInlineBytes() > 0) {
      // Only index entries tell which blocks are corrupt.
      requestPage(link, linkTargets, request.toBuilder().setMaxInlineBytes(0).build(), answerEpoch);
    } else if (page.nextCursor() != 0 && !table.isComplete()) {
      LocateRequest next =
          request.toBuilder()
              .setCursor(page.nextCursor())
              .setMaxInlineBytes(unusedInlineBytes)
              .build();
      requestPage(link, linkTargets, next, answerEpoch);
    } else if (page.nextCursor() == 0) {
      linkTargets.forEach(target -> history.recordResponse(target, link, answerEpoch));
      if (answerEpoch == SearchHistory.NO_EPOCH && !table.isComplete()) {
        recordUnavailableDisk(link);
      }
    }
    advanceSearch();
    listener.onLocated();
  }

  /** The blocks that a fetch has omitted may return with the disk, at the same locations. */
  private void recordUnavailableDisk(ServerLink link) {
    failedPassCount = 0;
    table.clearOmittedLocations();
    recordFailure(
        link.getServerId(),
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
          endingPass = false;
          if (closed || endedEpoch != history.getEpoch() || table.isComplete()) {
            advanceSearch();
            return;
          }
          if (!listServerIds(passClusterMap).equals(listServerIds(servers.getClusterMap()))) {
            failedPassCount = 0;
            startPass();
          } else if (++failedPassCount >= PASSES_BEFORE_LOSS) {
            listener.onLost();
          } else {
            table.clearOmittedLocations();
            history.expireAllResponses();
            advanceSearch();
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
