package io.faro.coordinator.raft;

import io.faro.coordinator.proto.PeerState;
import io.faro.coordinator.proto.RaftPosition;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the polls of one coordinator's address have shown. Thread-safe. */
final class PeerObservation {
  /** In a longer interval between two polls, the peer may have advanced unseen. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private PeerState lastResponse = PeerState.getDefaultInstance();
  private String failure = "not polled yet";
  private @Nullable RaftPosition witnessedPosition;
  private @Nullable PeerState refusedResponse;
  private long lastPollNanos;

  synchronized void recordResponse(PeerState response, long nowNanos) {
    recordPoll("", nowNanos);
    if (response.getCaughtUp()) {
      witnessedPosition = response.getPosition();
    } else if (response.getReplicating()
        || !response.getPeerId().equals(lastResponse.getPeerId())) {
      witnessedPosition = null;
    }
    lastResponse = response;
  }

  /** A refused connection fails at once and leaves no gap; a silent peer does leave one. */
  synchronized void recordFailure(String reason, long nowNanos) {
    recordPoll(reason, nowNanos);
  }

  /** A peer of an unsupported version counts as unreachable. */
  synchronized void recordRefusal(PeerState response, String reason, long nowNanos) {
    recordPoll(reason, nowNanos);
    refusedResponse = response;
  }

  synchronized Optional<PeerState> findRefusedResponse() {
    return Optional.ofNullable(refusedResponse);
  }

  /** Returns the answer to the last poll, or empty if that poll failed. */
  synchronized Optional<PeerState> findCurrentResponse() {
    return failure.isEmpty() ? Optional.of(lastResponse) : Optional.empty();
  }

  synchronized PeerState getLastResponse() {
    return lastResponse;
  }

  synchronized String getFailure() {
    return failure;
  }

  /** Returns the peer's last position while it was caught up, if no gap has followed. */
  synchronized Optional<RaftPosition> findWitnessedPosition(long nowNanos) {
    return Optional.ofNullable(
        nowNanos - lastPollNanos <= MAX_GAP_NANOS ? witnessedPosition : null);
  }

  private void recordPoll(String pollFailure, long nowNanos) {
    witnessedPosition = findWitnessedPosition(nowNanos).orElse(null);
    failure = pollFailure;
    refusedResponse = null;
    lastPollNanos = nowNanos;
  }
}
