package io.faro.coordinator.application;

import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.LeaderClock;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the leases that pushes and reads on an unreachable server may have renewed. The leader
 * cannot tell a rack that has lost power from one that is cut off together with a running job.
 */
final class UnreportedActivity {
  private final long deadTimeoutMillis;
  private final LeaderClock clock;
  private final Membership membership;

  /** A server without an entry counts as heard at this leader's election. */
  private final Map<Integer, Long> reportMillisByServerId = new HashMap<>();

  UnreportedActivity(CoordinatorSettings settings, LeaderClock clock, Membership membership) {
    this.deadTimeoutMillis = settings.deadTimeout().toMillis();
    this.clock = clock;
    this.membership = membership;
  }

  /** Returns whether this report follows a gap, whose activity the server may have forgotten. */
  boolean recordReport(int serverId) {
    long gapMillis = clock.getMillis() - getReportMillis(serverId);
    reportMillisByServerId.put(serverId, clock.getMillis());
    return gapMillis > getMarginMillis();
  }

  void removeServer(int serverId) {
    reportMillisByServerId.remove(serverId);
  }

  /**
   * Removes from {@code expired} the applications that may be using {@code server}, if its report
   * is overdue: those that it stores, and those whose driver became silent at the same time.
   */
  void removePossibleUsers(
      ServerRecord server, ServerUsage usage, Set<ApplicationActivity> expired) {
    long reportMillis = getReportMillis(Membership.getId(server));
    if (usage.isStopped() || clock.getMillis() - reportMillis <= getReportDelayMillis()) {
      return;
    }
    expired.removeIf(
        application ->
            usage.getApplicationIds().contains(application.getId())
                || Math.abs(reportMillis - application.getDriverContactMillis())
                    <= getMarginMillis());
  }

  /** Returns how late a server reports at most: an inventory interval and two heartbeats. */
  long getReportDelayMillis() {
    return membership.getInventoryIntervalMillis() + 2_000;
  }

  private long getMarginMillis() {
    return getReportDelayMillis() + deadTimeoutMillis;
  }

  private long getReportMillis(int serverId) {
    return reportMillisByServerId.getOrDefault(serverId, 0L);
  }
}
