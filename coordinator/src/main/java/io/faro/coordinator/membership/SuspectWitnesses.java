package io.faro.coordinator.membership;

import io.faro.transport.proto.HeartbeatRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has each silent server, a suspect, probed by some servers that the leader hears, its witnesses.
 * If none of them reaches it either, the cause is not the leader's own network or load.
 */
final class SuspectWitnesses {
  private static final int WITNESS_COUNT = 3;

  /** A single server may share the leader's fault, and has no peer to copy blocks to. */
  private static final int MIN_WITNESS_COUNT = 2;

  /** Bounds the probes of a few survivors. Further suspects follow when these are dead. */
  private static final int MAX_SUSPECTS_PER_SERVER = 16;

  private final Map<Integer, List<Integer>> suspectIdsByWitnessId = new HashMap<>();
  private final Set<Integer> unreachableIds = new HashSet<>();

  /** Assigns {@code suspectIds} to the senders of {@code heartbeats}, and reads their reports. */
  void update(List<Integer> suspectIds, List<HeartbeatRequest> heartbeats) {
    suspectIdsByWitnessId.clear();
    unreachableIds.clear();
    int serverCount = heartbeats.size();
    if (serverCount < MIN_WITNESS_COUNT) {
      return;
    }
    int witnessCount = Math.min(WITNESS_COUNT, serverCount);
    for (int suspectId :
        suspectIds.subList(0, Math.min(suspectIds.size(), MAX_SUSPECTS_PER_SERVER * serverCount))) {
      boolean unreachable = true;
      for (int index = 0; index < witnessCount; index++) {
        // Spread over the server ids, of which neighbours often share a rack.
        HeartbeatRequest heartbeat =
            heartbeats.get((suspectId + index * serverCount / witnessCount) % serverCount);
        suspectIdsByWitnessId
            .computeIfAbsent(heartbeat.getServerId(), id -> new ArrayList<>())
            .add(suspectId);
        unreachable &= heartbeat.getUnreachableServerIdsList().contains(suspectId);
      }
      if (unreachable) {
        unreachableIds.add(suspectId);
      }
    }
  }

  List<Integer> listSuspectIds(int witnessId) {
    return suspectIdsByWitnessId.getOrDefault(witnessId, List.of());
  }

  /** Returns whether every witness of {@code serverId} has failed to reach it. */
  boolean isUnreachable(int serverId) {
    return unreachableIds.contains(serverId);
  }
}
