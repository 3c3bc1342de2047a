package io.faro.client.internal.read;

import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.Durability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which servers a search asks next, and starts the probes that it needs. */
final class SearchRound {
  /** Repair and decommission copy a block to one of this many live candidates past the hint. */
  static final int REPAIR_DEPTH = 7;

  /** How long an opening connection keeps its turn while another candidate may be ready. */
  private static final Duration CONNECT_WAIT = Duration.ofMillis(50);

  /** How long a hinted candidate's opening connection delays the search past the hint. */
  private static final Duration HOLDER_CONNECT_WAIT = Duration.ofMillis(500);

  /** The targets to send to each server. */
  final Map<ServerLink, List<SearchTarget>> requests = new LinkedHashMap<>();

  /** Whether a connection is opening that is worth a short wait. */
  boolean connecting;

  /** A server within the searched depth that has not answered and cannot be asked now. */
  @Nullable ServerLink unavailableServer;

  /** Whether such a server is one that a writer may have used. */
  boolean holderUnavailable;

  /** Whether such a holder is down, and not merely slow to answer. */
  boolean holderDown;

  private final ServerTable servers;
  private final SearchHistory history;
  private final long shuffleMapVersion;

  SearchRound(ServerTable servers, SearchHistory history, ShuffleHandle handle) {
    this.servers = servers;
    this.history = history;
    this.shuffleMapVersion = handle.getClusterMapVersion();
  }

  /**
   * Selects the best of the target's hinted candidates or, if none is left, all available ones
   * among the next {@code extraDepth} live candidates.
   *
   * @param swapFirstTwo spreads the reads of a group over both replicas
   */
  void addTarget(SearchTarget target, int extraDepth, boolean swapFirstTwo) {
    CandidateList candidates = servers.getCandidates(target.placement);
    int hintedDepth = Math.min(target.hintedDepth, candidates.size());
    boolean swap =
        swapFirstTwo && hintedDepth > 1 && target.placement.durability() == Durability.REPLICATED;
    ServerLink best = null;
    boolean holderConnecting = false;
    for (int rank = 0; rank < hintedDepth && (best == null || computePenalty(best) > 0); rank++) {
      ServerLink link = candidates.getLink(swap && rank < 2 ? 1 - rank : rank);
      if (!history.shouldQuery(target, link, true)) {
        continue;
      }
      if (isAvailable(link)) {
        best = best == null || computePenalty(link) < computePenalty(best) ? link : best;
      } else if (link.isConnecting(CONNECT_WAIT)) {
        connecting = true;
        return;
      } else {
        holderConnecting |= link.isConnecting(HOLDER_CONNECT_WAIT);
        boolean needed = recordUnavailable(target, link);
        holderUnavailable |= needed;
        holderDown |= needed && !link.isReadable();
      }
    }
    if (best != null) {
      addRequest(best, target);
    } else if (holderConnecting) {
      connecting = true;
    } else {
      // The level 0 list of the same streams covers the rest of the cluster.
      int depth =
          target.placement.splitLevel() == 0 ? extraDepth : Math.min(extraDepth, REPAIR_DEPTH);
      addUnhintedCandidates(target, candidates, hintedDepth, depth);
    }
  }

  private void addUnhintedCandidates(
      SearchTarget target, CandidateList candidates, int startIndex, int depth) {
    int liveCount = 0;
    for (int index = startIndex; index < candidates.size() && liveCount < depth; index++) {
      ServerLink link = candidates.getLink(index);
      if (history.shouldQuery(target, link, liveCount < REPAIR_DEPTH)) {
        if (isAvailable(link)) {
          addRequest(link, target);
        } else if (link.isConnecting(CONNECT_WAIT)) {
          connecting = true;
        } else {
          recordUnavailable(target, link);
        }
      }
      liveCount += link.isReportedDead() ? 0 : 1;
    }
  }

  /**
   * Ranks an available server; 0 is best. One that has restarted since the shuffle was registered
   * must read it from disk, and lacks what was written meanwhile, whereas a draining one still has
   * it in memory.
   */
  private long computePenalty(ServerLink link) {
    if (link.isSlowForReads()) {
      return Long.MAX_VALUE;
    }
    return 2 * Math.max(0, link.getStartMapVersion() - shuffleMapVersion)
        + (link.isWritable() ? 0 : 1);
  }

  /** Returns whether the search depends on {@code link}: an older answer of it still counts. */
  private boolean recordUnavailable(SearchTarget target, ServerLink link) {
    if (history.hasResponded(target, link)) {
      return false;
    }
    unavailableServer = unavailableServer == null ? link : unavailableServer;
    return true;
  }

  private boolean isAvailable(ServerLink link) {
    if (!link.isReadable()) {
      link.probeIfDue();
    }
    return link.isReadable() && !history.isSuspended(link);
  }

  private void addRequest(ServerLink link, SearchTarget target) {
    requests.computeIfAbsent(link, key -> new ArrayList<>()).add(target);
  }
}
