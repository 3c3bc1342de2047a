package io.faro.coordinator.application;

import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.FeatureLevel;
import io.faro.transport.Display;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The open reads with disk durability that have used some of read.timeout. A restart may take all
 * of it, so none of them may meet one: the restart waits, or its servers first copy the blocks. See
 * journal/bug-wait-report.md.
 */
final class DelayedReads {
  /** Clients report their waits every second. This also covers a few lost reports. */
  private static final long WAIT_REPORT_MILLIS = 5_000;

  /** Restarts wait for this long, because most reads end sooner than a copy would. */
  private static final long WAIT_TIMEOUT_MILLIS = Duration.ofMinutes(20).toMillis();

  /** A shorter time without a delayed read may admit no lock, so the timeout continues. */
  private static final long MIN_REPORT_GAP_MILLIS = Duration.ofMinutes(1).toMillis();

  private final LeaderClock clock;
  private final StateWriter writer;
  private final Membership membership;
  private final UnreportedActivity unreportedActivity;
  private final Collection<ApplicationActivity> runningApplications;

  // Of all applications together, which could otherwise alternate.
  private long firstReportMillis;
  private long lastReportMillis;

  /** {@code runningApplications} is a view. */
  DelayedReads(
      LeaderClock clock,
      StateWriter writer,
      Membership membership,
      UnreportedActivity unreportedActivity,
      Collection<ApplicationActivity> runningApplications) {
    this.clock = clock;
    this.writer = writer;
    this.membership = membership;
    this.unreportedActivity = unreportedActivity;
    this.runningApplications = runningApplications;
  }

  /** Notes that a client of {@code application} has reported a delayed read. */
  void recordReport(ApplicationActivity application) {
    if (application.getStoredBytes() > 0) {
      if (lastReportMillis < getOldestReportMillis() - MIN_REPORT_GAP_MILLIS) {
        firstReportMillis = clock.getMillis();
      }
      lastReportMillis = clock.getMillis();
    }
  }

  Optional<String> findBlockingReason() {
    long oldestMillis = getOldestReportMillis();
    // Any application can register a shuffle with disk durability.
    if (!writer.createsCluster()
        && !runningApplications.isEmpty()
        && oldestMillis < membership.failureDetector.getLastReconnectionMillis()) {
      return Optional.of("the new leader waits for the reports of delayed reads");
    }
    return streamDelayedApplications(oldestMillis)
        .findFirst()
        .filter(application -> !hasWaitTimedOut())
        .map(
            application ->
                "a read of application %d with disk durability has only %s of read.timeout left"
                    .formatted(
                        application.getId(),
                        Display.formatMillis(application.getMinRemainingReadMillis(oldestMillis))));
  }

  List<Long> listApplicationIdsToCopy() {
    return hasWaitTimedOut()
        ? streamDelayedApplications(getOldestReportMillis())
            .map(ApplicationActivity::getId)
            .toList()
        : List.of();
  }

  /** Nodes of 0.2.1 ignore the order to copy. */
  private boolean hasWaitTimedOut() {
    return lastReportMillis - firstReportMillis > WAIT_TIMEOUT_MILLIS
        && writer.getState().getFeatureLevel().isAtLeast(FeatureLevel.V0_3_0);
  }

  /** Clients send the reports, but only the servers say whether there is anything to read. */
  private Stream<ApplicationActivity> streamDelayedApplications(long oldestMillis) {
    return runningApplications.stream()
        .filter(
            application ->
                application.getMinRemainingReadMillis(oldestMillis) != Long.MAX_VALUE
                    && application.getStoredBytes() > 0);
  }

  private long getOldestReportMillis() {
    return clock.getMillis() - WAIT_REPORT_MILLIS - unreportedActivity.getReportDelayMillis();
  }
}
