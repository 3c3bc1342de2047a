package io.faro.coordinator.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Detects the states that Ratis never leaves, so that the process can exit and be restarted. One
 * failed or hung write causes them, as on a full disk or at the limit of open files. It counts the
 * polls of {@link RaftNode} instead of time, so a pause of the process is not a failure.
 */
final class RaftFailureDetector {
  /** Ratis closes a removed member. This many polls tell that apart from a failure. */
  private static final int POLLS_AFTER_CLOSE = 30;

  /** About 10 s. A running election requests votes again after at most 1.4 s. */
  private static final int MAX_IDLE_CANDIDATE_POLLS = 100;

  /** About 30 s, in which the thread that applies entries may also write a snapshot. */
  private static final int MAX_STALLED_POLLS = 300;

  /** About 10 s. A leader commits nothing before its own flush, so the others must take over. */
  private static final int MAX_STALLED_LEADER_POLLS = 100;

  private final StallCounter applyStall = new StallCounter();
  private final StallCounter flushStall = new StallCounter();
  private final StallCounter responseStall = new StallCounter();
  private int closedPollCount;
  private int idleCandidatePollCount;

  Optional<IOException> pollFailure(RaftMember member) {
    // First, because closing a member also fails the log writes in progress.
    if (!member.getInfo().isAlive()) {
      return ++closedPollCount < POLLS_AFTER_CLOSE
          ? Optional.empty()
          : Optional.of(
              new IOException("the Raft server has stopped; see its earlier log messages"));
    }
    idleCandidatePollCount = member.pollIdleCandidate() ? idleCandidatePollCount + 1 : 0;
    if (idleCandidatePollCount >= MAX_IDLE_CANDIDATE_POLLS) {
      return Optional.of(
          new IOException("the Raft election has stopped; see its earlier log messages"));
    }
    OptionalLong index = member.findLaggingAppliedIndex();
    if (applyStall.recordPoll(index) >= MAX_STALLED_POLLS) {
      return Optional.of(
          new IOException(
              "the committed Raft entries after " + index.getAsLong() + " are not being applied"));
    }
    boolean leadsPeers = member.getInfo().isLeader() && member.listVoters().size() > 1;
    if (flushStall.recordPoll(member.findLaggingFlushIndex())
        >= (leadsPeers ? MAX_STALLED_LEADER_POLLS : MAX_STALLED_POLLS)) {
      return Optional.of(
          new IOException("a write of the Raft log hangs; check the disk of data-dir"));
    }
    if (responseStall.recordPoll(member.findOldestPendingRequest()) >= MAX_STALLED_POLLS) {
      return Optional.of(
          new IOException("a Raft request of a peer hangs; check the disk of data-dir"));
    }
    return member
        .getStateMachine()
        .findLogFailure()
        .map(cause -> new IOException("cannot write the Raft log", cause))
        .or(member::findThreadFailure);
  }
}
