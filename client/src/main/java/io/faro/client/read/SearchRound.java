package io.faro.client.read;

import io.faro.client.session.CandidateList;
import io.faro.client.session.ServerLink;
import io.faro.client.session.ServerTable;
import io.faro.core.Durability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which servers a search asks next, and starts the probes that it needs. */
final class SearchRound {
  /** How long an opening connection keeps its turn while another candidate may be ready. */
  private static final Duration CONNECT_WAIT = Duration.ofMillis(50);

  /** The lists of split levels are searched this far past their hint; level 0 covers the rest. */
  private static final int MAX_SPLIT_EXTRA_DEPTH = 4;

  /** What the search has learned of the servers so far. */
  interface History {
    boolean hasAnswered(SearchTarget target, ServerLink link);

    /** Returns whether a request to the server is overdue or has just failed. */
    boolean isSuspended(ServerLink link);
  }

  /** The targets to send to each server. */
  final Map<ServerLink, List<SearchTarget>> requests = new LinkedHashMap<>();

  /** Whether a connection is opening that is worth a short wait. */
  boolean connecting;

  /** A server within the searched depth that cannot be asked now. */
  @Nullable ServerLink unavailableServer;

  /** Whether such a server is one that a writer may have used. */
  boolean holderUnavailable;

  private final ServerTable servers;
  private final History history;
  private final long evidenceSinceNanos;

  /** Creates a round that probes the servers whose failure was last seen before the given time. */
  SearchRound(ServerTable servers, History history, long evidenceSinceNanos) {
    this.servers = servers;
    this.history = history;
    this.evidenceSinceNanos = evidenceSinceNanos;
  }

  /**
   * Selects one of the target's hinted candidates or, if none is left, all available ones among the
   * next {@code extraDepth}.
   *
   * @param swapFirstTwo spreads the reads of a group over both replicas
   */
  void addTarget(SearchTarget target, int extraDepth, boolean swapFirstTwo) {
    CandidateList candidates = servers.getCandidates(target.placement);
    int hintedDepth = Math.min(target.hintedDepth, candidates.size());
    boolean swap =
        swapFirstTwo && hintedDepth > 1 && target.placement.durability() == Durability.REPLICATED;
    ServerLink reserve = null;
    for (int rank = 0; rank < hintedDepth; rank++) {
      ServerLink link = candidates.getLink(swap && rank < 2 ? 1 - rank : rank);
      if (history.hasAnswered(target, link)) {
        continue;
      }
      if (isAvailable(link)) {
        if (link.isPreferredForReads()) {
          addRequest(link, target);
          return;
        }
        reserve = reserve == null ? link : reserve;
      } else if (link.isConnecting(CONNECT_WAIT)) {
        connecting = true;
        return;
      } else {
        holderUnavailable = true;
        unavailableServer = unavailableServer == null ? link : unavailableServer;
      }
    }
    if (reserve != null) {
      addRequest(reserve, target);
      return;
    }
    int limit =
        target.placement.splitLevel() == 0
            ? extraDepth
            : Math.min(extraDepth, MAX_SPLIT_EXTRA_DEPTH);
    for (int index = hintedDepth;
        index < Math.min(candidates.size(), hintedDepth + limit);
        index++) {
      ServerLink link = candidates.getLink(index);
      if (history.hasAnswered(target, link)) {
        continue;
      }
      if (isAvailable(link)) {
        addRequest(link, target);
      } else if (link.isConnecting(CONNECT_WAIT)) {
        connecting = true;
      } else if (unavailableServer == null) {
        unavailableServer = link;
      }
    }
  }

  private boolean isAvailable(ServerLink link) {
    if (!link.isReadable()) {
      link.requireEvidenceSince(evidenceSinceNanos, Duration.ZERO);
      link.probeIfDue();
    }
    return link.isReadable() && !history.isSuspended(link);
  }

  private void addRequest(ServerLink link, SearchTarget target) {
    requests.computeIfAbsent(link, key -> new ArrayList<>()).add(target);
  }
}
