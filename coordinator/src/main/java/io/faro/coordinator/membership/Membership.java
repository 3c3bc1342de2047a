package io.faro.coordinator.membership;

import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.ClusterRecord;
import io.faro.coordinator.proto.LockedServer;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.InitialStates;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.Address;
import io.faro.transport.Display;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.FormerMemberEntry;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.MemberEntry;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerPhase;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The records of the members, and the cluster map that follows from them. */
public final class Membership {
  /** Paces the inventories of a large fleet at about 65 a second. */
  static final long INVENTORY_MILLIS_PER_SERVER = 15;

  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  /** More than a rack, and about 3 KB of each shuffle handle. */
  private static final int MAX_FORMER_MEMBERS = 48;

  /** Twice the largest tested fleet, and 10 KB of each log entry that has the cluster record. */
  private static final int MAX_REMOVED_IDS = 2_000;

  public final MapEncoder mapEncoder;
  public final FailureDetector failureDetector;
  private final LeaderClock clock;
  private final StateWriter writer;
  private final ClusterState state;
  private boolean broadcastDue;

  /** The map version at the election, or after the last skip over lost entries. */
  private long baseMapVersion;

  public Membership(CoordinatorSettings settings, LeaderClock clock, StateWriter writer) {
    this.clock = clock;
    this.writer = writer;
    this.state = writer.getState();
    this.mapEncoder = new MapEncoder(state);
    this.failureDetector = new FailureDetector(settings, clock, state);
    this.baseMapVersion = state.getCluster().getMapVersion();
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
    checkMapVersion(getId(server), request.getKnownMapVersion());
    failureDetector.recordHeartbeat(server, request, channel);
    boolean drained =
        request.getDrained() || request.getPhase() == ServerPhase.SERVER_PHASE_RESTARTING;
    boolean lostBlocks = request.getLossCount() > server.getLossCount();
    boolean resumed = request.getResumeCount() > server.getRegistration().getResumeCount();
    boolean disksChanged =
        request.getMountPointsCount() > 0
            && !request.getMountPointsList().equals(server.getRegistration().getMountPointsList());
    if (!server.getDead()
        && server.getDrained() == drained
        && !lostBlocks
        && !resumed
        && !disksChanged) {
      return server;
    }
    ServerRecord.Builder updated = server.toBuilder().setDead(false).setDrained(drained);
    if (resumed) {
      updated.getRegistrationBuilder().setResumeCount(request.getResumeCount());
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
    baseMapVersion = state.getCluster().getMapVersion();
  }

  /** Declares silent servers dead, and announces newly silent servers and urgent map changes. */
  public void tick() {
    failureDetector.detectDeaths().forEach(server -> putServer(server.toBuilder().setDead(true)));
    if (failureDetector.updateSilentServers() || broadcastDue) {
      broadcastDue = false;
      requestHeartbeats(state.getServers().stream().map(Membership::getId).toList());
    }
  }

  /** Asks servers for a heartbeat, once the changes that its response reflects are committed. */
  public void requestHeartbeats(Collection<Integer> serverIds) {
    writer.runAfterCommit(() -> failureDetector.requestHeartbeats(serverIds));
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

  /** Removes {@code server} together with its name. */
  public void removeServer(ServerRecord server) {
    int nameAsId = parseDecimalId(getName(server));
    if (nameAsId != 0 && !state.getCluster().getAmbiguousServerIdsList().contains(nameAsId)) {
      writer.writeCluster(state.getCluster().toBuilder().addAmbiguousServerIds(nameAsId));
    }
    excludeServer(server);
    Racks.listUpdates(state.getServers()).forEach(this::putServer);
  }

  /** Returns the lock entry that names the current incarnation of {@code server}, if any. */
  public @Nullable LockedServer findDrainTarget(ServerRecord server) {
    return state.findDrainTarget(server);
  }

  /** Returns the server with this name or, failing that, this decimal id. */
  public ServerRecord resolveServer(String nameOrId) {
    ServerRecord server = findServerByName(nameOrId);
    if (server == null) {
      server = findServerByDecimalId(nameOrId);
    }
    if (server == null) {
      throw Checks.newNotFoundFailure(
          "no server has the name or id '" + Display.sanitize(nameOrId) + "'");
    }
    return server;
  }

  public ServerActivity getActivity(ServerRecord server) {
    return failureDetector.getActivity(server);
  }

  public boolean isLive(ServerRecord server) {
    return failureDetector.isLive(server);
  }

  public long getSilenceMillis(ServerRecord server) {
    return failureDetector.getSilenceMillis(server);
  }

  public long getInventoryIntervalMillis() {
    return INVENTORY_MILLIS_PER_SERVER * state.getServers().size();
  }

  /**
   * Notices lost log entries by the {@code mapVersion} that a server knows. Before its first
   * heartbeat of this term, it can have no version that this leader has issued.
   */
  void checkMapVersion(int serverId, long mapVersion) {
    long maxVersion =
        failureDetector.awaitsFirstHeartbeat(serverId)
            ? baseMapVersion
            : state.getCluster().getMapVersion();
    if (mapVersion > maxVersion) {
      skipLostIds(mapVersion);
    }
  }

  /** As {@link #putServer}, for a process that has just registered. */
  ServerRecord putIncarnation(ServerRecord.Builder server) {
    failureDetector.resetActivity(server.getMember().getServerId());
    return putServer(server);
  }

  /** Takes {@code server} out of the map, and lists it as removed and as a former member. */
  void excludeServer(ServerRecord server) {
    LOG.info("Server {} with id {} is removed", getName(server), getId(server));
    writer.write(Change.newBuilder().setRemoveServer(getId(server)));
    failureDetector.removeServer(getId(server));
    ClusterRecord.Builder cluster = state.getCluster().toBuilder();
    cluster.addFormerMembers(
        FormerMemberEntry.newBuilder()
            .setMember(MapEncoder.toEntry(server))
            .setMapVersion(cluster.getMapVersion() + 1)
            .setNextApplicationId(cluster.getNextApplicationId()));
    if (cluster.getFormerMembersCount() > MAX_FORMER_MEMBERS) {
      cluster.removeFormerMembers(0);
    }
    List<Integer> removedIds = state.getCluster().getRemovedServerIdsList();
    cluster
        .clearRemovedServerIds()
        .addAllRemovedServerIds(
            removedIds.subList(
                Math.max(0, removedIds.size() + 1 - MAX_REMOVED_IDS), removedIds.size()))
        .addRemovedServerIds(getId(server));
    writer.writeCluster(cluster);
    advanceMapVersion(true);
    mapEncoder.resetChanges();
  }

  /** Undoes the lists of {@link #excludeServer} for directories that are a member again. */
  void forgetRemoval(int serverId) {
    ClusterRecord cluster = state.getCluster();
    ClusterRecord.Builder updated =
        cluster.toBuilder().clearRemovedServerIds().clearFormerMembers();
    cluster.getRemovedServerIdsList().stream()
        .filter(removedId -> removedId != serverId)
        .forEach(updated::addRemovedServerIds);
    cluster.getFormerMembersList().stream()
        .filter(former -> former.getMember().getServerId() != serverId)
        .forEach(updated::addFormerMembers);
    writer.writeCluster(updated);
  }

  /** Advances the map version, and sends no peer a delta to it. */
  void publishWholeMap() {
    advanceMapVersion(false);
    mapEncoder.resetChanges();
  }

  /** An epoch is a map version, so that it also rises across a recovery from quorum loss. */
  void raiseRepairEpoch(ServerRecord.Builder server) {
    server.getMemberBuilder().setRepairEpoch(state.getCluster().getMapVersion() + 1);
  }

  @Nullable ServerRecord findServerByName(String name) {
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
