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
   * @param pushedBytes the part of {@code writtenBytes} that this process has received
   * @param lostBytes written bytes that have vanished from this server, and may return with a disk
   */
  private record Share(
      ApplicationActivity application,
      long storedBytes,
      long writtenBytes,
      long earlierCopiedBytes,
      int deletionHash,
      long pushedBytes,
      long lostBytes) {
    long getCopiedBytes() {
      return storedBytes - writtenBytes;
    }

    Share withLostBytes(long byteCount) {
      return new Share(
          application,
          storedBytes,
          writtenBytes,
          earlierCopiedBytes,
          deletionHash,
          pushedBytes,
          byteCount);
    }
  }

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

  /** Stops counting what the server stores now. The copies that replace it count instead. */
  void markReplaced() {
    if (!replaced) {
      withdrawShares();
      stopped = false;
      replaced = true;
      shares.forEach(share -> share.application.addDisplacedBytes(share.writtenBytes));
    }
  }

  /** Stops counting until the next inventory, because a stopped server reports no deletions. */
  void markStopped() {
    withdrawShares();
    stopped = !replaced;
  }

  /** Leaves out the first report after an absence, which has shuffles that are deleted already. */
  void skipReportAfterReturn() {
    if (returned) {
      markStopped();
      reportSkipped = true;
    }
  }

  /**
   * Replaces the usage.
   *
   * @param anyServerReplaced whether a member is dead or being decommissioned
   * @param findRunning returns null for an application that has ended
   */
  void update(
      long reportingIncarnation,
      Inventory inventory,
      boolean anyServerReplaced,
      LongFunction<@Nullable ApplicationActivity> findRunning) {
    boolean wasReplaced = replaced;
    boolean restarted = reportingIncarnation != incarnation;
    returned = (stopped || replaced) && !reportSkipped;
    reportSkipped = false;
    withdrawShares();
    Map<Long, Share> previousById = new HashMap<>();
    for (Share share : shares) {
      previousById.put(share.application.getId(), share);
    }
    shares = new ArrayList<>(inventory.getApplicationsCount());
    for (ApplicationUsage usage : inventory.getApplicationsList()) {
      ApplicationActivity application = findRunning.apply(usage.getApplicationId());
      if (application == null) {
        continue;
      }
      Share previous = previousById.remove(application.getId());
      Share share = createShare(application, usage, previous, restarted);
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
                share.deletionHash,
                share.pushedBytes,
                0);
      } else if (incarnation == 0) {
        // A new leader takes the copies for those of absent servers, until one of them returns.
        application.addDisplacedBytes(
            wasReplaced ? -share.writtenBytes : anyServerReplaced ? usage.getCopiedBytes() : 0);
      } else if (previous != null) {
        share =
            share.withLostBytes(
                previous.lostBytes + updateDisplacedBytes(previous, share, usage, restarted));
      }
      if (wasReplaced && previous != null) {
        // After the losses, which would otherwise restore what a deletion has taken back.
        application.addDisplacedBytes(-previous.writtenBytes);
      }
      application.addBytes(share.storedBytes, share.writtenBytes);
      shares.add(share);
    }
    // A deleted shuffle stays in the report, so these bytes were lost.
    for (Share lost : previousById.values()) {
      if (lost.application.isRunning() && lost.lostBytes + lost.writtenBytes > 0) {
        lost.application.addDisplacedBytes(wasReplaced ? 0 : lost.writtenBytes);
        shares.add(new Share(lost.application, 0, 0, 0, 0, 0, lost.lostBytes + lost.writtenBytes));
      }
    }
    incarnation = reportingIncarnation;
    stopped = false;
    replaced = false;
  }

  private void withdrawShares() {
    if (!stopped && !replaced) {
      shares.forEach(share -> share.application.addBytes(-share.storedBytes, -share.writtenBytes));
    }
  }

  /**
   * Applies the losses, returns and deleted copies between two reports. In doubt, it lowers the
   * usage. Returns the written bytes that the server has lost; negative if they have returned.
   */
  private static long updateDisplacedBytes(
      Share previous, Share share, ApplicationUsage usage, boolean restarted) {
    long addedBytes = share.writtenBytes - previous.writtenBytes;
    long lostBytes = 0;
    if (previous.deletionHash != share.deletionHash) {
      share.application.addDisplacedBytes(
          Math.min(0, share.getCopiedBytes() - previous.getCopiedBytes()));
    } else if (addedBytes < 0) {
      lostBytes = -addedBytes;
    }
    long returnedBytes =
        addedBytes - Math.max(0, share.pushedBytes - (restarted ? 0 : previous.pushedBytes));
    if (usage.hasCopiedBytes() && returnedBytes > 0) {
      lostBytes = -Math.min(previous.lostBytes, returnedBytes);
    }
    share.application.addDisplacedBytes(lostBytes);
    return lostBytes;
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
              uncopiedBytes - usage.getPushedBytes(),
              restarted ? previous.getCopiedBytes() : previous.earlierCopiedBytes);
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
        deletionHash,
        usage.getPushedBytes(),
        0);
  }
}
