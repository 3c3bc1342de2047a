package io.faro.coordinator.maintenance;

import io.faro.coordinator.application.Applications;
import io.faro.coordinator.membership.FleetLoad;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.LeaderClock;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.SuccessorState;
import io.faro.transport.proto.WriteRefusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides whether a set of servers may restart now. */
final class LockAdmission {
  /** Above this mean dirty fraction, the other servers cannot take the redirected writes. */
  private static final double MAX_DIRTY_FRACTION = 0.9;

  /**
   * Flow control holds a buffer just below 90% dirty however great the overload, so one above this
   * fraction has no headroom. See journal/wave-scheduling.md.
   */
  private static final double FULL_DIRTY_FRACTION = 0.8;

  /** A slow or hot server is full without an overload, but not one server in this many. */
  private static final int MAX_FULL_SERVER_DIVISOR = 3;

  private final LeaderClock clock;
  private final ClusterState state;
  private final Membership membership;
  private final Applications applications;
  private final DiskPacer pacer = new DiskPacer();

  LockAdmission(
      LeaderClock clock, ClusterState state, Membership membership, Applications applications) {
    this.clock = clock;
    this.state = state;
    this.membership = membership;
    this.applications = applications;
  }

  /** Samples the load of the fleet when that is due. */
  void advance() {
    if (!state.getLocks().isEmpty()) {
      pacer.recordMaintenance(clock.getMillis());
    }
    if (pacer.isSampleDue(clock.getMillis())) {
      Map<Long, ServerLoad> loads = new HashMap<>();
      state.getServers().stream()
          .filter(membership::isLive)
          .map(server -> membership.getActivity(server).getHeartbeat())
          .forEach(heartbeat -> loads.put(heartbeat.getIncarnation(), heartbeat.getLoad()));
      pacer.addSample(loads, clock.getMillis());
    }
  }

  double getFetchBytesPerSecond() {
    return pacer.getFetchBytesPerSecond();
  }

  /**
   * Returns why {@code servers}, all of one domain, must wait; empty if they are admitted.
   *
   * @param external whether a tool stops them, so that no successor takes over
   */
  Optional<String> findBlockingReason(List<ServerRecord> servers, boolean external) {
    return findConflictingLock(servers, servers.get(0).getMember().getDomain())
        .or(() -> findFleetBlockingReason(servers))
        .or(
            () ->
                interruptsReads(servers, external)
                    ? findReadBlockingReason(servers)
                    : Optional.empty());
  }

  /** Returns {@code DrainOrder.copied_application_ids} for the admitted {@code servers}. */
  List<Long> listApplicationIdsToCopy(List<ServerRecord> servers, boolean external) {
    return interruptsReads(servers, external) ? applications.listApplicationIdsToCopy() : List.of();
  }

  /** As {@link #findBlockingReason}, for {@code servers} that already have their lock. */
  Optional<String> findReadmissionBlockingReason(List<ServerRecord> servers) {
    // A delayed read may be waiting for a stopped server of this lock, which only its owner starts.
    boolean allLive = servers.stream().allMatch(membership::isLive);
    return findFleetBlockingReason(servers)
        .or(() -> allLive ? findDelayedReadBlockingReason(servers) : Optional.empty());
  }

  private boolean interruptsReads(List<ServerRecord> servers, boolean external) {
    return external || !haveReadySuccessors(servers);
  }

  private Optional<String> findDelayedReadBlockingReason(List<ServerRecord> servers) {
    int domain = servers.get(0).getMember().getDomain();
    return applications
        .findDelayedReadBlockingReason()
        .or(
            () ->
                applications.listApplicationIdsToCopy().stream()
                    .findFirst()
                    .filter(applicationId -> !hasReceiver(domain))
                    .map(
                        "application %d has a delayed read, and no other domain can take a copy of its blocks"
                            ::formatted));
  }

  private Optional<String> findReadBlockingReason(List<ServerRecord> servers) {
    return findDelayedReadBlockingReason(servers)
        .or(
            () ->
                state.getLocks().isEmpty()
                    ? pacer.findBlockingReason(clock.getMillis())
                    : Optional.empty());
  }

  private Optional<String> findFleetBlockingReason(List<ServerRecord> servers) {
    List<ServerRecord> otherDomainServers =
        listOtherDomainServers(servers.get(0).getMember().getDomain());
    return findUnavailableServer(otherDomainServers)
        .or(() -> findCopyOrCapacityBlockingReason(servers, otherDomainServers));
  }

  /**
   * Returns why the locked {@code server} may still have the only copy of a block. Admission does
   * not wait for the copies of recent writes, because only the drain ends those.
   */
  Optional<String> findExitBlockingReason(ServerRecord server) {
    HeartbeatRequest heartbeat = membership.getActivity(server).getHeartbeat();
    if (!membership.isLive(server) || !hasReceiver(server.getMember().getDomain())) {
      return Optional.empty();
    }
    if (heartbeat.getUnderReplicatedBytes() > heartbeat.getDecommissionHoldBytes()) {
      return Optional.of(describeUnderReplication(server, heartbeat));
    }
    LockRecord lock = state.findLockOfServer(Membership.getId(server));
    if (lock != null
        && !Set.copyOf(heartbeat.getCopiedApplicationIdsList())
            .containsAll(lock.getCopiedApplicationIdsList())) {
      return Optional.of(
          "server '%s' has not yet copied the blocks of delayed reads"
              .formatted(Membership.getName(server)));
    }
    return heartbeat.getPhase() == ServerPhase.SERVER_PHASE_SERVING
        ? Optional.of("server '%s' still takes writes".formatted(Membership.getName(server)))
        : Optional.empty();
  }

  /** Such servers answer reads from their caches throughout their restart. */
  boolean haveReadySuccessors(List<ServerRecord> servers) {
    return servers.stream()
        .map(server -> membership.getActivity(server).getHeartbeat().getSuccessor().getState())
        .allMatch(SuccessorState.SUCCESSOR_STATE_READY::equals);
  }

  private List<ServerRecord> listOtherDomainServers(int domain) {
    return streamOtherDomainServers(domain).toList();
  }

  private Stream<ServerRecord> streamOtherDomainServers(int domain) {
    return state.getServers().stream()
        .filter(server -> server.getMember().getDomain() != domain && !server.getDead());
  }

  /** Each heartbeat of a locked server calls this, so it stops at the first match. */
  private boolean hasReceiver(int domain) {
    return streamOtherDomainServers(domain).anyMatch(LockAdmission::isReceiver);
  }

  private static boolean isReceiver(ServerRecord server) {
    return server.getDecommissionMapVersion() == 0;
  }

  private static String describeUnderReplication(ServerRecord server, HeartbeatRequest heartbeat) {
    return "server '%s' has %d under-replicated bytes"
        .formatted(Membership.getName(server), heartbeat.getUnderReplicatedBytes());
  }

  private Optional<String> findConflictingLock(List<ServerRecord> servers, int domain) {
    return state.getLocks().stream()
        .filter(
            lock ->
                lock.getDomain() != domain
                    || servers.stream()
                        .anyMatch(
                            server ->
                                ClusterState.findLockedServer(lock, Membership.getId(server))
                                    != null))
        .findFirst()
        .map(
            lock ->
                "lock '%s' holds servers of domain %d"
                    .formatted(lock.getLockId(), lock.getDomain()));
  }

  /** A server that is down, but not yet dead, holds copies that nobody has repaired. */
  private Optional<String> findUnavailableServer(List<ServerRecord> servers) {
    return servers.stream()
        .filter(server -> server.getDrained() || !membership.isLive(server) || isStopping(server))
        .findFirst()
        .map(
            server ->
                "server '%s' of domain %d is restarting or silent"
                    .formatted(Membership.getName(server), server.getMember().getDomain()));
  }

  /** After SIGTERM, a server flushes without a lock, and reports its drain only at the end. */
  private boolean isStopping(ServerRecord server) {
    return membership.getActivity(server).getHeartbeat().getLoad().getWriteRefusal()
        == WriteRefusal.WRITE_REFUSAL_DRAINING;
  }

  /** If no other domain takes writes, neither a second copy nor headroom can be waited for. */
  private Optional<String> findCopyOrCapacityBlockingReason(
      List<ServerRecord> servers, List<ServerRecord> otherDomainServers) {
    List<ServerRecord> receivers =
        otherDomainServers.stream().filter(LockAdmission::isReceiver).toList();
    if (receivers.isEmpty()) {
      return Optional.empty();
    }
    for (ServerRecord server : servers) {
      HeartbeatRequest heartbeat = membership.getActivity(server).getHeartbeat();
      if (membership.isLive(server)
          && heartbeat.getKnownMapVersion() < state.getCluster().getRepairMapVersion()) {
        return Optional.of(
            "server '%s' has not yet checked its blocks after the last failure"
                .formatted(Membership.getName(server)));
      }
      if (membership.isLive(server)
          && heartbeat.getUnderReplicatedBytes() > heartbeat.getRecentWriteBytes()) {
        return Optional.of(describeUnderReplication(server, heartbeat));
      }
    }
    return findMissingHeadroom(receivers);
  }

  private Optional<String> findMissingHeadroom(List<ServerRecord> receivers) {
    double dirtyFraction =
        receivers.stream().mapToDouble(this::getUnavailableBufferFraction).average().orElseThrow();
    List<ServerRecord> serving =
        receivers.stream().filter(server -> FleetLoad.isServing(server, membership)).toList();
    long fullCount =
        serving.stream()
            .filter(server -> getUnavailableBufferFraction(server) > FULL_DIRTY_FRACTION)
            .count();
    boolean overloaded =
        fullCount >= Math.min(2, serving.size())
            && fullCount * MAX_FULL_SERVER_DIVISOR > serving.size();
    return overloaded || dirtyFraction > MAX_DIRTY_FRACTION
        ? Optional.of(
            "the other domains have no headroom for redirected writes: their buffers are %d%% full, and %d of %d servers are at their limit or take no writes"
                .formatted(
                    Math.round(100 * dirtyFraction),
                    fullCount + receivers.size() - serving.size(),
                    receivers.size()))
        : Optional.empty();
  }

  /** A writer without a limit fills any buffer, so only those within their share count. */
  private double getUnavailableBufferFraction(ServerRecord server) {
    HeartbeatRequest heartbeat = membership.getActivity(server).getHeartbeat();
    ServerLoad load = heartbeat.getLoad();
    return FleetLoad.isServing(server, membership)
        ? (double) Math.max(0, load.getDirtyBytes() - heartbeat.getOverShareDirtyBytes())
            / Math.max(1, load.getBufferCapacityBytes())
        : 1;
  }
}
