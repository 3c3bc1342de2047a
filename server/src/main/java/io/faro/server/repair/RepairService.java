package io.faro.server.repair;

import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.CandidateOrder;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.FormerMember;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.server.repair.RepairQueue.Pass;
import io.faro.storage.BlockStore;
import io.faro.storage.PayloadSlice;
import io.faro.storage.StorageStatistics;
import io.faro.storage.StoredGroup;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the copies of this server's blocks after a loss elsewhere, and copies all of them away
 * for a decommission or a failed flush. Thread-safe; the work runs on a loop of its own, so that
 * comparing large indexes delays no heartbeat. See journal/repair.md.
 */
public final class RepairService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RepairService.class);
  private static final int MAX_CONCURRENT_PASSES = 4;
  private static final Duration SCAN_DELAY = Duration.ofMillis(250);
  private static final Duration DELETION_CHECK_DELAY = Duration.ofSeconds(5);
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
   */
  public record Progress(
      ClusterMap clusterMap,
      long pendingBytes,
      long backlogBytes,
      long hiddenBytes,
      boolean leaving) {
    public Progress addRecentBytes(long byteCount) {
      return new Progress(clusterMap, pendingBytes + byteCount, backlogBytes, hiddenBytes, leaving);
    }

    /** Returns an upper bound of the bytes that lack a copy. */
    public long getUnderReplicatedBytes() {
      return pendingBytes + hiddenBytes;
    }
  }

  private final BlockStore store;
  private final EventLoop loop;
  private final GroupCopier.Context context;
  private final RepairQueue queue;
  private final Runnable onSettled;

  private final AtomicBoolean scanScheduled = new AtomicBoolean();

  /** Bytes that need a copy and were appended after the last scan. */
  private final AtomicLong unscannedBytes = new AtomicLong();

  /**
   * The groups that got a slice whose other copy may be misplaced, after the last scan, and whether
   * it may be on a former member. Its own lock.
   */
  private final Map<RepairQueue.Key, Boolean> misplacedGroups = new LinkedHashMap<>();

  /** They become backlog after the next scan, unless a deletion of their group failed them. */
  private final List<Pass> failedPasses = new ArrayList<>();

  private volatile Progress progress;
  private volatile int serverId;
  private volatile boolean leaving;
  private volatile ClusterMap clusterMap = ClusterMap.EMPTY;
  private volatile boolean registered;
  private boolean evacuating;
  private boolean excluded;
  private boolean suspended;
  private boolean deletionCheckScheduled;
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
      LongConsumer copiedBytesCounter,
      Runnable onSettled) {
    Platform platform = client.platform();
    this.store = store;
    this.loop = platform.newEventLoop("repair");
    this.queue = new RepairQueue(accountedMap);
    this.onSettled = onSettled;
    this.progress =
        new Progress(accountedMap == null ? ClusterMap.EMPTY : accountedMap, 0, 0, 0, false);
    CopyThrottle throttle =
        new CopyThrottle(
            platform, loop, () -> computeRate(settings.maxBytesPerSecond()), copiedBytesCounter);
    this.context =
        new GroupCopier.Context(
            store,
            new PeerClient(client, loop),
            throttle,
            new SyncedGroups(),
            loop,
            settings.batchBytes());
  }

  public void updateClusterMap(ClusterMap map, int ownServerId) {
    loop.execute(
        () -> {
          // Set before the scan, which thus lists every append that matched the previous map.
          clusterMap = map;
          serverId = ownServerId;
          scanGroups();
        });
  }

  /** Checks every group again. The future completes when the progress counts them as pending. */
  public CompletableFuture<Void> recheckGroups() {
    return CompletableFuture.runAsync(
        () -> {
          queue.forgetAccountedMap();
          scanGroups();
        },
        loop);
  }

  /** Notices that a disk has become missing, or has been given up. Call it periodically. */
  public void checkDisks() {
    loop.execute(
        () -> {
          if (store.mayHaveUnlistedBlocks() != queue.hasUnlistedBlocks()) {
            scheduleScan();
          }
        });
  }

  /** Records that a leader knows this process. */
  public void setRegistered() {
    registered = true;
  }

  /** Starts or stops copying every block away, as for a decommission. */
  public void setEvacuating(boolean evacuate) {
    loop.execute(
        () -> {
          if (evacuating != evacuate) {
            evacuating = evacuate;
            scanGroups();
          }
        });
  }

  /** Sets whether the cluster has removed or replaced this process, which then copies away too. */
  public void setExcluded(boolean value) {
    loop.execute(
        () -> {
          if (excluded != value) {
            excluded = value;
            scanGroups();
          }
        });
  }

  /**
   * Notes a stored slice. It is cheap for the usual slice, which needs no further copy.
   *
   * @param header the slice as the sender described it
   * @return the version of this server's cluster map if the sender's may be another; otherwise 0
   */
  public long recordAppend(
      long applicationId, PayloadSlice slice, boolean singleCopy, PushSlice header) {
    ClusterMap map = clusterMap;
    boolean misplaced = mayBeMisplaced(applicationId, slice.placement(), header, map);
    if (misplaced) {
      synchronized (misplacedGroups) {
        misplacedGroups.merge(
            new RepairQueue.Key(applicationId, slice.placement()),
            mayBeOnFormerMember(applicationId, header, map),
            Boolean::logicalOr);
      }
    }
    boolean needsCheck = singleCopy || misplaced || leaving;
    if (needsCheck) {
      unscannedBytes.addAndGet(slice.byteCount());
    }
    if (needsCheck || !slice.placement().pinnedServerIds().contains(serverId)) {
      scheduleScan();
    }
    return misplaced ? map.getVersion() : 0;
  }

  public Progress getProgress() {
    // A scan publishes its progress before it subtracts from unscannedBytes.
    long recentBytes = unscannedBytes.get();
    return progress.addRecentBytes(recentBytes);
  }

  @Override
  public void close() {

    context.peers().close();
    loop.execute(() -> closed = true);
  }

  /**
   * Returns whether the slice's other copy may be on a server whose loss this one would not notice.
   * That includes one that has already failed: a dead server may be cut off from the coordinators
   * only and still take writes, and its crash does not change the map again.
   */
  private static boolean mayBeMisplaced(
      long applicationId, GroupPlacement placement, PushSlice header, ClusterMap map) {
    if (placement.durability() == Durability.DISK) {
      return false;
    }
    if (header.getTopologyHash() != 0 && header.getTopologyHash() != map.getTopologyHash()) {
      return true;
    }
    if (header.getFailureHash() != 0) {
      return header.getFailureHash() != map.getFailureHash();
    }
    if (header.getTopologyHash() == 0 && hasRemovedPrimary(placement, map)) {
      return true;
    }
    // A client before 0.2.1 also keeps its connection to a process that has been replaced.
    Predicate<Member> mayHaveFailed =
        member -> RepairPolicy.isDead(member) || wasReplacedDuring(applicationId, member, map);
    return map.getMembers().stream().anyMatch(mayHaveFailed)
        && RepairPolicy.listWatched(CandidateOrder.compute(applicationId, placement, map)).stream()
            .anyMatch(mayHaveFailed);
  }

  private static boolean hasRemovedPrimary(GroupPlacement placement, ClusterMap map) {
    return map.getFormerMembers().stream()
        .map(former -> former.member().serverId())
        .anyMatch(
            serverId ->
                placement.pinnedServerIds().contains(serverId) && map.findMember(serverId) == null);
  }

  /**
   * Returns whether the sender's map may list a removed or replaced process. Only a removal changes
   * the topology hash.
   */
  private static boolean mayBeOnFormerMember(long applicationId, PushSlice header, ClusterMap map) {
    return map.getFormerMembers().stream()
        .anyMatch(
            former ->
                applicationId < former.nextApplicationId()
                    && (header.getTopologyHash() != map.getTopologyHash()
                        || map.findMember(former.member().serverId()) != null));
  }

  private static boolean wasReplacedDuring(long applicationId, Member member, ClusterMap map) {
    for (FormerMember former : map.getFormerMembers()) {
      if (former.member().serverId() == member.serverId()
          && applicationId < former.nextApplicationId()) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Member findSelf() {
    return excluded ? NON_MEMBER : clusterMap.findMember(serverId);
  }

  private void scheduleScan() {
    if (!scanScheduled.get() && scanScheduled.compareAndSet(false, true)) {
      loop.schedule(
          SCAN_DELAY,
          () -> {
            scanScheduled.set(false);
            scanGroups();
          });
    }
  }

  private void scanGroups() {
    Member self = findSelf();
    if (self == null || closed) {
      return;
    }
    leaving = evacuating || self.status() == Member.Status.DECOMMISSIONING;
    updateSuspension();
    // The reverse of an append's order, so that the scan covers all bytes that it subtracts.
    long scannedBytes = unscannedBytes.get();
    Map<RepairQueue.Key, Boolean> misplacedKeys = takeMisplacedGroups();
    queue.setHasUnlistedBlocks(store.mayHaveUnlistedBlocks());
    // The remaining copy is safe from a second crash as soon as it is on disk.
    List<StoredGroup> groups =
        suspended ? store.listGroupsOfSmallApplications() : store.listGroups();
    queue.update(groups, clusterMap, self.serverId(), leaving).stream()
        .map(StoredGroup::getShuffle)
        .distinct()
        .forEach(store::flush);
    if (suspended) {
      queue.markUpdatePartial();
    }
    misplacedKeys.forEach(queue::markMisplaced);
    failedPasses.forEach(queue::failPass);
    failedPasses.clear();
    publishProgress();
    if (scannedBytes > 0 && unscannedBytes.addAndGet(-scannedBytes) + progress.pendingBytes == 0) {
      onSettled.run();
    }
    startPasses();
  }

  /**
   * While a list of all groups would exhaust the heap, scans omit the applications that have most,
   * and every byte counts as pending. They repeat until the list fits.
   */
  private void updateSuspension() {
    boolean wasSuspended = suspended;
    suspended = !store.hasHeapToListGroups();
    if (suspended && !wasSuspended) {
      LOG.error(
          "Repair of the largest applications waits, because their groups fill the heap: delete shuffles, evict the application that has most, or raise -Xmx");
    }
    if (suspended) {
      scheduleDeletionCheck();
    }
  }

  /** Schedules a scan that notices deleted groups, because a deletion starts none. */
  private void scheduleDeletionCheck() {
    if (!deletionCheckScheduled) {
      deletionCheckScheduled = true;
      loop.schedule(
          DELETION_CHECK_DELAY,
          () -> {
            deletionCheckScheduled = false;
            scheduleScan();
          });
    }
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
            if (progress.hiddenBytes > 0 && !closed) {
              hiddenRetrySeconds = Math.min(2 * hiddenRetrySeconds, MAX_HIDDEN_RETRY_SECONDS);
              queue.retryHiddenGroups();
              scanGroups();
            }
          });
    }
  }

  private Map<RepairQueue.Key, Boolean> takeMisplacedGroups() {
    synchronized (misplacedGroups) {
      Map<RepairQueue.Key, Boolean> keys = new LinkedHashMap<>(misplacedGroups);
      misplacedGroups.clear();
      return keys;
    }
  }

  private void startPasses() {
    Member self = findSelf();
    while (self != null && !closed && runningPassCount < MAX_CONCURRENT_PASSES) {
      Pass pass = queue.startPass();
      if (pass == null) {
        return;
      }
      runningPassCount++;
      new GroupRepair(context, pass.group(), clusterMap, self, leaving, registered)
          .run()
          .whenCompleteAsync(
              (listingComplete, failure) ->
                  finishPass(pass, Boolean.TRUE.equals(listingComplete), failure),
              loop);
    }
  }

  private void finishPass(Pass pass, boolean listingComplete, @Nullable Throwable failure) {
    runningPassCount--;
    if (failure == null) {
      store.clearSingleCopy(pass.group());
      queue.finishPass(pass, listingComplete);
    } else {
      failedPasses.add(pass);
      scheduleScan();
      logFailure(pass.group(), failure);
      loop.schedule(
          RETRY_DELAY,
          () -> {
            queue.releasePass(pass);
            scheduleScan();
          });
    }
    publishProgress();
    startPasses();
  }

  private void publishProgress() {
    Progress previous = progress;
    long uncheckedBytes = suspended ? store.getStatistics().storedBytes() : 0;
    progress =
        new Progress(
            clusterMap,
            Math.max(uncheckedBytes, queue.getPendingBytes()),
            Math.max(uncheckedBytes, queue.getBacklogBytes()),
            queue.getHiddenBytes(),
            leaving);
    if (progress.hiddenBytes > 0) {
      scheduleDeletionCheck();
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
        || previous.clusterMap.getVersion() != clusterMap.getVersion()) {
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
