package io.faro.coordinator.membership;

import io.faro.coordinator.proto.LockedServer;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.Address;
import io.faro.core.Limits;
import io.faro.core.StopTokens;
import io.faro.transport.proto.MemberEntry;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RegisterServerResponse;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Registers server processes. A server id denotes one set of data directories for good. A name is a
 * label that one member holds at a time: other directories get it only with another id, which
 * removes the previous holder.
 */
public final class ServerRegistrar {
  private static final int MAX_SERVERS = 10_000;

  /** Directories can return after this many starts with empty ones, as with wrong data-dirs. */
  private static final int MAX_PREDECESSORS = 64;

  private final StateWriter writer;
  private final ClusterState state;
  private final Membership membership;
  private final FailureDetector failureDetector;
  private final ServerIds serverIds;
  private final IntConsumer replacementListener;

  /** {@code replacementListener} gets the id of each server that a replacement has removed. */
  public ServerRegistrar(
      StateWriter writer,
      Membership membership,
      RandomGenerator random,
      IntConsumer replacementListener) {
    this.writer = writer;
    this.state = writer.getState();
    this.membership = membership;
    this.failureDetector = membership.failureDetector;
    this.serverIds = new ServerIds(writer, random);
    this.replacementListener = replacementListener;
  }

  /**
   * Registers the process of {@code request}, unless {@code versionCheck} throws. That check comes
   * last, because a removed server of any version must learn of its removal in order to exit.
   */
  public RegisterServerResponse registerServer(
      RegisterServerRequest request, Runnable versionCheck) {
    Checks.checkIdentifier("the server name", request.getName());
    Limits.checkRange("server_id", request.getServerId(), 0, ServerIds.MAX_ID);
    String address = Address.parse(request.getAddress()).toString();
    ServerRecord server = membership.findServerByName(request.getName());
    checkDirectories(request, server);
    if (server != null && !isRegistered(server, request)) {
      checkSuccession(server, request);
    }
    versionCheck.run();
    if (server == null) {
      server = addServer(request, address);
    } else if (!isRegistered(server, request)) {
      server =
          request.getServerId() == Membership.getId(server)
              ? startIncarnation(server, request, address)
              : replaceServer(server, request, address);
    }
    Racks.listUpdates(state.getServers()).forEach(membership::putServer);
    return RegisterServerResponse.newBuilder()
        .setClusterId(state.getCluster().getClusterId())
        .setServerId(Membership.getId(server))
        .setReplacesDirectories(request.getServerId() == 0 && server.getPredecessorIdsCount() > 0)
        .build();
  }

  private static boolean isRegistered(ServerRecord server, RegisterServerRequest request) {
    return request.getIncarnation() == server.getRegistration().getIncarnation();
  }

  private void checkDirectories(RegisterServerRequest request, @Nullable ServerRecord holder) {
    Checks.checkClusterId(
        "the server's data", request.getClusterId(), state.getCluster().getClusterId());
    int serverId = request.getServerId();
    if (serverId == 0) {
      if (holder != null) {
        MountCheck.checkMounts(holder.getRegistration(), request);
      }
      return;
    }
    if (state.isRemoved(serverId) && (holder == null || !isPredecessor(holder, serverId))) {
      throw Checks.newRemovalFailure(
          "server id %d was removed or replaced; erase its data directories to add it as a new one"
              .formatted(serverId));
    }
    membership.checkMapVersion(serverId, request.getConfirmedMapVersion());
    ServerRecord owner = state.findServer(serverId);
    if (owner == null || owner.equals(holder)) {
      return;
    }
    if (holder == null && failureDetector.isLive(owner) && request.getConfirmedMapVersion() != 0) {
      throw refuseClone(request, owner);
    }
    throw Checks.newPreconditionFailure(
        "the data directories belong to server id %d (%s), not to the server named '%s'"
            .formatted(serverId, Membership.getName(owner), request.getName()));
  }

  /**
   * A process that is refused as removed copies its blocks away, for which it needs a newer map.
   */
  private RpcException refuseClone(RegisterServerRequest request, ServerRecord owner) {
    if (request.getConfirmedMapVersion() == state.getCluster().getMapVersion()) {
      membership.publishWholeMap();
    }
    return Checks.newRemovalFailure(
        "the data directories of '%s' have server id %d, which the running server '%s' has too; after the exit, erase them to add it as a new one"
            .formatted(request.getName(), request.getServerId(), Membership.getName(owner)));
  }

  /** Throws unless {@code request} may take the name from the registered process {@code holder}. */
  private void checkSuccession(ServerRecord holder, RegisterServerRequest request) {
    String name = Membership.getName(holder);
    Address address = Membership.getAddress(holder);
    Address newAddress = Address.parse(request.getAddress()).withIpAddress(request.getIpAddress());
    boolean otherId = request.getServerId() != Membership.getId(holder);
    boolean replaced = hasReplacedDirectories(holder, request);
    // It replaced the holder in lost log entries.
    boolean lostSuccessor = otherId && request.getServerId() != 0 && !replaced;
    if (lostSuccessor && failureDetector.isLive(holder)) {
      // The holder copies its blocks to the members, and exits.
      return;
    }
    boolean superseded =
        newAddress.equals(address)
            ? isEarlierProcess(holder, request) && !isDisplaced(holder, request)
            : isEarlierProcess(holder, request) || replaced;
    if (superseded && !lostSuccessor) {
      throw Checks.newRemovalFailure(
          "a later process has registered as server '%s' at %s".formatted(name, address));
    }
    boolean moved = !newAddress.toString().equals(address.toString());
    boolean conflicting =
        (moved || replaced)
            ? failureDetector.mayBeRunning(holder)
            : otherId && failureDetector.isLive(holder);
    if (conflicting) {
      throw Checks.newUnavailableFailure(
          "a server named '%s' is running at %s; names must be unique".formatted(name, address));
    }
    if (moved && otherId && !holder.getDead()) {
      throw Checks.newUnavailableFailure(
          "the server named '%s' at %s is not dead and may return with its data; to replace it now, run 'faro server remove --force %s'"
              .formatted(name, address, name));
    }
  }

  /** Returns whether the holder's data directories have replaced those of {@code request}. */
  private static boolean hasReplacedDirectories(
      ServerRecord holder, RegisterServerRequest request) {
    // Coordinators of 0.2.1 gave a replacement the id of its predecessor.
    boolean precedesSharedId =
        request.getConfirmedMapVersion() < holder.getReplacementMapVersion()
            && !isCleanStart(holder, request);
    if (request.getServerId() == Membership.getId(holder)) {
      return precedesSharedId;
    }
    return request.getServerId() != 0
        && (isPredecessor(holder, request.getServerId())
            || request.getConfirmedMapVersion() < holder.getJoinMapVersion()
            || precedesSharedId);
  }

  private static boolean isPredecessor(ServerRecord holder, int serverId) {
    return holder.getPredecessorIdsList().contains(serverId);
  }

  /** Returns the predecessors of the server {@code successorId}, which replaces {@code holder}. */
  private static List<Integer> listPredecessorIds(ServerRecord holder, int successorId) {
    List<Integer> serverIds = new ArrayList<>(holder.getPredecessorIdsList());
    serverIds.remove(Integer.valueOf(successorId));
    serverIds.add(Membership.getId(holder));
    return serverIds.subList(Math.max(0, serverIds.size() - MAX_PREDECESSORS), serverIds.size());
  }

  /** Only a later process can have raised the repair epoch beyond the map of an earlier one. */
  private static boolean isEarlierProcess(ServerRecord holder, RegisterServerRequest request) {
    return request.getIncarnation() == holder.getPreviousIncarnation()
        || (request.getConfirmedIncarnation()
            && request.getConfirmedMapVersion() < holder.getMember().getRepairEpoch());
  }

  /** The delayed registration of a crashed process displaces the one that runs at its address. */
  private boolean isDisplaced(ServerRecord holder, RegisterServerRequest request) {
    return request.getConfirmedIncarnation()
        && !failureDetector.getActivity(holder).hasHeartbeat()
        && !failureDetector.awaitsFirstHeartbeat(Membership.getId(holder));
  }

  /** Returns whether {@code request} has recovered the planned stop of the registered process. */
  private static boolean isCleanStart(ServerRecord server, RegisterServerRequest request) {
    RegisterServerRequest registered = server.getRegistration();
    return request.getRecoveredIncarnation() == registered.getIncarnation()
        || request.getRecoveredIncarnation()
            == StopTokens.computeDrainToken(
                registered.getIncarnation(), registered.getResumeCount(), server.getLossCount());
  }

  private ServerRecord addServer(RegisterServerRequest request, String address) {
    if (state.getServers().size() >= MAX_SERVERS) {
      throw Checks.newPreconditionFailure(
          "the cluster has its maximum of " + MAX_SERVERS + " servers");
    }
    ServerRecord.Builder server = newMember(request, address).setCleanStart(true);
    server
        .getMemberBuilder()
        .setDomain(DomainAssigner.chooseDomain(state.getServers(), request.getRack()));
    return membership.putIncarnation(server);
  }

  private ServerRecord startIncarnation(
      ServerRecord server, RegisterServerRequest request, String address) {
    boolean followsCrash = request.getFollowsCrash() || followsCrashUnderLock(server, request);
    ServerRecord.Builder updated =
        server.toBuilder()
            .setRegistration(request.toBuilder().setFollowsCrash(followsCrash))
            .setPreviousIncarnation(server.getRegistration().getIncarnation())
            .setCleanStart(isCleanStart(server, request))
            .setLossCount(0)
            .setDead(false)
            .setDrained(false);
    updated.getMemberBuilder().setAddress(address);
    if (followsCrash) {
      MaintenanceTransfer.transferDrainOrder(writer, server, request.getIncarnation());
    }
    if (!updated.getCleanStart()) {
      membership.raiseRepairEpoch(updated);
    }
    return membership.putIncarnation(updated);
  }

  /**
   * Returns whether the locked process of {@code server} has ended without a reboot, and neither
   * its checkpoint nor its last heartbeat shows a requested exit.
   */
  private boolean followsCrashUnderLock(ServerRecord server, RegisterServerRequest request) {
    LockedServer entry = state.findDrainTarget(server);
    // Until the first drain has finished, the lock's owner still polls, and handles any restart.
    return entry != null
        && (server.getDrained() || server.getRegistration().getFollowsCrash())
        && !entry.getBootId().isEmpty()
        && entry.getBootId().equals(request.getBootId())
        && request.getStoppedIncarnation() != entry.getIncarnation()
        && failureDetector.getActivity(server).getHeartbeat().getPhase()
            != ServerPhase.SERVER_PHASE_RESTARTING;
  }

  /** The new member continues the domain, decommission, lock and upgrade step of {@code holder}. */
  private ServerRecord replaceServer(
      ServerRecord holder, RegisterServerRequest request, String address) {
    int holderId = Membership.getId(holder);
    ServerRecord.Builder server =
        newMember(request, address)
            .addAllPredecessorIds(listPredecessorIds(holder, request.getServerId()))
            .setPreviousIncarnation(holder.getRegistration().getIncarnation())
            .setDecommissionMapVersion(holder.getDecommissionMapVersion())
            .setLastLock(holder.getLastLock().toBuilder().setReplaced(true))
            .setDiskBytes(holder.getDiskBytes());
    int serverId =
        server.getMemberBuilder().setDomain(holder.getMember().getDomain()).getServerId();
    MaintenanceTransfer.transferEntries(writer, holderId, serverId);
    membership.excludeServer(holder);
    replacementListener.accept(holderId);
    membership.forgetRemoval(serverId);
    membership.raiseRepairEpoch(server);
    return membership.putIncarnation(server);
  }

  /**
   * Returns the record of directories that are no member, and issues their id if they are empty.
   */
  private ServerRecord.Builder newMember(RegisterServerRequest request, String address) {
    int serverId = request.getServerId() == 0 ? serverIds.issueId() : request.getServerId();
    boolean lost = request.getServerId() != 0 && !state.isRemoved(serverId);
    if (lost) {
      serverIds.reserveId(serverId);
      if (request.getConfirmedMapVersion() >= state.getCluster().getRecoveryMapVersion()) {
        membership.skipLostIds(request.getConfirmedMapVersion());
      }
    }
    return ServerRecord.newBuilder()
        .setMember(MemberEntry.newBuilder().setServerId(serverId).setAddress(address))
        .setRegistration(request)
        .setJoinMapVersion(
            lost ? request.getConfirmedMapVersion() : state.getCluster().getMapVersion() + 1);
  }
}
