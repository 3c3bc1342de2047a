package io.faro.coordinator.upgrade;

import io.faro.transport.proto.UpgradeStep;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The servers that prepare for their wave, because a wave waits for its longest flush. See
 * journal/wave-duration.md.
 *
 * @param flushAheadIds they write their dirty bytes without delay
 * @param avoidedIds the first of them to restart, which get no new partition groups
 * @param nextWaveIds they hand their cached blocks over to the other replicas
 */
public record UpcomingServers(
    Set<Integer> flushAheadIds, Set<Integer> avoidedIds, Set<Integer> nextWaveIds) {
  public static final UpcomingServers NONE = new UpcomingServers(Set.of(), Set.of(), Set.of());

  /** At peak load, a disk's spare bandwidth needs about this long to clear the dirty bytes. */
  private static final long FLUSH_AHEAD_MILLIS = 90_000;

  /** Flushing ahead writes smaller runs, and blocks that would have been deleted unwritten. */
  private static final int MAX_FLUSH_AHEAD_WAVES = 12;

  /** The other servers take the load of the avoided ones. The next wave is always avoided. */
  private static final double MAX_AVOIDED_SERVER_SHARE = 0.25;

  /** Selects those of {@code waves} that start soon if each takes {@code waveMillis}. */
  static UpcomingServers select(
      List<List<UpgradeStep.Builder>> waves, long waveMillis, int serverCount) {
    long waveCount =
        Math.min(MAX_FLUSH_AHEAD_WAVES, 1 + FLUSH_AHEAD_MILLIS / Math.max(1, waveMillis));
    Set<Integer> flushAheadIds = new TreeSet<>();
    Set<Integer> avoidedIds = new TreeSet<>();
    for (int index = 0; index < Math.min(waveCount, waves.size()); index++) {
      waves.get(index).forEach(step -> flushAheadIds.add(step.getServerId()));
      if (index == 0 || flushAheadIds.size() <= MAX_AVOIDED_SERVER_SHARE * serverCount) {
        avoidedIds.addAll(flushAheadIds);
      }
    }
    Set<Integer> nextWaveIds = new TreeSet<>();
    waves.stream()
        .limit(1)
        .flatMap(List::stream)
        .forEach(step -> nextWaveIds.add(step.getServerId()));
    return new UpcomingServers(flushAheadIds, avoidedIds, nextWaveIds);
  }
}
