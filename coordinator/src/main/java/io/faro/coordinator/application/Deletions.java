package io.faro.coordinator.application;

import com.google.protobuf.ByteString;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ApplicationRecord;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.FeatureLevel;
import io.faro.core.Limits;
import io.faro.core.block.AttemptSet;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.DeletionCursor;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.RecentDeletions;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.proto.ShuffleUsage;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The shuffle deletions that servers may still have to apply. The oldest is forgotten when the
 * table is full, but never before every running server has applied its watermark.
 */
final class Deletions {
  private static final int MAX_DELETIONS = 200_000;
  private static final int MAX_DELETIONS_PER_RENEWAL = 10_000;

  /** Of the encoded sets, in which an attempt takes about 3 bytes. One response may have all. */
  private static final int MAX_ATTEMPT_BYTES = 16 << 20;

  private static final int MAX_ATTEMPT_BYTES_PER_APPLICATION = 512 << 10;

  private record Key(long applicationId, int shuffleId) {}

  private final StateWriter writer;
  private final ClusterState state;

  /** Oldest first. Sequence numbers start at 1 with each leader. */
  private final Map<Key, Long> sequencesByKey = new LinkedHashMap<>();

  /** The server's last inventory needed no deletion up to this sequence number. */
  private final Map<Integer, Long> appliedSequencesByServerId = new HashMap<>();

  /** The last {@link Limits#MAX_RECENT_DELETIONS} deletions, by sequence number. */
  private final NavigableMap<Long, ShuffleDeletion> recentDeletions = new TreeMap<>();

  private final Long2LongOpenHashMap attemptBytesByApplicationId = new Long2LongOpenHashMap();
  private final long sequenceId;
  private long attemptBytes;
  private long lastSequence;

  /** {@code sequenceId} tells the sequence numbers of this leader from those of others. */
  Deletions(StateWriter writer, long sequenceId) {
    this.sequenceId = sequenceId;
    this.writer = writer;
    this.state = writer.getState();
    for (ShuffleDeletion deletion : listByEstimatedAge(state)) {
      addAttemptBytes(deletion.getApplicationId(), deletion.getAttempts().size());
      appendDeletion(deletion);
    }
  }

  /**
   * The state orders deletions only within an application, so this interleaves the applications
   * evenly. A recent deletion among the oldest would block a full table until servers report again.
   */
  private static List<ShuffleDeletion> listByEstimatedAge(ClusterState state) {
    record Entry(ShuffleDeletion deletion, double position) {}
    List<Entry> entries = new ArrayList<>();
    for (ApplicationRecord application : state.getApplications()) {
      Collection<ShuffleDeletion> deletions =
          state.getDeletions(application.getApplicationId()).values();
      double rank = 0;
      for (ShuffleDeletion deletion : deletions) {
        entries.add(new Entry(deletion, ++rank / deletions.size()));
      }
    }
    entries.sort(Comparator.comparingDouble(Entry::position));
    return entries.stream().map(Entry::deletion).toList();
  }

  /** Records all of {@code deletions}, or none with a failure that the driver retries. */
  void add(long applicationId, List<ShuffleDeletion> deletions) {
    Limits.checkRange("the deletion count", deletions.size(), 0, MAX_DELETIONS_PER_RENEWAL);
    forgetOldest(sequencesByKey.size() + deletions.size() - MAX_DELETIONS);
    for (ShuffleDeletion deletion : deletions) {
      Key key = new Key(applicationId, deletion.getShuffleId());
      recordDeletion(mergeDeletion(key, deletion.getBelowAttemptId(), AttemptSet.EMPTY));
    }
  }

  /**
   * Records the attempts of all of {@code deletions}, or of none if they exceed a limit or a server
   * may not support them. Returns whether it did.
   */
  boolean addAttempts(long applicationId, List<ShuffleDeletion> deletions) {
    if (deletions.isEmpty() || !state.getFeatureLevel().isAtLeast(FeatureLevel.V0_3_0)) {
      return false;
    }
    Limits.checkRange("the deletion count", deletions.size(), 0, MAX_DELETIONS_PER_RENEWAL);
    Map<Key, AttemptSet> attemptsByKey = new LinkedHashMap<>();
    for (ShuffleDeletion deletion : deletions) {
      Key key = new Key(applicationId, deletion.getShuffleId());
      if (attemptsByKey.put(key, decodeAttempts(deletion)) != null) {
        throw new IllegalArgumentException("attempt_deletions repeats shuffle " + key.shuffleId());
      }
    }
    forgetOldest(sequencesByKey.size() + deletions.size() - MAX_DELETIONS);
    List<ShuffleDeletion> merged = new ArrayList<>();
    attemptsByKey.forEach((key, attempts) -> merged.add(mergeDeletion(key, 0, attempts)));
    long addedBytes = merged.stream().mapToLong(this::countAddedBytes).sum();
    if (attemptBytes + addedBytes > MAX_ATTEMPT_BYTES
        || attemptBytesByApplicationId.get(applicationId) + addedBytes
            > MAX_ATTEMPT_BYTES_PER_APPLICATION) {
      return false;
    }
    merged.forEach(this::recordDeletion);
    return true;
  }

  /**
   * Returns the deletions that the server of {@code usage} may not have applied. A server stores no
   * attempts, so it gets them whenever it lists their shuffle.
   */
  List<ShuffleDeletion> findMissed(ApplicationUsage usage) {
    return findDeletions(
        usage,
        (deletion, shuffle) ->
            raisesWatermark(deletion, shuffle) || !deletion.getAttempts().isEmpty());
  }

  /** Returns whether {@code usage} counts bytes that its server will delete at once. */
  boolean hasMissedWatermark(ApplicationUsage usage) {
    return !findDeletions(usage, Deletions::raisesWatermark).isEmpty();
  }

  /** Returns whether {@link #listRecent} omits no deletion after {@code cursor}. */
  boolean isRecent(DeletionCursor cursor) {
    return cursor.getSequenceId() == sequenceId
        && lastSequence - cursor.getIndex() <= Limits.MAX_RECENT_DELETIONS;
  }

  /**
   * Records that a server has applied all but the watermarks that its inventory lacks. A delta
   * shows that only for the deletions up to its cursor. Attempts do not count, because no inventory
   * confirms them while their shuffle lives.
   */
  void recordApplied(int serverId, Inventory inventory) {
    long appliedSequence =
        inventory.getBaseSequence() == 0 ? lastSequence : inventory.getDeletionCursor().getIndex();
    for (ApplicationUsage usage : inventory.getApplicationsList()) {
      for (ShuffleDeletion missed : findDeletions(usage, Deletions::raisesWatermark)) {
        long sequence = Objects.requireNonNull(sequencesByKey.get(getKey(missed)));
        appliedSequence = Math.min(appliedSequence, sequence - 1);
      }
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
    for (ShuffleDeletion deletion : state.getDeletions(applicationId).values()) {
      removeSequence(getKey(deletion));
    }
    attemptBytes -= attemptBytesByApplicationId.remove(applicationId);
  }

  void removeServer(int serverId) {
    appliedSequencesByServerId.remove(serverId);
  }

  private List<ShuffleDeletion> findDeletions(
      ApplicationUsage usage, BiPredicate<ShuffleDeletion, ShuffleUsage> filter) {
    if (usage.getShufflesCount() == 0) {
      return List.of();
    }
    Map<Integer, ShuffleDeletion> deletions = state.getDeletions(usage.getApplicationId());
    List<ShuffleDeletion> found = new ArrayList<>();
    for (ShuffleUsage shuffle : usage.getShufflesList()) {
      ShuffleDeletion deletion = deletions.get(shuffle.getShuffleId());
      if (deletion != null && filter.test(deletion, shuffle)) {
        found.add(deletion);
      }
    }
    return found;
  }

  private static boolean raisesWatermark(ShuffleDeletion deletion, ShuffleUsage shuffle) {
    return deletion.getBelowAttemptId() > shuffle.getDeletedBelowAttemptId();
  }

  /** Returns the shuffle's record, or an empty one. */
  private ShuffleDeletion getDeletion(Key key) {
    ShuffleDeletion deletion = state.getDeletions(key.applicationId()).get(key.shuffleId());
    return deletion == null ? toMessage(key).build() : deletion;
  }

  private ShuffleDeletion mergeDeletion(Key key, long belowAttemptId, AttemptSet attempts) {
    ShuffleDeletion existing = getDeletion(key);
    long watermark = Math.max(belowAttemptId, existing.getBelowAttemptId());
    AttemptSet merged =
        decodeAttempts(existing).union(attempts).subtract(AttemptSet.below(watermark));
    return toMessage(key)
        .setBelowAttemptId(watermark)
        .setAttempts(ByteString.copyFrom(merged.encode()))
        .build();
  }

  private void recordDeletion(ShuffleDeletion deletion) {
    if (!deletion.equals(getDeletion(getKey(deletion)))) {
      addAttemptBytes(deletion.getApplicationId(), countAddedBytes(deletion));
      appendDeletion(deletion);
      writer.write(Change.newBuilder().setPutDeletion(deletion));
    }
  }

  private long countAddedBytes(ShuffleDeletion deletion) {
    return (long) deletion.getAttempts().size()
        - getDeletion(getKey(deletion)).getAttempts().size();
  }

  private void addAttemptBytes(long applicationId, long byteCount) {
    if (byteCount != 0) {
      attemptBytes += byteCount;
      attemptBytesByApplicationId.addTo(applicationId, byteCount);
    }
  }

  /** A server that has yet to hear of a watermark still gets it, but not the attempts. */
  private void removeSequence(Key key) {
    recentDeletions.computeIfPresent(
        Objects.requireNonNullElse(sequencesByKey.remove(key), 0L),
        (unused, deletion) ->
            deletion.getBelowAttemptId() == 0
                ? null
                : deletion.toBuilder().clearAttempts().build());
  }

  private void appendDeletion(ShuffleDeletion deletion) {
    Key key = getKey(deletion);
    removeSequence(key);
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
      addAttemptBytes(
          entry.getKey().applicationId(), -getDeletion(entry.getKey()).getAttempts().size());
      writer.write(Change.newBuilder().setRemoveDeletion(toMessage(entry.getKey())));
      oldest.remove();
    }
  }

  private static AttemptSet decodeAttempts(ShuffleDeletion deletion) {
    return AttemptSet.decode(deletion.getAttempts().asReadOnlyByteBuffer());
  }

  private static Key getKey(ShuffleDeletion deletion) {
    return new Key(deletion.getApplicationId(), deletion.getShuffleId());
  }

  private static ShuffleDeletion.Builder toMessage(Key key) {
    return ShuffleDeletion.newBuilder()
        .setApplicationId(key.applicationId())
        .setShuffleId(key.shuffleId());
  }
}
