package io.faro.coordinator.application;

import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.transport.proto.MemberStatus;
import java.util.Collection;

/**
 * Counts the milliseconds in which a renewal could succeed: the servers reached this leader, and
 * its log committed. An interval is counted only after both have been observed at its end.
 */
final class LeaseClock {
  /** Servers send a heartbeat every second, so a longer step is an outage. */
  private static final long MAX_STEP_MILLIS = 3_000;

  private final LeaderClock clock;
  private final StateWriter writer;
  private final Membership membership;
  private long confirmedLeaderMillis;
  private long confirmedMillis;
  private boolean commitPending;

  LeaseClock(LeaderClock clock, StateWriter writer, Membership membership) {
    this.clock = clock;
    this.writer = writer;
    this.membership = membership;
  }

  /** Returns the time of a renewal. No later confirmation of the present instant exceeds it. */
  long getMillis() {
    return confirmedMillis + Math.min(clock.getMillis() - confirmedLeaderMillis, MAX_STEP_MILLIS);
  }

  /** Returns the time up to which leases may expire. */
  long getConfirmedMillis() {
    return confirmedMillis;
  }

  void tick() {
    if (commitPending) {
      return;
    }
    commitPending = true;
    long contactMillis = clock.getMillis() - getFleetSilenceMillis();
    writer.runAfterCommit(
        () -> {
          commitPending = false;
          long stepMillis = contactMillis - confirmedLeaderMillis;
          if (stepMillis > 0) {
            confirmedLeaderMillis = contactMillis;
            confirmedMillis += stepMillis > MAX_STEP_MILLIS ? 0 : stepMillis;
          }
        });
  }

  /** Returns the time in which half of the active servers were heard; without one, any server. */
  private long getFleetSilenceMillis() {
    Collection<ServerRecord> servers = writer.getState().getServers();
    long[] silenceMillis =
        servers.stream()
            .filter(server -> server.getMember().getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE)
            .mapToLong(membership::getSilenceMillis)
            .sorted()
            .toArray();
    return silenceMillis.length > 0
        ? silenceMillis[(silenceMillis.length - 1) / 2]
        : servers.stream().mapToLong(membership::getSilenceMillis).min().orElse(0);
  }
}
