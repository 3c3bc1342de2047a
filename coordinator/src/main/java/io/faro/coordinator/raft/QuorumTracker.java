package io.faro.coordinator.raft;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;

/**
 * Measures how long ago a majority accepted this member as its leader. Ratis checks that only after
 * an election timeout without any event, and never while it adds a peer. Thread-safe. See
 * journal/coordinator-leadership.md.
 */
final class QuorumTracker {
  private record Confirmation(long term, long sendNanos) {}

  private final RaftPeerId ownId;
  private final Map<RaftPeerId, Confirmation> confirmationsById = new ConcurrentHashMap<>();

  QuorumTracker(RaftPeerId ownId) {
    this.ownId = ownId;
  }

  /** A response may be delayed, so it proves only the time at which its request was sent. */
  void recordConfirmation(RaftPeerId followerId, long term, long sendNanos) {
    confirmationsById.put(followerId, new Confirmation(term, sendNanos));
  }

  /** Returns whether a majority accepted a request of {@code term} sent since {@code minNanos}. */
  boolean isConfirmedSince(RaftConfiguration configuration, long term, long minNanos) {
    Collection<RaftPeer> previousVoters = configuration.getPreviousPeers();
    return hasMajority(configuration.getCurrentPeers(), term, minNanos)
        && (previousVoters.isEmpty() || hasMajority(previousVoters, term, minNanos));
  }

  private boolean hasMajority(Collection<RaftPeer> voters, long term, long minNanos) {
    int confirmedCount = 0;
    for (RaftPeer voter : voters) {
      Confirmation confirmation = confirmationsById.get(voter.getId());
      if (voter.getId().equals(ownId)
          || (confirmation != null
              && confirmation.term == term
              && confirmation.sendNanos - minNanos >= 0)) {
        confirmedCount++;
      }
    }
    return confirmedCount * 2 > voters.size();
  }
}
