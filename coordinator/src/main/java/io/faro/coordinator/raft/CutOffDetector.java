package io.faro.coordinator.raft;

import io.faro.transport.Methods;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Detects a leader that its peers reach and the servers do not. Raft keeps such a leader. Silence
 * alone may mean that the servers are down, so a follower must have received their heartbeats.
 */
final class CutOffDetector {
  /** About 5 s. The first such interval without a heartbeat only starts the comparison. */
  private static final int INTERVAL_POLLS = 50;

  private final StallCounter heartbeatStall = new StallCounter();
  private Map<String, Long> earlierCountsByAddress = Map.of();

  /** A server that has just started sends registrations instead of heartbeats, so both count. */
  static long countServerRequests(Map<String, Long> countsByMethod) {
    return countsByMethod.getOrDefault(Methods.HEARTBEAT.name(), 0L)
        + countsByMethod.getOrDefault(Methods.REGISTER_SERVER.name(), 0L);
  }

  /**
   * Returns the peers to which the leadership should move.
   *
   * @param ownCount the heartbeats that this process has received; empty unless it leads
   */
  List<String> pollBetterLeaders(OptionalLong ownCount, Map<String, Long> countsByAddress) {
    int silentPollCount = heartbeatStall.recordPoll(ownCount);
    if (silentPollCount % INTERVAL_POLLS != 0) {
      return List.of();
    }
    Map<String, Long> earlierCounts = earlierCountsByAddress;
    earlierCountsByAddress = countsByAddress;
    return countsByAddress.entrySet().stream()
        .filter(
            peer ->
                silentPollCount > INTERVAL_POLLS
                    && peer.getValue() > earlierCounts.getOrDefault(peer.getKey(), Long.MAX_VALUE))
        .map(Map.Entry::getKey)
        .toList();
  }
}
