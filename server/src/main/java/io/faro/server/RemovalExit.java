package io.faro.server;

import io.faro.core.placement.ClusterMap;
import io.faro.server.drain.DrainController;
import io.faro.server.repair.RepairService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a removed or replaced server running until the members have its blocks, because it may have
 * acknowledged some after its removal. Confined to the control loop.
 */
final class RemovalExit {
  private static final Logger LOG = LoggerFactory.getLogger(RemovalExit.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** The default {@code restart-timeout}, so that the copy outlasts a planned restart of a peer. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

  private final ServerComponents state;
  private final DrainController drain;
  private final Supplier<CompletableFuture<ClusterMap>> mapSource;
  private boolean mapCurrent;
  private boolean mapRequested;
  private boolean awaitsMap;
  private long minPendingBytes = Long.MAX_VALUE;
  private long repairedBytes;
  private long checkedLossCount;
  private CompletableFuture<Void> recheckStart = CompletableFuture.completedFuture(null);
  private Duration stallTime = Duration.ZERO;

  /** {@code mapSource} gives the leader's map, or the empty map if the server has that one. */
  RemovalExit(
      ServerComponents state,
      DrainController drain,
      Supplier<CompletableFuture<ClusterMap>> mapSource) {
    this.state = state;
    this.drain = drain;
    this.mapSource = mapSource;
  }

  /** Call it before the membership state changes. */
  void start() {
    checkedLossCount = state.storeEvents.getReportedLossCount();
    // A target of the copies so far may have failed since this server's last map.
    awaitsMap = state.getRepairProgress().leaving();
    if (state.getRepairProgress().hiddenBytes() > 0) {
      // The next periodic retry of these groups may be later than STALL_TIMEOUT.
      recheckStart = state.repair.recheckGroups();
    }
    drain.setExitBlocked(true);
    drain.requestExit();
    pollProgress();
  }

  private void pollProgress() {
    if (!drain.isExitBlocked()) {
      return;
    }
    if (isCopyFinished()) {
      drain.setExitBlocked(false);
    } else if ((mapCurrent && state.getClusterMap().getMembers().isEmpty()) || isStalled()) {
      LOG.error(
          "No member has taken the blocks of up to {} bytes{}. Start this server again to retry, before you erase its data directories",
          state.getRepairProgress().getUnderReplicatedBytes(),
          state.store.mayHideBlocks() ? ", nor those on its unavailable disks" : "");
      drain.setExitBlocked(false);
    } else {
      refreshMap();
      state.loop.schedule(POLL_INTERVAL, this::pollProgress);
    }
  }

  private boolean isCopyFinished() {
    // Read before the loss count, which rises when hidden blocks return.
    if (state.store.mayHideBlocks()) {
      return false;
    }
    long lossCount = state.storeEvents.getLossCount();
    if (lossCount != checkedLossCount) {
      // No leader raises the repair epoch of a removed server.
      checkedLossCount = lossCount;
      recheckStart = state.repair.recheckGroups();
    }
    return !awaitsMap
        && recheckStart.isDone()
        && state.getRepairProgress().clusterMap().getVersion() == state.getClusterMap().getVersion()
        && state.getRepairProgress().getUnderReplicatedBytes() == 0
        && state.isEvacuated();
  }

  private boolean isStalled() {
    RepairService.Progress progress = state.getRepairProgress();
    long pendingBytes = progress.leaving() ? progress.pendingBytes() : Long.MAX_VALUE;
    boolean advanced = pendingBytes < minPendingBytes || state.getRepairedBytes() > repairedBytes;
    minPendingBytes = Math.min(minPendingBytes, pendingBytes);
    repairedBytes = state.getRepairedBytes();
    stallTime = advanced ? Duration.ZERO : stallTime.plus(POLL_INTERVAL);
    return stallTime.compareTo(STALL_TIMEOUT) >= 0;
  }

  private void refreshMap() {
    if (mapRequested) {
      return;
    }
    mapRequested = true;
    mapSource
        .get()
        .whenCompleteAsync(
            (map, failure) -> {
              mapRequested = false;
              mapCurrent = failure == null;
              awaitsMap &= !mapCurrent;
              // A finished copy needs no second check if the removal is the only change.
              long knownVersion =
                  state.getClusterMap().getVersion() + (state.isEvacuated() ? 1 : 0);
              if (mapCurrent && map.getVersion() > knownVersion) {
                state.setClusterMap(map);
              }
            },
            state.loop);
  }
}
