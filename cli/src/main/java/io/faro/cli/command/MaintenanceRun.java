package io.faro.cli.command;

import static io.faro.cli.command.CommandFailure.EXIT_FAILED;

import io.faro.core.placement.Waves;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.MaintenanceLockStatus;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** One execution of {@code faro maintenance run}. */
record MaintenanceRun(String executable, LockTerms terms, LockClient locks) {
  /** Restarts {@code servers}, or all servers for an empty list. */
  void restartServers(List<String> servers, int waveSize) throws IOException, InterruptedException {
    if (waveSize < 1) {
      throw new IllegalArgumentException("--wave-size must be at least 1, got " + waveSize);
    }
    List<ServerStatus> selected = locks.connection.getServers(servers);
    List<List<String>> waves =
        planWaves(selected, waveSize, locks.connection.getClient().getStatus().getLocksList());
    waves.forEach(RestartCommand::checkArguments);
    List<String> restarted = new ArrayList<>();
    for (int index = 0; index < waves.size(); index++) {
      List<String> planned = waves.get(index);
      List<String> wave =
          locks.connection.getServers(List.of()).stream()
              .filter(server -> planned.contains(server.getName()) && isEligible(server))
              .map(ServerStatus::getName)
              .toList();
      if (wave.isEmpty()) {
        continue;
      }
      locks.output.printProgress("Wave %d of %d: %s".formatted(index + 1, waves.size(), wave));
      restartWave(wave);
      restarted.addAll(wave);
    }
    List<String> skipped =
        selected.stream().map(ServerStatus::getName).filter(n -> !restarted.contains(n)).toList();
    locks.output.printResult(
        Map.of("restarted", restarted, "skipped", skipped),
        "Restarted %d servers in %d waves%s"
            .formatted(
                restarted.size(), waves.size(), skipped.isEmpty() ? "" : "; skipped " + skipped));
  }

  /**
   * Only the exit of a running process shows that the executable has taken effect. The start of a
   * server that was stopped, as after a failed run, may be older than the call, which then stops it
   * later. Such a server drains, and is restarted once more.
   */
  private void restartWave(List<String> wave) throws IOException, InterruptedException {
    long ownerId = new SecureRandom().nextLong() | 1;
    // A failed run may have left this wave's lock, and have restarted some of its servers.
    AcquireLockRequest.Builder request =
        terms.createRequest(wave).toBuilder().setOwnerId(ownerId).setDrainRestarted(true);
    try {
      MaintenanceLockStatus lock = locks.acquire(request.setAcceptStopped(true).build()).getLock();
      List<ServerStatus> drained = locks.confirmDrain(wave);
      runExecutable(drained, lock);
      List<String> stoppedNames =
          listNames(drained.stream().filter(server -> !isRunning(server)).toList());
      if (!stoppedNames.isEmpty()) {
        locks.output.printProgress(stoppedNames + " had been stopped, and must restart once more");
        lock = locks.acquire(request.setAcceptStopped(false).build()).getLock();
        List<ServerStatus> started = locks.confirmDrain(stoppedNames);
        if (!started.stream().allMatch(MaintenanceRun::isRunning)) {
          throw new CommandFailure(EXIT_FAILED, "one of " + stoppedNames + " has stopped again");
        }
        runExecutable(started, lock);
      }
      locks.release(
          ReleaseLockRequest.newBuilder()
              .setLockId(lock.getLockId())
              .addAllServers(wave)
              .setOwnerId(ownerId));
      locks.checkDisks(drained);
    } catch (IOException | RuntimeException e) {
      locks.abandonLocks(ownerId, e);
      throw e;
    }
  }

  /** Runs the executable for {@code servers}, and waits until each has a new process. */
  private void runExecutable(List<ServerStatus> servers, MaintenanceLockStatus lock)
      throws IOException, InterruptedException {
    RestartCommand.runCommand(
        executable,
        listNames(servers),
        Duration.ofMillis(Math.max(locks.timeout.toMillis(), lock.getRemainingMillis())));
    locks.awaitRestart(servers);
  }

  private static boolean isRunning(ServerStatus server) {
    return server.getLive() && server.getPhase() != ServerPhase.SERVER_PHASE_RESTARTING;
  }

  private static List<String> listNames(List<ServerStatus> servers) {
    return servers.stream().map(ServerStatus::getName).toList();
  }

  private static boolean isEligible(ServerStatus server) {
    return server.getStatus() != MemberStatus.MEMBER_STATUS_DEAD
        && server.getStatus() != MemberStatus.MEMBER_STATUS_DECOMMISSIONING;
  }

  /** Locked waves go first, because the lock of a failed run admits no other domain. */
  private static List<List<String>> planWaves(
      List<ServerStatus> servers, int waveSize, List<MaintenanceLockStatus> locks) {
    List<ServerStatus> eligible = servers.stream().filter(MaintenanceRun::isEligible).toList();
    List<Integer> lockedIds =
        locks.stream().flatMap(lock -> lock.getServerIdsList().stream()).toList();
    return Waves.planWaves(eligible, ServerStatus::getDomain, waveSize).stream()
        .sorted(Comparator.comparing(wave -> !lockedIds.contains(wave.get(0).getServerId())))
        .map(wave -> wave.stream().map(ServerStatus::getName).toList())
        .toList();
  }
}
