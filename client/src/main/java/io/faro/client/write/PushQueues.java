package io.faro.client.write;

import io.faro.client.session.CandidateList;
import io.faro.client.session.ServerLink;
import io.faro.client.session.ServerTable;
import java.util.HashMap;
import java.util.Map;

/**
 * The two queues of each server. Redirected slices have their own, so that they do not wait behind
 * the backlog of an overloaded server. Confined to the client's loop.
 */
final class PushQueues {
  private record Key(int serverId, boolean redirected) {}

  private final ServerTable servers;
  private final WriteWindow window;
  private final PushQueue.Listener listener;
  private final Map<Key, PushQueue> queues = new HashMap<>();
  private long lastSequence;

  PushQueues(ServerTable servers, WriteWindow window, PushQueue.Listener listener) {
    this.window = window;
    this.servers = servers;
    this.listener = listener;
  }

  /** Returns the queue that has {@code copy}, or sent it. */
  PushQueue getQueue(Slice.Copy copy) {
    return getQueue(copy.link, copy.redirected);
  }

  void add(Slice.Copy copy) {
    if (copy.sequence == 0) {
      copy.sequence = ++lastSequence;
    }
    getQueue(copy.link, copy.slice.isRedirected()).add(copy);
  }

  /** Returns whether {@code copy} was queued. */
  boolean remove(Slice.Copy copy) {
    return getQueue(copy).remove(copy);
  }

  void scheduleDrains() {
    queues.values().forEach(PushQueue::scheduleDrain);
  }

  boolean isAnyDelaying() {
    return queues.values().stream().anyMatch(PushQueue::isDelaying);
  }

  /**
   * Returns the index of the first of {@code candidateCount} candidates that could take a further
   * copy of {@code slice} without delay, or -1. It probes those that are not connected.
   */
  int findSpare(Slice slice, CandidateList candidates, int candidateCount) {
    for (int index = 0; index < Math.min(candidateCount, candidates.size()); index++) {
      ServerLink link = candidates.getLink(index);
      // Repair notices a copy on a server that is reported dead only among the primaries.
      boolean eligible = index < candidates.getPrimaryCount() || !link.isReportedDead();
      if (eligible && !slice.hasCopyInDomain(link.getDomain())) {
        link.probeIfDue();
        if (link.isWritable() && getQueue(link, slice.isRedirected()).hasHeadroom()) {
          return index;
        }
      }
    }
    return -1;
  }

  private PushQueue getQueue(ServerLink link, boolean redirected) {
    return queues.computeIfAbsent(
        new Key(link.getServerId(), redirected),
        key -> new PushQueue(servers, window, link, redirected, listener));
  }
}
