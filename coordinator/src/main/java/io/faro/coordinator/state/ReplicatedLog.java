package io.faro.coordinator.state;

import io.faro.coordinator.proto.ChangeBatch;
import io.faro.coordinator.proto.StateSnapshot;
import java.util.concurrent.CompletableFuture;

/** One coordinator's view of the Raft log. Thread-safe; no method blocks. */
public interface ReplicatedLog {
  /** Returns the positive term in which this coordinator leads, or 0 if it does not. */
  long getLeaderTerm();

  /**
   * Returns whether a majority has confirmed this leader within the shortest election timeout.
   * Otherwise another coordinator may lead already, although {@link #getLeaderTerm} is positive.
   */
  boolean hasLeaderLease();

  /** Returns the leader's {@code host:port}, or an empty string if it is unknown. */
  String getLeaderAddress();

  /** Returns, for an error message, why no leader is known. */
  String describeMissingLeader();

  /** Returns the state after the entries that this coordinator has applied. */
  StateSnapshot getCommittedState();

  /** Returns the state that a leader writes if the log has none; see {@link InitialStates}. */
  StateSnapshot getInitialState();

  /**
   * Appends {@code batch}. The future completes after the commit, with the result of {@link
   * ClusterState#applyBatch}. If it fails, the batch may still be committed.
   */
  CompletableFuture<Boolean> append(ChangeBatch batch);
}
