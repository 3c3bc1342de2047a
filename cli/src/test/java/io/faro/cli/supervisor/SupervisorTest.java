package io.faro.cli.supervisor;

import static io.faro.cli.supervisor.StateDirectory.VersionFile.READY_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.STABLE_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.TARGET_VERSION;
import static io.faro.cli.support.Waits.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.NodeLifecycle;
import io.faro.core.Version;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SupervisorTest {
  @TempDir Path directory;
  private StateDirectory state;
  private NodeLauncher launcher;
  private Supervisor supervisor;
  private volatile Runnable startListener = () -> {};

  /** A node whose behavior is a system property in its version's JVM options. */
  public static final class FakeNode {
    private FakeNode() {}

    public static void main(String[] args) throws Exception {
      String behavior = System.getProperty("behavior", "serve");
      if (behavior.startsWith("exit")) {
        System.exit(Integer.parseInt(behavior.substring("exit".length())));
      }
      if (behavior.equals("exhaust-heap")) {
        System.out.println(new long[Integer.MAX_VALUE / 2].length);
      }
      StateDirectory state =
          new StateDirectory(Path.of(System.getenv(StateDirectory.ENVIRONMENT_VARIABLE)));
      try (PidFile unused = PidFile.acquire(state.getNodePidFile())) {
        if (!behavior.equals("hang")) {
          state.write(READY_VERSION, behavior);
        }
        // Returns when the test's JVM exits.
        System.in.read();
      }
    }
  }

  @AfterEach
  void stopSupervisor() throws InterruptedException {
    supervisor.requestStop(true);
    supervisor.awaitStop();
  }

  @Test
  void replacesNewVersionThatNeverBecomesReady() throws IOException {
    createSupervisor(Duration.ZERO, Duration.ofMillis(100));
    installVersion("2", "hang");
    state.write(TARGET_VERSION, "2");

    supervisor.start();

    await().until(supervisor::isReady);
    assertThat(state.read(READY_VERSION)).contains("serve");
    assertThat(state.read(STABLE_VERSION)).contains(Version.CURRENT);
    assertThat(supervisor.getStartCount()).isEqualTo(2);
  }

  @Test
  void confirmsNewVersionThatIsReadyAfterTrialPeriod() throws IOException {
    createSupervisor(Duration.ZERO, Duration.ofSeconds(3));
    installVersion("2", "hang");
    state.write(TARGET_VERSION, "2");

    supervisor.start();
    await().until(() -> supervisor.getStartCount() == 1);
    state.write(READY_VERSION, "2");

    await().until(() -> state.read(STABLE_VERSION).equals(Optional.of("2")));
    assertThat(supervisor.getStartCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {NodeLifecycle.EXIT_REMOVED, NodeLifecycle.EXIT_MISCONFIGURED})
  void doesNotRestartRemovedOrMisconfiguredNode(int exitCode) throws Exception {
    createSupervisor(Duration.ZERO, Duration.ofDays(1));
    installVersion("2", "exit" + exitCode);
    state.write(STABLE_VERSION, "2");

    supervisor.start();

    assertThat(supervisor.awaitStop()).isEqualTo(exitCode);
    assertThat(supervisor.getStartCount()).isEqualTo(1);
  }

  @Test
  void doesNotRestartNodeThatIsRemovedOnTrial() throws Exception {
    createSupervisor(Duration.ZERO, Duration.ofDays(1));
    installVersion("2", "exit" + NodeLifecycle.EXIT_REMOVED);
    state.write(TARGET_VERSION, "2");

    supervisor.start();

    await().until(supervisor::isStopping);
    assertThat(supervisor.getStartCount()).isEqualTo(1);
  }

  @Test
  void restartsNodeAfterOutOfMemoryError() throws Exception {
    createSupervisor(Duration.ZERO, Duration.ofDays(1));
    List<String> options = new ArrayList<>(JavaCommand.readOptions(JavaCommand.NODE_OPTIONS_FILE));
    options.add("-Xmx64m");
    installVersion("2", "exhaust-heap\n" + String.join("\n", options));
    state.write(STABLE_VERSION, "2");

    supervisor.start();

    await().until(() -> supervisor.getStartCount() > 1);
  }

  @Test
  void continuesAfterTheHostHasRefusedAThread() throws Exception {
    createSupervisor(Duration.ZERO, Duration.ofDays(1));
    startListener =
        () -> {
          throw new OutOfMemoryError("unable to create native thread");
        };
    supervisor.start();
    await().until(supervisor::isReady);
    startListener = () -> {};

    supervisor.findProcess().orElseThrow().destroyForcibly();

    await().until(() -> supervisor.getStartCount() == 2);
  }

  @Test
  void takesOverTheNodeOfAKilledSupervisor() throws Exception {
    createSupervisor(Duration.ZERO, Duration.ofDays(1));
    ProcessBuilder builder = new ProcessBuilder(launcher.buildCommand(Version.CURRENT, List.of()));
    builder.environment().put(StateDirectory.ENVIRONMENT_VARIABLE, directory.toString());
    Process orphan = builder.start();
    try {
      await().until(() -> state.exists(READY_VERSION));

      supervisor.start();
      await().until(state::isRestartExpected);
      supervisor.requestStop(false);
      supervisor.awaitStop();

      await().until(() -> !orphan.isAlive());
      assertThat(supervisor.getStartCount()).isZero();
    } finally {
      orphan.destroyForcibly();
    }
  }

  @Test
  void stopsDuringRestartDelay() throws Exception {
    createSupervisor(Duration.ofDays(1), Duration.ofDays(1));
    supervisor.start();
    await().until(supervisor::isReady);
    supervisor.findProcess().orElseThrow().destroyForcibly().waitFor();

    supervisor.requestStop(false);

    supervisor.awaitStop();
    assertThat(supervisor.getStartCount()).isEqualTo(1);
  }

  @Test
  void releaseEndsRestartDelay() throws Exception {
    createSupervisor(Duration.ofDays(1), Duration.ofDays(1));
    supervisor.start();
    await().until(supervisor::isReady);
    supervisor.hold();
    supervisor.findProcess().orElseThrow().destroyForcibly().waitFor();

    supervisor.release();

    await().until(() -> supervisor.getStartCount() == 2);
  }

  @Test
  void versionCannotNameAnotherDirectory() throws IOException {
    createSupervisor(Duration.ZERO, Duration.ZERO);
    installVersion("2", "serve");

    assertThat(launcher.isInstalled("2")).isTrue();
    assertThat(launcher.isInstalled("2/../faro-2")).isFalse();
  }

  private void createSupervisor(Duration restartDelay, Duration trialPeriod) {
    state = new StateDirectory(directory);
    launcher =
        new NodeLauncher(
            NodeKind.COORDINATOR,
            directory,
            JavaCommand.getClassPath(),
            FakeNode.class.getName(),
            List.of(),
            directory.resolve("unused.properties"));
    supervisor =
        new Supervisor(
            state,
            launcher,
            Redirect.DISCARD,
            new Supervisor.Timing(restartDelay, trialPeriod),
            process -> startListener.run());
  }

  private void installVersion(String version, String behavior) throws IOException {
    Path library = Files.createDirectories(directory.resolve("faro-" + version + "/lib"));
    Files.writeString(library.resolve(JavaCommand.NODE_OPTIONS_FILE), "-Dbehavior=" + behavior);
  }
}
