package io.faro.coordinator.raft;

import static io.faro.transport.auth.Role.CLUSTER;

import io.faro.coordinator.proto.JoinRequest;
import io.faro.coordinator.proto.PeerState;
import io.faro.coordinator.proto.PeerStateRequest;
import io.faro.coordinator.proto.RaftMessage;
import io.faro.coordinator.proto.RestartRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.rpc.Method;

/** The procedures between coordinators, with ids from 300. */
public final class PeerMethods {
  static final Method<RaftMessage, RaftMessage> REQUEST_VOTE =
      newRaftMethod(300, "raft_request_vote");
  public static final Method<RaftMessage, RaftMessage> APPEND_ENTRIES =
      newRaftMethod(301, "raft_append_entries");
  static final Method<RaftMessage, RaftMessage> INSTALL_SNAPSHOT =
      newRaftMethod(302, "raft_install_snapshot");
  static final Method<RaftMessage, RaftMessage> START_ELECTION =
      newRaftMethod(303, "raft_start_election");

  public static final Method<PeerStateRequest, PeerState> GET_PEER_STATE =
      Method.of(310, "get_peer_state", PeerStateRequest::parser, PeerState::parser, CLUSTER);
  static final Method<JoinRequest, Empty> JOIN =
      Method.of(311, "join_group", JoinRequest::parser, Empty::parser, CLUSTER);
  static final Method<RestartRequest, Empty> RESTART =
      Method.of(312, "restart_coordinator", RestartRequest::parser, Empty::parser, CLUSTER);

  private PeerMethods() {}

  private static Method<RaftMessage, RaftMessage> newRaftMethod(int id, String name) {
    return Method.of(id, name, RaftMessage::parser, RaftMessage::parser, CLUSTER);
  }
}
