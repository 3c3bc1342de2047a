package io.faro.coordinator.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Makes Ratis use {@link RaftRpc}. It is public because Ratis creates it by its class name. */
public final class RaftRpcType implements RpcType {
  private static final String RPC_PARAMETER = "faro.rpc";

  static Parameters newParameters(RaftRpc rpc) {
    Parameters parameters = new Parameters();
    parameters.put(RPC_PARAMETER, rpc, RaftRpc.class);
    return parameters;
  }

  @Override
  public String name() {
    return RaftRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    RaftRpc rpc = parameters.getNonNull(RPC_PARAMETER, RaftRpc.class);
    return new ServerFactory() {
      @Override
      public LogAppender newLogAppender(
          RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        rpc.trackFollower(follower);
        return LogAppender.newLogAppenderDefault(division, leader, follower);
      }

      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return rpc;
      }

      @Override
      public RpcType getRpcType() {
        return RaftRpcType.this;
      }
    };
  }
}
