package io.faro.coordinator.maintenance;

import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.LockedServer;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.core.Limits;
import io.faro.transport.DiskReports;
import io.faro.transport.Display;
import io.faro.transport.proto.AbandonLocksRequest;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.ServerPhase;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Grants and renews locks, and decides when their servers may be stopped. */
final class LockAcquisition {
  private static final Logger LOG = LoggerFactory.getLogger(LockAcquisition.class);

  private final CoordinatorSettings settings;
  private final ClusterState state;
  private final Membership membership;
  private final LockTable table;
  private final LockAdmission admission;
  private final ServerVerifier verifier;

  LockAcquisition(
      CoordinatorSettings settings,
      ClusterState state,
      Membership membership,
      LockTable table,
      LockAdmission admission,
      ServerVerifier verifier) {
    this.settings = settings;
    this.state = state;
    this.membership = membership;
    this.table = table;
    this.admission = admission;
    this.verifier = verifier;
  }

  AcquireLockResponse acquireLock(AcquireLockRequest request) {
    Limits.checkRange("ttl_millis", request.getTtlMillis(), 0, MaintenanceLocks.MAX_TTL_MILLIS);
    List<ServerRecord> servers = table.resolveServersOfOneDomain(request.getServersList());
    String lockId = request.getLockId().isEmpty() ? deriveLockId(servers) : request.getLockId();
    LockTable.checkExternalLockId(lockId);
    LockRecord.Builder requested =
        LockRecord.newBuilder()
            .setLockId(lockId)
            .setReason(Display.sanitize(request.getReason()))
            .setTtlMillis(
                request.getTtlMillis() == 0
                    ? settings.restartTimeout().toMillis()
                    : request.getTtlMillis())
            .setOwnerId(request.getOwnerId())
            .setExternal(true);
    if (!request.getAcceptDead()) {
      servers.forEach(LockAcquisition::checkNotDead);
    }
    LockRecord existing = state.findLock(lockId);
    if (existing == null) {
      servers.forEach(server -> requested.addServers(newLockedServer(server)));
      Optional<String> blockingReason =
          findStoppedServer(request, servers).or(() -> tryAcquire(requested, servers));
      if (blockingReason.isPresent()) {
        return AcquireLockResponse.newBuilder().setWaitingReason(blockingReason.get()).build();
      }
    } else if (existing.getOwnerId() != request.getOwnerId() && !existing.getAbandoned()) {
      return AcquireLockResponse.newBuilder()
          .setWaitingReason(
              "lock '%s' belongs to another command; if that has ended, run 'faro maintenance release --lock %s'"
                  .formatted(lockId, lockId))
          .build();
    } else {
      boolean readmitted = needsReadmission(request, existing, servers);
      Optional<String> blockingReason =
          readmitted ? admission.findReadmissionBlockingReason(servers) : Optional.empty();
      if (blockingReason.isPresent()) {
        return AcquireLockResponse.newBuilder().setWaitingReason(blockingReason.get()).build();
      }
      renewLock(existing, servers, requested.getTtlMillis());
      if (!request.getDrainRestarted()) {
        checkMaintenanceNotStarted(request, lockId, servers);
      }
      // A lock's drain orders name incarnations, so they do not reach a server that has restarted.
      table.editLockedServers(lockId, this::lockCurrentIncarnation);
      LockRecord.Builder renewed =
          table.getLock(lockId).toBuilder().setOwnerId(request.getOwnerId()).clearAbandoned();
      if (readmitted) {
        renewed
            .clearCopiedApplicationIds()
            .addAllCopiedApplicationIds(
                admission.listApplicationIdsToCopy(servers, /* external= */ true));
      }
      table.putLock(renewed.build());
    }
    Optional<String> waitingReason =
        findStoppedServer(request, servers).or(() -> findDrainBlockingReason(servers));
    return AcquireLockResponse.newBuilder()
        .setLock(table.describeLock(table.getLock(lockId)))
        .setOwnerId(request.getOwnerId())
        .setDrained(waitingReason.isEmpty())
        .setWaitingReason(waitingReason.orElse(""))
        .build();
  }

  Empty abandonLocks(AbandonLocksRequest request) {
    for (LockRecord lock : List.copyOf(state.getLocks())) {
      if (lock.getExternal() && lock.getOwnerId() == request.getOwnerId()) {
        table.putLock(lock.toBuilder().setAbandoned(true).build());
      }
    }
    return Empty.getDefaultInstance();
  }

  /** Takes {@code lock} on {@code servers}, or returns what admission waits for. */
  Optional<String> tryAcquire(LockRecord.Builder lock, List<ServerRecord> servers) {
    Optional<String> blockingReason = admission.findBlockingReason(servers, lock.getExternal());
    if (blockingReason.isEmpty()) {
      LOG.info(
          "Lock {} holds {}", lock.getLockId(), servers.stream().map(Membership::getName).toList());
      servers.forEach(server -> verifier.forget(Membership.getId(server)));
      lock.addAllCopiedApplicationIds(
          admission.listApplicationIdsToCopy(servers, lock.getExternal()));
      table.putRenewedLock(lock.setDomain(servers.get(0).getMember().getDomain()).build());
    }
    return blockingReason;
  }

  /** A dead server that is only cut off from the coordinators takes writes, and has not flushed. */
  private static void checkNotDead(ServerRecord server) {
    if (server.getDead()) {
      throw Checks.newPreconditionFailure(
          "server '%s' is dead, so it confirms no flush and may still take writes; 'faro maintenance acquire --force' locks it anyway"
              .formatted(Membership.getName(server)));
    }
  }

  /** The flush of a stopped process says nothing about the next one, which may be starting. */
  private Optional<String> findStoppedServer(
      AcquireLockRequest request, List<ServerRecord> servers) {
    return servers.stream()
        .filter(server -> !request.getAcceptStopped() && isStopped(server))
        .findFirst()
        .map(server -> "server '%s' is restarting or silent".formatted(Membership.getName(server)));
  }

  private boolean isStopped(ServerRecord server) {
    return server.getDrained()
        && (!membership.isLive(server)
            || membership.getActivity(server).getHeartbeat().getPhase()
                == ServerPhase.SERVER_PHASE_RESTARTING);
  }

  private boolean hasRestarted(ServerRecord server) {
    return membership.findDrainTarget(server) == null;
  }

  /**
   * A server needs a new admission if it has restarted under the lock and is to drain again, or if
   * it serves at least reads under the lock of a failed run.
   */
  private boolean needsReadmission(
      AcquireLockRequest request, LockRecord lock, List<ServerRecord> servers) {
    boolean restarted = servers.stream().anyMatch(this::hasRestarted);
    boolean mayServe =
        restarted || lock.getReleasing() || servers.stream().anyMatch(membership::isLive);
    return (lock.getAbandoned() && mayServe) || (request.getDrainRestarted() && restarted);
  }

  /** Waiting for such a server would drain it again just after its maintenance. */
  private void checkMaintenanceNotStarted(
      AcquireLockRequest request, String lockId, List<ServerRecord> servers) {
    List<String> restartedNames =
        servers.stream().filter(this::hasRestarted).map(Membership::getName).toList();
    if (!restartedNames.isEmpty()) {
      throw Checks.newPreconditionFailure(
          "lock '%s' is renewed, but %s restarted under it and may not be stopped; release it first"
              .formatted(lockId, restartedNames));
    }
    for (ServerRecord server : servers) {
      if (request.getAcceptStopped() || !isStopped(server)) {
        continue;
      }
      String name = Membership.getName(server);
      if (!membership.getActivity(server).hasHeartbeat()
          && membership.getSilenceMillis(server) < settings.deadTimeout().toMillis()) {
        throw Checks.newUnavailableFailure("server '" + name + "' has not reconnected yet");
      }
      throw Checks.newPreconditionFailure(
          "lock '%s' is renewed, but '%s' has stopped under it and may be starting; --force accepts that"
              .formatted(lockId, name));
    }
  }

  private void renewLock(LockRecord lock, List<ServerRecord> servers, long ttlMillis) {
    // The next run takes over a failed run's lock, also if its release was what failed.
    if ((lock.getReleasing() && !lock.getAbandoned())
        || !LockTable.listServerIds(lock)
            .equals(servers.stream().map(Membership::getId).toList())) {
      throw Checks.newPreconditionFailure(
          "lock '%s' holds servers %s%s; release it first"
              .formatted(
                  lock.getLockId(),
                  LockTable.listServerIds(lock).stream()
                      .map(table::getServer)
                      .map(Membership::getName)
                      .toList(),
                  lock.getReleasing() ? " and awaits their verification" : ""));
    }
    table.putRenewedLock(lock.toBuilder().setTtlMillis(ttlMillis).clearReleasing().build());
  }

  private Optional<String> findDrainBlockingReason(List<ServerRecord> servers) {
    return findFlushBlockingReason(servers)
        .or(
            () ->
                servers.stream()
                    .flatMap(server -> admission.findExitBlockingReason(server).stream())
                    .findFirst());
  }

  private Optional<String> findFlushBlockingReason(List<ServerRecord> servers) {
    return servers.stream()
        .filter(server -> !server.getDrained() && !server.getDead())
        .findFirst()
        .map(
            server -> {
              HeartbeatRequest heartbeat = membership.getActivity(server).getHeartbeat();
              String progress =
                  heartbeat.getFailure().isEmpty()
                      ? "has " + heartbeat.getLoad().getDirtyBytes() + " bytes to flush"
                      : "cannot drain: " + heartbeat.getFailure();
              return "server '"
                  + Membership.getName(server)
                  + "' "
                  + (membership.isLive(server) ? progress : "is silent");
            });
  }

  private LockedServer.Builder newLockedServer(ServerRecord server) {
    return LockedServer.newBuilder()
        .setServerId(Membership.getId(server))
        .setIncarnation(server.getRegistration().getIncarnation())
        .setBootId(
            membership.isLive(server) && !isStopped(server)
                ? server.getRegistration().getBootId()
                : "")
        .setDisksKnown(membership.getActivity(server).hasHeartbeat())
        .addAllWorkingDisks(table.listDiskPaths(server, DiskReports::isInService))
        .setReplacementMapVersion(server.getReplacementMapVersion());
  }

  /** Keeps the recorded disks. There are none if the leader had not heard the server yet. */
  private LockedServer.Builder lockCurrentIncarnation(LockedServer.Builder entry) {
    LockedServer.Builder current = newLockedServer(table.getServer(entry.getServerId()));
    return entry.getWorkingDisksCount() == 0
        ? current
        : entry.setIncarnation(current.getIncarnation()).setBootId(current.getBootId());
  }

  /** A server is in at most one lock, so its id identifies the lock, until it is replaced. */
  private String deriveLockId(List<ServerRecord> servers) {
    LockRecord lock = state.findLockOfServer(Membership.getId(servers.get(0)));
    if (lock != null
        && lock.getExternal()
        && lock.getServersList().stream().anyMatch(LockedServer::getReplaced)) {
      return lock.getLockId();
    }
    return "lock-" + Membership.getId(servers.get(0));
  }
}
