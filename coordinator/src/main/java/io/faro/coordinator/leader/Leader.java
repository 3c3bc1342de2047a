package io.faro.coordinator.leader;

import io.faro.coordinator.application.Applications;
import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.maintenance.MaintenanceLocks;
import io.faro.coordinator.maintenance.ServerAdministration;
import io.faro.coordinator.maintenance.ServerVerifier;
import io.faro.coordinator.membership.FleetLoad;
import io.faro.coordinator.membership.GroupAdministration;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.membership.ServerActivity;
import io.faro.coordinator.membership.ServerChannel;
import io.faro.coordinator.membership.ServerRegistrar;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.proto.UpgradeRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.CoordinatorGroup;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.ReplicatedLog;
import io.faro.coordinator.state.StateWriter;
import io.faro.coordinator.upgrade.FeatureLevels;
import io.faro.coordinator.upgrade.Preflight;
import io.faro.coordinator.upgrade.UpcomingServers;
import io.faro.coordinator.upgrade.UpgradeCommands;
import io.faro.coordinator.upgrade.UpgradeController;
import io.faro.core.Hashing;
import io.faro.core.OwnerIds;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.proto.ApplicationList;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.ListApplicationsRequest;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RegisterApplicationResponse;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RegisterServerResponse;
import io.faro.transport.proto.RenewLeaseRequest;
import io.faro.transport.proto.RenewLeaseResponse;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.UpgradePlan;
import io.faro.transport.proto.UpgradeStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * The coordinator logic during one term of leadership. It starts from the committed state and is
 * discarded with its soft state when the term ends. One event loop owns it.
 */
final class Leader {
  /** Lets one pass of the controllers serve the events that arrive together. */
  private static final Duration ADVANCE_DELAY = Duration.ofMillis(20);

  private static final int LARGEST_APPLICATION_COUNT = 20;

  final Membership membership;
  final Applications applications;
  final MaintenanceLocks locks;
  final ServerAdministration serverAdministration;
  final GroupAdministration groupAdministration;
  final UpgradeCommands upgradeCommands;
  final UpgradeController upgradeController;

  private final EventLoop loop;
  private final LeaderClock clock;
  private final StateWriter writer;
  private final ClusterState state;
  private final CoordinatorGroup group;
  private final FeatureLevels featureLevels;
  private final ServerRegistrar registrar;
  private final RandomGenerator random;
  private final OwnerIds ownerIds = new OwnerIds();
  private FleetLoad fleetLoad;
  private boolean advanceScheduled;

  Leader(
      CoordinatorSettings settings,
      Platform platform,
      EventLoop loop,
      ServerVerifier.Prober prober,
      Preflight.Checker checker,
      ReplicatedLog log,
      CoordinatorGroup group) {
    this.loop = loop;
    this.group = group;
    random = platform.getRandom();
    clock = new LeaderClock(platform);
    writer = new StateWriter(log, loop);
    state = writer.getState();
    membership = new Membership(settings, clock, writer);
    applications = new Applications(settings, platform, clock, writer, membership);
    registrar =
        new ServerRegistrar(writer, membership, platform.getRandom(), applications::removeServer);
    ServerVerifier verifier =
        new ServerVerifier(loop, clock, membership, prober, () -> scheduleAdvance());
    locks = new MaintenanceLocks(settings, clock, writer, membership, applications, verifier);
    serverAdministration = new ServerAdministration(state, membership, locks, applications);
    groupAdministration = new GroupAdministration(writer, group);
    featureLevels = new FeatureLevels(writer, membership);
    upgradeCommands =
        new UpgradeCommands(
            settings,
            clock,
            writer,
            locks,
            group,
            new Preflight(clock, state, membership, group, checker),
            featureLevels);
    upgradeController =
        new UpgradeController(clock, writer, membership, locks, verifier, applications, group);
    // A recovery drops the locks, from which this status is derived.
    state.getServers().stream()
        .filter(server -> server.getMember().getStatus() == MemberStatus.MEMBER_STATUS_MAINTENANCE)
        .toList()
        .forEach(server -> membership.putServer(server.toBuilder()));
    fleetLoad = computeFleetLoad();
  }

  /** Runs {@code operation}, and releases its result or failure once its changes are committed. */
  <R> CompletableFuture<R> execute(Function<Leader, R> operation) {
    if (writer.isOverloaded()) {
      throw Checks.newUnavailableFailure("the Raft log is overloaded");
    }
    try {
      R result = operation.apply(this);
      return writer.commit().thenApply(committed -> result);
    } catch (RuntimeException failure) {
      return writer.commit().thenCompose(committed -> CompletableFuture.failedFuture(failure));
    }
  }

  void tick() {
    membership.tick();
    fleetLoad = computeFleetLoad();
    applications.tick(fleetLoad);
    groupAdministration.tick();
    advanceControllers();
  }

  boolean isClosed() {
    return writer.isClosed();
  }

  void close() {
    applications.close();
    writer.close();
  }

  RegisterServerResponse registerServer(RegisterServerRequest request) {
    boolean ofThisCluster = request.getClusterId().equals(state.getCluster().getClusterId());
    featureLevels.adoptStoredLevel(request, ofThisCluster ? request.getFeatureLevel() : 0);
    return registrar.registerServer(request, () -> featureLevels.checkServer(request));
  }

  HeartbeatResponse handleHeartbeat(HeartbeatRequest request, ServerChannel channel) {
    RegisterServerRequest registration = membership.getRegisteredServer(request).getRegistration();
    featureLevels.adoptStoredLevel(registration, request.getFeatureLevel());
    featureLevels.checkServer(registration);
    ServerRecord server = membership.getRegisteredServer(request);
    ServerActivity activity = membership.getActivity(server);
    if (!activity.hasHeartbeat() || affectsMaintenance(activity.getHeartbeat(), request)) {
      scheduleAdvance();
    }
    server = membership.recordHeartbeat(server, request, channel);
    HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder();
    if (request.hasInventory()
        && applications.recordInventory(
            request.getServerId(), request.getIncarnation(), request.getInventory(), response)) {
      activity.scheduleInventory(computeNextInventoryMillis(request.getServerId()));
    }
    applications
        .tenants
        .findWeightsUpdate(request.getTenantWeightsHash())
        .ifPresent(response::setTenantWeights);
    if (registration.getObjectStoreHash() != 0) {
      ownerIds.addAll(request.getOwnerIdsList());
      if (request.hasMinOwnApplicationId()) {
        ownerIds.addApplication(request.getMinOwnApplicationId());
      }
      ownerIds.getOrCreateId(random);
      response
          .addAllOwnerIds(ownerIds.toList())
          .setMinOwnApplicationId(ownerIds.getMinApplicationId());
    }
    locks.findDrainOrder(server).ifPresent(response::setDrainOrder);
    upgradeController.findSuccessorOrder(server).ifPresent(response::setSuccessorOrder);
    upgradeController.findOutageReadBytes(server).ifPresent(response::setOutageReadBytes);
    return response
        .setMemberList(
            membership.mapEncoder.encodeUpdate(
                request.getKnownMapVersion(), request.getAcceptsMapDelta()))
        .setRestartsNext(
            upgradeController.getUpcomingServers().nextWaveIds().contains(request.getServerId()))
        .setFlushAhead(
            upgradeController.getUpcomingServers().flushAheadIds().contains(request.getServerId()))
        .setRecordsResumeCount(true)
        .setSendInventory(activity.isInventoryDue(clock.getMillis()))
        .addAllSuspectServerIds(membership.failureDetector.listSuspectIds(request.getServerId()))
        .addAllSilentServerIds(membership.failureDetector.getSilentServerIds())
        .setFleetDirtyFraction(fleetLoad.dirtyFraction())
        .addAllCoordinatorAddresses(group.listVoterAddresses())
        .build();
  }

  /** {@code keyRing} issues with the key of the caller's credential. */
  RegisterApplicationResponse registerApplication(
      RegisterApplicationRequest request, long tenantId, KeyRing keyRing) {
    long applicationId = applications.registerApplication(request, tenantId);
    ownerIds.addApplication(applicationId);
    if (request.getRenewedApplicationId() == 0) {
      applications.recordKey(applicationId, keyRing.getKeyIds().get(0));
    }
    return RegisterApplicationResponse.newBuilder()
        .setApplicationId(applicationId)
        .setToken(
            keyRing.issue(Principal.ofApplication(applicationId).withTenant(tenantId)).encode())
        .setLease(
            describeLease(RenewLeaseRequest.newBuilder().setApplicationId(applicationId).build()))
        .setClusterId(state.getCluster().getClusterId())
        .build();
  }

  RenewLeaseResponse renewLease(RenewLeaseRequest request) {
    boolean recorded = applications.renewLease(request);
    ownerIds.addApplication(request.getApplicationId());
    RenewLeaseResponse lease = describeLease(request);
    return recorded ? lease.toBuilder().setAttemptDeletionsRecorded(true).build() : lease;
  }

  /** Runs an upgrade command, and returns the status after the steps that it allows. */
  UpgradeStatus runUpgradeCommand(Consumer<UpgradeCommands> command) {
    command.accept(upgradeCommands);
    upgradeController.advance();
    return upgradeController.describeUpgrade();
  }

  /** Makes every check of a start, and changes nothing. */
  UpgradePlan planUpgrade(StartUpgradeRequest request) {
    UpgradeRecord upgrade = upgradeCommands.planUpgrade(request);
    String refusal = upgradeCommands.findRefusal(upgrade).orElse("");
    return upgradeController.describePlan(upgrade).setRefusal(refusal).build();
  }

  ClusterStatus describeCluster() {
    ApplicationList largest =
        applications.listApplications(
            ListApplicationsRequest.newBuilder().setLimit(LARGEST_APPLICATION_COUNT).build());
    return applications
        .addToStatus(ClusterStatus.newBuilder())
        .setClusterId(state.getCluster().getClusterId())
        .setMapVersion(state.getCluster().getMapVersion())
        .setFeatureLevel(state.getFeatureLevel().getNumber())
        .addAllCoordinators(group.listMembers())
        .addAllServers(
            state.getServers().stream()
                .map(serverAdministration::describeServer)
                .sorted(
                    Comparator.comparingInt(ServerStatus::getDomain)
                        .thenComparing(ServerStatus::getName))
                .toList())
        .addAllLocks(state.getLocks().stream().map(locks::describeLock).toList())
        .setUpgrade(upgradeController.describeUpgrade())
        .setApplicationCount(largest.getTotalCount())
        .addAllLargestApplications(largest.getApplicationsList())
        .setDisksFull(fleetLoad.disksFull())
        .build();
  }

  /** Each server has its own phase in the interval, so that those that joined together spread. */
  private long computeNextInventoryMillis(int serverId) {
    long intervalMillis = membership.getInventoryIntervalMillis();
    if (intervalMillis <= ServerActivity.HEARTBEAT_INTERVAL_MILLIS) {
      return clock.getMillis();
    }
    // An inventory is requested up to one heartbeat before its time.
    long earliestMillis = clock.getMillis() + ServerActivity.HEARTBEAT_INTERVAL_MILLIS + 1;
    return earliestMillis
        + Math.floorMod(Hashing.combine(0, serverId) - earliestMillis, intervalMillis);
  }

  private RenewLeaseResponse describeLease(RenewLeaseRequest request) {
    // The loads may be one tick old, but must cover every server. A join or removal starts a
    // repair.
    if (fleetLoad.mapVersion() < state.getCluster().getRepairMapVersion()) {
      fleetLoad = computeFleetLoad();
    }
    return applications
        .describeLease(request.getApplicationId())
        .setMemberList(
            membership.mapEncoder.encodeUpdate(
                request.getKnownMapVersion(), request.getAcceptsMapDelta()))
        .setServerLoads(fleetLoad.serverLoads().dense())
        .setSparseServerLoads(fleetLoad.serverLoads().sparse())
        .setDiskBytesPerSecond(fleetLoad.diskBytesPerSecond())
        .addAllCoordinatorAddresses(group.listVoterAddresses())
        .build();
  }

  private FleetLoad computeFleetLoad() {
    UpcomingServers upcoming = upgradeController.getUpcomingServers();
    return FleetLoad.compute(
        state, membership, upcoming.flushAheadIds(), upcoming.avoidedIds(), upcoming.nextWaveIds());
  }

  private boolean affectsMaintenance(HeartbeatRequest previous, HeartbeatRequest current) {
    return previous.getPhaseValue() != current.getPhaseValue()
        || previous.getDrained() != current.getDrained()
        || !previous.getSuccessor().equals(current.getSuccessor())
        || (previous.getUnderReplicatedBytes() > 0 && current.getUnderReplicatedBytes() == 0)
        || previous.getKnownMapVersion() < state.getCluster().getRepairMapVersion();
  }

  private void scheduleAdvance() {
    if (!advanceScheduled) {
      advanceScheduled = true;
      loop.schedule(
          ADVANCE_DELAY,
          () -> {
            advanceScheduled = false;
            advanceControllers();
          });
    }
  }

  private void advanceControllers() {
    if (!isClosed()) {
      locks.advance();
      upgradeController.advance();
      writer.commit();
    }
  }
}
