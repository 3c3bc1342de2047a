package io.faro.coordinator.application;

import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Inventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one server adds to the stored bytes of the applications. Blocks that were copied away from a
 * dead or decommissioning server count only at their new location, also after the server returns.
 */
final class ServerUsage {
  private List<ApplicationActivity> applications = List.of();
  private long[] countedBytes = {};

  /** Copies beyond the replication factor. Deletions lower them to the reported bytes. */
  private Map<Long, Long> surplusBytesByApplicationId = Map.of();

  private boolean replaced;

  /** Stops counting what the server stores now, because other servers copy it. */
  void markReplaced() {
    subtractCountedBytes();
    replaced = true;
  }

  /** Replaces the usage. {@code findRunning} returns null for an application that has ended. */
  void update(Inventory inventory, LongFunction<@Nullable ApplicationActivity> findRunning) {
    subtractCountedBytes();
    Map<Long, Long> surplus = new HashMap<>();
    applications = new ArrayList<>(inventory.getApplicationsCount());
    countedBytes = new long[inventory.getApplicationsCount()];
    for (ApplicationUsage usage : inventory.getApplicationsList()) {
      ApplicationActivity application = findRunning.apply(usage.getApplicationId());
      if (application == null) {
        continue;
      }
      long surplusBytes =
          replaced
              ? usage.getStoredBytes()
              : Math.min(
                  usage.getStoredBytes(),
                  surplusBytesByApplicationId.getOrDefault(application.getId(), 0L));
      if (surplusBytes > 0) {
        surplus.put(application.getId(), surplusBytes);
      }
      countedBytes[applications.size()] = usage.getStoredBytes() - surplusBytes;
      application.addStoredBytes(usage.getStoredBytes() - surplusBytes);
      applications.add(application);
    }
    surplusBytesByApplicationId = surplus;
    replaced = false;
  }

  private void subtractCountedBytes() {
    for (int index = 0; index < applications.size(); index++) {
      applications.get(index).addStoredBytes(-countedBytes[index]);
    }
    applications = List.of();
  }
}
