package io.faro.coordinator.raft;

import io.faro.coordinator.proto.PeerState;
import io.faro.coordinator.proto.RaftPosition;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted coordinator from acting on a disk that may be older than what it promised. Raft
 * assumes that a member remembers its votes and acknowledgements, and a restored disk does not.
 *
 * <p>The gate first needs a floor: a position that bounds everything that the member may have
 * promised. Until then the member takes no part in Raft. Afterwards it rejects leaders of terms
 * before the floor's, votes only in later terms and for logs that reach the floor, and is a
 * candidate only once its own log does. Thread-safe.
 */
final class VoteGate {
  static final Comparator<RaftPosition> LOG_ORDER =
      Comparator.comparingLong(RaftPosition::getLastLogTerm)
          .thenComparingLong(RaftPosition::getLastLogIndex);

  /** The position of an empty log, which every position reaches. */
  static final RaftPosition EMPTY_POSITION = RaftPosition.newBuilder().setLastLogIndex(-1).build();

  private volatile @Nullable RaftPosition floor;
  private volatile boolean caughtUp;

  /**
   * Returns the floor that {@code responses} prove, if any. A peer that has watched this member
   * without a gap knows its last position. Otherwise the answers must overlap every majority that
   * included this member, and the floor is their highest position.
   *
   * @param responses one from each other member that answered since this process started
   */
  static Optional<RaftPosition> computeFloor(
      int otherMemberCount, Collection<PeerState> responses) {
    List<RaftPosition> witnessed =
        responses.stream()
            .filter(PeerState::hasRequesterPosition)
            .map(PeerState::getRequesterPosition)
            .toList();
    int memberCount = otherMemberCount + 1;
    int requiredCount = Math.min(otherMemberCount, memberCount - memberCount / 2);
    if (witnessed.isEmpty() && responses.size() < requiredCount) {
      return Optional.empty();
    }
    List<RaftPosition> positions =
        responses.size() < requiredCount
            ? witnessed
            : responses.stream().map(PeerState::getPosition).toList();
    return Optional.of(
        positions.stream().max(LOG_ORDER).orElse(EMPTY_POSITION).toBuilder()
            .setCurrentTerm(
                positions.stream().mapToLong(RaftPosition::getCurrentTerm).max().orElse(0))
            .build());
  }

  /**
   * Applies a floor. Every floor is valid, so the lowest log position is kept: a higher one may
   * name an uncommitted entry that no member has any more.
   */
  synchronized void offerFloor(RaftPosition offered) {
    RaftPosition current = floor;
    if (current == null) {
      floor = offered;
    } else if (LOG_ORDER.compare(offered, current) < 0) {
      floor = offered.toBuilder().setCurrentTerm(current.getCurrentTerm()).build();
    }
  }

  void recordOwnPosition(RaftPosition position) {
    if (reachesFloor(position)) {
      caughtUp = true;
    }
  }

  boolean hasFloor() {
    return floor != null;
  }

  boolean isCaughtUp() {
    return caughtUp;
  }

  boolean acceptsLeader(long leaderTerm) {
    RaftPosition current = floor;
    return current != null && leaderTerm >= current.getCurrentTerm();
  }

  /** Returns whether this member may vote for {@code candidate}, which may be itself. */
  boolean acceptsCandidate(RaftPosition candidate, boolean preVote) {
    RaftPosition current = floor;
    return current != null
        && reachesFloor(candidate)
        && (preVote || candidate.getCurrentTerm() > current.getCurrentTerm());
  }

  private boolean reachesFloor(RaftPosition position) {
    RaftPosition current = floor;
    return current != null && LOG_ORDER.compare(position, current) >= 0;
  }
}
