package io.faro.coordinator.membership;

import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.LeaderClock;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.MemberStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Decides from the heartbeats of this term which servers are live, silent or dead. */
public final class FailureDetector {
  /**
   * A new leader waits one dead timeout for this many missing servers, up to the maximum factor.
   */
  private static final int RECONNECTIONS_PER_TIMEOUT = 20;

  private static final int MAX_TIMEOUT_FACTOR = 6;

  private final CoordinatorSettings settings;
  private final LeaderClock clock;
  private final ClusterState state;
  private final Map<Integer, ServerActivity> activitiesById = new LinkedHashMap<>();
  private final SuspectWitnesses witnesses = new SuspectWitnesses();

  /** The servers that have sent no heartbeat since this leader was elected. */
  private final Set<Integer> reconnectingServerIds = new HashSet<>();

  private List<Integer> silentServerIds = List.of();
  private long lastReconnectionMillis;

  /** When most of the fleet was last silent. Servers get a whole dead timeout to reconnect. */
  private long lastIsolatedMillis;

  FailureDetector(CoordinatorSettings settings, LeaderClock clock, ClusterState state) {
    this.settings = settings;
    this.clock = clock;
    this.state = state;
    state.getServers().forEach(server -> resetActivity(Membership.getId(server)));
    reconnectingServerIds.addAll(activitiesById.keySet());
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

  /** Returns when a server of an earlier leader last sent this one its first heartbeat. */
  public long getLastReconnectionMillis() {
    return lastReconnectionMillis;
  }

  /** Starts the record of a new incarnation. */
  void resetActivity(int serverId) {
    long nowMillis = clock.getMillis();
    // The offset keeps a new leader from getting all inventories at once.
    long offsetMillis =
        Membership.INVENTORY_MILLIS_PER_SERVER * (serverId % (state.getServers().size() + 1));
    activitiesById.put(serverId, new ServerActivity(nowMillis, nowMillis + offsetMillis));
  }

  void removeServer(int serverId) {
    activitiesById.remove(serverId);
    reconnectingServerIds.remove(serverId);
  }

  void recordHeartbeat(ServerRecord server, HeartbeatRequest request, ServerChannel channel) {
    getActivity(server).recordHeartbeat(request, channel, clock.getMillis());
    if (reconnectingServerIds.remove(Membership.getId(server))) {
      lastReconnectionMillis = clock.getMillis();
    }
  }

  void requestHeartbeats(Collection<Integer> serverIds) {
    serverIds.stream()
        .map(activitiesById::get)
        .filter(Objects::nonNull)
        .forEach(ServerActivity::requestHeartbeat);
  }

  ServerActivity getActivity(ServerRecord server) {
    return Objects.requireNonNull(activitiesById.get(Membership.getId(server)));
  }

  boolean isLive(ServerRecord server) {
    return getActivity(server).isLive(clock.getMillis());
  }

  long getSilenceMillis(ServerRecord server) {
    return getActivity(server).getSilenceMillis(clock.getMillis());
  }

  /**
   * Returns whether an earlier leader registered {@code serverId}, and this one has not heard it.
   */
  boolean awaitsFirstHeartbeat(int serverId) {
    return reconnectingServerIds.contains(serverId);
  }

  /** A new leader has no heartbeat yet even of a running server. */
  boolean mayBeRunning(ServerRecord server) {
    return isLive(server)
        || (isReconnecting(server) && getSilenceMillis(server) < settings.deadTimeout().toMillis());
  }

  /** Updates the witnesses, and returns the servers that must now be declared dead. */
  List<ServerRecord> detectDeaths() {
    long nowMillis = clock.getMillis();
    if (isMostOfFleetSilent()) {
      lastIsolatedMillis = nowMillis;
    }
    boolean isolated = nowMillis - lastIsolatedMillis <= settings.deadTimeout().toMillis();
    // While others still arrive, a server may be in this leader's backlog of connections.
    boolean awaitsReconnections =
        nowMillis - lastReconnectionMillis <= computeReconnectionTimeoutMillis();
    updateWitnesses();
    return state.getServers().stream()
        .filter(server -> !server.getDead() && isOverdue(server))
        .filter(
            server ->
                (!isolated && !(awaitsReconnections && isReconnecting(server)))
                    || witnesses.isUnreachable(Membership.getId(server)))
        .toList();
  }

  /** Updates {@link #getSilentServerIds}, and returns whether it has gained a server. */
  boolean updateSilentServers() {
    Set<Integer> previousIds = Set.copyOf(silentServerIds);
    silentServerIds =
        state.getServers().stream().filter(this::isSilent).map(Membership::getId).sorted().toList();
    return !previousIds.containsAll(silentServerIds);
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
        && awaitsFirstHeartbeat(Membership.getId(server));
  }

  private boolean isOverdue(ServerRecord server) {
    long silenceMillis = getSilenceMillis(server);
    boolean locked = state.findDrainTarget(server) != null;
    if (server.getDrained()) {
      return !locked && silenceMillis > settings.restartTimeout().toMillis();
    }
    // A locked server that this leader never heard may have drained during the failover.
    return silenceMillis > settings.deadTimeout().toMillis()
        && (!locked || getActivity(server).hasHeartbeat());
  }
}
