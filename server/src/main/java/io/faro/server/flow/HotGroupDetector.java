package io.faro.server.flow;

import io.faro.core.placement.GroupPlacement;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which groups writers should move to the next split level. Thread-safe.
 *
 * <p>A group is split when it is too large for one server, or when it is among the busiest of a
 * server that stays much fuller than the fleet. Fullness is relative, so an overload of the whole
 * fleet splits nothing. See journal/hot-group-splits.md.
 */
public final class HotGroupDetector {
  /** Below this dirty fraction the buffer absorbs the load, and no writer waits. */
  private static final double MIN_DIRTY_FRACTION = 0.6;

  /** The first split costs readers their locality, so it needs a clear imbalance. */
  private static final double FIRST_SPLIT_EXCESS = 0.35;

  private static final double LATER_SPLIT_EXCESS = 0.1;

  /** The fleet's figure lags this server's by up to two heartbeats. */
  private static final int MIN_CONSECUTIVE_SAMPLES = 3;

  private static final int MAX_IDLE_SAMPLES = 10;
  private static final int MAX_IDLE_SAMPLES_AFTER_SPLIT = 600;
  private static final int MAX_GROUPS = 100_000;

  private record Key(long applicationId, GroupPlacement placement) {}

  private static final class Traffic {
    final int splitLevel;
    long recentBytes;
    int idleSampleCount;
    boolean split;

    Traffic(int splitLevel) {
      this.splitLevel = splitLevel;
    }
  }

  private final long maxGroupBytes;
  private final Map<Key, Traffic> trafficByGroup = new LinkedHashMap<>();
  private int firstSplitSampleCount;
  private int laterSplitSampleCount;

  public HotGroupDetector(long maxGroupBytes) {
    this.maxGroupBytes = maxGroupBytes;
  }

  /**
   * Records a stored slice, and returns whether its writer should use the next split level.
   *
   * @param groupBytes the bytes of the group on this server
   */
  public synchronized boolean recordSlice(
      long applicationId, GroupPlacement placement, int byteCount, long groupBytes) {
    if (placement.splitLevel() == GroupPlacement.MAX_SPLIT_LEVEL) {
      return false;
    }
    if (trafficByGroup.size() >= MAX_GROUPS) {
      trafficByGroup.remove(trafficByGroup.keySet().iterator().next());
    }
    Traffic traffic =
        trafficByGroup.computeIfAbsent(
            new Key(applicationId, placement), key -> new Traffic(placement.splitLevel()));
    traffic.recentBytes += byteCount;
    traffic.idleSampleCount = 0;
    return traffic.split || groupBytes >= maxGroupBytes;
  }

  /** Takes one sample of the dirty fractions of the buffers. Call it once a heartbeat interval. */
  public synchronized void recordSample(double ownFraction, double fleetFraction) {
    boolean full = ownFraction >= MIN_DIRTY_FRACTION;
    firstSplitSampleCount =
        full && ownFraction >= fleetFraction + FIRST_SPLIT_EXCESS ? firstSplitSampleCount + 1 : 0;
    laterSplitSampleCount =
        full && ownFraction >= fleetFraction + LATER_SPLIT_EXCESS ? laterSplitSampleCount + 1 : 0;
    if (firstSplitSampleCount >= MIN_CONSECUTIVE_SAMPLES) {
      splitBusiestGroups(0);
      firstSplitSampleCount = 0;
    } else if (laterSplitSampleCount >= MIN_CONSECUTIVE_SAMPLES) {
      splitBusiestGroups(1);
    }
    trafficByGroup.values().forEach(traffic -> traffic.recentBytes /= 2);
    trafficByGroup
        .values()
        .removeIf(
            traffic ->
                ++traffic.idleSampleCount
                    > (traffic.split ? MAX_IDLE_SAMPLES_AFTER_SPLIT : MAX_IDLE_SAMPLES));
  }

  /**
   * Splits the groups of at least {@code minLevel} that carry the busiest half of the traffic.
   * Groups that were split count toward that half, so that their last pushes cause no more splits.
   */
  private void splitBusiestGroups(int minLevel) {
    List<Traffic> busiestFirst =
        trafficByGroup.values().stream()
            .sorted(Comparator.comparingLong(traffic -> -traffic.recentBytes))
            .toList();
    long excessBytes = busiestFirst.stream().mapToLong(traffic -> traffic.recentBytes).sum() / 2;
    for (Traffic traffic : busiestFirst) {
      if (excessBytes <= 0) {
        return;
      }
      traffic.split |= traffic.splitLevel >= minLevel;
      excessBytes -= traffic.recentBytes;
    }
  }
}
