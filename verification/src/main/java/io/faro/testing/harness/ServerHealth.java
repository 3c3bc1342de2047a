package io.faro.testing.harness;

import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.ServerStatus;

/** Defines when a server has recovered from a fault. */
public final class ServerHealth {
  private ServerHealth() {}

  /** Returns whether {@code server} accepts pushes and has finished its repairs. */
  public static boolean isHealthy(ServerStatus server) {
    return server.getLive()
        && server.getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE
        && server.getPhase() == ServerPhase.SERVER_PHASE_SERVING
        && !server.getRepairCheckPending()
        && server.getUnderReplicatedBytes() == 0;
  }
}
