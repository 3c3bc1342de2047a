package io.faro.coordinator.maintenance;

import io.faro.coordinator.application.Applications;
import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.LockedServer;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.Limits;
import io.faro.transport.DiskReports;
import io.faro.transport.proto.AbandonLocksRequest;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.DrainOrder;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.MaintenanceLockStatus;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ReleaseLockResponse;
import io.faro.transport.proto.ServerLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The maintenance locks: their drain orders, their expiry, and the commands of external tools. */
public final class MaintenanceLocks {
  /** The id of the upgrade controller's lock. */
  public static final String UPGRADE_LOCK_ID = "faro-upgrade";

  public static final long MAX_TTL_MILLIS = Duration.ofDays(365).toMillis();
  private static final Logger LOG = LoggerFactory.getLogger(MaintenanceLocks.class);

  private final CoordinatorSettings settings;
  private final LeaderClock clock;
  private final StateWriter writer;
  private final ClusterState state;
  private final Membership membership;
  private final Applications applications;
  private final LockAdmission admission;
  private final DiskPacer pacer = new DiskPacer();
  private final ServerVerifier verifier;

  /** A lock from an earlier leader is absent: its time to live starts with this leader. */
  private final Map<String, Long> renewedMillisById = new HashMap<>();

  public MaintenanceLocks(
      CoordinatorSettings settings,
      LeaderClock clock,
      StateWriter writer,
      Membership membership,
      Applications applications,
      ServerVerifier verifier) {
    this.settings = settings;
    this.clock = clock;
    this.writer = writer;
    this.state = writer.getState();
    this.membership = membership;
    this.applications = applications;
    this.admission = new LockAdmission(state, membership);
    this.verifier = verifier;
  }

  public AcquireLockResponse acquireLock(AcquireLockRequest request) {
    Limits.checkRange("ttl_millis", request.getTtlMillis(), 0, MAX_TTL_MILLIS);
    List<ServerRecord> servers = resolveServersOfOneDomain(request.getServersList());
    String lockId = request.getLockId().isEmpty() ? deriveLockId(servers) : request.getLockId();
    checkExternalLockId(lockId);
    LockRecord.Builder requested =
        LockRecord.newBuilder()
            .setLockId(lockId)
            .setReason(Checks.sanitize(request.getReason()))
            .setTtlMillis(
                request.getTtlMillis() == 0
                    ? settings.restartTimeout().toMillis()
                    : request.getTtlMillis())
            .setOwnerId(request.getOwnerId())
            .setExternal(true);
    LockRecord existing = state.findLock(lockId);
    if (existing == null) {
      servers.forEach(server -> requested.addServers(newLockedServer(server)));
      Optional<String> blockingReason = tryAcquire(requested, servers);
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
      Optional<String> takeoverObstacle = findTakeoverObstacle(existing, servers);
      if (takeoverObstacle.isPresent()) {
        return AcquireLockResponse.newBuilder().setWaitingReason(takeoverObstacle.get()).build();
      }
      renewLock(existing, servers, requested.getTtlMillis());
      lockCurrentIncarnations(lockId, servers, request.getDrainRestarted());
      putLock(
          getLock(lockId).toBuilder().setOwnerId(request.getOwnerId()).clearAbandoned().build());
    }
    Optional<String> drainObstacle = findDrainObstacle(servers);
    return AcquireLockResponse.newBuilder()
        .setLock(describeLock(getLock(lockId)))
        .setOwnerId(request.getOwnerId())
        .setDrained(drainObstacle.isEmpty())
        .setWaitingReason(drainObstacle.orElse(""))
        .build();
  }

  public Empty abandonLocks(AbandonLocksRequest request) {
    for (LockRecord lock : List.copyOf(state.getLocks())) {
      if (lock.getExternal() && lock.getOwnerId() == request.getOwnerId()) {
        putLock(lock.toBuilder().setAbandoned(true).build());
      }
    }
    return Empty.getDefaultInstance();
  }

  public ReleaseLockResponse releaseLock(ReleaseLockRequest request) {
    LockRecord lock = findLockToRelease(request);
    Optional<String> blockingReason = Optional.empty();
    if (lock != null) {
      checkExternalLockId(lock.getLockId());
      checkAllServersNamed(request, lock);
      if (request.getForce()) {
        removeLock(lock);
      } else {
        putLock(lock.toBuilder().setReleasing(true).build());
        Optional<String> diskLoss = findDiskLoss(lock);
        if (diskLoss.isPresent()) {
          throw Checks.newPreconditionFailure(
              "%s; repair it, or accept the loss with 'faro maintenance release --force --lock %s'"
                  .formatted(diskLoss.get(), lock.getLockId()));
        }
        blockingReason = advanceRelease(lock);
      }
    } else if (!request.getForce()) {
      blockingReason = verifyUnlockedServers(request.getServersList());
    }
    return ReleaseLockResponse.newBuilder()
        .setReleased(blockingReason.isEmpty())
        .setWaitingReason(blockingReason.orElse(""))
        .build();
  }

  /** Takes {@code lock} on {@code servers}, or returns what admission waits for. */
  public Optional<String> tryAcquire(LockRecord.Builder lock, List<ServerRecord> servers) {
    Optional<String> blockingReason =
        admission
            .findBlockingReason(servers)
            .or(applications::findEndangeredRead)
            .or(
                () ->
                    state.getLocks().isEmpty()
                        ? pacer.findBlockingReason(clock.getMillis())
                        : Optional.empty());
    if (blockingReason.isEmpty()) {
      LOG.info(
          "Lock {} holds {}", lock.getLockId(), servers.stream().map(Membership::getName).toList());
      renewedMillisById.put(lock.getLockId(), clock.getMillis());
      servers.forEach(server -> verifier.forget(Membership.getId(server)));
      putLock(lock.setDomain(servers.get(0).getMember().getDomain()).build());
    }
    return blockingReason;
  }

  /** Takes a server out of its lock, and ends the lock if it was the last one. */
  public void unlockServer(int serverId) {
    LockRecord lock = state.findLockOfServer(serverId);
    if (lock == null) {
      return;
    }
    List<LockedServer> remaining =
        lock.getServersList().stream().filter(entry -> entry.getServerId() != serverId).toList();
    if (remaining.isEmpty()) {
      writer.write(Change.newBuilder().setRemoveLock(lock.getLockId()));
      renewedMillisById.remove(lock.getLockId());
    } else {
      writer.write(
          Change.newBuilder().setPutLock(lock.toBuilder().clearServers().addAllServers(remaining)));
    }
    ServerRecord server = getServer(serverId);
    // A server that has not returned has used up its time, so its repair starts now.
    membership.putServer(
        server.toBuilder().setDrained(server.getDrained() && membership.isLive(server)));
    membership.requestHeartbeats(List.of(serverId));
  }

  public void removeLock(LockRecord lock) {
    listServerIds(lock).forEach(this::unlockServer);
  }

  /** Makes the drain orders of the upgrade's lock, if there is one, name {@code version}. */
  public void setTargetVersion(String version) {
    editLockedServers(UPGRADE_LOCK_ID, entry -> entry.setTargetVersion(version));
  }

  /** Ends the external locks that have expired or have passed verification. */
  public void advance() {
    updatePacer();
    for (LockRecord lock : List.copyOf(state.getLocks())) {
      if (lock.getExternal() && getRemainingMillis(lock) == 0) {
        LOG.warn("Lock {} expired", lock.getLockId());
        removeLock(lock);
      } else if (lock.getReleasing()) {
        var unused = advanceRelease(lock);
      }
    }
  }

  private void updatePacer() {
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

  public Optional<DrainOrder> findDrainOrder(ServerRecord server) {
    LockRecord lock = state.findLockOfServer(Membership.getId(server));
    if (lock == null || lock.getReleasing()) {
      return Optional.empty();
    }
    return Optional.ofNullable(membership.findDrainTarget(server))
        .map(
            entry ->
                DrainOrder.newBuilder()
                    .setIncarnation(entry.getIncarnation())
                    .setTargetVersion(entry.getTargetVersion())
                    .setAwaitSignal(
                        lock.getExternal() || admission.findExitObstacle(server).isPresent())
                    .build());
  }

  public long getRemainingMillis(LockRecord lock) {
    return Math.max(
        0,
        renewedMillisById.getOrDefault(lock.getLockId(), 0L)
            + lock.getTtlMillis()
            - clock.getMillis());
  }

  public MaintenanceLockStatus describeLock(LockRecord lock) {
    return MaintenanceLockStatus.newBuilder()
        .setLockId(lock.getLockId())
        .setReason(lock.getReason())
        .setDomain(lock.getDomain())
        .addAllServerIds(listServerIds(lock))
        .addAllRestartedServerIds(
            listServerIds(lock).stream()
                .filter(serverId -> membership.findDrainTarget(getServer(serverId)) == null)
                .toList())
        .setRemainingMillis(getRemainingMillis(lock))
        .setReleasing(lock.getReleasing())
        .build();
  }

  /** A server that serves at least reads under a failed run's lock needs a new admission. */
  private Optional<String> findTakeoverObstacle(LockRecord lock, List<ServerRecord> servers) {
    boolean mayServe =
        lock.getReleasing()
            || servers.stream()
                .anyMatch(
                    server ->
                        membership.isLive(server) || membership.findDrainTarget(server) == null);
    if (!lock.getAbandoned() || !mayServe) {
      return Optional.empty();
    }
    // A delayed read may be waiting for a stopped server of this lock, which only the run restarts.
    boolean allLive = servers.stream().allMatch(membership::isLive);
    return admission
        .findFleetObstacle(servers)
        .or(() -> allLive ? applications.findEndangeredRead() : Optional.empty());
  }

  private void renewLock(LockRecord lock, List<ServerRecord> servers, long ttlMillis) {
    // The next run takes over a failed run's lock, also if its release was what failed.
    if ((lock.getReleasing() && !lock.getAbandoned())
        || !listServerIds(lock).equals(servers.stream().map(Membership::getId).toList())) {
      throw Checks.newPreconditionFailure(
          "lock '%s' holds servers %s%s; release it first"
              .formatted(
                  lock.getLockId(),
                  listServerIds(lock).stream()
                      .map(this::getServer)
                      .map(Membership::getName)
                      .toList(),
                  lock.getReleasing() ? " and awaits their verification" : ""));
    }
    renewedMillisById.put(lock.getLockId(), clock.getMillis());
    putLock(lock.toBuilder().setTtlMillis(ttlMillis).clearReleasing().build());
  }

  /** A lock's drain orders name incarnations, so they do not reach a server that has restarted. */
  private void lockCurrentIncarnations(
      String lockId, List<ServerRecord> servers, boolean drainRestarted) {
    List<String> restartedNames =
        servers.stream()
            .filter(server -> membership.findDrainTarget(server) == null)
            .map(Membership::getName)
            .toList();
    if (!restartedNames.isEmpty() && !drainRestarted) {
      throw Checks.newPreconditionFailure(
          "lock '%s' is renewed, but %s restarted under it and may not be stopped; release it first"
              .formatted(lockId, restartedNames));
    }
    editLockedServers(lockId, this::lockCurrentIncarnation);
  }

  private void editLockedServers(String lockId, UnaryOperator<LockedServer.Builder> edit) {
    LockRecord lock = state.findLock(lockId);
    if (lock != null) {
      LockRecord.Builder edited = lock.toBuilder().clearServers();
      lock.getServersList().forEach(entry -> edited.addServers(edit.apply(entry.toBuilder())));
      putLock(edited.build());
    }
  }

  private void putLock(LockRecord lock) {
    if (!lock.equals(state.findLock(lock.getLockId()))) {
      writer.write(Change.newBuilder().setPutLock(lock));
      listServerIds(lock)
          .forEach(serverId -> membership.putServer(getServer(serverId).toBuilder()));
      membership.requestHeartbeats(listServerIds(lock));
    }
  }

  /** Ends {@code lock} if all its servers pass verification, or returns why one has not. */
  private Optional<String> advanceRelease(LockRecord lock) {
    Optional<String> obstacle =
        findVerificationObstacle(listServerIds(lock).stream().map(this::getServer).toList())
            .or(() -> findDiskLoss(lock));
    if (obstacle.isEmpty()) {
      LOG.info("Lock {} is released", lock.getLockId());
      removeLock(lock);
    }
    return obstacle;
  }

  /** The probe passes without such a disk, and the same maintenance may break it on every host. */
  private Optional<String> findDiskLoss(LockRecord lock) {
    for (LockedServer entry : lock.getServersList()) {
      ServerRecord server = getServer(entry.getServerId());
      // Repair restores all other data of a host that returns with empty disks.
      boolean erased =
          server.getReplacementMapVersion() != entry.getReplacementMapVersion()
              && applications.hasDiskDurability();
      List<String> failedPaths = listDiskPaths(server, DiskReports::hasFailed);
      List<String> lostPaths =
          entry.getWorkingDisksList().stream()
              .filter(path -> erased || failedPaths.contains(path))
              .toList();
      if (!lostPaths.isEmpty() && verifier.verify(server).equals(VerificationResult.PASSED)) {
        return Optional.of(
            "server '%s' has lost %s under its lock"
                .formatted(Membership.getName(server), lostPaths));
      }
    }
    return Optional.empty();
  }

  /** A lock also ends by expiry or force, so its absence says nothing about its servers. */
  private Optional<String> verifyUnlockedServers(List<String> names) {
    List<ServerRecord> servers = names.stream().map(membership::resolveServer).toList();
    for (ServerRecord server : servers) {
      if (server.getDead()) {
        throw Checks.newPreconditionFailure(
            "server '%s' did not return while its lock lasted, and is dead"
                .formatted(Membership.getName(server)));
      }
    }
    return findVerificationObstacle(servers);
  }

  private Optional<String> findVerificationObstacle(List<ServerRecord> servers) {
    List<String> obstacles = new ArrayList<>();
    for (ServerRecord server : servers) {
      VerificationResult result = verifier.verify(server);
      if (!result.equals(VerificationResult.PASSED)) {
        obstacles.add("server '" + Membership.getName(server) + "' " + result.reason());
      }
    }
    return obstacles.stream().findFirst();
  }

  private Optional<String> findDrainObstacle(List<ServerRecord> servers) {
    return findFlushObstacle(servers)
        .or(
            () ->
                servers.stream()
                    .flatMap(server -> admission.findExitObstacle(server).stream())
                    .findFirst());
  }

  private Optional<String> findFlushObstacle(List<ServerRecord> servers) {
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

  private @Nullable LockRecord findLockToRelease(ReleaseLockRequest request) {
    if (!request.getLockId().isEmpty()) {
      LockRecord lock = state.findLock(request.getLockId());
      return lock != null && mayRelease(request, lock) ? lock : null;
    }
    List<LockRecord> locks =
        resolveServersOfOneDomain(request.getServersList()).stream()
            .map(server -> state.findLockOfServer(Membership.getId(server)))
            .filter(lock -> lock != null && mayRelease(request, lock))
            .distinct()
            .toList();
    if (locks.size() > 1) {
      throw Checks.newPreconditionFailure(
          "the servers are in several locks; release each of "
              + locks.stream().map(LockRecord::getLockId).toList());
    }
    return locks.isEmpty() ? null : locks.get(0);
  }

  /** The caller may still be about to stop a server that it has not named. */
  private void checkAllServersNamed(ReleaseLockRequest request, LockRecord lock) {
    if (!request.getLockId().isEmpty() || lock.getReleasing()) {
      return;
    }
    List<ServerRecord> namedServers = resolveServersOfOneDomain(request.getServersList());
    List<String> otherNames =
        listServerIds(lock).stream()
            .map(this::getServer)
            .filter(server -> !namedServers.contains(server))
            .map(Membership::getName)
            .toList();
    if (!otherNames.isEmpty()) {
      throw Checks.newPreconditionFailure(
          "lock '%s' also holds %s; name all of its servers, or use --lock"
              .formatted(lock.getLockId(), otherNames));
    }
  }

  private static boolean mayRelease(ReleaseLockRequest request, LockRecord lock) {
    return (request.getOwnerId() == 0 || request.getOwnerId() == lock.getOwnerId())
        && (!request.getRepeated() || lock.getReleasing());
  }

  private List<ServerRecord> resolveServersOfOneDomain(List<String> names) {
    List<ServerRecord> servers =
        names.stream()
            .map(membership::resolveServer)
            .distinct()
            .sorted(Comparator.comparingInt(Membership::getId))
            .toList();
    List<Integer> domains =
        servers.stream().map(server -> server.getMember().getDomain()).distinct().toList();
    if (domains.size() != 1) {
      throw new IllegalArgumentException(
          "a lock needs one or more servers of one upgrade domain, got domains " + domains);
    }
    return servers;
  }

  private LockRecord getLock(String lockId) {
    return Objects.requireNonNull(state.findLock(lockId));
  }

  private ServerRecord getServer(int serverId) {
    return Objects.requireNonNull(state.findServer(serverId));
  }

  private static void checkExternalLockId(String lockId) {
    Checks.checkIdentifier("lock_id", lockId);
    if (lockId.equals(UPGRADE_LOCK_ID)) {
      throw new IllegalArgumentException(
          "lock '" + lockId + "' belongs to the upgrade; pause or roll back the upgrade instead");
    }
  }

  /** A server is in at most one lock, so its id identifies the lock. */
  private static String deriveLockId(List<ServerRecord> servers) {
    return "lock-" + Membership.getId(servers.get(0));
  }

  private LockedServer.Builder newLockedServer(ServerRecord server) {
    return LockedServer.newBuilder()
        .setServerId(Membership.getId(server))
        .setIncarnation(server.getRegistration().getIncarnation())
        .addAllWorkingDisks(listDiskPaths(server, DiskReports::isInService))
        .setReplacementMapVersion(server.getReplacementMapVersion());
  }

  /** Keeps the recorded disks. There are none if the leader had not heard the server yet. */
  private LockedServer.Builder lockCurrentIncarnation(LockedServer.Builder entry) {
    LockedServer.Builder current = newLockedServer(getServer(entry.getServerId()));
    return entry.getWorkingDisksCount() == 0
        ? current
        : entry.setIncarnation(current.getIncarnation());
  }

  private List<String> listDiskPaths(ServerRecord server, Predicate<DiskReport> condition) {
    return DiskReports.listPaths(
        membership.getActivity(server).getHeartbeat().getLoad(), condition);
  }

  private static List<Integer> listServerIds(LockRecord lock) {
    return lock.getServersList().stream().map(LockedServer::getServerId).toList();
  }
}
