package io.faro.coordinator.application;

import io.faro.coordinator.proto.ClusterRecord;
import io.faro.coordinator.proto.IdRange;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.InitialStates;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.runtime.Platform;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Issues application ids, and tracks those that lost log entries may have issued. A log can be
 * rolled back unnoticed between any two leaders, so no leader continues its predecessor's sequence.
 */
final class ApplicationIds {
  /** Each registration rewrites the ranges. A leader adds one, and each adoption up to one. */
  private static final int MAX_UNKNOWN_RANGES = 1_000;

  private final Platform platform;
  private final StateWriter writer;
  private final ClusterState state;
  private boolean sequenceStarted;

  /** The highest end of an unknown range so far, and the lease time at which it appeared. */
  private long unknownEnd;

  private long unknownSinceMillis;

  ApplicationIds(Platform platform, StateWriter writer) {
    this.platform = platform;
    this.writer = writer;
    this.state = writer.getState();
  }

  long issueId() {
    ClusterRecord.Builder cluster = state.getCluster().toBuilder();
    long nextId = cluster.getNextApplicationId();
    long issuedId = sequenceStarted ? nextId : selectFirstId(nextId);
    sequenceStarted = true;
    if (issuedId > nextId) {
      cluster.addUnknownApplicationIds(IdRange.newBuilder().setStart(nextId).setEnd(issuedId));
    }
    writer.writeCluster(cluster.setNextApplicationId(issuedId + 1));
    return issuedId;
  }

  /** Returns the {@code ended_id_deltas}: all issued ids that are neither running nor unknown. */
  List<Long> encodeEndedIds() {
    NavigableMap<Long, Long> endsByStart = new TreeMap<>();
    state
        .getApplications()
        .forEach(
            running -> endsByStart.put(running.getApplicationId(), running.getApplicationId() + 1));
    state
        .getCluster()
        .getUnknownApplicationIdsList()
        .forEach(range -> endsByStart.merge(range.getStart(), range.getEnd(), Math::max));
    endsByStart.put(state.getCluster().getNextApplicationId(), Long.MAX_VALUE);
    List<Long> deltas = new ArrayList<>();
    long previousBound = 0;
    long firstEndedId = 1;
    for (Map.Entry<Long, Long> range : endsByStart.entrySet()) {
      if (range.getKey() > firstEndedId) {
        deltas.add(firstEndedId - previousBound);
        deltas.add(range.getKey() - firstEndedId);
        previousBound = range.getKey();
      }
      firstEndedId = Math.max(firstEndedId, range.getValue());
    }
    return deltas;
  }

  /** Removes {@code applicationId} from the unknown ids, and returns whether it was one. */
  boolean removeUnknownId(long applicationId) {
    List<IdRange> ranges = state.getCluster().getUnknownApplicationIdsList();
    for (int index = 0; index < ranges.size(); index++) {
      IdRange range = ranges.get(index);
      if (range.getStart() <= applicationId && applicationId < range.getEnd()) {
        ClusterRecord.Builder cluster =
            state.getCluster().toBuilder().removeUnknownApplicationIds(index);
        Stream.of(
                range.toBuilder().setEnd(applicationId),
                range.toBuilder().setStart(applicationId + 1))
            .filter(part -> part.getStart() < part.getEnd())
            .forEach(cluster::addUnknownApplicationIds);
        writer.writeCluster(cluster);
        return true;
      }
    }
    return false;
  }

  /**
   * Forgets the oldest ranges beyond the maximum count, if none was added after {@code
   * maxExpiredMillis}. A renewal or a report would have adopted an application in them by then.
   */
  void expireUnknownIds(long leaseMillis, long maxExpiredMillis) {
    List<IdRange> ranges = state.getCluster().getUnknownApplicationIdsList();
    long end = ranges.stream().mapToLong(IdRange::getEnd).max().orElse(0);
    if (end > unknownEnd) {
      unknownEnd = end;
      unknownSinceMillis = leaseMillis;
    } else if (ranges.size() > MAX_UNKNOWN_RANGES && unknownSinceMillis <= maxExpiredMillis) {
      List<IdRange> keptRanges =
          ranges.stream()
              .sorted(Comparator.comparingLong(IdRange::getStart))
              .skip(ranges.size() - MAX_UNKNOWN_RANGES)
              .toList();
      writer.writeCluster(
          state.getCluster().toBuilder()
              .clearUnknownApplicationIds()
              .addAllUnknownApplicationIds(keptRanges));
    }
  }

  /**
   * The clock is ahead of every id that an earlier leader has issued. If it is behind the log, a
   * random offset separates the leaders that start from the same log.
   */
  private long selectFirstId(long nextId) {
    long clockId = platform.getEpochMillis() * InitialStates.IDS_PER_SECOND / 1_000;
    return clockId > nextId
        ? clockId
        : nextId + platform.getRandom().nextLong(InitialStates.IDS_PER_SECOND);
  }
}
