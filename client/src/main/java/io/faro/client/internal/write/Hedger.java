package io.faro.client.internal.write;

import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import java.time.Duration;

/**
 * Sends copies to spare candidates when a server delays a slice but has not failed. When the whole
 * fleet is slow, no spare has headroom and nothing moves. Confined to the client's loop.
 */
final class Hedger {
  private static final Duration CANDIDATE_PROBE_INTERVAL = Duration.ofMillis(500);

  /** In a busy fleet, the server that shows no congestion is often one that is unreachable. */
  private static final Duration MAX_SPARE_SILENCE = Duration.ofMillis(250);

  private final ClientContext context;
  private final ServerTable servers;
  private final PushQueues queues;
  private final PushLatencies latencies;

  Hedger(ServerTable servers, PushQueues queues, PushLatencies latencies) {
    this.latencies = latencies;
    this.context = servers.getContext();
    this.servers = servers;
    this.queues = queues;
  }

  void bypassStalledServers(Slice slice) {
    // A queued copy that moves is replaced by one at the end of the list.
    for (int index = slice.copies.size() - 1; index >= 0; index--) {
      Slice.Copy copy = slice.copies.get(index);
      if (isDelayed(copy)) {
        boolean overdue = slice.isOverdue(context.getNanos());
        if (copy.isQueued()) {
          moveQueuedCopy(copy, overdue);
        } else {
          repeatSentCopy(copy, overdue);
        }
      }
    }
  }

  /**
   * An idle connection to an unreachable server looks healthy. Without these probes, a slice would
   * wait for the silence timeouts of several such servers one after another.
   */
  void probeCandidatesIfSuspected(Slice slice) {
    if (slice.copies.stream().anyMatch(copy -> copy.link.isSuspected())
        || slice.earlierLinks.stream().anyMatch(ServerLink::isSuspected)) {
      CandidateList candidates = servers.getCandidates(slice.placement);
      for (int index = 0; index < candidates.getSpareLimit(); index++) {
        if (candidates.isEligibleSpare(index)) {
          candidates.getLink(index).probeIfIdle(CANDIDATE_PROBE_INTERVAL);
        }
      }
    }
  }

  /**
   * A slice moves once, within the primaries. An overdue one has neither limit, unless it is an
   * ordinary slice that waits for credits.
   */
  private void moveQueuedCopy(Slice.Copy copy, boolean overdue) {
    boolean urgent = overdue && (copy.slice.isRedirected() || !queues.getQueue(copy).isCongested());
    if (urgent || !copy.slice.hedged) {
      addSpareCopy(copy, urgent);
    }
  }

  /**
   * Until the slice is overdue, a copy is repeated only within the primaries, and only if the
   * others are acknowledged: otherwise the client may be the slow part.
   */
  private void repeatSentCopy(Slice.Copy copy, boolean overdue) {
    long timelyCount =
        copy.slice.copies.stream()
            .filter(other -> other.sync == copy.sync && (other.isQueued() || !isDelayed(other)))
            .count();
    if (timelyCount < (copy.sync ? 1 : 2) && (overdue || copy.slice.awaitsOnly(copy))) {
      addSpareCopy(copy, overdue);
    }
  }

  private void addSpareCopy(Slice.Copy delayedCopy, boolean beyondPrimaries) {
    Slice slice = delayedCopy.slice;
    if (delayedCopy.forwardedCopy != null && slice.copies.size() == 1) {
      queues.enqueue(delayedCopy.forwardedCopy);
      delayedCopy.forwardedCopy = null;
    }
    CandidateList candidates = servers.getCandidates(slice.placement);
    int spareIndex =
        findSpare(
            slice,
            candidates,
            beyondPrimaries ? candidates.getSpareLimit() : candidates.getPrimaryCount());
    if (spareIndex >= 0) {
      slice.hedged = true;
      if (delayedCopy.isQueued()) {
        queues.cancel(delayedCopy);
      } else {
        queues.markRedirected(slice, delayedCopy.sendNanos);
      }
      queues.enqueue(new Slice.Copy(slice, candidates, spareIndex, delayedCopy.sync));
    }
  }

  /**
   * Returns the index of the first of {@code candidateCount} candidates that has headroom, or -1.
   * It probes those that are idle or not connected.
   */
  private int findSpare(Slice slice, CandidateList candidates, int candidateCount) {
    for (int index = 0; index < candidateCount; index++) {
      ServerLink link = candidates.getLink(index);
      if (candidates.isEligibleSpare(index) && slice.acceptsCopyOn(link)) {
        link.probeIfDue();
        if (queues.hasHeadroom(link, slice)) {
          if (!context.hasElapsed(link.getLastResponseNanos(), MAX_SPARE_SILENCE)) {
            return index;
          }
          link.probe();
        }
      }
    }
    return -1;
  }

  /** The probe that confirms an acknowledgement waits behind its connection's other requests. */
  private boolean isDelayed(Slice.Copy copy) {
    return copy.acknowledged
        ? copy.needsConfirmation()
            && context.hasElapsed(copy.slice.acknowledgementNanos, latencies.getStallTimeout(false))
        : queues.getQueue(copy).isDelayed(copy);
  }
}
