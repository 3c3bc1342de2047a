package io.faro.server.repair;

import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.server.metrics.Counter;
import io.faro.server.metrics.Counters;
import io.faro.storage.BlockStore;
import io.faro.storage.GroupKey;
import io.faro.storage.ObjectTier;
import io.faro.storage.RepairTable;
import io.faro.storage.RepairTable.Cause;
import io.faro.storage.RepairTable.Pass;
import io.faro.storage.StorageStatistics;
import io.faro.storage.StoredGroup;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.Holder;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.proto.ShareObjectsRequest;
import io.faro.transport.proto.ShareObjectsResponse;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the copies of this server's blocks after a loss elsewhere, and copies all of them away
 * for a decommission or a failed flush. Thread-safe; the work runs on a loop of its own, so that
 * comparing large indexes delays no heartbeat. See journal/repair-peers.md.
 */
public final class RepairService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RepairService.class);
  private static final int MAX_CONCURRENT_PASSES = 4;

  /** An append waits this long for its pass, so that its other copy and later appends arrive. */
  private static final Duration TICK_DELAY = Duration.ofMillis(250);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final long MIN_HIDDEN_RETRY_SECONDS = 10;
  private static final long MAX_HIDDEN_RETRY_SECONDS = 300;
  private static final Duration MIN_WARNING_INTERVAL = Duration.ofMinutes(1);

  /** Stands for a process that its server id no longer names. Any member may take its blocks. */
  private static final Member NON_MEMBER =
      new Member(0, new Address("", 0), -1, Member.Status.DECOMMISSIONING, 0);

  /** The rate limit and the size of one push. */
  public record Settings(long maxBytesPerSecond, int batchBytes) {}

  /**
   * A consistent view of the remaining work.
   *
   * @param clusterMap the map that {@code pendingBytes} accounts for; empty if there is none yet
   * @param backlogBytes the part of {@code pendingBytes} that is not only due to recent appends
   * @param hiddenBytes further bytes that may lack a copy, and that an unavailable disk hides
   * @param leaving whether {@code pendingBytes} assumes that this server's copies disappear
   * @param evacuating whether it also accepts a single copy on another server's disk
   * @param copiedApplicationIds as in {@link #setCopiedApplicationIds}, for {@code pendingBytes}
   */
  public record Progress(
      ClusterMap clusterMap,
      long pendingBytes,
      long backlogBytes,
      long hiddenBytes,
      boolean leaving,
      boolean evacuating,
      Set<Long> copiedApplicationIds) {
    public Progress addRecentBytes(long byteCount) {
      return new Progress(
          clusterMap,
          pendingBytes + byteCount,
          backlogBytes,
          hiddenBytes,
          leaving,
          evacuating,
          copiedApplicationIds);
    }

    /** Returns an upper bound of the bytes that lack a copy. */
    public long getUnderReplicatedBytes() {
      return pendingBytes + hiddenBytes;
    }
  }

  /** What the marks in the table account for. */
  private record Scope(
      ClusterMap clusterMap,
      boolean leaving,
      boolean evacuating,
      boolean mayHaveUnlistedLastCopy,
      Set<Long> copiedApplicationIds) {}

  private final BlockStore store;
  private final RepairTable table;
  private final EventLoop loop;
  private final GroupCopier.Context context;
  private final GroupSelector selector;
  private final PeerRecorder recorder;
  private final Counters counters;
  private final Runnable onSettled;
  private final AtomicBoolean tickScheduled = new AtomicBoolean();
  private volatile Scope scope;
  private int serverId;
  private volatile boolean leaving;
  private volatile ClusterMap clusterMap = ClusterMap.EMPTY;
  private volatile boolean registered;
  private Progress announcedProgress;
  private boolean evacuating;
  private boolean excluded;
  private Set<Long> copiedApplicationIds = Set.of();
  private boolean retryScheduled;
  private boolean hiddenRetryScheduled;
  private long hiddenRetrySeconds = MIN_HIDDEN_RETRY_SECONDS;
  private int runningPassCount;
  private boolean warningSuppressed;
  private boolean closed;

  /**
   * Creates the service, which starts with the first {@link #updateClusterMap}.
   *
   * @param accountedMap the map of a {@link Progress} without pending bytes before the last planned
   *     stop; if null, every group is checked
   * @param onSettled called when the pending or backlog bytes become zero or nonzero, or the map
   *     changes
   */
  public RepairService(
      RpcClient client,
      BlockStore store,
      Settings settings,
      @Nullable ClusterMap accountedMap,
      Counters counters,
      Runnable onSettled) {
    Platform platform = client.platform();
    this.store = store;
    this.loop = platform.newEventLoop("repair");
    this.table = store.getRepairTable();
    this.selector = new GroupSelector(store, accountedMap);
    this.recorder = new PeerRecorder(table);
    this.counters = counters;
    this.onSettled = onSettled;
    this.scope =
        new Scope(
            accountedMap == null ? ClusterMap.EMPTY : accountedMap, false, false, false, Set.of());
    this.announcedProgress = getProgress();
    CopyThrottle throttle =
        new CopyThrottle(
            platform,
            loop,
            () -> computeRate(settings.maxBytesPerSecond()),
            byteCount -> counters.add(Counter.REPAIRED_BYTES, byteCount));
    PeerClient peers = new PeerClient(client, loop);
    ObjectTier tier = store.getObjectTier();
    ObjectSharing objects = null;
    if (tier != null) {
      objects = new ObjectSharing(store, tier, peers, loop, platform.getRandom());
      tier.setPeers(objects);
    }
    this.context =
        new GroupCopier.Context(store, peers, objects, throttle, loop, settings.batchBytes());
  }

  /**
   * Records servers that are about to rely on a copy, or fails if the next process may not know.
   */
  public static void addPeersOrFail(RepairTable table, GroupKey group, List<Integer> peerIds) {
    if (!table.addPeers(group, peerIds)) {
      throw new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, "the server is about to exit");
    }
  }

  public void updateClusterMap(ClusterMap map, int ownServerId) {
    recorder.setClusterMap(map, ownServerId);
    loop.execute(
        () -> {
          clusterMap = map;
          serverId = ownServerId;
          ObjectSharing objects = context.objects();
          if (objects != null) {
            objects.setClusterMap(map, ownServerId);
          }
          updateGroups();
        });
  }

  /** Checks every group again. The future completes when the progress counts them as pending. */
  public CompletableFuture<Void> recheckGroups() {
    return CompletableFuture.runAsync(
        () -> {
          selector.forgetAccountedMap();
          updateGroups();
        },
        loop);
  }

  /** Notices that a disk has become missing, or has been given up. Call it periodically. */
  public void checkDisks() {
    loop.execute(this::updateGroups);
  }

  /** Records that a leader knows this process. */
  public void setRegistered() {
    registered = true;
  }

  /** Starts or stops copying every block away, because the flush of a stop has failed. */
  public void setEvacuating(boolean evacuate) {
    loop.execute(
        () -> {
          if (evacuating != evacuate) {
            evacuating = evacuate;
            if (!evacuate && scope.evacuating) {
              // The passes may have accepted fewer copies than a decommission needs.
              selector.markAllGroups(Cause.MISPLACEMENT);
            }
            updateGroups();
          }
        });
  }

  /**
   * Gives the blocks with disk durability of {@code applicationIds} a copy in another domain. Later
   * appends get none, so the server must have drained.
   */
  public void setCopiedApplicationIds(Set<Long> applicationIds) {
    loop.execute(
        () -> {
          if (!copiedApplicationIds.equals(applicationIds)) {
            copiedApplicationIds = applicationIds;
            selector.markMatchingGroups(this::needsOutageCopy);
            updateGroups();
          }
        });
  }

  /** Sets whether the cluster has removed or replaced this process, which then copies away too. */
  public void setExcluded(boolean value) {
    loop.execute(
        () -> {
          if (excluded != value) {
            excluded = value;
            updateGroups();
          }
        });
  }

  /** Returns the peers that the store must record with the slice that {@code header} describes. */
  public List<Integer> listPeerIds(GroupPlacement placement, PushSlice header, boolean sync) {
    return recorder.listPeerIds(placement, header, sync);
  }

  /**
   * Notes a stored slice. It is cheap for the usual slice, which needs no further copy.
   *
   * @return the version of this server's cluster map if the sender's may be older; otherwise 0
   */
  public long recordAppend(GroupKey group, PushSlice header, boolean sync, boolean peersChanged) {
    boolean replicated = group.placement().durability() == Durability.REPLICATED;
    boolean rejected = replicated && !sync && !recorder.verifyAppend(group, header, peersChanged);
    if (leaving) {
      recorder.markAppend(group, /* mayBeLost= */ false);
    }
    if (rejected || leaving || (replicated && sync)) {
      scheduleTick();
    }
    return rejected ? clusterMap.getVersion() : 0;
  }

  /** As {@link PeerRecorder#recordHolders}. */
  public void recordHolders(GroupKey group, List<Holder> holders, boolean overlapping) {
    if (group.placement().durability() == Durability.REPLICATED
        && !recorder.recordHolders(group, holders, overlapping)) {
      scheduleTick();
    }
  }

  /** Records a peer's references to objects, and returns this server's. */
  public CompletableFuture<ShareObjectsResponse> shareObjects(ShareObjectsRequest request) {
    ObjectSharing objects = context.objects();
    if (objects == null) {
      throw ObjectSharing.newRefusal(request, "not set");
    }
    return objects.answerRequest(request);
  }

  /**
   * Ends all changes of the groups' peers. The result is a map under which every group has its
   * copies on those peers, or the empty map if there is none.
   */
  public CompletableFuture<ClusterMap> stop() {
    table.freezePeers();
    return CompletableFuture.supplyAsync(
        () -> {
          closed = true;
          Progress progress = getProgress();
          return progress.getUnderReplicatedBytes() > 0 ? ClusterMap.EMPTY : progress.clusterMap;
        },
        loop);
  }

  public Progress getProgress() {
    // Groups are marked before the scope is published, hence this order.
    Scope current = scope;
    RepairTable.Totals totals = table.getTotals();
    return new Progress(
        current.clusterMap,
        totals.pendingBytes(),
        totals.backlogBytes(),
        // Unlisted blocks have no known size.
        Math.max(totals.hiddenBytes(), current.mayHaveUnlistedLastCopy ? 1 : 0),
        current.leaving,
        current.evacuating,
        current.copiedApplicationIds);
  }

  @Override
  public void close() {
    context.peers().close();
    loop.execute(() -> closed = true);
  }

  private @Nullable Member findSelf() {
    return excluded ? NON_MEMBER : clusterMap.findMember(serverId);
  }

  private boolean needsOutageCopy(StoredGroup group) {
    return group.placement().durability() == Durability.DISK
        && copiedApplicationIds.contains(group.applicationId());
  }

  private void scheduleTick() {
    if (!tickScheduled.get() && tickScheduled.compareAndSet(false, true)) {
      // A peer of 0.2.1 that leaves the second copy to this server is about to report its end.
      loop.execute(this::announceProgress);
      loop.schedule(
          TICK_DELAY,
          () -> {
            tickScheduled.set(false);
            table.offerAppendedGroups();
            updateGroups();
          });
    }
  }

  private void updateGroups() {
    Member self = findSelf();
    if (self == null || closed) {
      return;
    }
    leaving = evacuating || self.status() == Member.Status.DECOMMISSIONING;
    selector.update(clusterMap, self.serverId(), leaving);
    scope =
        new Scope(
            clusterMap,
            leaving,
            evacuating,
            selector.mayHaveUnlistedLastCopy(),
            copiedApplicationIds);
    announceProgress();
    startPasses();
  }

  /**
   * A disk that passes its probe starts no repair for a run that has failed a read before, although
   * the error may have ended. The delay doubles, because a bad sector fails the disk at each retry.
   */
  private void scheduleHiddenRetry() {
    if (!hiddenRetryScheduled) {
      hiddenRetryScheduled = true;
      loop.schedule(
          Duration.ofSeconds(hiddenRetrySeconds),
          () -> {
            hiddenRetryScheduled = false;
            if (getProgress().hiddenBytes > 0 && !closed) {
              hiddenRetrySeconds = Math.min(2 * hiddenRetrySeconds, MAX_HIDDEN_RETRY_SECONDS);
              table.retryHiddenGroups();
              updateGroups();
            }
          });
    }
  }

  private void startPasses() {
    Member self = findSelf();
    while (self != null && !closed && runningPassCount < MAX_CONCURRENT_PASSES) {
      Pass pass = table.startPass();
      if (pass == null) {
        return;
      }
      runningPassCount++;
      counters.add(Counter.CHECKED_GROUPS, 1);
      ClusterMap map = clusterMap;
      new GroupRepair(
              context,
              pass,
              map,
              self,
              leaving,
              evacuating,
              registered,
              needsOutageCopy(pass.getGroup()))
          .run()
          .thenAcceptAsync(result -> selector.finishPass(pass, result, map, self.serverId()), loop)
          .whenCompleteAsync((ignored, failure) -> endPass(pass, failure), loop);
    }
  }

  private void endPass(Pass pass, @Nullable Throwable failure) {
    runningPassCount--;
    if (failure != null) {
      pass.fail();
      logFailure(pass.getGroup(), failure);
      scheduleRetry();
    }
    announceProgress();
    startPasses();
  }

  private void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      loop.schedule(
          RETRY_DELAY,
          () -> {
            retryScheduled = false;
            table.offerFailedGroups();
            startPasses();
          });
    }
  }

  private void announceProgress() {
    Progress previous = announcedProgress;
    Progress progress = getProgress();
    announcedProgress = progress;
    if (progress.pendingBytes > 0) {
      scheduleTick();
    }
    if (progress.hiddenBytes > 0) {
      scheduleHiddenRetry();
    } else if (progress.pendingBytes == 0) {
      hiddenRetrySeconds = MIN_HIDDEN_RETRY_SECONDS;
    }
    boolean backlogFlipped = (previous.backlogBytes == 0) != (progress.backlogBytes == 0);
    if (backlogFlipped) {
      LOG.info("Bytes of groups that wait for a repair: {}", progress.backlogBytes);
    }
    if (backlogFlipped
        || (previous.pendingBytes == 0) != (progress.pendingBytes == 0)
        || previous.clusterMap.getVersion() != progress.clusterMap.getVersion()) {
      onSettled.run();
    }
  }

  private void logFailure(StoredGroup group, Throwable failure) {
    if (!warningSuppressed) {
      warningSuppressed = true;
      loop.schedule(MIN_WARNING_INTERVAL, () -> warningSuppressed = false);
      LOG.warn(
          "Retrying the repair of application {}, {}: {}",
          group.applicationId(),
          group.placement(),
          RpcException.from(failure).getMessage());
    }
  }

  private long computeRate(long maxBytesPerSecond) {
    StorageStatistics statistics = store.getStatistics();
    return CopyThrottle.computeRate(
        maxBytesPerSecond,
        statistics.diskBytesPerSecond(),
        statistics.flushedBytes(),
        context.peers().getPeerDiskBytesPerSecond());
  }
}
