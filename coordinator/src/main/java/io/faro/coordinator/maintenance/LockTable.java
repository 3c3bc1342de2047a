package io.faro.coordinator.maintenance;

import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.LockedServer;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.transport.DiskReports;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.MaintenanceLockStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The records of the locks, and their times to live. */
final class LockTable {
  private final LeaderClock clock;
  private final StateWriter writer;
  private final ClusterState state;
  private final Membership membership;

  /** A lock from an earlier leader is absent: its time to live starts with this leader. */
  private final Map<String, Long> renewedMillisById = new HashMap<>();

  LockTable(LeaderClock clock, StateWriter writer, Membership membership) {
    this.clock = clock;
    this.writer = writer;
    this.state = writer.getState();
    this.membership = membership;
  }

  /** Writes {@code lock}, and restarts its time to live. */
  void putRenewedLock(LockRecord lock) {
    renewedMillisById.put(lock.getLockId(), clock.getMillis());
    putLock(lock);
  }

  void putLock(LockRecord lock) {
    if (!lock.equals(state.findLock(lock.getLockId()))) {
      writer.write(Change.newBuilder().setPutLock(lock));
      listServerIds(lock)
          .forEach(serverId -> membership.putServer(getServer(serverId).toBuilder()));
      membership.requestHeartbeats(listServerIds(lock));
    }
  }

  void editLockedServers(String lockId, UnaryOperator<LockedServer.Builder> edit) {
    LockRecord lock = state.findLock(lockId);
    if (lock != null) {
      LockRecord.Builder edited = lock.toBuilder().clearServers();
      lock.getServersList().forEach(entry -> edited.addServers(edit.apply(entry.toBuilder())));
      putLock(edited.build());
    }
  }

  /** Takes a server out of its lock, and ends the lock if it was the last one. */
  void unlockServer(int serverId) {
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
        server.toBuilder()
            .setDrained(server.getDrained() && membership.isLive(server))
            .setLastLock(Objects.requireNonNull(ClusterState.findLockedServer(lock, serverId))));
    membership.requestHeartbeats(List.of(serverId));
  }

  void removeLock(LockRecord lock) {
    listServerIds(lock).forEach(this::unlockServer);
  }

  long getRemainingMillis(LockRecord lock) {
    return Math.max(
        0,
        renewedMillisById.getOrDefault(lock.getLockId(), 0L)
            + lock.getTtlMillis()
            - clock.getMillis());
  }

  MaintenanceLockStatus describeLock(LockRecord lock) {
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

  List<ServerRecord> resolveServersOfOneDomain(List<String> names) {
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

  LockRecord getLock(String lockId) {
    return Objects.requireNonNull(state.findLock(lockId));
  }

  ServerRecord getServer(int serverId) {
    return Objects.requireNonNull(state.findServer(serverId));
  }

  List<String> listDiskPaths(ServerRecord server, Predicate<DiskReport> condition) {
    return DiskReports.listPaths(
        membership.getActivity(server).getHeartbeat().getLoad(), condition);
  }

  static void checkExternalLockId(String lockId) {
    Checks.checkIdentifier("lock_id", lockId);
    if (lockId.equals(MaintenanceLocks.UPGRADE_LOCK_ID)) {
      throw new IllegalArgumentException(
          "lock '" + lockId + "' belongs to the upgrade; pause or roll back the upgrade instead");
    }
  }

  static List<Integer> listServerIds(LockRecord lock) {
    return lock.getServersList().stream().map(LockedServer::getServerId).toList();
  }
}
