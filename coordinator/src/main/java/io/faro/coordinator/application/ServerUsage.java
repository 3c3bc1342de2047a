package io.faro.coordinator.application;

import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Inventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one server adds to the stored and the written bytes of the applications. */
final class ServerUsage {
  /**
   * One application's part of the last report.
   *
   * @param writtenBytes the part of {@code storedBytes} that clients wrote, and repair did not
   * @param earlierCopiedBytes what repair wrote before the server's restart, or may have copied
   *     away
   * @param deletionHash changes with each deletion that the server applies
   */
  private record Share(
      ApplicationActivity application,
      long storedBytes,
      long writtenBytes,
      long earlierCopiedBytes,
      int deletionHash) {}

  private List<Share> shares = List.of();

  /** Of the last report; 0 before the first. */
  private long incarnation;

  private boolean replaced;
  private boolean stopped;
  private boolean returned;
  private boolean reportSkipped;

  /** Returns whether the server is in a planned stop, and so serves nothing. */
  boolean isStopped() {
    return stopped;
  }

  /** Returns the applications of the last report. */
  Set<ApplicationActivity> listApplications() {
    return shares.stream().map(Share::application).collect(Collectors.toSet());
  }

  /** Stops counting what the server stores now. It still counts as written, for its new copies. */
  void markReplaced() {
    if (stopped) {
      stopped = false;
      replaced = true;
      shares.forEach(share -> share.application.addBytes(0, share.writtenBytes));
    } else if (!replaced) {
      replaced = true;
      shares.forEach(share -> share.application.addBytes(-share.storedBytes, 0));
    }
  }

  /** Stops counting until the next inventory, because a stopped server reports no deletions. */
  void markStopped() {
    if (!stopped && !replaced) {
      stopped = true;
      shares.forEach(share -> share.application.addBytes(-share.storedBytes, -share.writtenBytes));
    }
  }

  /** Leaves out the first report after an absence, which has shuffles that are deleted already. */
  void skipReportAfterReturn() {
    if (returned) {
      markStopped();
      reportSkipped = true;
    }
  }

  /** Replaces the usage. {@code findRunning} returns null for an application that has ended. */
  void update(
      long reportingIncarnation,
      Inventory inventory,
      LongFunction<@Nullable ApplicationActivity> findRunning) {
    boolean wasReplaced = replaced;
    returned = (stopped || replaced) && !reportSkipped;
    reportSkipped = false;
    markReplaced();
    Map<Long, Share> previousById = new HashMap<>();
    for (Share share : shares) {
      share.application.addBytes(0, -share.writtenBytes);
      previousById.put(share.application.getId(), share);
    }
    shares = new ArrayList<>(inventory.getApplicationsCount());
    for (ApplicationUsage usage : inventory.getApplicationsList()) {
      ApplicationActivity application = findRunning.apply(usage.getApplicationId());
      if (application == null) {
        continue;
      }
      Share previous = previousById.remove(application.getId());
      Share share = createShare(application, usage, previous, reportingIncarnation != incarnation);
      if (usage.getStoredBytes() > 0 && !usage.hasCopiedBytes()) {
        application.recordUnmarkedCopies();
      }
      if (wasReplaced && application.mayHaveUnmarkedCopies()) {
        // Its blocks may already count at their new location.
        share =
            new Share(
                application,
                share.storedBytes,
                0,
                share.earlierCopiedBytes + share.writtenBytes,
                share.deletionHash);
      } else if (incarnation == 0) {
        // A new leader takes the copies for those of absent servers, until one of them returns.
        application.addDisplacedBytes(wasReplaced ? -share.writtenBytes : usage.getCopiedBytes());
      } else if (previous != null && previous.deletionHash == share.deletionHash) {
        application.addDisplacedBytes(Math.max(0, previous.writtenBytes - share.writtenBytes));
      }
      application.addBytes(share.storedBytes, share.writtenBytes);
      shares.add(share);
    }
    // A deleted shuffle stays in the report, so these bytes were lost.
    previousById.values().forEach(lost -> lost.application.addDisplacedBytes(lost.writtenBytes));
    incarnation = reportingIncarnation;
    replaced = false;
  }

  private static Share createShare(
      ApplicationActivity application,
      ApplicationUsage usage,
      @Nullable Share previous,
      boolean restarted) {
    long uncopiedBytes = usage.getStoredBytes() - usage.getCopiedBytes();
    long earlierCopiedBytes = 0;
    if (previous != null) {
      earlierCopiedBytes =
          Math.min(
              uncopiedBytes,
              restarted
                  ? previous.storedBytes - previous.writtenBytes
                  : previous.earlierCopiedBytes);
    }
    int deletionHash =
        usage.getShufflesList().stream()
            .filter(shuffle -> shuffle.getDeletedBelowAttemptId() > 0)
            .mapToInt(
                shuffle -> Objects.hash(shuffle.getShuffleId(), shuffle.getDeletedBelowAttemptId()))
            .sum();
    return new Share(
        application,
        usage.getStoredBytes(),
        uncopiedBytes - earlierCopiedBytes,
        earlierCopiedBytes,
        deletionHash);
  }
}
