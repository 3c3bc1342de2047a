package io.faro.client.internal.write;

import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.Delay;
import io.faro.client.internal.connection.FailureDetector;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerWatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the candidates for further copies of one slice. It adds every server that it considers to
 * the slice's watch, so that the slice hears when a better choice exists.
 *
 * <p>Servers often go silent together, as in a rack that loses power. So after a timeout, only
 * servers that have just answered get a copy, and no second timeout is awaited.
 */
final class CopySelector {
  static final int NONE = -1;

  /** The candidates for a missing copy, in the order of preference. */
  private enum Tier {
    TIMELY_PRIMARY,
    LATE_PRIMARY,
    /** The slice waits for its answer, which keeps a group on three servers. */
    UNDECIDED_PRIMARY,
    SPARE,
    ANY_SERVER,
    UNDECIDED_SERVER
  }

  private static final List<Tier> TIERS = List.of(Tier.values());

  private final CandidateList candidates;
  private final Function<ServerLink, PushQueue> queues;
  private final ServerWatch watch;
  private final boolean allowsSameRack;
  private final FailureDetector detector;
  private final boolean hasDiskAcknowledgement;
  private final List<ServerLink> claimedLinks = new ArrayList<>(3);
  private @Nullable ServerLink failedLink;
  private int consideredCount;
  private boolean allowsIsolated;
  private boolean skippedIsolated;

  CopySelector(
      CandidateList candidates,
      Function<ServerLink, PushQueue> queues,
      ServerWatch watch,
      Copies copies,
      boolean allowsSameRack,
      FailureDetector detector) {
    this.candidates = candidates;
    this.queues = queues;
    this.watch = watch;
    this.allowsSameRack = allowsSameRack;
    this.detector = detector;
    this.hasDiskAcknowledgement = copies.hasDiskAcknowledgement();
    copies.list.forEach(copy -> claimedLinks.add(copy.link));
  }

  /**
   * Returns the first considered server that was draining or down, unless a slow one is passed too.
   */
  @Nullable ServerLink getFailedLink() {
    boolean passesSlowServer =
        failedLink != null
            && IntStream.range(0, candidates.getPrimaryCount())
                .anyMatch(
                    index ->
                        getLink(index).isWritable() && getQueue(index).getDelay() == Delay.OVERDUE);
    return passesSlowServer ? null : failedLink;
  }

  /** Returns how many leading candidates the claims so far had to consider. */
  int getConsideredCount() {
    return consideredCount;
  }

  /**
   * Returns the index of the candidate for a missing copy, or {@link #NONE}. If that candidate is
   * not {@link #isReady}, the slice must wait for its answer. An isolated server may have been
   * removed from the cluster, so it is the last choice.
   *
   * @param awaitsRechecks whether to wait for the recheck of a server that was down
   */
  int claimCandidate(boolean awaitsRechecks) {
    for (Tier tier : TIERS) {
      int index = claimFirst(getDepth(tier), other -> isInTier(other, tier, awaitsRechecks));
      if (index != NONE) {
        return index;
      }
    }
    return tryAllowIsolated() ? claimCandidate(awaitsRechecks) : NONE;
  }

  /**
   * Returns whether the candidate at {@code index} can be sent a copy now. If a spare was silent
   * too, the fleet or this client was slow, and the primaries are about to answer as well. A slice
   * with a disk acknowledgement has already given them the time for that.
   */
  boolean isReady(int index) {
    return getLink(index).isWritable()
        && (index < candidates.getPrimaryCount()
            || hasDiskAcknowledgement
            || !getLink(index).isRecovering())
        && (!needsAnswer(index) || checkResponsive(index));
  }

  /**
   * Returns the index of a candidate that is not {@code excluded}, and would at once take a copy
   * that has {@code delay}; or {@link #NONE}. An opening connection keeps its turn, so that the
   * slices of a group select the same spares. The candidate must have answered within the slice's
   * {@code age}, because it may have failed together with the late server.
   */
  int claimReplacement(Delay delay, Duration age, Predicate<ServerLink> excluded) {
    Duration maxQuietTime = Collections.max(List.of(age, ServerLink.PING_INTERVAL));
    int claimedIndex =
        claimFirst(
            getDepth(delay == Delay.OVERDUE ? Tier.SPARE : Tier.TIMELY_PRIMARY),
            index ->
                (acceptsCopy(index, Delay.NONE)
                        && candidates.isEligibleSpare(index)
                        && !excluded.test(getLink(index))
                        && !getQueue(index).isCongested()
                        && checkResponsive(index)
                        && !getLink(index).getActivity().isQuietFor(maxQuietTime))
                    || getLink(index).isConnecting(ServerLink.CONNECT_WAIT));
    if (claimedIndex == NONE && delay == Delay.OVERDUE && tryAllowIsolated()) {
      return claimReplacement(delay, age, excluded);
    }
    return claimedIndex != NONE && isReady(claimedIndex) ? claimedIndex : NONE;
  }

  /** Returns the index of the first available candidate, even if it has a copy. */
  int findAnyCandidate() {
    claimedLinks.clear();
    allowsIsolated = false;
    IntPredicate isAvailable = index -> acceptsCopy(index, Delay.OVERDUE);
    int index = claimFirst(candidates.size(), isAvailable);
    return index == NONE && tryAllowIsolated() ? claimFirst(candidates.size(), isAvailable) : index;
  }

  private int getDepth(Tier tier) {
    return switch (tier) {
      case TIMELY_PRIMARY, LATE_PRIMARY, UNDECIDED_PRIMARY -> candidates.getPrimaryCount();
      case SPARE -> candidates.getSpareLimit();
      case ANY_SERVER, UNDECIDED_SERVER -> candidates.size();
    };
  }

  private boolean isInTier(int index, Tier tier, boolean awaitsRechecks) {
    ServerLink link = getLink(index);
    return switch (tier) {
      case TIMELY_PRIMARY ->
          acceptsCopy(index, Delay.NONE) || link.isConnecting(ServerLink.CONNECT_WAIT);
      case LATE_PRIMARY -> acceptsCopy(index, Delay.LATE);
      case SPARE ->
          (acceptsCopy(index, Delay.LATE) || isOpening(index)) && candidates.isEligibleSpare(index);
      case ANY_SERVER -> acceptsCopy(index, Delay.OVERDUE) || isOpening(index);
      case UNDECIDED_PRIMARY, UNDECIDED_SERVER ->
          isAwaited(index) || link.isProbeDeferred() || (awaitsRechecks && link.isRechecking());
    };
  }

  private boolean tryAllowIsolated() {
    boolean changes = skippedIsolated && !allowsIsolated;
    allowsIsolated |= changes;
    return changes;
  }

  /**
   * Claims the first of {@code count} candidates that matches and is separated from the claimed.
   */
  private int claimFirst(int count, IntPredicate filter) {
    for (int index = 0; index < count; index++) {
      ServerLink link = getLink(index);
      if (isSeparated(link)) {
        watch.add(link);
        consideredCount = Math.max(consideredCount, index + 1);
        failedLink = failedLink == null && link.hasFailed() ? link : failedLink;
        if (link.isIsolated() && !allowsIsolated) {
          skippedIsolated = true;
        } else if (filter.test(index)) {
          claimedLinks.add(link);
          return index;
        }
      }
    }
    return NONE;
  }

  private boolean isUnconfirmed(int index) {
    return !getLink(index).hasFailed() && !isReady(index);
  }

  private boolean isOpening(int index) {
    return isUnconfirmed(index) && !detector.isSuspected(getLink(index), ServerLink.PING_INTERVAL);
  }

  private boolean isAwaited(int index) {
    return isUnconfirmed(index)
        && !(needsAnswer(index)
            && detector.isSuspected(getLink(index), ServerLink.RESPONSIVE_PERIOD));
  }

  /** An idle connection to a failed rack stays open, so it is no sign of life. */
  private boolean needsAnswer(int index) {
    return detector.hasRecentTimeout() || detector.isInFailingRack(getLink(index));
  }

  /** In a busy fleet, the server that shows no delay is often one that is unreachable. */
  private boolean checkResponsive(int index) {
    getLink(index).probeIfQuiet();
    return getLink(index).isResponsive();
  }

  private boolean isSeparated(ServerLink link) {
    for (ServerLink claimedLink : claimedLinks) {
      if (!Copies.areSeparated(link, claimedLink, allowsSameRack)) {
        return false;
      }
    }
    return true;
  }

  private boolean acceptsCopy(int index, Delay maxDelay) {
    return isReady(index)
        && getQueue(index).isAvailable()
        && getQueue(index).getDelay().isAtMost(maxDelay);
  }

  private ServerLink getLink(int index) {
    return candidates.getLink(index);
  }

  private PushQueue getQueue(int index) {
    return queues.apply(getLink(index));
  }
}
