package io.faro.coordinator.maintenance;

import io.faro.coordinator.application.Applications;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.LockedServer;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.transport.DiskReports;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ReleaseLockResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the lock of an external tool when its servers have passed the verification. */
final class LockRelease {
  private static final Logger LOG = LoggerFactory.getLogger(LockRelease.class);

  private final ClusterState state;
  private final Membership membership;
  private final Applications applications;
  private final LockTable table;
  private final ServerVerifier verifier;

  LockRelease(
      ClusterState state,
      Membership membership,
      Applications applications,
      LockTable table,
      ServerVerifier verifier) {
    this.state = state;
    this.membership = membership;
    this.applications = applications;
    this.table = table;
    this.verifier = verifier;
  }

  ReleaseLockResponse releaseLock(ReleaseLockRequest request) {
    LockRecord lock = findLockToRelease(request);
    Optional<String> blockingReason = Optional.empty();
    if (lock != null) {
      LockTable.checkExternalLockId(lock.getLockId());
      checkAllServersNamed(request, lock);
      if (request.getForce()) {
        table.removeLock(lock);
      } else {
        table.putLock(lock.toBuilder().setReleasing(true).build());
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

  /** Ends {@code lock} if all its servers pass verification, or returns why one has not. */
  Optional<String> advanceRelease(LockRecord lock) {
    Optional<String> blockingReason =
        findVerificationBlockingReason(
                LockTable.listServerIds(lock).stream().map(table::getServer).toList())
            .or(() -> findDiskLoss(lock));
    if (blockingReason.isEmpty()) {
      LOG.info("Lock {} is released", lock.getLockId());
      table.removeLock(lock);
    }
    return blockingReason;
  }

  private Optional<String> findVerificationBlockingReason(List<ServerRecord> servers) {
    List<String> blockingReasons = new ArrayList<>();
    for (ServerRecord server : servers) {
      VerificationResult result = verifier.verify(server);
      if (!result.equals(VerificationResult.PASSED)) {
        blockingReasons.add("server '" + Membership.getName(server) + "' " + result.reason());
      }
    }
    return blockingReasons.stream().findFirst();
  }

  private @Nullable LockRecord findLockToRelease(ReleaseLockRequest request) {
    if (!request.getLockId().isEmpty()) {
      LockRecord lock = state.findLock(request.getLockId());
      return lock != null && mayRelease(request, lock) ? lock : null;
    }
    List<LockRecord> locks =
        table.resolveServersOfOneDomain(request.getServersList()).stream()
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
    List<ServerRecord> namedServers = table.resolveServersOfOneDomain(request.getServersList());
    List<String> otherNames =
        LockTable.listServerIds(lock).stream()
            .map(table::getServer)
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

  /** A lock also ends by expiry or force, so its absence says nothing about its servers. */
  private Optional<String> verifyUnlockedServers(List<String> names) {
    List<ServerRecord> servers = names.stream().map(membership::resolveServer).toList();
    for (ServerRecord server : servers) {
      if (server.getDead()) {
        throw Checks.newPreconditionFailure(
            "server '%s' did not return while its lock lasted, and is dead"
                .formatted(Membership.getName(server)));
      }
      Optional<String> diskLoss = findDiskLoss(server, server.getLastLock());
      if (diskLoss.isPresent()) {
        throw Checks.newPreconditionFailure(diskLoss.get() + ", and the lock has ended");
      }
    }
    return findVerificationBlockingReason(servers);
  }

  private Optional<String> findDiskLoss(LockRecord lock) {
    return lock.getServersList().stream()
        .flatMap(entry -> findDiskLoss(table.getServer(entry.getServerId()), entry).stream())
        .findFirst();
  }

  /**
   * The probe passes without such a disk, and the same maintenance may break it on every host. If
   * {@code entry} does not know the disks, each one may have worked before.
   */
  private Optional<String> findDiskLoss(ServerRecord server, LockedServer entry) {
    List<String> workingPaths =
        entry.getDisksKnown() || entry.getWorkingDisksCount() > 0
            ? entry.getWorkingDisksList()
            : table.listDiskPaths(server, disk -> true);
    // Repair restores all other data of a host that returns with empty disks.
    boolean erased =
        (entry.getReplaced()
                || server.getReplacementMapVersion() != entry.getReplacementMapVersion())
            && applications.hasDiskDurability();
    List<String> failedPaths = table.listDiskPaths(server, DiskReports::hasFailed);
    List<String> lostPaths =
        workingPaths.stream().filter(path -> erased || failedPaths.contains(path)).toList();
    return !lostPaths.isEmpty() && verifier.verify(server).equals(VerificationResult.PASSED)
        ? Optional.of(
            "server '%s' has lost %s since it was locked"
                .formatted(Membership.getName(server), lostPaths))
        : Optional.empty();
  }
}
