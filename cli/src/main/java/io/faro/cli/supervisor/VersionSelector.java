package io.faro.cli.supervisor;

import static io.faro.cli.supervisor.StateDirectory.VersionFile.STABLE_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.TARGET_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.TRIAL_VERSION;

import io.faro.core.NodeLifecycle;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which version a node starts next. Only a target version that the node wrote selects a new
 * version. That version is on trial, and the stable version replaces it if it keeps failing,
 * because a node that cannot start cannot receive a rollback order.
 */
final class VersionSelector {
  static final int MAX_TRIAL_FAILURES = 3;
  private static final Logger LOG = LoggerFactory.getLogger(VersionSelector.class);

  private final StateDirectory state;
  private final String initialVersion;
  private final Predicate<String> isInstalled;
  private int trialFailureCount;
  private boolean trialWasReady;

  VersionSelector(StateDirectory state, String initialVersion, Predicate<String> isInstalled) {
    this.state = state;
    this.initialVersion = initialVersion;
    this.isInstalled = isInstalled;
  }

  /** Returns the version to start. */
  String selectVersion() throws IOException {
    if (state.read(STABLE_VERSION).isEmpty()) {
      state.write(STABLE_VERSION, initialVersion);
    }
    Optional<String> targetVersion = state.read(TARGET_VERSION);
    if (targetVersion.isPresent() && !targetVersion.equals(state.read(TRIAL_VERSION))) {
      // The version that wrote the file has executed a drain order, which ends its own trial.
      confirmTrial();
      if (!targetVersion.equals(state.read(STABLE_VERSION))) {
        state.write(TRIAL_VERSION, targetVersion.get());
      }
    }
    state.delete(TARGET_VERSION);
    String stableVersion = state.read(STABLE_VERSION).orElseThrow();
    Optional<String> trialVersion = state.read(TRIAL_VERSION);
    if (trialVersion.isPresent() && !isInstalled.test(trialVersion.get())) {
      abandonTrial("is not installed");
      return stableVersion;
    }
    return trialVersion.orElse(stableVersion);
  }

  boolean isOnTrial() {
    return state.exists(TRIAL_VERSION);
  }

  /** Makes the version on trial, if there is one, the stable version. */
  void confirmTrial() throws IOException {
    Optional<String> trialVersion = state.read(TRIAL_VERSION);
    if (trialVersion.isPresent()) {
      state.write(STABLE_VERSION, trialVersion.get());
      state.delete(TRIAL_VERSION);
    }
    trialFailureCount = 0;
    trialWasReady = false;
  }

  /**
   * Ends the trial if the version has served, and now stops as planned or refuses a changed
   * configuration. Neither is a reason to return to the stable version, which after a rollback is
   * the rejected one.
   */
  void recordExit(int exitCode, boolean wasReady) throws IOException {
    trialWasReady |= wasReady && isOnTrial();
    if (trialWasReady
        && (exitCode == NodeLifecycle.EXIT_STOPPED
            || exitCode == NodeLifecycle.EXIT_MISCONFIGURED)) {
      confirmTrial();
    }
  }

  /** Records that the version on trial exited with an error. */
  void recordTrialFailure() throws IOException {
    if (++trialFailureCount >= MAX_TRIAL_FAILURES) {
      abandonTrial("failed " + trialFailureCount + " times");
    }
  }

  /** Returns to the stable version. */
  void abandonTrial(String reason) throws IOException {
    LOG.error(
        "{}: version {} {}; returning to version {}",
        state.path(),
        state.read(TRIAL_VERSION).orElse(""),
        reason,
        state.read(STABLE_VERSION).orElse(""));
    state.delete(TRIAL_VERSION);
    trialFailureCount = 0;
    trialWasReady = false;
  }
}
