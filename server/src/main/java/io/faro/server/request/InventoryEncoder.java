package io.faro.server.request;

import io.faro.core.ShuffleKey;
import io.faro.storage.StoredShuffle;
import io.faro.transport.WaitSum;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.ShuffleUsage;
import io.faro.transport.proto.WaitTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Encodes a server's inventories, each as a delta if the leader has accepted the previous one.
 * Confined to the control loop.
 */
final class InventoryEncoder {
  private Map<ShuffleKey, StoredShuffle> lastShuffles = Map.of();
  private long lastSequence;
  private boolean lastAccepted;

  /** {@code waitTimesByActiveId} has the applications with requests since the last inventory. */
  Inventory.Builder encode(List<StoredShuffle> shuffles, Map<Long, WaitSum> waitTimesByActiveId) {
    Map<ShuffleKey, StoredShuffle> baseShuffles = lastAccepted ? lastShuffles : Map.of();
    Map<ShuffleKey, StoredShuffle> currentShuffles = new HashMap<>();
    Map<Long, Long> storedBytesById = new HashMap<>();
    Map<Long, ApplicationUsage.Builder> rowsById = new TreeMap<>();
    waitTimesByActiveId.forEach(
        (id, times) -> getRow(rowsById, id).setActive(true).setWaitTimes(times.toWaitTimes()));
    for (StoredShuffle stored : shuffles) {
      ShuffleKey key = stored.shuffle();
      currentShuffles.put(key, stored);
      storedBytesById.merge(key.applicationId(), stored.storedBytes(), Long::sum);
      StoredShuffle base = baseShuffles.get(key);
      if (stored.equals(base)) {
        continue;
      }
      ApplicationUsage.Builder row = getRow(rowsById, key.applicationId());
      // A store that has forgotten a deletion needs it again, as for a new shuffle.
      if (base == null || stored.deletedBelowAttemptId() < base.deletedBelowAttemptId()) {
        row.addShuffles(
            ShuffleUsage.newBuilder()
                .setShuffleId(key.shuffleId())
                .setDeletedBelowAttemptId(stored.deletedBelowAttemptId()));
      }
    }
    baseShuffles.keySet().stream()
        .filter(key -> !currentShuffles.containsKey(key))
        .forEach(key -> getRow(rowsById, key.applicationId()));
    Inventory.Builder inventory =
        Inventory.newBuilder()
            .setBaseSequence(lastAccepted ? lastSequence : 0)
            .setSequence(++lastSequence);
    rowsById.forEach(
        (id, row) -> addRow(inventory, row.setStoredBytes(storedBytesById.getOrDefault(id, 0L))));
    lastShuffles = currentShuffles;
    lastAccepted = false;
    return inventory;
  }

  /** Records the answer to the last inventory. Without one, the next inventory is whole. */
  void recordAnswer(boolean acceptsDelta) {
    lastAccepted = acceptsDelta;
  }

  /** Returns whether the store had {@code shuffle} at the last inventory. */
  boolean wasStored(ShuffleKey shuffle) {
    return lastShuffles.containsKey(shuffle);
  }

  private static void addRow(Inventory.Builder inventory, ApplicationUsage.Builder row) {
    if (inventory.getBaseSequence() == 0
        || row.getShufflesCount() > 0
        || !row.getWaitTimes().equals(WaitTimes.getDefaultInstance())) {
      inventory.addApplications(row);
    } else {
      inventory
          .addChangedIds(row.getApplicationId())
          .addChangedStoredBytes(row.getStoredBytes())
          .addChangedActive(row.getActive());
    }
  }

  private static ApplicationUsage.Builder getRow(
      Map<Long, ApplicationUsage.Builder> rowsById, long applicationId) {
    return rowsById.computeIfAbsent(
        applicationId, id -> ApplicationUsage.newBuilder().setApplicationId(id));
  }
}
