package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.Polling;
import io.faro.testing.harness.ShuffleService;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.StartUpgradeRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define the upgrade, and its execution. */
final class UpgradeTrigger {
  /** The time that an upgrade took, and why it failed if it did. */
  record Result(Interval interval, @Nullable String failure) {}

  @Option(names = "--wave-size", description = "Default: 5%% of the servers.")
  private @Nullable Integer waveSize;

  @Option(names = "--max-waves", description = "Stop after this many waves; 0 for all.")
  private int maxWaveCount;

  @Option(names = "--target-version", description = "An installed version. Default: a restart.")
  private @Nullable String targetVersion;

  @Option(
      names = "--upgrade-command",
      description =
          "A shell command that shard 0 runs as the upgrade, such as the rolling restart of another"
              + " shuffle service. Other shards then need --duration.")
  private @Nullable String command;

  @Option(names = "--upgrade-timeout", description = "The longest time that the upgrade may take.")
  private Duration timeout = Duration.ofHours(1);

  int getMaxWaveCount() {
    return maxWaveCount;
  }

  boolean hasCommand() {
    return command != null;
  }

  /** Starts the upgrade if {@code startsUpgrade} is set, and waits for its end. */
  Result runUpgrade(
      ShuffleService service, UpgradeObserver observer, int serverCount, boolean startsUpgrade)
      throws IOException, InterruptedException {
    long startEpochMillis = System.currentTimeMillis();
    String failure;
    if (startsUpgrade && command != null) {
      failure = runCommand(command);
    } else {
      if (startsUpgrade && service instanceof BenchCluster cluster) {
        cluster.callAdmin(AdminMethods.START_UPGRADE, createRequest(serverCount));
      }
      try {
        Polling.waitUntil("the end of the upgrade", timeout, observer::hasUpgradeEnded);
        failure = observer.findFailure();
      } catch (TimeoutException e) {
        failure = e.getMessage() + ": " + observer.findFailure();
      }
    }
    return new Result(new Interval(startEpochMillis, System.currentTimeMillis()), failure);
  }

  private StartUpgradeRequest createRequest(int serverCount) {
    return StartUpgradeRequest.newBuilder()
        .setRequestId(UUID.randomUUID().toString())
        .setTargetVersion(targetVersion == null ? "" : targetVersion)
        .setWaveSize(waveSize == null ? (serverCount + 19) / 20 : waveSize)
        .setMaxWaves(maxWaveCount)
        .build();
  }

  /** Returns why {@code shellCommand} failed, or null. */
  private @Nullable String runCommand(String shellCommand)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder("sh", "-c", shellCommand).inheritIO().start();
    try {
      if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        return "--upgrade-command did not end within " + timeout.toSeconds() + " s";
      }
      return process.exitValue() == 0
          ? null
          : "--upgrade-command exited with " + process.exitValue();
    } finally {
      process.destroy();
    }
  }
}
