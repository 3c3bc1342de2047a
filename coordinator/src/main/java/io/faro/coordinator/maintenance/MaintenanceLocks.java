package io.faro.coordinator.maintenance;

import io.faro.coordinator.application.Applications;
import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.LockRecord;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.transport.proto.AbandonLocksRequest;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.DrainOrder;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.MaintenanceLockStatus;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ReleaseLockResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The maintenance locks: their drain orders, their expiry, and the entry points of commands. */
public final class MaintenanceLocks {
  /** The id of the upgrade controller's lock. */
  public static final String UPGRADE_LOCK_ID = "faro-upgrade";

  public static final long MAX_TTL_MILLIS = Duration.ofDays(365).toMillis();
  private static final Logger LOG = LoggerFactory.getLogger(MaintenanceLocks.class);

  private final ClusterState state;
  private final Membership membership;
  private final LockTable table;
  private final LockAdmission admission;
  private final LockAcquisition acquisition;
  private final LockRelease release;

  public MaintenanceLocks(
      CoordinatorSettings settings,
      LeaderClock clock,
      StateWriter writer,
      Membership membership,
      Applications applications,
      ServerVerifier verifier) {
    this.state = writer.getState();
    this.membership = membership;
    this.table = new LockTable(clock, writer, membership);
    this.admission = new LockAdmission(clock, state, membership, applications);
    this.acquisition = new LockAcquisition(settings, state, membership, table, admission, verifier);
    this.release = new LockRelease(state, membership, applications, table, verifier);
  }

  public AcquireLockResponse acquireLock(AcquireLockRequest request) {
    return acquisition.acquireLock(request);
  }

  public Empty abandonLocks(AbandonLocksRequest request) {
    return acquisition.abandonLocks(request);
  }

  public ReleaseLockResponse releaseLock(ReleaseLockRequest request) {
    return release.releaseLock(request);
  }

  /** Returns what an upgrade wave of {@code servers}, all of one domain, would wait for. */
  public Optional<String> findBlockingReason(List<ServerRecord> servers) {
    return admission.findBlockingReason(servers, /* external= */ false);
  }

  /** Returns whether an upgrade wave of {@code servers} that starts now would interrupt reads. */
  public boolean interruptsReads(List<ServerRecord> servers) {
    return !admission.haveReadySuccessors(servers);
  }

  /** Returns the bytes that an average server sends to readers in {@code millis}. */
  public long estimateFetchedBytes(long millis) {
    return (long) (admission.getFetchBytesPerSecond() * millis / 1e3);
  }

  /** Takes {@code lock} on {@code servers}, or returns what admission waits for. */
  public Optional<String> tryAcquire(LockRecord.Builder lock, List<ServerRecord> servers) {
    return acquisition.tryAcquire(lock, servers);
  }

  /** Takes a server out of its lock, and ends the lock if it was the last one. */
  public void unlockServer(int serverId) {
    table.unlockServer(serverId);
  }

  /** Makes the drain orders of the upgrade's lock, if there is one, name {@code version}. */
  public void setTargetVersion(String version) {
    table.editLockedServers(UPGRADE_LOCK_ID, entry -> entry.setTargetVersion(version));
  }

  /** Ends the external locks that have expired or have passed verification. */
  public void advance() {
    admission.advance();
    for (LockRecord lock : List.copyOf(state.getLocks())) {
      if (lock.getExternal() && getRemainingMillis(lock) == 0) {
        LOG.warn("Lock {} expired", lock.getLockId());
        table.removeLock(lock);
      } else if (lock.getReleasing()) {
        var unused = release.advanceRelease(lock);
      }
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
                    .addAllCopiedApplicationIds(lock.getCopiedApplicationIdsList())
                    .setAwaitSignal(
                        lock.getExternal() || admission.findExitBlockingReason(server).isPresent())
                    .build());
  }

  public long getRemainingMillis(LockRecord lock) {
    return table.getRemainingMillis(lock);
  }

  public MaintenanceLockStatus describeLock(LockRecord lock) {
    return table.describeLock(lock);
  }
}
