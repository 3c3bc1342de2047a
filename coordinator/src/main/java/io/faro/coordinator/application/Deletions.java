package io.faro.coordinator.application;

import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ApplicationRecord;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.Limits;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.DeletionCursor;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.RecentDeletions;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.proto.ShuffleUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The shuffle deletions that servers may still have to apply. The oldest is forgotten when the
 * table is full, but never before every running server has applied it.
 */
final class Deletions {
  private static final int MAX_DELETIONS = 200_000;
  private static final int MAX_DELETIONS_PER_RENEWAL = 10_000;

  private record Key(long applicationId, int shuffleId) {}

  private final StateWriter writer;
  private final ClusterState state;

  /** Oldest first. Sequence numbers start at 1 with each leader. */
  private final Map<Key, Long> sequencesByKey = new LinkedHashMap<>();

  /** The server's last inventory needed no deletion up to this sequence number. */
  private final Map<Integer, Long> appliedSequencesByServerId = new HashMap<>();

  /** The last {@link Limits#MAX_RECENT_DELETIONS} deletions, by sequence number. */
  private final NavigableMap<Long, ShuffleDeletion> recentDeletions = new TreeMap<>();

  private final long sequenceId;
  private long lastSequence;

  /** {@code sequenceId} tells the sequence numbers of this leader from those of others. */
  Deletions(StateWriter writer, long sequenceId) {
    this.sequenceId = sequenceId;
    this.writer = writer;
    this.state = writer.getState();
    for (ApplicationRecord application : state.getApplications()) {
      state.getDeletions(application.getApplicationId()).values().forEach(this::appendDeletion);
    }
  }

  /** Records all of {@code deletions}, or none with a failure that the driver retries. */
  void add(long applicationId, List<ShuffleDeletion> deletions) {
    Limits.checkRange("the deletion count", deletions.size(), 0, MAX_DELETIONS_PER_RENEWAL);
    forgetOldest(sequencesByKey.size() + deletions.size() - MAX_DELETIONS);
    for (ShuffleDeletion deletion : deletions) {
      ShuffleDeletion existing = state.getDeletions(applicationId).get(deletion.getShuffleId());
      if (existing == null || existing.getBelowAttemptId() < deletion.getBelowAttemptId()) {
        ShuffleDeletion recorded =
            toMessage(new Key(applicationId, deletion.getShuffleId()))
                .setBelowAttemptId(deletion.getBelowAttemptId())
                .build();
        appendDeletion(recorded);
        writer.write(Change.newBuilder().setPutDeletion(recorded));
      }
    }
  }

  /** Returns the deletions that {@code usage} shows its server has not applied. */
  List<ShuffleDeletion> findMissed(ApplicationUsage usage) {
    if (usage.getShufflesCount() == 0) {
      return List.of();
    }
    Map<Integer, ShuffleDeletion> deletions = state.getDeletions(usage.getApplicationId());
    List<ShuffleDeletion> missed = new ArrayList<>();
    for (ShuffleUsage shuffle : usage.getShufflesList()) {
      ShuffleDeletion deletion = deletions.get(shuffle.getShuffleId());
      if (deletion != null && deletion.getBelowAttemptId() > shuffle.getDeletedBelowAttemptId()) {
        missed.add(deletion);
      }
    }
    return missed;
  }

  /** Returns whether {@link #listRecent} omits no deletion after {@code cursor}. */
  boolean isRecent(DeletionCursor cursor) {
    return cursor.getSequenceId() == sequenceId
        && lastSequence - cursor.getIndex() <= Limits.MAX_RECENT_DELETIONS;
  }

  /**
   * Records that a server has applied all but {@code missed}. A delta shows that only for the
   * deletions up to its cursor.
   */
  void recordApplied(int serverId, Inventory inventory, List<ShuffleDeletion> missed) {
    long appliedSequence =
        inventory.getBaseSequence() == 0 ? lastSequence : inventory.getDeletionCursor().getIndex();
    for (ShuffleDeletion deletion : missed) {
      Key key = new Key(deletion.getApplicationId(), deletion.getShuffleId());
      appliedSequence =
          Math.min(appliedSequence, Objects.requireNonNull(sequencesByKey.get(key)) - 1);
    }
    appliedSequencesByServerId.put(serverId, appliedSequence);
  }

  /** Returns the recent deletions after {@code cursor}. */
  RecentDeletions.Builder listRecent(DeletionCursor cursor) {
    long index = cursor.getSequenceId() == sequenceId ? cursor.getIndex() : 0;
    return RecentDeletions.newBuilder()
        .addAllDeletions(recentDeletions.tailMap(index, false).values())
        .setCursor(DeletionCursor.newBuilder().setSequenceId(sequenceId).setIndex(lastSequence));
  }

  /** Must precede the removal of the application from the state, which removes its deletions. */
  void removeApplication(long applicationId) {
    state
        .getDeletions(applicationId)
        .keySet()
        .forEach(shuffleId -> sequencesByKey.remove(new Key(applicationId, shuffleId)));
  }

  void removeServer(int serverId) {
    appliedSequencesByServerId.remove(serverId);
  }

  private void appendDeletion(ShuffleDeletion deletion) {
    Key key = new Key(deletion.getApplicationId(), deletion.getShuffleId());
    sequencesByKey.remove(key);
    sequencesByKey.put(key, ++lastSequence);
    recentDeletions.put(lastSequence, deletion);
    recentDeletions.remove(lastSequence - Limits.MAX_RECENT_DELETIONS);
  }

  private void forgetOldest(int deletionCount) {
    if (deletionCount <= 0) {
      return;
    }
    long appliedSequence =
        state.getServers().stream()
            .filter(server -> !server.getDead() && !server.getDrained())
            .mapToLong(
                server -> appliedSequencesByServerId.getOrDefault(Membership.getId(server), 0L))
            .min()
            .orElse(0);
    Iterator<Map.Entry<Key, Long>> oldest = sequencesByKey.entrySet().iterator();
    for (int count = 0; count < deletionCount; count++) {
      Map.Entry<Key, Long> entry = oldest.next();
      if (entry.getValue() > appliedSequence) {
        throw Checks.newUnavailableFailure(
            "the servers have yet to apply up to " + MAX_DELETIONS + " earlier deletions");
      }
      writer.write(Change.newBuilder().setRemoveDeletion(toMessage(entry.getKey())));
      oldest.remove();
    }
  }

  private static ShuffleDeletion.Builder toMessage(Key key) {
    return ShuffleDeletion.newBuilder()
        .setApplicationId(key.applicationId())
        .setShuffleId(key.shuffleId());
  }
}
