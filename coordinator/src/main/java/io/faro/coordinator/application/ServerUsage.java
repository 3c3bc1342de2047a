package io.faro.coordinator.application;

import io.faro.transport.proto.Inventory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The bytes that one server stores of each application, which it adds to their totals. */
final class ServerUsage {
  /** Mutable, so that a report creates no long-lived object. */
  private static final class Share {
    long storedBytes;
  }

  private final Map<ApplicationActivity, Share> sharesByApplication = new LinkedHashMap<>();

  /** Of the last inventory after which the shares were complete; 0 if they are not. */
  private long incarnation;

  private long sequence;
  private boolean counted = true;
  private boolean stopped;

  /** Returns whether the server has made a planned stop since its report, and so serves nothing. */
  boolean isStopped() {
    return stopped;
  }

  boolean isOfIncarnation(long reportingIncarnation) {
    return incarnation == reportingIncarnation;
  }

  void setStopped(boolean newStopped) {
    stopped = newStopped;
  }

  /** Sets whether the shares count. Those of a server whose blocks repair replaces do not. */
  void setCounted(boolean newCounted) {
    if (counted != newCounted) {
      counted = newCounted;
      sharesByApplication.forEach(
          (application, share) ->
              application.addStoredBytes(counted ? share.storedBytes : -share.storedBytes));
    }
  }

  /**
   * Prepares for the rows of {@code inventory}, and returns whether the shares are complete with
   * them. They are not after a delta whose base this leader lacks.
   */
  boolean startInventory(long reportingIncarnation, Inventory inventory) {
    boolean whole = inventory.getBaseSequence() == 0;
    boolean complete =
        whole || (reportingIncarnation == incarnation && inventory.getBaseSequence() == sequence);
    if (whole && counted) {
      sharesByApplication.forEach(
          (application, share) -> application.addStoredBytes(-share.storedBytes));
    }
    if (whole) {
      sharesByApplication.clear();
    }
    incarnation = complete ? reportingIncarnation : 0;
    sequence = inventory.getSequence();
    stopped = false;
    return complete;
  }

  void setStoredBytes(ApplicationActivity application, long storedBytes) {
    Share share = sharesByApplication.computeIfAbsent(application, key -> new Share());
    if (counted) {
      application.addStoredBytes(storedBytes - share.storedBytes);
    }
    share.storedBytes = storedBytes;
  }

  /** Returns whether the last whole inventory, or a delta since, has listed {@code application}. */
  boolean hasListed(ApplicationActivity application) {
    return sharesByApplication.containsKey(application);
  }

  /** Passes each listed application to {@code action}, and forgets those that have ended. */
  void visitApplications(Consumer<ApplicationActivity> action) {
    sharesByApplication
        .keySet()
        .removeIf(
            application -> {
              action.accept(application);
              return !application.isRunning();
            });
  }
}
