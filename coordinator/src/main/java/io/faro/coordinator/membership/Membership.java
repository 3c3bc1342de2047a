package io.faro.coordinator.membership;

import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.ClusterRecord;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.LockedServer;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.InitialStates;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.Address;
import io.faro.core.Limits;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.FormerMemberEntry;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.MemberEntry;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RegisterServerResponse;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.rpc.RpcException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The servers: registration, heartbeats, failure detection and the cluster map. */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final int MAX_SERVERS = 10_000;
  private static final int MAX_SERVER_ID = 1_000_000;

  /** More than a rack, and about 3 KB of each shuffle handle. */
  private static final int MAX_FORMER_MEMBERS = 48;

  /**
   * A new leader waits one dead timeout for this many missing servers, up to the maximum factor.
   */
  private static final int RECONNECTIONS_PER_TIMEOUT = 20;

  private static final int MAX_TIMEOUT_FACTOR = 6;

  /** A running server finds a new leader within its heartbeat's timeout of 3 s. */
  private static final long MIN_ID_DELAY_MILLIS = 3_000;

  /** A server that has not reconnected by then is probably down. */
  private static final long MAX_ID_DELAY_MILLIS = 10_000;

  /** Paces the inventories of a large fleet at about 65 a second. */
  private static final long INVENTORY_MILLIS_PER_SERVER = 15;

  public final MapEncoder mapEncoder;
  private final CoordinatorSettings settings;
  private final LeaderClock clock;
  private final StateWriter writer;
  private final ClusterState state;
  private final Map<Integer, ServerActivity> activitiesById = new LinkedHashMap<>();
  private final SuspectWitnesses witnesses = new SuspectWitnesses();
  private List<Integer> silentServerIds = List.of();
  private boolean broadcastDue;
  private boolean racksUpdated;
  private boolean serverIdIssued;

  /** When most of the fleet was last silent. Servers get a whole dead timeout to reconnect. */
  private long lastIsolatedMillis;

  /** The servers that have sent no heartbeat since this leader was elected. */
  private final Set<Integer> reconnectingServerIds = new HashSet<>();

  private long lastReconnectionMillis;

  public Membership(CoordinatorSettings settings, LeaderClock clock, StateWriter writer) {
    this.settings = settings;
    this.clock = clock;
    this.writer = writer;
    this.state = writer.getState();
    this.mapEncoder = new MapEncoder(state);
    state.getServers().forEach(server -> resetActivity(getId(server)));
    reconnectingServerIds.addAll(activitiesById.keySet());
  }

  public static int getId(ServerRecord server) {
    return server.getMember().getServerId();
  }

  public static Address getAddress(ServerRecord server) {
    return Address.parse(server.getMember().getAddress())
        .withIpAddress(server.getRegistration().getIpAddress());
  }

  public static String getName(ServerRecord server) {
    return server.getRegistration().getName();
  }

  public RegisterServerResponse registerServer(RegisterServerRequest request) {
    Checks.checkIdentifier("the server name", request.getName());
    Limits.checkRange("server_id", request.getServerId(), 0, MAX_SERVER_ID);
    String address = Address.parse(request.getAddress()).toString();
    ServerRecord server = findServerByName(request.getName());
    checkIdentity(request, server);
    // A repeated first registration is no replacement.
    boolean replacesDirectories =
        request.getServerId() == 0
            && server != null
            && (server.getPreviousIncarnation() != 0
                || server.getRegistration().getIncarnation() != request.getIncarnation());
    if (server == null) {
      server = addServer(request, address);
    } else if (request.getIncarnation() != server.getRegistration().getIncarnation()) {
      startIncarnation(server, request, address);
    }
    updateRacks();
    return RegisterServerResponse.newBuilder()
        .setClusterId(state.getCluster().getClusterId())
        .setServerId(getId(server))
        .setReplacesDirectories(replacesDirectories)
        .build();
  }

  /**
   * Returns the server whose registered incarnation sent {@code request}. Any other must register
   * again, because only a registration names the cluster that its server id belongs to.
   */
  public ServerRecord getRegisteredServer(HeartbeatRequest request) {
    ServerRecord server = state.findServer(request.getServerId());
    if (server == null || server.getRegistration().getIncarnation() != request.getIncarnation()) {
      throw Checks.newNotFoundFailure(
          "this incarnation of server id " + request.getServerId() + " is not registered");
    }
    return server;
  }

  /** Records a heartbeat, and returns the updated record of its server. */
  public ServerRecord recordHeartbeat(
      ServerRecord server, HeartbeatRequest request, ServerChannel channel) {
    if (request.getKnownMapVersion() > state.getCluster().getMapVersion()) {
      skipLostIds(request.getKnownMapVersion());
    }
    reserveServerId(request.getHighestServerId());
    getActivity(server).recordHeartbeat(request, channel, clock.getMillis());
    if (reconnectingServerIds.remove(getId(server))) {
      lastReconnectionMillis = clock.getMillis();
    }
    boolean drained =
        request.getDrained() || request.getPhase() == ServerPhase.SERVER_PHASE_RESTARTING;
    boolean lostBlocks = request.getLossCount() > server.getLossCount();
    boolean resumed = request.getResumeCount() > server.getRegistration().getResumeCount();
    boolean disksChanged =
        request.getMountPointsCount() > 0
            && !request.getMountPointsList().equals(server.getRegistration().getMountPointsList());
    boolean mapSavedChanged = request.getMapSaved() != server.getRegistration().getMapSaved();
    if (!server.getDead()
        && server.getDrained() == drained
        && !mapSavedChanged
        && !lostBlocks
        && !resumed
        && !disksChanged) {
      return server;
    }
    ServerRecord.Builder updated = server.toBuilder().setDead(false).setDrained(drained);
    if (resumed) {
      updated.getRegistrationBuilder().setResumeCount(request.getResumeCount());
    }
    if (mapSavedChanged) {
      updated.getRegistrationBuilder().setMapSaved(request.getMapSaved());
    }
    if (disksChanged) {
      updated
          .getRegistrationBuilder()
          .clearMountPoints()
          .addAllMountPoints(request.getMountPointsList());
    }
    if (lostBlocks) {
      raiseRepairEpoch(updated.setLossCount(request.getLossCount()));
    }
    return putServer(updated);
  }

  /** Called when a peer holds a value that this log has not issued, so the log has lost entries. */
  public void skipLostIds(long observedValue) {
    LOG.warn("A peer knows the id or version {}, which the Raft log lacks", observedValue);
    writer.writeCluster(
        InitialStates.skipLostIds(state.getCluster(), observedValue, clock.getEpochMillis())
            .toBuilder());
    mapEncoder.resetChanges();
  }

  /** Declares silent servers dead, and announces newly silent servers and urgent map changes. */
  public void tick() {
    if (!racksUpdated) {
      // A leader of version 0.1.0 records the racks but does not publish them.
      updateRacks();
    }
    long nowMillis = clock.getMillis();
    if (isMostOfFleetSilent()) {
      lastIsolatedMillis = nowMillis;
    }
    boolean isolated = nowMillis - lastIsolatedMillis <= settings.deadTimeout().toMillis();
    long reconnectionMillis = computeReconnectionTimeoutMillis();
    updateWitnesses();
    for (ServerRecord server : List.copyOf(state.getServers())) {
      // While others still arrive, the server may be in this leader's backlog of connections.
      boolean awaited =
          isReconnecting(server) && nowMillis - lastReconnectionMillis <= reconnectionMillis;
      if (!server.getDead()
          && isOverdue(server)
          && ((!isolated && !awaited) || witnesses.isUnreachable(getId(server)))) {
        putServer(server.toBuilder().setDead(true));
      }
    }
    updateSilentServers();
    if (broadcastDue) {
      broadcastDue = false;
      requestHeartbeats(List.copyOf(activitiesById.keySet()));
    }
  }

  /**
   * Returns whether more than half of the active servers have been silent for half of the dead
   * timeout. The cause may then be the leader's own network, so silence alone proves nothing.
   */
  private boolean isMostOfFleetSilent() {
    int activeCount = 0;
    int silentCount = 0;
    for (ServerRecord server : state.getServers()) {
      if (server.getMember().getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE) {
        activeCount++;
        silentCount += isSuspect(server) ? 1 : 0;
      }
    }
    return silentCount > 1 && silentCount * 2 > activeCount;
  }

  private boolean isSuspect(ServerRecord server) {
    return getSilenceMillis(server) > settings.deadTimeout().toMillis() / 2;
  }

  private void updateWitnesses() {
    List<ServerRecord> servers =
        state.getServers().stream()
            .filter(server -> !server.getDead() && !server.getDrained())
            .toList();
    witnesses.update(
        servers.stream().filter(this::isSuspect).map(Membership::getId).toList(),
        servers.stream()
            .filter(server -> isLive(server) && !isSuspect(server))
            .map(server -> getActivity(server).getHeartbeat())
            .toList());
  }

  /** Returns the silent servers that the server {@code witnessId} should try to reach. */
  public List<Integer> listSuspectIds(int witnessId) {
    return witnesses.listSuspectIds(witnessId);
  }

  /**
   * Returns the servers that were silent at the last tick. The other servers pass the list on, so
   * that not every client has to wait for its own timeout. It starts no repair.
   */
  public List<Integer> getSilentServerIds() {
    return silentServerIds;
  }

  /** Asks servers for a heartbeat, once the changes that its response reflects are committed. */
  public void requestHeartbeats(Collection<Integer> serverIds) {
    writer.runAfterCommit(
        () ->
            serverIds.stream()
                .map(activitiesById::get)
                .filter(Objects::nonNull)
                .forEach(ServerActivity::requestHeartbeat));
  }

  /** Writes {@code server} with its derived status, and advances the map version if needed. */
  public ServerRecord putServer(ServerRecord.Builder server) {
    String name = server.getRegistration().getName();
    server
        .getMemberBuilder()
        .setStatus(deriveStatus(server.build()))
        .setName(server.getMember().getAddress().startsWith(name) ? "" : name);
    ServerRecord updated = server.build();
    ServerRecord previous = state.findServer(getId(updated));
    MemberEntry member = MapEncoder.toEntry(updated);
    if (previous == null || !MapEncoder.toEntry(previous).equals(member)) {
      LOG.info(
          "Server {} at {} is {} with repair epoch {}",
          getName(updated),
          member.getAddress(),
          ProtoConversions.fromProto(member.getStatus()),
          member.getRepairEpoch());
      advanceMapVersion(previous == null || startsRepair(previous.getMember(), member));
      mapEncoder.recordChange(member);
      broadcastDue |= previous != null && !getAddress(previous).equals(getAddress(updated));
    }
    if (!updated.equals(previous)) {
      writer.write(Change.newBuilder().setPutServer(updated));
    }
    return updated;
  }

  public void removeServer(ServerRecord server) {
    LOG.info("Server {} is removed", getName(server));
    writer.write(Change.newBuilder().setRemoveServer(getId(server)));
    ClusterRecord.Builder cluster = state.getCluster().toBuilder();
    int namesakeId = parseDecimalId(getName(server));
    if (namesakeId != 0 && !cluster.getAmbiguousServerIdsList().contains(namesakeId)) {
      cluster.addAmbiguousServerIds(namesakeId);
    }
    writer.writeCluster(cluster.addRemovedServerIds(getId(server)));
    recordFormerMember(server);
    advanceMapVersion(true);
    mapEncoder.resetChanges();
    activitiesById.remove(getId(server));
    updateRacks();
  }

  /** Call it just before the map version advances, which excludes {@code server}'s process. */
  private void recordFormerMember(ServerRecord server) {
    ClusterRecord.Builder cluster = state.getCluster().toBuilder();
    cluster.addFormerMembers(
        FormerMemberEntry.newBuilder()
            .setMember(MapEncoder.toEntry(server))
            .setMapVersion(cluster.getMapVersion() + 1)
            .setNextApplicationId(cluster.getNextApplicationId()));
    if (cluster.getFormerMembersCount() > MAX_FORMER_MEMBERS) {
      cluster.removeFormerMembers(0);
    }
    writer.writeCluster(cluster);
  }

  /** Returns the lock entry that names the current incarnation of {@code server}, if any. */
  public @Nullable LockedServer findDrainTarget(ServerRecord server) {
    LockRecord lock = state.findLockOfServer(getId(server));
    LockedServer entry = lock == null ? null : ClusterState.findLockedServer(lock, getId(server));
    return entry != null && entry.getIncarnation() == server.getRegistration().getIncarnation()
        ? entry
        : null;
  }

  /** Returns the server with this name or, failing that, this decimal id. */
  public ServerRecord resolveServer(String nameOrId) {
    ServerRecord server = findServerByName(nameOrId);
    if (server == null) {
      server = findServerByDecimalId(nameOrId);
    }
    if (server == null) {
      throw Checks.newNotFoundFailure(
          "no server has the name or id '" + Checks.sanitize(nameOrId) + "'");
    }
    return server;
  }

  public ServerActivity getActivity(ServerRecord server) {
    return Objects.requireNonNull(activitiesById.get(getId(server)));
  }

  public boolean isLive(ServerRecord server) {
    return getActivity(server).isLive(clock.getMillis());
  }

  public long getSilenceMillis(ServerRecord server) {
    return getActivity(server).getSilenceMillis(clock.getMillis());
  }

  /** Returns when a server of an earlier leader last sent this one its first heartbeat. */
  public long getLastReconnectionMillis() {
    return lastReconnectionMillis;
  }

  public long getInventoryIntervalMillis() {
    return INVENTORY_MILLIS_PER_SERVER * state.getServers().size();
  }

  private void updateRacks() {
    racksUpdated = true;
    Racks.listUpdates(state.getServers()).forEach(this::putServer);
  }

  private void updateSilentServers() {
    List<Integer> serverIds =
        state.getServers().stream().filter(this::isSilent).map(Membership::getId).sorted().toList();
    broadcastDue |= !Set.copyOf(silentServerIds).containsAll(serverIds);
    silentServerIds = serverIds;
  }

  private boolean isSilent(ServerRecord server) {
    return server.getDead()
        || (!server.getDrained() && getActivity(server).isHeartbeatOverdue(clock.getMillis()));
  }

  /**
   * That more servers than a rack are missing after an election is more likely the leader's load.
   */
  private long computeReconnectionTimeoutMillis() {
    long missingCount = state.getServers().stream().filter(this::isReconnecting).count();
    long factor = 1 + Math.max(0, missingCount - 1) / RECONNECTIONS_PER_TIMEOUT;
    return settings.deadTimeout().toMillis() * Math.min(MAX_TIMEOUT_FACTOR, factor);
  }

  private boolean isReconnecting(ServerRecord server) {
    return !server.getDead()
        && !server.getDrained()
        && reconnectingServerIds.contains(getId(server));
  }

  private boolean isOverdue(ServerRecord server) {
    long silenceMillis = getSilenceMillis(server);

    boolean locked = findDrainTarget(server) != null;
    if (server.getDrained()) {
      return !locked && silenceMillis > settings.restartTimeout().toMillis();
    }
    // A locked server that this leader never heard may have drained during the failover.
    return silenceMillis > settings.deadTimeout().toMillis()
        && (!locked || getActivity(server).hasHeartbeat());
  }

  private @Nullable ServerRecord findServerByName(String name) {
    return state.getServers().stream()
        .filter(server -> getName(server).equals(name))
        .findFirst()
        .orElse(null);
  }

  private @Nullable ServerRecord findServerByDecimalId(String text) {
    int serverId = parseDecimalId(text);
    return state.getCluster().getAmbiguousServerIdsList().contains(serverId)
        ? null
        : state.findServer(serverId);
  }

  /** Returns 0, which is no server's id, unless {@code text} is a decimal number. */
  private static int parseDecimalId(String text) {
    return text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
  }

  private void checkIdentity(RegisterServerRequest request, @Nullable ServerRecord sameName) {
    Checks.checkClusterId(
        "the server's data", request.getClusterId(), state.getCluster().getClusterId());
    checkNotRemoved(request.getServerId());
    if (sameName != null) {
      MountCheck.checkMounts(sameName.getRegistration(), request);
    }
    ServerRecord sameId = state.findServer(request.getServerId());
    if (request.getServerId() != 0 && sameId == null && sameName != null) {
      throw Checks.newPreconditionFailure(
          "the data directories belong to the unknown server id %d, and server '%s' has id %d; if a recovery has lost the removal of that one, run 'faro server remove --force %s'"
              .formatted(
                  request.getServerId(), request.getName(), getId(sameName), request.getName()));
    }
    if (sameId != null
        && sameName == null
        && isLive(sameId)
        && request.getConfirmedMapVersion() != 0) {
      throw refuseSecondOwner(request, sameId);
    }
    if (sameId != null && !sameId.equals(sameName)) {
      throw Checks.newPreconditionFailure(
          "the data directories belong to server id %d (%s), not to the server named '%s'"
              .formatted(request.getServerId(), getName(sameId), request.getName()));
    }
  }

  /**
   * A rolled back log has issued the id twice, or the directories are a clone. A server that is
   * refused as removed copies its blocks to the members, for which it needs a newer cluster map.
   */
  private RpcException refuseSecondOwner(RegisterServerRequest request, ServerRecord owner) {
    if (request.getConfirmedMapVersion() > state.getCluster().getMapVersion()) {
      skipLostIds(request.getConfirmedMapVersion());
    } else if (request.getConfirmedMapVersion() == state.getCluster().getMapVersion()) {
      // Lost entries may have given this version other members, so it is no base for a delta.
      advanceMapVersion(false);
      mapEncoder.resetChanges();
    }
    return Checks.newRemovalFailure(
        "the data directories of '%s' have server id %d, which the running server '%s' has too; after the exit, erase them to add it as a new one"
            .formatted(request.getName(), request.getServerId(), getName(owner)));
  }

  private void checkNotRemoved(int serverId) {
    if (state.findServer(serverId) == null
        && state.getCluster().getRemovedServerIdsList().contains(serverId)) {
      throw Checks.newRemovalFailure(
          "server id "
              + serverId
              + " was removed; erase its data directories to add it as a new one");
    }
  }

  /** A new server brings an id only if the log entry that issued the id was lost. */
  private ServerRecord addServer(RegisterServerRequest request, String address) {
    if (state.getServers().size() >= MAX_SERVERS) {
      throw Checks.newPreconditionFailure(
          "the cluster has its maximum of " + MAX_SERVERS + " servers");
    }
    reserveServerId(request.getServerId());
    int serverId = request.getServerId() == 0 ? issueServerId() : request.getServerId();
    resetActivity(serverId);
    int domain = DomainAssigner.chooseDomain(state.getServers(), request.getRack());
    return putServer(
        ServerRecord.newBuilder()
            .setMember(
                MemberEntry.newBuilder()
                    .setServerId(serverId)
                    .setAddress(address)
                    .setDomain(domain))
            .setRegistration(request)
            .setCleanStart(true));
  }

  /**
   * A rolled back log looks like a current one. So a new leader first lets the running servers show
   * it the ids that they have or know. If none runs, it leaves a gap as a recovery does.
   */
  private int issueServerId() {
    boolean reconnecting = state.getServers().stream().anyMatch(this::isReconnecting);
    if (!writer.createsCluster()
        && clock.getMillis() < (reconnecting ? MAX_ID_DELAY_MILLIS : MIN_ID_DELAY_MILLIS)) {
      throw Checks.newUnavailableFailure(
          "a new leader issues no server id until the running servers have reconnected");
    }
    int serverId = state.getCluster().getNextServerId();
    if (!writer.createsCluster()
        && !serverIdIssued
        && activitiesById.values().stream().noneMatch(ServerActivity::hasHeartbeat)) {
      serverId += InitialStates.computeServerIdGap(clock.getEpochMillis());
    }
    if (serverId > MAX_SERVER_ID) {
      throw Checks.newPreconditionFailure(
          "the next server id %d exceeds the maximum of %d".formatted(serverId, MAX_SERVER_ID));
    }
    serverIdIssued = true;
    writer.writeCluster(state.getCluster().toBuilder().setNextServerId(serverId + 1));
    return serverId;
  }

  /** Keeps the ids up to {@code knownServerId}, which a server has or knows, from being issued. */
  private void reserveServerId(int knownServerId) {
    Limits.checkRange("the server id", knownServerId, 0, MAX_SERVER_ID);
    if (knownServerId >= state.getCluster().getNextServerId()) {
      writer.writeCluster(state.getCluster().toBuilder().setNextServerId(knownServerId + 1));
      skipLostIds(knownServerId);
    }
  }

  private void startIncarnation(
      ServerRecord server, RegisterServerRequest request, String address) {
    boolean unheard =
        !getActivity(server).hasHeartbeat() && !reconnectingServerIds.contains(getId(server));
    boolean replaced =
        SuccessionCheck.hasReplacedDirectories(
            server, request, state.getCluster().getFormerMembersList());
    SuccessionCheck.checkSuccession(server, request, replaced, mayBeServing(server), unheard);
    long lastIncarnation = server.getRegistration().getIncarnation();
    ServerRecord.Builder updated =
        server.toBuilder()
            .setRegistration(request)
            .setPreviousIncarnation(lastIncarnation)
            .setCleanStart(SuccessionCheck.isCleanStart(server, request))
            .setLossCount(0)
            .setDead(false)
            .setDrained(false);
    updated.getMemberBuilder().setAddress(address);
    if (!updated.getCleanStart()) {
      raiseRepairEpoch(updated);
      if (request.getServerId() == 0 || replaced) {
        updated.setReplacementMapVersion(updated.getMember().getRepairEpoch());
        if (!getAddress(server).equals(getAddress(updated.build()))) {
          recordFormerMember(server);
        }
      }
    }
    resetActivity(getId(server));
    putServer(updated);
  }

  /** A new leader has no heartbeat yet even of a running server. */
  private boolean mayBeServing(ServerRecord server) {
    boolean awaited =
        isReconnecting(server) && getSilenceMillis(server) < settings.deadTimeout().toMillis();
    return !server.getDrained() && (isLive(server) || awaited);
  }

  /** An epoch is a map version, so that it also rises across a recovery from quorum loss. */
  private void raiseRepairEpoch(ServerRecord.Builder server) {
    server.getMemberBuilder().setRepairEpoch(state.getCluster().getMapVersion() + 1);
  }

  /** Offsets the first inventory by server id, so that a new leader does not get all at once. */
  private void resetActivity(int serverId) {
    long nowMillis = clock.getMillis();
    long offsetMillis = INVENTORY_MILLIS_PER_SERVER * (serverId % (state.getServers().size() + 1));
    activitiesById.put(serverId, new ServerActivity(nowMillis, nowMillis + offsetMillis));
  }

  private MemberStatus deriveStatus(ServerRecord server) {
    if (server.getDead()) {
      return MemberStatus.MEMBER_STATUS_DEAD;
    }
    if (server.getDecommissionMapVersion() != 0) {
      return MemberStatus.MEMBER_STATUS_DECOMMISSIONING;
    }
    return server.getDrained() || findDrainTarget(server) != null
        ? MemberStatus.MEMBER_STATUS_MAINTENANCE
        : MemberStatus.MEMBER_STATUS_ACTIVE;
  }

  /** Returns whether holders must check their copies. Only a planned restart needs no check. */
  private static boolean startsRepair(MemberEntry previous, MemberEntry current) {
    return current.getRepairEpoch() != previous.getRepairEpoch()
        || current.getRackHash() != previous.getRackHash()
        || (current.getStatus() != previous.getStatus()
            && !(holdsCopies(previous) && holdsCopies(current)));
  }

  private static boolean holdsCopies(MemberEntry member) {
    return member.getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE
        || member.getStatus() == MemberStatus.MEMBER_STATUS_MAINTENANCE;
  }

  private void advanceMapVersion(boolean startsRepair) {
    ClusterRecord.Builder cluster = state.getCluster().toBuilder();
    cluster.setMapVersion(cluster.getMapVersion() + 1);
    if (startsRepair) {
      cluster.setRepairMapVersion(cluster.getMapVersion());
      broadcastDue = true;
    }
    writer.writeCluster(cluster);
  }
}
