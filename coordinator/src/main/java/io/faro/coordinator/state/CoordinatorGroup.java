package io.faro.coordinator.state;

import io.faro.transport.proto.CoordinatorStatus;
import java.util.List;

/**
 * The coordinator processes, as the leader sees them. Thread-safe; no method blocks. The requests
 * are idempotent and may have no effect, so the leader repeats them until {@link #listMembers}
 * shows the result.
 */
public interface CoordinatorGroup {
  /** Returns the actual and the intended members, this coordinator included. */
  List<CoordinatorStatus> listMembers();

  /** Returns the addresses of the members that have joined, and so have the cluster key. */
  List<String> listVoterAddresses();

  /** Moves the Raft configuration towards {@code addresses}. */
  void requestMembers(List<String> addresses);

  void requestLeadershipTransfer(String address);

  /** Makes one incarnation of a member exit, so that its supervisor starts another version. */
  void requestRestart(String address, long incarnation, String targetVersion);
}
