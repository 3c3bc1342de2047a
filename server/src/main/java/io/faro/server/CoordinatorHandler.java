package io.faro.server;

import io.faro.core.Address;
import io.faro.core.FeatureLevel;
import io.faro.core.Hashing;
import io.faro.core.Version;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.core.runtime.Futures;
import io.faro.server.drain.DrainController;
import io.faro.server.drain.DrainController.State;
import io.faro.server.membership.MembershipCheck;
import io.faro.server.membership.SuspectProbe;
import io.faro.server.metrics.Counter;
import io.faro.server.repair.RepairService;
import io.faro.storage.ObjectTier;
import io.faro.storage.ServerIdentity;
import io.faro.storage.StorageStatistics;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.DrainOrder;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.MountPoint;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RegisterServerResponse;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.SuccessorOrder;
import io.faro.transport.rpc.RpcException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports a server's state to the coordinator and applies its orders. On the control loop. */
final class CoordinatorHandler implements CoordinatorLink.Handler, MembershipCheck.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorHandler.class);

  /** In heartbeat intervals. */
  private static final int MAX_FLEET_SAMPLE_AGE = 3;

  private final ServerComponents state;
  private final Address address;
  private final DrainController drain;
  private final CompletableFuture<Void> ready;
  private final MembershipCheck membership;
  private final SuspectProbe suspectProbe;
  private final RemovalExit removalExit;
  private double fleetDirtyFraction;
  private int fleetSampleAge = MAX_FLEET_SAMPLE_AGE;

  /** The saved map is no base for a delta: an earlier version may have saved it without racks. */
  private boolean mapReceived;

  /** The peers that stood by are known only from the first heartbeat's cluster map. */
  private boolean standbyReleaseDue;

  /** The same after a crash, before which no peer was asked to stand by. */
  private boolean cacheReplacementDue;

  private CompletableFuture<Void> levelWrite = CompletableFuture.completedFuture(null);
  private boolean restartOrdered;
  private String targetVersion = "";
  private String refusal = "";

  /** Creates a handler that completes {@code ready} when the server has checked its membership. */
  CoordinatorHandler(
      ServerComponents state,
      Address address,
      DrainController drain,
      CompletableFuture<Void> ready,
      Supplier<CompletableFuture<ClusterMap>> mapSource) {
    this.state = state;
    this.address = address;
    this.drain = drain;
    this.ready = ready;
    this.membership =
        new MembershipCheck(
            state.loop,
            state.forwardConnections,
            state.confirmedMap,
            state.getIdentity().serverId(),
            address,
            this);
    this.suspectProbe = new SuspectProbe(state.loop, state.forwardConnections);
    this.removalExit = new RemovalExit(state, drain, mapSource);
    this.standbyReleaseDue =
        state.store.getRecoveryResult().restoredBuffer() && state.overlap.predecessor() == null;
    this.cacheReplacementDue =
        state.store.getRecoveryResult().stoppedIncarnation() == 0
            && state.overlap.predecessor() == null;
  }

  @Override
  public RegisterServerRequest newRegistration() {
    ObjectTier tier = state.store.getObjectTier();
    return RegisterServerRequest.newBuilder()
        .addAllMountPoints(listMountPoints())
        .setName(state.settings.name())
        .setClusterId(state.getIdentity().clusterId())
        .setServerId(state.getIdentity().serverId())
        .setAddress(address.toString())
        .setIpAddress(address.ipAddress())
        .setHttpAddress(state.settings.httpAddress())
        .setRack(state.settings.rack())
        .setObjectStoreHash(tier == null ? 0 : Hashing.computeTextHash(tier.getUri()))
        .setVersion(state.settings.version())
        .setIncarnation(state.incarnation)
        .setRecoveredIncarnation(state.store.getRecoveryResult().recoveredIncarnation())
        .setMaxFeatureLevel(FeatureLevel.LATEST.getNumber())
        .setFeatureLevel(state.store.getFeatureLevel().getNumber())
        .setConfirmedMapVersion(state.confirmedMap.get().getVersion())
        .setMapSaved(state.confirmedMap.isSaved())
        .setFollowsCrash(state.overlap.followsCrash())
        .setBootId(state.overlap.bootId())
        .setStoppedIncarnation(state.store.getRecoveryResult().stoppedIncarnation())
        .setConfirmedIncarnation(state.confirmedMap.isOfThisIncarnation())
        .setResumeCount(state.stopToken.getResumeCount())
        .build();
  }

  @Override
  public CompletableFuture<Void> onRegistered(RegisterServerResponse response) {
    ServerIdentity assigned = new ServerIdentity(response.getClusterId(), response.getServerId());
    LOG.info(
        "Registered with server id {} of cluster {}", assigned.serverId(), assigned.clusterId());
    state.setRegistered();
    if (assigned.equals(state.getIdentity())) {
      membership.recordRegistration(assigned.serverId());
      return CompletableFuture.completedFuture(null);
    }
    return state
        .store
        .assignIdentity(assigned)
        .thenRunAsync(
            () -> {
              state.setIdentity(assigned);
              if (response.getReplacesDirectories()) {
                LOG.warn(
                    "The data directories are empty, so the blocks of the previous server with this name are lost");
                state.counters.add(Counter.ERASED_STARTS, 1);
              }
              membership.recordRegistration(assigned.serverId());
            },
            state.loop);
  }

  @Override
  public HeartbeatRequest newHeartbeat(boolean withInventory) {
    state.handlers.recordHeartbeatStart();
    RepairService.Progress progress = state.getRepairProgress();
    // Read before the loss count, which rises when hidden blocks return.
    boolean holdsDecommission =
        isDecommissioning()
            && (state.store.mayHideBlocks() || progress.hiddenBytes() > 0 || progress.evacuating());
    if (holdsDecommission) {
      progress = progress.addRecentBytes(1);
    }
    ServerLoad load = state.computeStatus(true).toLoad();
    HeartbeatRequest.Builder request =
        HeartbeatRequest.newBuilder()
            .setServerId(state.getIdentity().serverId())
            .setIncarnation(state.incarnation)
            .setPhase(state.handlers.phase.get())
            .setKnownMapVersion(progress.clusterMap().getVersion())
            .setHighestServerId(
                state.getClusterMap().getMembers().stream()
                    .mapToInt(Member::serverId)
                    .max()
                    .orElse(0))
            .addAllMountPoints(listMountPoints())
            .addAllUnreachableServerIds(suspectProbe.listUnreachableIds())
            .setAcceptsMapDelta(mapReceived)
            .setUnderReplicatedBytes(progress.pendingBytes())
            .setRecentWriteBytes(progress.pendingBytes() - progress.backlogBytes())
            .setDecommissionHoldBytes(holdsDecommission ? 1 : 0)
            .setHiddenBytes(progress.hiddenBytes())
            .addAllCopiedApplicationIds(progress.copiedApplicationIds())
            .setLoad(load)
            .setOverShareDirtyBytes(
                state.store.computeDirtyShares().sumOverShareBytes(load.getBufferCapacityBytes()))
            .setMapSaved(state.confirmedMap.isSaved())
            .setFeatureLevel(state.store.getFeatureLevel().getNumber())
            .setTenantWeightsHash(state.tenants.getWeightsHash())
            .setFailure(drain.getFailure())
            .setSuccessor(state.successor.getStatus())
            .setResumeCount(state.stopToken.getResumeCount())
            .setDrained(drain.getState() == State.DRAINED || drain.getState() == State.EXITING)
            .setLossCount(state.storeEvents.getLossCount());
    ObjectTier tier = state.store.getObjectTier();
    if (tier != null) {
      request
          .addAllOwnerIds(tier.listOwnerIds())
          .setMinOwnApplicationId(tier.getMinOwnApplicationId());
    }
    if (withInventory) {
      request.setInventory(state.handlers.applications.takeInventory());
    }
    return request.build();
  }

  @Override
  public void onHeartbeatResponse(HeartbeatRequest request, HeartbeatResponse response) {
    checkLeaderVersion(response);
    state.stopToken.markReported(request.getResumeCount());
    fleetDirtyFraction = response.getFleetDirtyFraction();
    fleetSampleAge = 0;
    ObjectTier tier = state.store.getObjectTier();
    if (tier != null) {
      tier.addOwnerIds(response.getOwnerIdsList());
      if (response.hasMinOwnApplicationId()) {
        tier.addOwnApplication(response.getMinOwnApplicationId());
      }
    }
    ClusterMap map =
        ProtoConversions.applyMapUpdate(state.getClusterMap(), response.getMemberList());
    // The object tier must know the level before it learns from the map what it inherits.
    storeFeatureLevel(map.getFeatureLevel());
    if (map.getVersion() > state.getClusterMap().getVersion()) {
      mapReceived = true;
      state.setClusterMap(map);
    }
    Member self = state.getClusterMap().findMember(request.getServerId());
    state.storeEvents.markReported(request.getLossCount(), self == null ? -1 : self.repairEpoch());
    state.handlers.confirmClusterMap();
    membership.recordHeartbeat(state.getClusterMap());
    suspectProbe.probeSuspects(response.getSuspectServerIdsList(), state.getClusterMap());
    state.setSilentServerIds(response.getSilentServerIdsList());
    state.handlers.setCoordinatorAddresses(response.getCoordinatorAddressesList());
    if (standbyReleaseDue) {
      standbyReleaseDue = false;
      state.cacheHandoff.releasePreviousPeers();
    }
    if (cacheReplacementDue) {
      cacheReplacementDue = false;
      state.cacheHandoff.replaceLostCache();
    }
    state.tenants.update(request.getServerId(), response);
    if (request.hasInventory()) {
      state.handlers.applications.applyOrders(response);
    }
    state.cacheHandoff.setMaxBytes(
        response.hasOutageReadBytes() ? response.getOutageReadBytes() : Long.MAX_VALUE);
    state.store.setFlushingAhead(response.getFlushAhead());
    SuccessorOrder successorOrder = response.getSuccessorOrder();
    state.successor.setOrder(
        successorOrder.getIncarnation() == state.incarnation
            ? successorOrder.getTargetVersion()
            : null);
    applyDrainOrder(response.getDrainOrder());
    state.cacheHandoff.setInNextWave(response.getRestartsNext());
  }

  @Override
  public void onRefused(RpcException failure) {
    if (drain.getState() == State.EXITING) {
      // The port is closing. The next start is refused too, and copies the blocks.
      return;
    }
    LOG.error("Stopping, because the cluster has removed this server: {}", failure.getMessage());
    refusal = Futures.describeFailure(failure);
    removalExit.start();
    membership.recordRefusal();
  }

  @Override
  public void onRegistrationRejected(RpcException failure) {
    // A server without an identity has no blocks, so its start fails.
    if (state.getIdentity().serverId() == 0) {
      ready.completeExceptionally(failure);
    }
  }

  @Override
  public void onStateChanged(MembershipCheck.State newState) {
    state.setMembership(newState);
    if (state.getIdentity().serverId() != 0) {
      ready.complete(null);
    }
  }

  @Override
  public void onNewerMap(ClusterMap map, boolean excluded) {
    state.handlers.applications.forgetQuotaErrors();
    if (excluded && map.getVersion() > state.getClusterMap().getVersion()) {
      mapReceived = false;
      state.setClusterMap(map);
    }
  }

  /** Samples the load and renews the cache handoff. Call it once a heartbeat interval. */
  void tick() {
    state.cacheHandoff.tick();
    membership.tick();
    state.repair.checkDisks();
    StorageStatistics statistics = state.store.getStatistics();
    fleetSampleAge = Math.min(MAX_FLEET_SAMPLE_AGE, fleetSampleAge + 1);
    // Without a current figure the fleet counts as full, which splits nothing.
    state.handlers.hotGroups.recordSample(
        (double) statistics.dirtyBytes() / statistics.bufferCapacityBytes(),
        fleetSampleAge < MAX_FLEET_SAMPLE_AGE ? fleetDirtyFraction : 1);
  }

  /** Returns whether an upgrade or a maintenance lock has asked for this exit. */
  boolean isRestartOrdered() {
    return restartOrdered;
  }

  /** Returns how an exit at this moment would end. */
  Termination getTermination() {
    return new Termination(targetVersion, refusal);
  }

  /**
   * Under a leader before 0.2.1, the server takes no writes and fails its probe, which pauses an
   * upgrade. It still obeys the order of a rollback.
   */
  private void checkLeaderVersion(HeartbeatResponse response) {
    String cause =
        response.getRecordsResumeCount()
            ? ""
            : Version.describeUpgradePath("the leading coordinator");
    if (!cause.equals(state.handlers.leaderRefusal)) {
      state.handlers.leaderRefusal = cause;
      if (!cause.isEmpty()) {
        LOG.error("This server takes no writes: {}", cause);
      }
      state.updatePhase();
    }
  }

  /** A failed write, which its disk reports, is repeated after the next heartbeat. */
  private void storeFeatureLevel(FeatureLevel level) {
    if (levelWrite.isDone() && !state.store.getFeatureLevel().isAtLeast(level)) {
      levelWrite = state.store.raiseFeatureLevel(level);
    }
  }

  private List<MountPoint> listMountPoints() {
    return state.store.listMounts().stream()
        .map(
            mount ->
                MountPoint.newBuilder()
                    .setDataDirectory(mount.directory().toString())
                    .setPath(mount.mountPoint())
                    .setAdded(mount.added())
                    .build())
        .toList();
  }

  private boolean isDecommissioning() {
    Member self = state.getClusterMap().findMember(state.getIdentity().serverId());
    return self != null && self.status() == Member.Status.DECOMMISSIONING;
  }

  private void applyDrainOrder(DrainOrder order) {
    boolean ordered = order.getIncarnation() == state.incarnation;
    if (ordered || !drain.isExitRequested()) {
      restartOrdered = ordered;
      targetVersion = ordered ? order.getTargetVersion() : "";
    }
    state.repair.setCopiedApplicationIds(
        ordered && drain.getState() == State.DRAINED
            ? new LinkedHashSet<>(order.getCopiedApplicationIdsList())
            : Set.of());
    if (ordered && !order.getAwaitSignal()) {
      drain.requestExit();
    } else {
      drain.setHold(ordered);
    }
  }
}
