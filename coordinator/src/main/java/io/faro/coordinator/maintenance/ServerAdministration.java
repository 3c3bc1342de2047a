package io.faro.coordinator.maintenance;

import io.faro.coordinator.application.Applications;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.MemberEntry;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.ServerStatus;
import java.util.List;

/** The commands that list, decommission and remove servers. */
public final class ServerAdministration {
  private final ClusterState state;
  private final Membership membership;
  private final MaintenanceLocks locks;
  private final Applications applications;

  public ServerAdministration(
      ClusterState state,
      Membership membership,
      MaintenanceLocks locks,
      Applications applications) {
    this.state = state;
    this.membership = membership;
    this.locks = locks;
    this.applications = applications;
  }

  public ServerStatus decommissionServer(DecommissionServerRequest request) {
    ServerRecord server = membership.resolveServer(request.getServer());
    if (request.getCancel()) {
      server = membership.putServer(server.toBuilder().clearDecommissionMapVersion());
    } else if (server.getDecommissionMapVersion() == 0) {
      checkBlocksCanMove(server);
      server =
          membership.putServer(
              server.toBuilder().setDecommissionMapVersion(state.getCluster().getMapVersion() + 1));
    }
    return describeServer(server);
  }

  public Empty removeServer(RemoveServerRequest request) {
    ServerRecord server =
        request.getServerId() == 0
            ? membership.resolveServer(request.getServer())
            : state.findServer(request.getServerId());
    if (server == null) {
      return Empty.getDefaultInstance();
    }
    if (!request.getForce() && !server.getDead() && !isDecommissioned(server)) {
      if (isRecheckingCopies(server)) {
        throw Checks.newUnavailableFailure(
            "the decommissioned server '%s' checks its copies after the last removal or failure"
                .formatted(Membership.getName(server)));
      }
      throw Checks.newPreconditionFailure(
          "server '%s' is neither dead nor decommissioned; decommission it, or use --force"
              .formatted(Membership.getName(server)));
    }
    locks.unlockServer(Membership.getId(server));
    membership.removeServer(server);
    applications.removeServer(Membership.getId(server));
    return Empty.getDefaultInstance();
  }

  public ServerStatus describeServer(ServerRecord server) {
    MemberEntry member = server.getMember();
    RegisterServerRequest registration = server.getRegistration();
    HeartbeatRequest heartbeat = membership.getActivity(server).getHeartbeat();
    boolean checkPending =
        !server.getDead()
            && heartbeat.getKnownMapVersion() < state.getCluster().getRepairMapVersion();
    return ServerStatus.newBuilder()
        .setServerId(member.getServerId())
        .setName(registration.getName())
        .setAddress(member.getAddress())
        .setHttpAddress(registration.getHttpAddress())
        .setRack(registration.getRack())
        .setDomain(member.getDomain())
        .setStatus(member.getStatus())
        .setVersion(registration.getVersion())
        .setIncarnation(registration.getIncarnation())
        .setRepairEpoch(member.getRepairEpoch())
        .setReplacementMapVersion(server.getReplacementMapVersion())
        .setLive(membership.isLive(server))
        .setPhaseValue(heartbeat.getPhaseValue())
        .setLoad(heartbeat.getLoad())
        .setRepairCheckPending(checkPending)
        .setUnderReplicatedBytes(
            Math.max(
                heartbeat.getUnderReplicatedBytes() + heartbeat.getHiddenBytes(),
                checkPending ? computeStoredBytes(heartbeat.getLoad()) : 0))
        .setFailure(heartbeat.getFailure())
        .setHeartbeatAgeMillis(membership.getSilenceMillis(server))
        .setDecommissioned(isDecommissioned(server))
        .build();
  }

  private static long computeStoredBytes(ServerLoad load) {
    return load.getDirtyBytes()
        + load.getDisksList().stream().mapToLong(DiskReport::getStoredBytes).sum();
  }

  private boolean isDecommissioned(ServerRecord server) {
    HeartbeatRequest heartbeat = membership.getActivity(server).getHeartbeat();
    return server.getDecommissionMapVersion() != 0
        && heartbeat.getKnownMapVersion()
            >= Math.max(
                server.getDecommissionMapVersion(), state.getCluster().getRepairMapVersion())
        && heartbeat.getUnderReplicatedBytes() == 0
        && listMissingDisks(server).isEmpty();
  }

  private List<String> listMissingDisks(ServerRecord server) {
    return membership.getActivity(server).getHeartbeat().getLoad().getDisksList().stream()
        .filter(disk -> disk.getState().equals("missing"))
        .map(disk -> Checks.sanitize(disk.getPath()))
        .toList();
  }

  /** The client retries such a removal, so that several servers can be removed in sequence. */
  private boolean isRecheckingCopies(ServerRecord server) {
    return server.getDecommissionMapVersion() != 0
        && membership.isLive(server)
        && membership.getActivity(server).getSettledMapVersion()
            >= server.getDecommissionMapVersion();
  }

  private void checkBlocksCanMove(ServerRecord server) {
    String name = Membership.getName(server);
    if (server.getDead()) {
      throw Checks.newPreconditionFailure(
          "server '" + name + "' is dead and cannot copy blocks; remove it instead");
    }
    List<String> missingDisks = listMissingDisks(server);
    if (!missingDisks.isEmpty()) {
      throw Checks.newPreconditionFailure(
          "server '%s' cannot copy the blocks of its missing disks %s; mount them and run 'faro disk add', or give them up with 'faro disk drain --force'"
              .formatted(name, missingDisks));
    }
    if (state.getServers().stream()
        .noneMatch(
            other ->
                !other.equals(server)
                    && !other.getDead()
                    && other.getDecommissionMapVersion() == 0)) {
      throw Checks.newPreconditionFailure(
          "no other server can take the blocks of server '" + name + "'");
    }
  }
}
