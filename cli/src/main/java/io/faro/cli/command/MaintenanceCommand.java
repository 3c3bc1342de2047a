package io.faro.cli.command;

import static io.faro.cli.command.CommandFailure.EXIT_FAILED;

import io.faro.core.placement.Waves;
import io.faro.transport.AdminMethods;
import io.faro.transport.DiskReports;
import io.faro.transport.Display;
import io.faro.transport.proto.AbandonLocksRequest;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.ApplicationList;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.ListApplicationsRequest;
import io.faro.transport.proto.MaintenanceLockStatus;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ReleaseLockResponse;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code faro maintenance}. */
@Command(name = "maintenance", description = "Lock servers while another tool restarts them.")
final class MaintenanceCommand {
  /** Acquires and releases locks, with the options that the subcommands share. */
  static final class Locks {
    @Mixin final Connection connection = new Connection();
    @Mixin final Output output = new Output();

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "How long to wait for a drain, a restart or a verification. Default: 30m.")
    Duration timeout = Duration.ofMinutes(30);

    /** Waits until the current incarnations have drained. */
    AcquireLockResponse acquire(AcquireLockRequest request) throws InterruptedException {
      AcquireLockRequest.Builder next = request.toBuilder();
      return Polling.pollUntil(
          () -> {
            AcquireLockResponse response = connection.call(AdminMethods.ACQUIRE_LOCK, next.build());
            // While this command waits, a restart is a crash and not its caller's maintenance.
            next.setDrainRestarted(true);
            if (response.hasLock()) {
              next.setOwnerId(response.getOwnerId());
            }
            return response;
          },
          AcquireLockResponse::getDrained,
          AcquireLockResponse::getWaitingReason,
          timeout,
          output);
    }

    /**
     * Returns the drained {@code servers}. Coordinators before 0.2.1 also report restarted ones.
     */
    List<ServerStatus> confirmDrain(List<String> servers) {
      List<ServerStatus> drained = connection.getServers(servers);
      for (ServerStatus server : drained) {
        if (server.getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE) {
          throw new CommandFailure(
              EXIT_FAILED,
              "server '%s' has restarted under its lock and may not be stopped; release the lock first"
                  .formatted(server.getName()));
        }
      }
      return drained;
    }

    /** Waits until each of {@code servers} runs a later incarnation than its lock has drained. */
    void awaitRestart(List<ServerStatus> servers) throws InterruptedException {
      Polling.pollUntil(
          () -> {
            ClusterStatus cluster = connection.getClient().getStatus();
            return servers.stream()
                .filter(server -> !hasRestarted(server, cluster))
                .map(ServerStatus::getName)
                .toList();
          },
          List::isEmpty,
          names -> "waiting for " + names + " to restart",
          timeout,
          output);
    }

    private static boolean hasRestarted(ServerStatus earlier, ClusterStatus cluster) {
      ServerStatus server = Connection.getCurrentStatus(earlier, cluster);
      Optional<MaintenanceLockStatus> lock =
          cluster.getLocksList().stream()
              .filter(candidate -> candidate.getServerIdsList().contains(server.getServerId()))
              .findFirst();
      boolean newIncarnation = server.getIncarnation() != earlier.getIncarnation();
      if (lock.isEmpty() && !newIncarnation) {
        throw new CommandFailure(
            EXIT_FAILED,
            "server '%s' did not return before its lock expired or was released, so no restart is confirmed; 'faro maintenance release' without --after-restart verifies it"
                .formatted(server.getName()));
      }
      // Coordinators before 0.2.1 list no restarted servers, but end their maintenance status.
      return newIncarnation
          || lock.orElseThrow().getRestartedServerIdsList().contains(server.getServerId())
          || server.getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE;
    }

    /** Returns the names of the servers that the lock {@code lockId} holds. */
    List<String> getLockedServers(String lockId) {
      ClusterStatus cluster = connection.getClient().getStatus();
      MaintenanceLockStatus lock =
          cluster.getLocksList().stream()
              .filter(candidate -> candidate.getLockId().equals(lockId))
              .findFirst()
              .orElseThrow(
                  () ->
                      new CommandFailure(
                          EXIT_FAILED,
                          "lock '%s' has expired or was released; name its servers to verify them"
                              .formatted(lockId)));
      return cluster.getServersList().stream()
          .filter(server -> lock.getServerIdsList().contains(server.getServerId()))
          .map(ServerStatus::getName)
          .toList();
    }

    /** Waits until the servers have passed the verification, even if their lock ends first. */
    ReleaseLockResponse release(ReleaseLockRequest.Builder request) throws InterruptedException {
      return Polling.pollUntil(
          () -> {
            ReleaseLockResponse response =
                connection.call(AdminMethods.RELEASE_LOCK, request.build());
            request.setRepeated(true);
            return response;
          },
          ReleaseLockResponse::getReleased,
          ReleaseLockResponse::getWaitingReason,
          timeout,
          output);
    }

    /** The coordinators check this only while the lock lasts, and not at all before 0.2.1. */
    void checkDisks(List<ServerStatus> drained) {
      ClusterStatus cluster = connection.getClient().getStatus();
      for (ServerStatus earlier : drained) {
        ServerStatus server = Connection.getCurrentStatus(earlier, cluster);
        List<String> lostPaths =
            new ArrayList<>(DiskReports.listPaths(server.getLoad(), DiskReports::hasFailed));
        lostPaths.retainAll(DiskReports.listPaths(earlier.getLoad(), DiskReports::isInService));
        if (!lostPaths.isEmpty()) {
          throw new CommandFailure(
              EXIT_FAILED,
              "server '%s' has lost %s in its restart".formatted(server.getName(), lostPaths));
        }
        // Coordinators before 0.2.1 show only that a start has not recovered the planned stop.
        boolean reported = earlier.hasReplacementMapVersion() && server.hasReplacementMapVersion();
        boolean erased =
            reported
                ? server.getReplacementMapVersion() != earlier.getReplacementMapVersion()
                : server.getRepairEpoch() != earlier.getRepairEpoch();
        if (erased && mayHaveDiskDurability()) {
          throw new CommandFailure(
              EXIT_FAILED,
              "server '%s' %s, and a running application may have had its only copy there"
                  .formatted(
                      server.getName(),
                      reported
                          ? "has returned with empty disks"
                          : "has not recovered its planned stop, so its disks may be erased"));
        }
      }
    }

    /** Repair restores all other data of a host that returns with empty disks. */
    private boolean mayHaveDiskDurability() {
      ApplicationList list =
          connection.call(
              AdminMethods.LIST_APPLICATIONS, ListApplicationsRequest.getDefaultInstance());
      return list.getTotalCount() > list.getApplicationsCount()
          || list.getApplicationsList().stream().anyMatch(ApplicationStatus::getDiskDurability);
    }

    /** Lets the next command take over the locks of {@code ownerId}, after {@code failure}. */
    void abandonLocks(long ownerId, Exception failure) {
      try {
        connection.call(
            AdminMethods.ABANDON_LOCKS,
            AbandonLocksRequest.newBuilder().setOwnerId(ownerId).build());
      } catch (RpcException e) {
        // The next command then waits for the lock's expiry, and names it.
        failure.addSuppressed(e);
      }
    }
  }

  /** The options of a new lock. */
  static final class LockTerms {
    @Option(
        names = "--ttl",
        paramLabel = "DURATION",
        description =
            "How long the servers may be down before their data is repaired elsewhere. Default:"
                + " the coordinators' restart-timeout.")
    Duration timeToLive = Duration.ZERO;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Shown by 'faro status'.")
    String reason = "";

    AcquireLockRequest createRequest(List<String> servers) {
      return AcquireLockRequest.newBuilder()
          .addAllServers(servers)
          .setTtlMillis(timeToLive.toMillis())
          .setReason(reason)
          .build();
    }
  }

  @Command(
      name = "acquire",
      description = {
        "Lock servers of one upgrade domain, and wait until they may be stopped.",
        "They redirect their writers, flush, and serve reads until they are stopped. Repeating"
            + " the command renews the lock."
      })
  void acquireLock(
      @Parameters(paramLabel = "SERVER", arity = "1..*", description = "Names or ids.")
          List<String> servers,
      @Mixin LockTerms terms,
      @Mixin Locks locks)
      throws InterruptedException {
    List<Integer> deadIds =
        locks.connection.getServers(servers).stream()
            .filter(server -> server.getStatus() == MemberStatus.MEMBER_STATUS_DEAD)
            .map(ServerStatus::getServerId)
            .toList();
    AcquireLockResponse response = locks.acquire(terms.createRequest(servers));
    for (ServerStatus server : locks.confirmDrain(servers)) {
      if (server.getStatus() == MemberStatus.MEMBER_STATUS_DEAD) {
        if (!deadIds.contains(server.getServerId())) {
          throw new CommandFailure(
              EXIT_FAILED,
              "server '%s' died before it confirmed its flush, and may still take writes; repeat the command to lock it as dead"
                  .formatted(server.getName()));
        }
        locks.output.printProgress(
            "Server '%s' is dead, so it has confirmed no flush; repair replaces its copies"
                .formatted(server.getName()));
      }
    }
    locks.output.printResult(
        response,
        "%s may be stopped; the lock expires in %s"
            .formatted(
                String.join(", ", servers),
                Display.formatMillis(response.getLock().getRemainingMillis())));
  }

  @Command(
      name = "release",
      description = "Wait until the locked servers are back and verified, and end the lock.")
  void releaseLock(
      @Parameters(paramLabel = "SERVER", description = "Names or ids of the locked servers.")
          @Nullable List<String> servers,
      @Option(
              names = "--lock",
              paramLabel = "ID",
              defaultValue = "",
              description = "The lock's id, instead of its servers.")
          String lockId,
      @Option(names = "--force", description = "End the lock without waiting for the servers.")
          boolean force,
      @Option(
              names = "--after-restart",
              description =
                  "First wait until each SERVER has restarted. Otherwise one that still runs returns to service.")
          boolean afterRestart,
      @Mixin Locks locks)
      throws InterruptedException {
    if ((servers == null) == lockId.isEmpty()) {
      throw new IllegalArgumentException("give either SERVER or --lock");
    }
    if (afterRestart) {
      if (servers == null) {
        throw new IllegalArgumentException("--after-restart needs SERVER, not --lock");
      }
      locks.awaitRestart(locks.connection.getServers(servers));
    }
    List<String> lockedServers =
        Objects.requireNonNullElseGet(
            servers, () -> force ? List.of() : locks.getLockedServers(lockId));
    ReleaseLockResponse response =
        locks.release(
            ReleaseLockRequest.newBuilder()
                .setLockId(lockId)
                .addAllServers(lockedServers)
                .setForce(force));
    locks.output.printResult(response, "Released");
  }

  @Command(
      name = "run",
      description = {
        "Restart servers with an external command, wave by wave, each wave under a lock.",
        "Dead and decommissioning servers are skipped. After a failure, the lock stays until it"
            + " expires or is released."
      })
  void runWaves(
      @Parameters(paramLabel = "SERVER", description = "Names or ids. Default: all servers.")
          @Nullable List<String> servers,
      @Option(
              names = "--command",
              required = true,
              paramLabel = "EXECUTABLE",
              description = "Restarts the servers whose names it receives as arguments.")
          String executable,
      @Option(
              names = "--wave-size",
              paramLabel = "N",
              defaultValue = "20",
              description = "Most servers that restart at once. Default: 20.")
          int waveSize,
      @Mixin LockTerms terms,
      @Mixin Locks locks)
      throws IOException, InterruptedException {
    if (waveSize < 1) {
      throw new IllegalArgumentException("--wave-size must be at least 1, got " + waveSize);
    }
    List<ServerStatus> selected =
        locks.connection.getServers(Objects.requireNonNullElse(servers, List.of()));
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
      restartWave(wave, executable, terms, locks);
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

  private static void restartWave(
      List<String> wave, String executable, LockTerms terms, Locks locks)
      throws IOException, InterruptedException {
    long ownerId = new SecureRandom().nextLong() | 1;
    try {
      // A failed run may have left this wave's lock, and have restarted some of its servers.
      AcquireLockResponse response =
          locks.acquire(
              terms.createRequest(wave).toBuilder()
                  .setOwnerId(ownerId)
                  .setDrainRestarted(true)
                  .build());
      MaintenanceLockStatus lock = response.getLock();
      List<ServerStatus> drained = locks.confirmDrain(wave);
      RestartCommand.runCommand(
          executable,
          wave,
          Duration.ofMillis(Math.max(locks.timeout.toMillis(), lock.getRemainingMillis())));
      locks.awaitRestart(drained);
      locks.release(
          ReleaseLockRequest.newBuilder()
              .setLockId(lock.getLockId())
              .addAllServers(wave)
              .setOwnerId(response.getOwnerId()));
      locks.checkDisks(drained);
    } catch (IOException | RuntimeException e) {
      locks.abandonLocks(ownerId, e);
      throw e;
    }
  }

  private static boolean isEligible(ServerStatus server) {
    return server.getStatus() != MemberStatus.MEMBER_STATUS_DEAD
        && server.getStatus() != MemberStatus.MEMBER_STATUS_DECOMMISSIONING;
  }

  /** Locked waves go first, because the lock of a failed run admits no other domain. */
  private static List<List<String>> planWaves(
      List<ServerStatus> servers, int waveSize, List<MaintenanceLockStatus> locks) {
    List<ServerStatus> eligible = servers.stream().filter(MaintenanceCommand::isEligible).toList();
    List<Integer> lockedIds =
        locks.stream().flatMap(lock -> lock.getServerIdsList().stream()).toList();
    return Waves.planWaves(eligible, ServerStatus::getDomain, waveSize).stream()
        .sorted(Comparator.comparing(wave -> !lockedIds.contains(wave.get(0).getServerId())))
        .map(wave -> wave.stream().map(ServerStatus::getName).toList())
        .toList();
  }
}
