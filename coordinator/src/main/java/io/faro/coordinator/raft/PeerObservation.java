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

  private PeerState lastAnswer = PeerState.getDefaultInstance();
  private String failure = "not polled yet";
  private @Nullable RaftPosition witnessedPosition;
  private long lastPollNanos;

  synchronized void recordAnswer(PeerState answer, long nowNanos) {
    recordPoll("", nowNanos);
    if (answer.getCaughtUp()) {
      witnessedPosition = answer.getPosition();
    } else if (answer.getReplicating() || !answer.getPeerId().equals(lastAnswer.getPeerId())) {
      witnessedPosition = null;
    }
    lastAnswer = answer;
  }

  /** A refused connection fails at once and leaves no gap; a silent peer does leave one. */
  synchronized void recordFailure(String reason, long nowNanos) {
    recordPoll(reason, nowNanos);
  }

  /** Returns the answer to the last poll, or empty if that poll failed. */
  synchronized Optional<PeerState> findCurrentAnswer() {
    return failure.isEmpty() ? Optional.of(lastAnswer) : Optional.empty();
  }

  synchronized PeerState getLastAnswer() {
    return lastAnswer;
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
    lastPollNanos = nowNanos;
  }
}
