package io.faro.client;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which attempt of each map of one shuffle is committed, for engines without their own
 * tracker. The first commit of a map {@link ShuffleSeal seals} its digest. It lives in the driver.
 * Thread-safe.
 */
public final class CommitRegistry {
  private final int partitionCount;
  private final @Nullable CommittedAttempt[] attemptsByMap;
  private final ShuffleSeal seal;
  private final Map<Long, Integer> mapIndexesByAttemptId = new HashMap<>();

  public CommitRegistry(int mapCount, int partitionCount) {
    if (mapCount < 0 || partitionCount < 0) {
      throw new IllegalArgumentException(
          "mapCount and partitionCount must not be negative, got %d and %d"
              .formatted(mapCount, partitionCount));
    }
    this.partitionCount = partitionCount;
    this.attemptsByMap = new CommittedAttempt[mapCount];
    this.seal = new ShuffleSeal(mapCount);
  }

  /**
   * Records {@code commit} unless the map has one. Returns whether it is the map's attempt.
   *
   * @throws ContentChangedException if it would replace a revoked attempt with another digest
   */
  public synchronized boolean commit(int mapIndex, MapCommit commit) {
    CommittedAttempt existing = attemptsByMap[Objects.checkIndex(mapIndex, attemptsByMap.length)];
    if (commit.bytesPerPartition().length != partitionCount) {
      throw new IllegalArgumentException(
          "attempt %d has %d partitions, expected %d"
              .formatted(commit.attemptId(), commit.bytesPerPartition().length, partitionCount));
    }
    if (existing != null) {
      return existing.attemptId() == commit.attemptId();
    }
    Integer earlierMapIndex = mapIndexesByAttemptId.get(commit.attemptId());
    if (earlierMapIndex != null && earlierMapIndex != mapIndex) {
      throw new IllegalArgumentException(
          "attempt id " + commit.attemptId() + " was already committed for map " + earlierMapIndex);
    }
    if (earlierMapIndex != null) {
      // A late repetition of a revoked commit.
      return false;
    }
    seal.sealMap(mapIndex, commit.digest());
    mapIndexesByAttemptId.put(commit.attemptId(), mapIndex);
    BitSet nonemptyPartitions = new BitSet();
    for (int partition = partitionCount - 1; partition >= 0; partition--) {
      if (commit.bytesPerPartition()[partition] > 0) {
        nonemptyPartitions.set(partition);
      }
    }
    attemptsByMap[mapIndex] =
        new CommittedAttempt(commit.attemptId(), commit.locationHint(), nonemptyPartitions);
    return true;
  }

  /**
   * Revokes the commits of lost attempts, and returns the indexes of the maps to recompute. Ids
   * that are not committed are ignored, so a stale report changes nothing.
   */
  public synchronized List<Integer> revoke(long... attemptIds) {
    List<Integer> mapIndexes = new ArrayList<>();
    for (long attemptId : attemptIds) {
      Integer mapIndex = mapIndexesByAttemptId.get(attemptId);
      if (mapIndex != null) {
        CommittedAttempt attempt = attemptsByMap[mapIndex];
        if (attempt != null && attempt.attemptId() == attemptId) {
          attemptsByMap[mapIndex] = null;
          mapIndexes.add(mapIndex);
        }
      }
    }
    return mapIndexes;
  }

  public synchronized Snapshot takeSnapshot() {
    return new Snapshot(partitionCount, attemptsByMap.clone());
  }

  private record CommittedAttempt(long attemptId, int locationHint, BitSet nonemptyPartitions) {}

  /** The committed attempts at one moment. Immutable. */
  public static final class Snapshot {
    private final int partitionCount;
    private final @Nullable CommittedAttempt[] attemptsByMap;

    private Snapshot(int partitionCount, @Nullable CommittedAttempt[] attemptsByMap) {
      this.partitionCount = partitionCount;
      this.attemptsByMap = attemptsByMap;
    }

    /** Returns the request for a half-open range of partitions, from every map. */
    public ReadRequest newReadRequest(int startPartition, int endPartition) {
      return newReadRequest(startPartition, endPartition, 0, attemptsByMap.length);
    }

    /**
     * Returns the request for half-open ranges of partitions and maps.
     *
     * @throws IllegalStateException if one of the maps has no committed attempt
     */
    public ReadRequest newReadRequest(
        int startPartition, int endPartition, int startMap, int endMap) {
      Objects.checkFromToIndex(startPartition, endPartition, partitionCount);
      Objects.checkFromToIndex(startMap, endMap, attemptsByMap.length);
      ReadRequest.Builder request = ReadRequest.newBuilder();
      for (int mapIndex = startMap; mapIndex < endMap; mapIndex++) {
        CommittedAttempt attempt = attemptsByMap[mapIndex];
        if (attempt == null) {
          throw new IllegalStateException("map " + mapIndex + " has no committed attempt");
        }
        for (int partition = startPartition; partition < endPartition; partition++) {
          if (attempt.nonemptyPartitions().get(partition)) {
            request.addStream(attempt.attemptId(), attempt.locationHint(), partition);
          }
        }
      }
      return request.build();
    }
  }
}
