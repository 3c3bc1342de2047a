package io.faro.cli.supervisor;

import static io.faro.cli.supervisor.StateDirectory.VersionFile.READY_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.TARGET_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.NodeLifecycle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionSelectorTest {
  private StateDirectory state;
  private VersionSelector selector;
  private boolean returnPermitted;

  @BeforeEach
  void startFirstVersion(@TempDir Path directory) throws IOException {
    state = new StateDirectory(directory);
    selector = createSelector("1");
    assertThat(selector.selectVersion()).isEqualTo("1");
  }

  @Test
  void newerSupervisorUpgradesNothing() throws IOException {
    assertThat(createSelector("2").selectVersion()).isEqualTo("1");
  }

  @Test
  void keepsTargetVersionAcrossCrashAndReboot() throws IOException {
    assertThat(orderVersion("2")).isEqualTo("2");

    selector.recordTrialFailure();

    assertThat(selector.selectVersion()).isEqualTo("2");
    assertThat(createSelector("1").selectVersion()).isEqualTo("2");
  }

  @Test
  void returnsToLastVersionThatRanAfterRepeatedFailures() throws IOException {
    orderVersion("2");
    orderVersion("3");

    failTrial();

    assertThat(selector.selectVersion()).isEqualTo("2");
    assertThat(orderVersion("3")).as("a later attempt").isEqualTo("3");
  }

  @Test
  void repeatedOrderDoesNotEndTrial() throws IOException {
    orderVersion("2");
    orderVersion("2");

    failTrial();

    assertThat(selector.selectVersion()).isEqualTo("1");
  }

  @Test
  void ignoresVersionThatIsNotInstalled() throws IOException {
    assertThat(orderVersion("4")).isEqualTo("1");
    assertThat(selector.isOnTrial()).isFalse();
  }

  @Test
  void leavesAVersionThatHasServedOnlyWithTheConsentOfTheCluster() throws IOException {
    orderVersion("2");
    selector.recordExit(NodeLifecycle.EXIT_FAILED, true);
    failTrial();
    assertThat(selector.selectVersion()).isEqualTo("2");

    returnPermitted = true;
    selector.recordTrialFailure();
    assertThat(selector.selectVersion()).isEqualTo("1");
  }

  @Test
  void remembersAcrossRebootsThatAVersionHasServed() throws IOException {
    orderVersion("2");
    state.write(READY_VERSION, "2");
    createSelector("1").selectVersion();
    state.delete(READY_VERSION);
    selector = createSelector("1");

    failTrial();

    assertThat(selector.selectVersion()).isEqualTo("2");
  }

  @Test
  void rollbackThatReachesABootingHostDoesNotConfirmTheRejectedVersion() throws IOException {
    orderVersion("2");
    selector = createSelector("1");
    selector.adoptVersion("1");
    assertThat(selector.selectVersion()).isEqualTo("1");

    failTrial();

    assertThat(selector.selectVersion()).isEqualTo("1");
  }

  private void failTrial() throws IOException {
    for (int count = 0; count < VersionSelector.MAX_TRIAL_FAILURES; count++) {
      selector.recordTrialFailure();
    }
  }

  private String orderVersion(String version) throws IOException {
    state.write(TARGET_VERSION, version);
    return selector.selectVersion();
  }

  private VersionSelector createSelector(String ownVersion) {
    return new VersionSelector(
        state, ownVersion, Set.of("1", "2", "3")::contains, version -> returnPermitted);
  }
}
