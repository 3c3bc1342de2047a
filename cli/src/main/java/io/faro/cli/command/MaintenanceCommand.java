package io.faro.cli.command;

import static io.faro.cli.command.CommandFailure.EXIT_FAILED;

import io.faro.core.placement.Waves;
import io.faro.transport.AdminMethods;
import io.faro.transport.Display;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ReleaseLockResponse;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        description = "How long to wait for a drain or a verification. Default: 30m.")
    Duration timeout = Duration.ofMinutes(30);

    AcquireLockResponse acquire(AcquireLockRequest request) throws InterruptedException {
      return Polling.pollUntil(
          () -> connection.call(AdminMethods.ACQUIRE_LOCK, request),
          AcquireLockResponse::getDrained,
          AcquireLockResponse::getWaitingReason,
          timeout,
          output);
    }

    /** Waits for new incarnations: under a lock, the drained one never serves again. */
    void awaitRestart(List<String> servers) throws InterruptedException {
      Polling.pollUntil(
          () ->
              connection.getServers(servers).stream()
                  .filter(server -> !hasRestarted(server))
                  .map(ServerStatus::getName)
                  .toList(),
          List::isEmpty,
          names -> "waiting for " + names + " to restart",
          timeout,
          output);
    }

    private static boolean hasRestarted(ServerStatus server) {
      if (server.getStatus() == MemberStatus.MEMBER_STATUS_DEAD) {
        throw new CommandFailure(
            EXIT_FAILED,
            "server '" + server.getName() + "' did not return within the lock's --ttl");
      }
      return server.getLive() && server.getPhase() == ServerPhase.SERVER_PHASE_SERVING;
    }

    ReleaseLockResponse release(ReleaseLockRequest.Builder request) throws InterruptedException {
      return Polling.pollUntil(
          () -> connection.call(AdminMethods.RELEASE_LOCK, request.build()),
          ReleaseLockResponse::getReleased,
          ReleaseLockResponse::getWaitingReason,
          timeout,
          output);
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
    AcquireLockResponse response = locks.acquire(terms.createRequest(servers));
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
      locks.awaitRestart(servers);
    }
    ReleaseLockResponse response =
        locks.release(
            ReleaseLockRequest.newBuilder()
                .setLockId(lockId)
                .addAllServers(Objects.requireNonNullElse(servers, List.of()))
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
    List<List<String>> waves = planWaves(selected, waveSize);
    for (int index = 0; index < waves.size(); index++) {
      List<String> wave = waves.get(index);
      locks.output.printProgress("Wave %d of %d: %s".formatted(index + 1, waves.size(), wave));
      String lockId = locks.acquire(terms.createRequest(wave)).getLock().getLockId();
      runRestartCommand(executable, wave);
      locks.awaitRestart(wave);
      locks.release(ReleaseLockRequest.newBuilder().setLockId(lockId));
    }
    List<String> restarted = waves.stream().flatMap(List::stream).toList();
    List<String> skipped =
        selected.stream().map(ServerStatus::getName).filter(n -> !restarted.contains(n)).toList();
    locks.output.printResult(
        Map.of("restarted", restarted, "skipped", skipped),
        "Restarted %d servers in %d waves%s"
            .formatted(
                restarted.size(), waves.size(), skipped.isEmpty() ? "" : "; skipped " + skipped));
  }

  private static List<List<String>> planWaves(List<ServerStatus> servers, int waveSize) {
    List<ServerStatus> eligible =
        servers.stream()
            .filter(server -> server.getStatus() != MemberStatus.MEMBER_STATUS_DEAD)
            .filter(server -> server.getStatus() != MemberStatus.MEMBER_STATUS_DECOMMISSIONING)
            .toList();
    return Waves.planWaves(eligible, ServerStatus::getDomain, waveSize).stream()
        .map(wave -> wave.stream().map(ServerStatus::getName).toList())
        .toList();
  }

  private static void runRestartCommand(String executable, List<String> wave)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(executable));
    command.addAll(wave);
    Process process =
        new ProcessBuilder(command)
            .redirectInput(ProcessBuilder.Redirect.INHERIT)
            .redirectErrorStream(true)
            .start();
    process.getInputStream().transferTo(System.err);
    int exitCode = process.waitFor();
    if (exitCode != 0) {
      throw new CommandFailure(EXIT_FAILED, command + " exited with code " + exitCode);
    }
  }
}
