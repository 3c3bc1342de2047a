package io.faro.coordinator.membership;

import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.FeatureLevel;
import java.util.random.RandomGenerator;

/**
 * Issues server ids. They are random, because a counter would repeat its values after the log has
 * lost entries. See journal/server-ids.md.
 */
final class ServerIds {
  /** The name of a data directory's owner file has room for nine digits. */
  static final int MAX_ID = 999_999_999;

  /** Coordinators of 0.2.1 refuse higher ids, and need all to be below {@code next_server_id}. */
  static final int MAX_SEQUENTIAL_ID = 1_000_000;

  private static final int MIN_RANDOM_ID = 100_000_000;

  /** Each leader skips the sequential ids that lost entries have most likely issued. */
  private static final int MIN_SEQUENCE_GAP = 1_024;

  private static final int MAX_SEQUENCE_GAP = 5_120;

  private final StateWriter writer;
  private final ClusterState state;
  private final RandomGenerator random;
  private boolean gapSkipped;

  ServerIds(StateWriter writer, RandomGenerator random) {
    this.writer = writer;
    this.state = writer.getState();
    this.random = random;
  }

  int issueId() {
    if (!state.getFeatureLevel().isAtLeast(FeatureLevel.V0_3_0)) {
      return issueSequentialId();
    }
    int serverId;
    do {
      serverId = random.nextInt(MIN_RANDOM_ID, MAX_ID + 1);
    } while (state.findServer(serverId) != null || state.isRemoved(serverId));
    return serverId;
  }

  /** Keeps the sequential ids up to {@code serverId}, which a server has, from being issued. */
  void reserveId(int serverId) {
    if (serverId <= MAX_SEQUENTIAL_ID && serverId >= state.getCluster().getNextServerId()) {
      writer.writeCluster(state.getCluster().toBuilder().setNextServerId(serverId + 1));
    }
  }

  private int issueSequentialId() {
    int serverId =
        state.getCluster().getNextServerId()
            + (gapSkipped ? 0 : random.nextInt(MIN_SEQUENCE_GAP, MAX_SEQUENCE_GAP));
    if (serverId > MAX_SEQUENTIAL_ID) {
      throw Checks.newPreconditionFailure(
          "the next server id %d exceeds the maximum of version 0.2.1, %d; run 'faro upgrade finalize'"
              .formatted(serverId, MAX_SEQUENTIAL_ID));
    }
    gapSkipped = true;
    reserveId(serverId);
    return serverId;
  }
}
