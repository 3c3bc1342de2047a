package io.faro.testing.faults;

import static io.faro.testing.history.Impact.ALL_COPIES_CORRUPTED;
import static io.faro.testing.history.Impact.ALL_COPIES_ERASED;
import static io.faro.testing.history.Impact.MASKED;
import static io.faro.testing.history.Impact.ONE_COPY_CORRUPTED;
import static io.faro.testing.history.Impact.ONE_COPY_ERASED;
import static io.faro.testing.history.Impact.OUTAGE;

import io.faro.testing.history.Impact;
import java.util.Locale;

/**
 * The faults that {@link FaultInjector} injects. Kills, power losses, restarts, erased disks and
 * disk bit flips affect one upgrade domain, which is one server in a cluster of up to 20. The
 * others affect one server, unless stated.
 */
enum FaultKind {
  KILL(MASKED),
  /** A kill that also loses the unsynced writes. */
  POWER_LOSS(MASKED),
  PAUSE(MASKED),
  RESTART(MASKED),
  /** A kill or power loss at a random time of a planned stop, or of the start that follows it. */
  CRASH_IN_BUFFER_HANDOFF(MASKED),
  /** Bits of the buffer flip between a planned stop and the next start. */
  BUFFER_BIT_FLIPS(MASKED),
  PARTITION(MASKED),
  /** The server receives, but nothing that it sends arrives. */
  PARTITION_OUTBOUND(MASKED),
  PARTITION_INBOUND(MASKED),
  /** Clients still reach the server, which the coordinators declare dead. */
  PARTITION_FROM_COORDINATORS(MASKED),
  /** Only one client cannot reach the server. */
  PARTITION_FROM_CLIENT(MASKED),
  LOST_ACKNOWLEDGEMENTS(MASKED),
  NETWORK_BIT_FLIPS(MASKED),
  ERASED_DISKS(ONE_COPY_ERASED),
  /** The server restarts with one of its disks empty, which an operator then adds. */
  REPLACED_DISK(ONE_COPY_ERASED),
  ROLLED_BACK_DISKS(ONE_COPY_ERASED),
  /** A second server is erased once the blocks of the first, which stays down, are repaired. */
  SECOND_ERASURE(ONE_COPY_ERASED),
  DISK_BIT_FLIPS(ONE_COPY_CORRUPTED),
  FULL_DISK(MASKED),
  FAILED_DISK(MASKED),
  HUNG_DISK(MASKED),
  /** The server is decommissioned and then erased, which loses no shuffle of either durability. */
  DECOMMISSION(MASKED),
  LEADER_KILL(MASKED),
  LEADER_PAUSE(MASKED),
  /** The leader is cut off from everything. */
  LEADER_PARTITION(MASKED),
  /** The leader is cut off from the followers only, so servers and drivers still reach it. */
  LEADER_ISOLATION(MASKED),
  /** The leader and one follower cannot reach each other, but both reach the third coordinator. */
  COORDINATOR_LINK_FAILURE(MASKED),
  /** No coordinator reaches another, for longer than the lease timeout. */
  ALL_COORDINATORS_ISOLATION(MASKED),
  /** Every coordinator is down for longer than the lease timeout. */
  ALL_COORDINATORS_KILL(MASKED),
  /** A follower returns with an empty disk while the leader restarts. */
  ERASED_COORDINATOR(MASKED),
  /** A follower returns with an old disk while the leader restarts. */
  ROLLED_BACK_COORDINATOR(MASKED),
  /** A rolling restart of the fleet. */
  UPGRADE(MASKED),
  /** A server and the leader are killed during a rolling restart, so two servers may be down. */
  CRASH_DURING_UPGRADE(OUTAGE),
  LEADER_ISOLATION_DURING_UPGRADE(MASKED),
  /** An {@link Overload} delays every job. Only the time of its own redirects is limited. */
  RESTART_UNDER_FLOW_CONTROL(OUTAGE),
  POWER_LOSS_UNDER_FLOW_CONTROL(OUTAGE),
  /** The same, but the writers' backlog exceeds what the other servers can save in 5 s. */
  RESTART_UNDER_OVERLOAD(OUTAGE),
  POWER_LOSS_UNDER_OVERLOAD(OUTAGE),
  ALL_SERVERS_RESTART(OUTAGE),
  ALL_SERVERS_ERASED(ALL_COPIES_ERASED),
  ALL_SERVERS_BIT_FLIPS(ALL_COPIES_CORRUPTED);

  private final Impact impact;

  FaultKind(Impact impact) {
    this.impact = impact;
  }

  Impact getImpact() {
    return impact;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
