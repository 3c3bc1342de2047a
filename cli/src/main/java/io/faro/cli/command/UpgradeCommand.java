package io.faro.cli.command;

import io.faro.cli.output.PlanText;
import io.faro.cli.output.StatusText;
import io.faro.transport.AdminMethods;
import io.faro.transport.Display;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.CoordinatorState;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.ResumeUpgradeRequest;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.proto.StartUpgradeRequest;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradePlan;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code faro upgrade}. */
@Command(name = "upgrade", description = "Upgrade or restart the fleet in waves, while jobs run.")
final class UpgradeCommand {
  private static final String MAX_WAVES_DESCRIPTION =
      "Pause after this many waves; 1 gives a canary. Default: no limit.";

  /** The options and the output that the subcommands share. */
  static final class Progress {
    private static final int BAR_WIDTH = 20;

    @Mixin final Connection connection = new Connection();
    @Mixin final Output output = new Output();

    @Option(
        names = "--wait",
        description =
            "Show progress until the upgrade completes or pauses, and exit with 1 if a failure"
                + " paused it, a rollback replaced it, or a process runs another version. Interrupting the command does not affect the upgrade.")
    boolean wait;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "Limit of --wait. Default: 24h.")
    Duration timeout = Duration.ofHours(24);

    /**
     * Prints {@code status}, or with {@code --wait} the final status, and returns the exit code.
     */
    int report(UpgradeStatus status) throws InterruptedException {
      UpgradeStatus result =
          wait
              ? Polling.pollUntil(
                  () -> getSameUpgrade(status),
                  Progress::isIdle,
                  Progress::formatProgress,
                  timeout,
                  output)
              : status;
      output.printResult(result, StatusText.formatUpgrade(result));
      return wait && (result.getFailed() || !checkVersions(result))
          ? CommandFailure.EXIT_FAILED
          : 0;
    }

    /** Fails if a rollback or another start has replaced {@code upgrade}. */
    private UpgradeStatus getSameUpgrade(UpgradeStatus upgrade) {
      UpgradeStatus current = connection.getClient().getUpgrade();
      if (current.getUpgradeId() != upgrade.getUpgradeId()) {
        throw new CommandFailure(
            CommandFailure.EXIT_FAILED,
            "another command has replaced upgrade %d: %s"
                .formatted(upgrade.getUpgradeId(), StatusText.formatUpgradeLine(current)));
      }
      return current;
    }

    /** Returns false, and names them, if live processes lack the target of a completed upgrade. */
    private boolean checkVersions(UpgradeStatus upgrade) {
      String target = upgrade.getTargetVersion();
      if (upgrade.getState() != UpgradeState.UPGRADE_STATE_COMPLETED || target.isEmpty()) {
        return true;
      }
      ClusterStatus cluster = connection.getClient().getStatus();
      Map<String, String> versionsByName = new TreeMap<>();
      cluster.getServersList().stream()
          .filter(ServerStatus::getLive)
          .forEach(server -> versionsByName.put(server.getName(), server.getVersion()));
      cluster.getCoordinatorsList().stream()
          .filter(member -> member.getState() != CoordinatorState.COORDINATOR_STATE_UNREACHABLE)
          .forEach(member -> versionsByName.put(member.getAddress(), member.getVersion()));
      versionsByName.values().removeIf(target::equals);
      if (!versionsByName.isEmpty()) {
        output.printProgress("These do not run version " + target + ": " + versionsByName);
      }
      return versionsByName.isEmpty();
    }

    private static boolean isIdle(UpgradeStatus status) {
      return status.getState() != UpgradeState.UPGRADE_STATE_RUNNING
          && Display.countSteps(status, StepState.STEP_STATE_RESTARTING) == 0;
    }

    private static String formatProgress(UpgradeStatus status) {
      long doneCount = Display.countSteps(status, StepState.STEP_STATE_DONE);
      int width = (int) (BAR_WIDTH * doneCount / Math.max(1, status.getStepsCount()));
      return "[%s%s] %s"
          .formatted(
              "#".repeat(width),
              ".".repeat(BAR_WIDTH - width),
              StatusText.formatUpgradeLine(status));
    }
  }

  @Command(
      name = "start",
      description = {
        "Start an upgrade, or without --target-version a rolling restart of the servers.",
        "Every host first confirms the version and its configuration."
            + " Each wave drains servers of one upgrade domain, restarts them and verifies them."
            + " Coordinators are upgraded last."
      })
  int startUpgrade(
      @Option(
              names = "--target-version",
              paramLabel = "VERSION",
              defaultValue = "",
              description = "A version that is installed on every host, as faro-VERSION.")
          String targetVersion,
      @Option(
              names = "--wave-size",
              paramLabel = "N",
              defaultValue = "20",
              description = "Most servers that restart at once. Default: 20.")
          int waveSize,
      @Option(names = "--max-waves", paramLabel = "N", description = MAX_WAVES_DESCRIPTION)
          int maxWaves,
      @Option(
              names = "--restart-timeout",
              paramLabel = "DURATION",
              defaultValue = "0",
              description =
                  "How long a wave may take before the upgrade pauses. Default: the coordinators'"
                      + " restart-timeout.")
          Duration restartTimeout,
      @Option(
              names = "--dry-run",
              description =
                  "Make every check, change nothing, and print the waves and their estimated duration. Exit with 1 if the upgrade would be refused or would wait.")
          boolean dryRun,
      @Mixin Progress progress)
      throws InterruptedException {
    if (waveSize < 1) {
      throw new IllegalArgumentException("--wave-size must be at least 1, got " + waveSize);
    }
    StartUpgradeRequest request =
        StartUpgradeRequest.newBuilder()
            .setRequestId(UUID.randomUUID().toString())
            .setTargetVersion(targetVersion)
            .setWaveSize(waveSize)
            .setMaxWaves(maxWaves)
            .setRestartTimeoutMillis(restartTimeout.toMillis())
            .build();
    return dryRun
        ? printPlan(request, progress)
        : progress.report(progress.connection.call(AdminMethods.START_UPGRADE, request));
  }

  private static int printPlan(StartUpgradeRequest request, Progress progress) {
    UpgradePlan plan;
    try {
      plan = progress.connection.call(AdminMethods.PLAN_UPGRADE, request);
    } catch (RpcException e) {
      throw e.getCode() == ErrorCode.ERROR_CODE_UNKNOWN_METHOD
          ? new CommandFailure(
              CommandFailure.EXIT_FAILED,
              "--dry-run needs coordinators of version 0.3.0 or later; nothing was changed")
          : e;
    }
    progress.output.printResult(plan, PlanText.formatPlan(plan));
    return PlanText.isBlocked(plan) ? CommandFailure.EXIT_FAILED : 0;
  }

  @Command(name = "status", description = "Show the current or last upgrade.")
  int printStatus(@Mixin Progress progress) throws InterruptedException {
    return progress.report(progress.connection.getClient().getUpgrade());
  }

  @Command(name = "pause", description = "Start no further wave. The current wave finishes.")
  int pauseUpgrade(@Mixin Progress progress) throws InterruptedException {
    return progress.report(
        progress.connection.call(AdminMethods.PAUSE_UPGRADE, Empty.getDefaultInstance()));
  }

  @Command(name = "resume", description = "Continue a paused upgrade, failed servers first.")
  int resumeUpgrade(
      @Option(names = "--max-waves", paramLabel = "N", description = MAX_WAVES_DESCRIPTION)
          int maxWaves,
      @Mixin Progress progress)
      throws InterruptedException {
    ResumeUpgradeRequest request = ResumeUpgradeRequest.newBuilder().setMaxWaves(maxWaves).build();
    return progress.report(progress.connection.call(AdminMethods.RESUME_UPGRADE, request));
  }

  @Command(
      name = "rollback",
      description = "Return every process to the last finalized version, in waves.")
  int rollBackUpgrade(@Mixin Progress progress) throws InterruptedException {
    return progress.report(
        progress.connection.call(AdminMethods.ROLL_BACK_UPGRADE, Empty.getDefaultInstance()));
  }

  @Command(
      name = "finalize",
      description =
          "Raise the feature level, which turns on the new formats. A rollback is then impossible.")
  void finalizeUpgrade(@Mixin Connection connection, @Mixin Output output) {
    UpgradeStatus status =
        connection.call(AdminMethods.FINALIZE_UPGRADE, Empty.getDefaultInstance());
    output.printResult(status, StatusText.formatUpgrade(status));
  }
}
