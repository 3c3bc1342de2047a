package io.faro.coordinator.application;

import io.faro.coordinator.application.ShuffleAccounts.Continuity;
import io.faro.coordinator.application.ShuffleAccounts.Holding;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.ShuffleUsage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one server adds to the usage of the applications. */
final class ServerUsage {
  /**
   * One application's part of the last report.
   *
   * @param returnedBytes what the server had when it returned from the dead, if a server of 0.2.0
   *     or earlier may have copied it. Deletions lower it to {@code storedBytes}.
   */
  private record Share(
      ApplicationActivity application,
      long storedBytes,
      long returnedBytes,
      List<Holding> holdings) {
    void recordLoss() {
      holdings.forEach(application.shuffleAccounts::recordLoss);
    }

    /** Returns the holdings that count while the server is absent. */
    List<Holding> listAbsentHoldings() {
      return returnedBytes == 0 ? holdings : List.of();
    }
  }

  private List<Share> shares = List.of();

  /** Of the last report; 0 before the first. */
  private long incarnation;

  /** This leader has had a shuffle's size, which servers of 0.2.0 and earlier omit. */
  private boolean sizesReported;

  /** The last report had bytes without a shuffle's size. An empty server has none. */
  private boolean sizesOmitted;

  private boolean replaced;

  /** The server is not replaced, and its last report is outdated. */
  private boolean absent;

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
      absent = false;
      stopped = false;
      replaced = true;
      shares.forEach(Share::recordLoss);
    }
  }

  void markStopped() {
    stopped = !replaced;
    markAbsent();
  }

  /** Without shuffle sizes, the last report counts until the server is dead. */
  void markSilent() {
    if (sizesReported) {
      markAbsent();
    }
  }

  /** An absent server reports no deletions, so only shuffles whose size is known still count. */
  private void markAbsent() {
    if (!absent && !replaced) {
      withdrawShares();
      absent = true;
      for (Share share : shares) {
        share.listAbsentHoldings().forEach(share.application.shuffleAccounts::addAbsentHolding);
      }
    }
  }

  /** The first report after an absence has shuffles that are deleted already. */
  void skipReportAfterReturn() {
    if (returned) {
      markAbsent();
      reportSkipped = true;
    }
  }

  /** Replaces the usage. {@code findRunning} returns null for an application that has ended. */
  void update(
      long reportingIncarnation,
      Inventory inventory,
      LongFunction<@Nullable ApplicationActivity> findRunning) {
    Continuity continuity =
        incarnation == 0 || (sizesOmitted && !sizesReported)
            ? Continuity.FIRST
            : reportingIncarnation == incarnation ? Continuity.SAME_PROCESS : Continuity.RESTARTED;
    returned = (absent || replaced) && !reportSkipped;
    reportSkipped = false;
    sizesOmitted = false;
    withdrawShares();
    Map<Long, Share> previousById = new LinkedHashMap<>();
    shares.forEach(share -> previousById.put(share.application.getId(), share));
    shares = new ArrayList<>(inventory.getApplicationsCount());
    for (ApplicationUsage usage : inventory.getApplicationsList()) {
      ApplicationActivity application = findRunning.apply(usage.getApplicationId());
      if (application != null) {
        Share previous = previousById.remove(application.getId());
        shares.add(
            addShare(
                usage,
                previous == null ? new Share(application, 0, 0, List.of()) : previous,
                continuity));
      }
    }
    previousById.values().forEach(Share::recordLoss);
    incarnation = reportingIncarnation;
    absent = false;
    stopped = false;
    replaced = false;
  }

  private Share addShare(ApplicationUsage usage, Share previous, Continuity continuity) {
    ApplicationActivity application = previous.application;
    Map<Integer, Holding> previousById = new LinkedHashMap<>();
    previous.holdings.forEach(holding -> previousById.put(holding.shuffleId(), holding));
    List<Holding> holdings = new ArrayList<>();
    long storedBytes = usage.getStoredBytes();
    long listedBytes = 0;
    for (ShuffleUsage shuffle : usage.getShufflesList()) {
      listedBytes += shuffle.getStoredBytes();
      Holding holding =
          application.shuffleAccounts.addHolding(
              shuffle, previousById.remove(shuffle.getShuffleId()), continuity);
      if (holding == null) {
        storedBytes -= shuffle.getCopiedBytes();
      } else {
        holdings.add(holding);
      }
    }
    // A deleted shuffle stays in the report, so these were lost.
    previousById.values().forEach(application.shuffleAccounts::recordLoss);
    sizesReported |= listedBytes > 0;
    if (listedBytes != usage.getStoredBytes()) {
      sizesOmitted = true;
      application.recordUnmarkedCopies();
    }
    long returnedBytes =
        replaced && application.mayHaveUnmarkedCopies()
            ? storedBytes
            : Math.min(storedBytes, previous.returnedBytes);
    application.addBytes(storedBytes, returnedBytes);
    application.updatePeak();
    return new Share(application, storedBytes, returnedBytes, List.copyOf(holdings));
  }

  private void withdrawShares() {
    for (Share share : shares) {
      ShuffleAccounts accounts = share.application.shuffleAccounts;
      if (absent) {
        share.listAbsentHoldings().forEach(accounts::withdrawAbsentHolding);
      } else if (!replaced) {
        share.application.addBytes(-share.storedBytes, -share.returnedBytes);
        share.holdings.forEach(accounts::withdrawHolding);
      }
    }
  }
}
