package io.faro.cli.supervisor;

import static io.faro.cli.supervisor.StateDirectory.VersionFile.READY_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.SERVED_VERSION;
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
 * because a node that cannot start cannot receive a rollback order. A version that has served is
 * replaced only with the cluster's consent, because a rollback or finalize may have ruled out the
 * stable version.
 */
final class VersionSelector {
  static final int MAX_TRIAL_FAILURES = 3;
  private static final Logger LOG = LoggerFactory.getLogger(VersionSelector.class);

  private final StateDirectory state;
  private final String initialVersion;
  private final Predicate<String> isInstalled;
  private final Predicate<String> mayAbandon;
  private int trialFailureCount;

  /** {@code mayAbandon} tells whether the cluster lets a node return from a version. */
  VersionSelector(
      StateDirectory state,
      String initialVersion,
      Predicate<String> isInstalled,
      Predicate<String> mayAbandon) {
    this.state = state;
    this.initialVersion = initialVersion;
    this.isInstalled = isInstalled;
    this.mayAbandon = mayAbandon;
  }

  /** Returns the version to start. */
  String selectVersion() throws IOException {
    if (state.read(STABLE_VERSION).isEmpty()) {
      state.write(STABLE_VERSION, initialVersion);
    }
    // After a reboot, no exit of the previous process was recorded.
    recordReadiness(isOnTrial() && state.read(READY_VERSION).equals(state.read(TRIAL_VERSION)));
    Optional<String> targetVersion = state.read(TARGET_VERSION);
    if (targetVersion.isPresent() && !targetVersion.equals(state.read(TRIAL_VERSION))) {
      // The version that wrote the file has executed a drain order, which ends its own trial.
      confirmTrial();
      if (!targetVersion.equals(state.read(STABLE_VERSION))) {
        state.write(TRIAL_VERSION, targetVersion.get());
      }
    }
    // A successor may have served while no supervisor ran.
    recordReadiness(isOnTrial() && state.read(READY_VERSION).equals(state.read(TRIAL_VERSION)));
    state.delete(TARGET_VERSION);
    String stableVersion = state.read(STABLE_VERSION).orElseThrow();
    Optional<String> trialVersion = state.read(TRIAL_VERSION);
    if (trialVersion.isPresent() && !isInstalled.test(trialVersion.get())) {
      returnToStableVersion("is not installed");
      return stableVersion;
    }
    return trialVersion.orElse(stableVersion);
  }

  /** Makes {@code version}, which the coordinators expect of a stopped node, the next one. */
  void adoptVersion(String version) throws IOException {
    state.write(TARGET_VERSION, version);
    if (state.read(STABLE_VERSION).equals(Optional.of(version))) {
      // The version on trial did not write that file, so it must not become the stable one.
      endTrial();
    }
  }

  /**
   * Returns whether the host may have missed a rollback or a finalization: it went down in an
   * upgrade, or its supervisor has another version than its node.
   */
  boolean mayBeOutdated() throws IOException {
    return state.exists(TARGET_VERSION)
        || isOnTrial()
        || !state.read(STABLE_VERSION).orElse(initialVersion).equals(initialVersion);
  }

  boolean isOnTrial() {
    return state.exists(TRIAL_VERSION);
  }

  /** Makes the version on trial, if there is one, the stable version. */
  void confirmTrial() throws IOException {
    Optional<String> trialVersion = state.read(TRIAL_VERSION);
    if (trialVersion.isPresent()) {
      state.write(STABLE_VERSION, trialVersion.get());
    }
    endTrial();
  }

  /**
   * Ends the trial if the version has served, and now stops as planned or refuses a changed
   * configuration. Neither is a reason to return to the stable version, which after a rollback is
   * the rejected one.
   */
  void recordExit(int exitCode, boolean wasReady) throws IOException {
    recordReadiness(wasReady);
    if (hasTrialServed()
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

  /** Returns to the stable version if that is safe, and returns whether it did. */
  boolean abandonTrial(String reason) throws IOException {
    String trialVersion = state.read(TRIAL_VERSION).orElse("");
    if (hasTrialServed() && !mayAbandon.test(trialVersion)) {
      LOG.error(
          "{}: version {} {}; keeping it, because the cluster does not permit a return",
          state.path(),
          trialVersion,
          reason);
      return false;
    }
    returnToStableVersion(reason);
    return true;
  }

  private void returnToStableVersion(String reason) throws IOException {
    LOG.error(
        "{}: version {} {}; returning to version {}",
        state.path(),
        state.read(TRIAL_VERSION).orElse(""),
        reason,
        state.read(STABLE_VERSION).orElse(""));
    endTrial();
  }

  private void endTrial() throws IOException {
    state.delete(TRIAL_VERSION);
    state.delete(SERVED_VERSION);
    trialFailureCount = 0;
  }

  private void recordReadiness(boolean wasReady) throws IOException {
    Optional<String> trialVersion = state.read(TRIAL_VERSION);
    if (wasReady && trialVersion.isPresent()) {
      state.write(SERVED_VERSION, trialVersion.get());
    }
  }

  private boolean hasTrialServed() throws IOException {
    return isOnTrial() && state.read(SERVED_VERSION).equals(state.read(TRIAL_VERSION));
  }
}
