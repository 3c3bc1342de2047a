package io.faro.testing.load;

import io.faro.client.ClientListener;
import io.faro.core.ShuffleKey;
import io.faro.core.placement.GroupPlacement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Records where the blocks of an engine's jobs went and how long tasks waited. Thread-safe. */
public final class TransferRecorder implements ClientListener {
  private final Map<ShuffleKey, GroupTable> groupsByShuffle = new ConcurrentHashMap<>();
  private final AtomicLong maxWriteRedirectNanos = new AtomicLong();
  private final AtomicLong maxReadWaitNanos = new AtomicLong();
  private final AtomicLong acknowledgedByteCount = new AtomicLong();
  private final AtomicLong excessBlockCount = new AtomicLong();
  private final AtomicInteger openAttemptCount = new AtomicInteger();

  TransferRecorder() {}

  @Override
  public void onBlocksAcknowledged(
      long applicationId, GroupPlacement placement, int serverId, int byteCount) {
    acknowledgedByteCount.addAndGet(byteCount);
    GroupTable groups = groupsByShuffle.get(new ShuffleKey(applicationId, placement.shuffleId()));
    if (groups != null) {
      groups.addServer(placement, serverId);
    }
  }

  @Override
  public void onWriteRedirected(Duration duration) {
    maxWriteRedirectNanos.accumulateAndGet(duration.toNanos(), Math::max);
  }

  @Override
  public void onReadEnded(
      ShuffleKey shuffle, Duration unavailableWait, long fetchedBytes, long duplicateBlockCount) {
    maxReadWaitNanos.accumulateAndGet(unavailableWait.toNanos(), Math::max);
  }

  /** Excludes the waits so far from the statistics of jobs that end later. */
  public void resetLongestWaits() {
    maxWriteRedirectNanos.set(0);
    maxReadWaitNanos.set(0);
  }

  public double getMaxWriteRedirectSeconds() {
    return maxWriteRedirectNanos.get() / 1e9;
  }

  public int getOpenAttemptCount() {
    return openAttemptCount.get();
  }

  /** Returns the bytes that servers have acknowledged, counting every copy. */
  public long getAcknowledgedByteCount() {
    return acknowledgedByteCount.get();
  }

  /** Returns the number of blocks that readers delivered beyond the expected output. */
  public long getExcessBlockCount() {
    return excessBlockCount.get();
  }

  /** Returns the servers that have acknowledged blocks of {@code shuffle}. */
  public Set<Integer> getServerIds(ShuffleKey shuffle) {
    return groupsByShuffle.getOrDefault(shuffle, new GroupTable()).getServerIds();
  }

  /** Returns the placement of {@code shuffle}, and the longest waits of any job so far. */
  TransferStatistics getStatistics(ShuffleKey shuffle) {
    return groupsByShuffle
        .getOrDefault(shuffle, new GroupTable())
        .toStatistics(getMaxWriteRedirectSeconds(), maxReadWaitNanos.get() / 1e9);
  }

  void addShuffle(ShuffleKey shuffle) {
    groupsByShuffle.put(shuffle, new GroupTable());
  }

  void removeShuffle(ShuffleKey shuffle) {
    groupsByShuffle.remove(shuffle);
  }

  void addExcessBlocks(int count) {
    excessBlockCount.addAndGet(count);
  }

  /** Counts a map attempt as open until {@code attempt} completes. */
  <T> CompletableFuture<T> trackAttempt(CompletableFuture<T> attempt) {
    openAttemptCount.incrementAndGet();
    return attempt.whenComplete((result, failure) -> openAttemptCount.decrementAndGet());
  }

  /** The servers of each partition group of one shuffle, by the group's first partition. */
  private static final class GroupTable {
    private final Map<Integer, Set<Integer>> serverIdsByGroup = new HashMap<>();
    private final Set<Integer> hotGroups = new HashSet<>();

    synchronized void addServer(GroupPlacement placement, int serverId) {
      serverIdsByGroup
          .computeIfAbsent(placement.startPartition(), group -> new HashSet<>())
          .add(serverId);
      if (placement.splitLevel() > 0) {
        hotGroups.add(placement.startPartition());
      }
    }

    synchronized Set<Integer> getServerIds() {
      Set<Integer> serverIds = new HashSet<>();
      serverIdsByGroup.values().forEach(serverIds::addAll);
      return serverIds;
    }

    synchronized TransferStatistics toStatistics(double redirectSeconds, double readWaitSeconds) {
      int maxServerCount =
          serverIdsByGroup.entrySet().stream()
              .filter(group -> !hotGroups.contains(group.getKey()))
              .mapToInt(group -> group.getValue().size())
              .max()
              .orElse(0);
      return new TransferStatistics(
          redirectSeconds,
          readWaitSeconds,
          maxServerCount,
          serverIdsByGroup.size(),
          hotGroups.size());
    }
  }
}
