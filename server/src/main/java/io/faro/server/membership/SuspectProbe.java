package io.faro.server.membership;

import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.Methods;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.ConnectionPool;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tries to reach the servers that the leader does not hear, so that it can tell their failure from
 * its own. Confined to the control loop.
 */
public final class SuspectProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final ConnectionPool connections;
  private final Set<Integer> pendingIds = new HashSet<>();
  private final Set<Integer> unreachableIds = new TreeSet<>();
  private Set<Integer> suspectIds = Set.of();

  public SuspectProbe(EventLoop loop, ConnectionPool connections) {
    this.loop = loop;
    this.connections = connections;
  }

  /** Returns the current suspects whose last probe failed. */
  public List<Integer> listUnreachableIds() {
    return List.copyOf(unreachableIds);
  }

  /** Replaces the suspects, and probes each that has no probe in progress. */
  public void probeSuspects(List<Integer> serverIds, ClusterMap map) {
    suspectIds = Set.copyOf(serverIds);
    unreachableIds.retainAll(suspectIds);
    for (int serverId : serverIds) {
      Member member = map.findMember(serverId);
      if (member != null && pendingIds.add(serverId)) {
        probeMember(member);
      }
    }
  }

  private void probeMember(Member member) {
    int serverId = member.serverId();
    connections
        .getConnection(member.address())
        .thenCompose(
            connection -> connection.call(Methods.GET_PHASE, Empty.getDefaultInstance(), TIMEOUT))
        .whenCompleteAsync(
            (notice, failure) -> {
              pendingIds.remove(serverId);
              if (failure != null && isUnreachable(failure) && suspectIds.contains(serverId)) {
                unreachableIds.add(serverId);
              } else {
                unreachableIds.remove(serverId);
              }
            },
            loop);
  }

  private static boolean isUnreachable(Throwable failure) {
    RpcException problem = RpcException.from(failure);
    return !problem.lacksSocket()
        && (problem.getCode() == ErrorCode.ERROR_CODE_CONNECTION_FAILED
            || problem.getCode() == ErrorCode.ERROR_CODE_TIMEOUT);
  }
}
