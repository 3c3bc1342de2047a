package io.faro.client.internal.write;

import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ServerLink;
import io.faro.core.placement.Member;
import io.faro.transport.rpc.RpcConnection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Selects the servers for the copies that a slice lacks, and starts the probes that it needs. */
final class CopySelector {
  /** How long an opening connection keeps its turn while a later candidate may be ready. */
  private static final Duration PRIMARY_CONNECT_WAIT = Duration.ofMillis(50);

  private static final Duration FALLBACK_CONNECT_WAIT = Duration.ofMillis(250);

  /** How long the probe of a failed server, or of one in maintenance, delays a fallback. */
  private static final Duration PROBE_WAIT = Duration.ofMillis(750);

  /** A presumably healthy server is waited for until the transport reports its silence. */
  private static final Duration SILENCE_WAIT = RpcConnection.SILENCE_TIMEOUT.multipliedBy(3);

  private static final Duration MAX_PRIMARY_OBSERVATION_AGE = Duration.ofSeconds(6);
  private static final Duration MAX_FALLBACK_OBSERVATION_AGE = Duration.ofSeconds(15);

  /**
   * The result of a selection.
   *
   * @param complete whether the slice is saved once its old and new copies are acknowledged
   * @param degraded whether it is incomplete because a server has failed
   */
  record Selection(List<Slice.Copy> newCopies, boolean complete, boolean degraded) {}

  private final Slice slice;
  private final CandidateList candidates;
  private final long nowNanos;
  private final IntArrayList selectedIndexes = new IntArrayList(2);

  /** The selected servers, and those whose opening connection is waited for. */
  private final List<Member> claimedMembers = new ArrayList<>(2);

  private boolean sawFailure;

  private CopySelector(Slice slice, CandidateList candidates, long nowNanos) {
    this.slice = slice;
    this.candidates = candidates;
    this.nowNanos = nowNanos;
  }

  static Selection selectCopies(Slice slice, CandidateList candidates, long nowNanos) {
    return new CopySelector(slice, candidates, nowNanos).select();
  }

  private Selection select() {
    for (int index = 0; index < candidates.getPrimaryCount() && !isFullyClaimed(); index++) {
      candidates.getLink(index).probeIfDue();
      claim(index, PRIMARY_CONNECT_WAIT);
    }
    if (isFullyClaimed()) {
      return toSelection();
    }
    // The first failure may be over by the time of the second, as between two waves. Only evidence
    // from after the latest failure shows that the servers are unavailable at the same time.
    long latestFailureNanos = findLatestPrimaryFailure();
    boolean probing = false;
    long primarySinceNanos =
        Math.max(latestFailureNanos, nowNanos - MAX_PRIMARY_OBSERVATION_AGE.toNanos());
    for (int index = 0; index < candidates.getPrimaryCount(); index++) {
      probing |= awaitsProbe(index, primarySinceNanos);
    }
    if (probing) {
      if (slice.isOverdue(nowNanos)) {
        claimConnectedSpares();
      }
      return toSelection();
    }
    long fallbackSinceNanos =
        Math.max(latestFailureNanos, nowNanos - MAX_FALLBACK_OBSERVATION_AGE.toNanos());
    for (int index = candidates.getPrimaryCount();
        index < candidates.size() && !isFullyClaimed();
        index++) {
      probing |= awaitsProbe(index, fallbackSinceNanos);
      claim(index, FALLBACK_CONNECT_WAIT);
    }
    return isFullyClaimed() || probing ? toSelection() : selectSingleCopy();
  }

  private void claimConnectedSpares() {
    for (int index = candidates.getPrimaryCount();
        index < candidates.getSpareLimit() && !isFullyClaimed();
        index++) {
      if (candidates.isEligibleSpare(index)) {
        claim(index, Duration.ZERO);
      }
    }
  }

  private void claim(int index, Duration connectWait) {
    ServerLink link = candidates.getLink(index);
    sawFailure |= link.hasFailed();
    if (isIndependent(link) && (link.isWritable() || link.isConnecting(connectWait))) {
      claimedMembers.add(link.getMember());
      if (link.isWritable()) {
        selectedIndexes.add(index);
      }
    }
  }

  private boolean awaitsProbe(int index, long sinceNanos) {
    ServerLink link = candidates.getLink(index);
    return isIndependent(link)
        && (link.requireObservationSince(sinceNanos, PROBE_WAIT)
            || link.isConnecting(SILENCE_WAIT));
  }

  /** No independent pair is available: asks one server for a disk acknowledgement. */
  private Selection selectSingleCopy() {
    if (slice.getRequiredCopyCount() > 1) {
      for (int index = 0; index < candidates.size(); index++) {
        if (candidates.getLink(index).isWritable()) {
          return new Selection(
              List.of(new Slice.Copy(slice, candidates, index, true)), true, false);
        }
      }
    }
    return new Selection(List.of(), false, true);
  }

  private Selection toSelection() {
    List<Slice.Copy> newCopies = new ArrayList<>(selectedIndexes.size());
    boolean sync = slice.getRequiredCopyCount() == 1;
    selectedIndexes.forEach(index -> newCopies.add(new Slice.Copy(slice, candidates, index, sync)));
    boolean complete = slice.copies.size() + newCopies.size() >= slice.getRequiredCopyCount();
    return new Selection(newCopies, complete, !complete && sawFailure);
  }

  private long findLatestPrimaryFailure() {
    long latestNanos = 0;
    for (int index = 0; index < candidates.getPrimaryCount(); index++) {
      ServerLink link = candidates.getLink(index);
      if (link.hasFailed()) {
        latestNanos = Math.max(latestNanos, link.getFailureNanos());
      }
    }
    return latestNanos;
  }

  private boolean isIndependent(ServerLink link) {
    return slice.acceptsCopyOn(link)
        && claimedMembers.stream().allMatch(link.getMember()::isIndependentOf);
  }

  private boolean isFullyClaimed() {
    return slice.copies.size() + claimedMembers.size() >= slice.getRequiredCopyCount();
  }
}
