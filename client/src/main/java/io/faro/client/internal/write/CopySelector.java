package io.faro.client.internal.write;

import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerWatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the candidates for further copies of one slice. It adds every server that it considers to
 * the slice's watch, so that the slice hears when a better choice exists.
 */
final class CopySelector {
  static final int NONE = -1;

  private final CandidateList candidates;
  private final Function<ServerLink, PushQueue> queues;
  private final ServerWatch watch;
  private final List<ServerLink> claimedLinks = new ArrayList<>(3);
  private @Nullable ServerLink failedLink;

  CopySelector(
      CandidateList candidates,
      Function<ServerLink, PushQueue> queues,
      ServerWatch watch,
      List<Copy> copies) {
    this.candidates = candidates;
    this.queues = queues;
    this.watch = watch;
    copies.forEach(copy -> claimedLinks.add(copy.link));
  }

  /** Returns the first considered server that was draining or down. */
  @Nullable ServerLink getFailedLink() {
    return failedLink;
  }

  /**
   * Returns the index of the candidate for a missing copy, or {@link #NONE}. If that candidate is
   * not writable, the slice must wait for its connection. A spare is used only once every primary
   * is known to be unavailable or overdue, which keeps a group on three servers.
   *
   * @param awaitsRechecks whether to wait for the recheck of a server that was down
   * @param awaitsSpares whether to wait for the connections of servers beyond the primaries
   */
  int claimCandidate(boolean awaitsRechecks, boolean awaitsSpares) {
    int primaryCount = candidates.getPrimaryCount();
    IntPredicate isUndecided =
        index ->
            getLink(index).getState() == ServerLink.State.CONNECTING
                || (awaitsRechecks && getLink(index).isRechecking());
    int index =
        claimFirst(primaryCount, acceptsCopy(Delay.NONE).or(isConnecting(ServerLink.CONNECT_WAIT)));
    if (index == NONE) {
      index = claimFirst(primaryCount, acceptsCopy(Delay.LATE));
    }
    if (index == NONE) {
      index = claimFirst(primaryCount, isUndecided);
    }
    IntPredicate isOpening = isConnecting(ServerLink.PING_INTERVAL);
    if (index == NONE) {
      index =
          claimFirst(
              candidates.getSpareLimit(),
              acceptsCopy(Delay.LATE).or(isOpening).and(candidates::isEligibleSpare));
    }
    if (index == NONE) {
      index = claimFirst(candidates.size(), acceptsCopy(Delay.OVERDUE).or(isOpening));
    }
    return index == NONE && awaitsSpares ? claimFirst(candidates.size(), isUndecided) : index;
  }

  /**
   * Returns the index of a candidate that is not {@code excluded}, and would at once take a copy
   * that has {@code delay}; or {@link #NONE}.
   */
  int claimReplacement(Delay delay, Predicate<ServerLink> excluded) {
    return claimFirst(
        delay == Delay.OVERDUE ? candidates.getSpareLimit() : candidates.getPrimaryCount(),
        acceptsCopy(Delay.NONE)
            .and(candidates::isEligibleSpare)
            .and(index -> !excluded.test(getLink(index)))
            .and(index -> !getQueue(index).isCongested())
            .and(this::checkResponsive));
  }

  /** Returns the index of the first available candidate, even if it has a copy. */
  int findAnyCandidate() {
    claimedLinks.clear();
    return claimFirst(candidates.size(), acceptsCopy(Delay.OVERDUE));
  }

  /**
   * Claims the first of {@code count} candidates that matches and is independent of the claimed.
   */
  private int claimFirst(int count, IntPredicate filter) {
    for (int index = 0; index < count; index++) {
      ServerLink link = getLink(index);
      if (isIndependent(link)) {
        watch.add(link);
        failedLink = failedLink == null && link.hasFailed() ? link : failedLink;
        if (filter.test(index)) {
          claimedLinks.add(link);
          return index;
        }
      }
    }
    return NONE;
  }

  /** In a busy fleet, the server that shows no delay is often one that is unreachable. */
  private boolean checkResponsive(int index) {
    getLink(index).probeIfQuiet();
    return getLink(index).isResponsive();
  }

  private boolean isIndependent(ServerLink link) {
    for (ServerLink claimedLink : claimedLinks) {
      if (!link.isIndependentOf(claimedLink)) {
        return false;
      }
    }
    return true;
  }

  private IntPredicate acceptsCopy(Delay maxDelay) {
    return index ->
        getLink(index).isWritable()
            && getQueue(index).isAvailable()
            && getQueue(index).getDelay().isAtMost(maxDelay);
  }

  private IntPredicate isConnecting(Duration maxAge) {
    return index -> getLink(index).isConnecting(maxAge);
  }

  private ServerLink getLink(int index) {
    return candidates.getLink(index);
  }

  private PushQueue getQueue(int index) {
    return queues.apply(getLink(index));
  }
}
