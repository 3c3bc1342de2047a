package io.faro.testing.simulation;

import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Polls the status as an operator does, and runs a {@link CopyCheck} when repair has finished. */
final class RepairMonitor {
  /** Two heartbeats, so that the status accounts for the attempts that the check covers. */
  private static final Duration REPORT_DELAY = Duration.ofMillis(2500);

  private final SimulatedCluster cluster;
  private final Supplier<List<CopyCheck.Shuffle>> shuffles;
  private long checkedBlockCount;

  RepairMonitor(SimulatedCluster cluster, Supplier<List<CopyCheck.Shuffle>> shuffles) {
    this.cluster = cluster;
    this.shuffles = shuffles;
  }

  long getCheckedBlockCount() {
    return checkedBlockCount;
  }

  CopyCheck newCheck() {
    return new CopyCheck(cluster, shuffles.get());
  }

  /** Waits until every server is serving and repaired, and checks the copies. */
  void waitUntilRepaired() {
    cluster.pollUntilClear(
        () -> {
          CopyCheck check = newCheck();
          cluster.scheduler.runFor(REPORT_DELAY);
          List<ServerStatus> statuses = cluster.listServerStatuses();
          String problem = cluster.findHealthProblem(statuses);
          if (!problem.isEmpty()) {
            return problem;
          }
          if (!check.takeSnapshots(statuses)) {
            return "a repair epoch has risen since the status";
          }
          checkedBlockCount += check.verify(statuses);
          return "";
        });
  }

  /** Runs {@code check} if the status says within {@code timeout} that repair has finished. */
  void checkIfRepaired(CopyCheck check, Duration timeout) {
    checkWhen(check, timeout, cluster::isHealthy);
  }

  /**
   * Runs {@code check} if the status says within {@code timeout} that repair has finished although
   * {@code downServer} is down, and shown as {@code downStatus}.
   */
  void checkWhileDown(
      CopyCheck check, SimulatedServer downServer, MemberStatus downStatus, Duration timeout) {
    checkWhen(
        check,
        timeout,
        status ->
            status.getName().equals(downServer.getName())
                ? status.getStatus() == downStatus
                    && (downStatus == MemberStatus.MEMBER_STATUS_DEAD
                        || status.getUnderReplicatedBytes() == 0)
                : cluster.isHealthy(status));
  }

  private void checkWhen(CopyCheck check, Duration timeout, Predicate<ServerStatus> isSettled) {
    long deadlineNanos = cluster.scheduler.getNanoTime() + timeout.toNanos();
    while (cluster.scheduler.getNanoTime() < deadlineNanos) {
      cluster.scheduler.runFor(REPORT_DELAY);
      List<ServerStatus> statuses = cluster.listServerStatuses();
      if (statuses.stream().allMatch(isSettled) && check.takeSnapshots(statuses)) {
        checkedBlockCount += check.verify(statuses);
        return;
      }
    }
  }
}
