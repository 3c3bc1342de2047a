package io.faro.cli.command;

import io.faro.transport.Display;
import io.faro.transport.proto.AcquireLockResponse;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.ReleaseLockResponse;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code faro maintenance}. */
@Command(name = "maintenance", description = "Lock servers while another tool restarts them.")
final class MaintenanceCommand {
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
      @Option(
              names = "--force",
              description = "Also accept a dead or stopped server, which confirms no flush.")
          boolean force,
      @Mixin LockTerms terms,
      @Mixin LockClient locks)
      throws InterruptedException {
    AcquireLockResponse response =
        locks.acquire(
            terms.createRequest(servers).toBuilder()
                .setAcceptStopped(force)
                .setAcceptDead(force)
                .build());
    if (!force) {
      locks.confirmDrain(servers);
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
      @Mixin LockClient locks)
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
      @Mixin LockClient locks)
      throws IOException, InterruptedException {
    new MaintenanceRun(executable, terms, locks)
        .restartServers(Objects.requireNonNullElse(servers, List.of()), waveSize);
  }
}
