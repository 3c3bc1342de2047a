package io.faro.cli.supervisor;

import static io.faro.cli.supervisor.StateDirectory.VersionFile.READY_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.TARGET_VERSION;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.faro.core.NodeLifecycle;
import io.faro.core.Version;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node, and starts it again whenever it exits, in the version that {@link VersionSelector}
 * selects. Local clusters, systemd units and plain hosts all use it. Thread-safe.
 */
public final class Supervisor {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration BACKOFF_STEP = Duration.ofMillis(250);
  private static final int MAX_BACKOFF_STEPS = 40;

  /**
   * The timing of a supervisor.
   *
   * @param restartDelay the time from an exit to the next start
   * @param trialPeriod a new version must be ready at the end of this time to become the stable one
   */
  public record Timing(Duration restartDelay, Duration trialPeriod) {
    public static Timing withRestartDelay(Duration restartDelay) {
      return new Timing(restartDelay, Duration.ofMinutes(2));
    }
  }

  private final StateDirectory state;
  private final NodeLauncher launcher;
  private final Redirect output;
  private final Timing timing;
  private final Consumer<Process> startListener;
  private final VersionSelector versionSelector;
  private final ArchiveCache archiveCache;
  private final Thread thread;

  private @Nullable Process process;
  private boolean held;
  private boolean stopping;
  private boolean forceStop;
  private long nextStartNanos = System.nanoTime();
  private int startCount;
  private int failedStartCount;
  private boolean skipDelay;

  /** Creates a supervisor that calls {@code startListener} with each process that it starts. */
  public Supervisor(
      StateDirectory state,
      NodeLauncher launcher,
      Redirect output,
      Timing timing,
      Consumer<Process> startListener) {
    this.state = state;
    this.launcher = launcher;
    this.output = output;
    this.timing = timing;
    this.startListener = startListener;
    this.versionSelector =
        new VersionSelector(
            state,
            Version.CURRENT,
            launcher::isInstalled,
            version -> TargetVersionLookup.isReturnPermitted(launcher, version));
    this.archiveCache = new ArchiveCache(state, launcher);
    this.thread = new Thread(this::superviseNode, "faro-supervisor-" + state.path().getFileName());
    thread.setDaemon(true);
  }

  public void start() {
    thread.start();
  }

  /**
   * As {@link #start}, and keeps class archives of the installed versions. It is for a node that
   * has a host to itself, because each archive takes seconds of CPU time.
   */
  public void startWithArchiveCache() {
    archiveCache.start();
    start();
  }

  /** Returns the node's process while it runs. */
  public synchronized Optional<Process> findProcess() {
    return Optional.ofNullable(process).filter(Process::isAlive);
  }

  /** Returns whether the node runs and has finished its start-up. */
  public synchronized boolean isReady() {
    return findProcess().isPresent() && state.exists(READY_VERSION);
  }

  /** Returns whether no further process will be started. */
  public synchronized boolean isStopping() {
    return stopping;
  }

  /** Returns whether the node has exited because the cluster removed it. */
  public synchronized boolean isRemoved() {
    return process != null
        && !process.isAlive()
        && process.exitValue() == NodeLifecycle.EXIT_REMOVED;
  }

  /** Returns the number of processes started. */
  public synchronized int getStartCount() {
    return startCount;
  }

  /** Returns the number of consecutive processes that failed before they were ready. */
  public synchronized int getFailedStartCount() {
    return failedStartCount;
  }

  /** Starts no process until {@link #release}. A running process is not affected. */
  public synchronized void hold() {
    held = true;
  }

  /** Ends {@link #hold}. If the node is down, it starts without the rest of its restart delay. */
  public synchronized void release() {
    held = false;
    skipDelay = findProcess().isEmpty();
    notifyAll();
  }

  /** Sends SIGTERM to the node, or SIGKILL if {@code force} is set, and never starts it again. */
  public synchronized void requestStop(boolean force) {
    stopping = true;
    forceStop |= force;
    recordRestartExpected();
    findProcess().ifPresent(force ? Process::destroyForcibly : Process::destroy);
    notifyAll();
  }

  /** Waits until no further process will run, and returns the last one's exit code. */
  public int awaitStop() throws InterruptedException {
    thread.join();
    synchronized (this) {
      return process == null ? 0 : process.exitValue();
    }
  }

  private void superviseNode() {
    try {
      while (true) {
        try {
          if (getStartCount() == 0
              && launcher.kind() == NodeKind.SERVER
              && (state.exists(TARGET_VERSION) || versionSelector.isOnTrial())) {
            // The host went down in an upgrade, which may have been rolled back since.
            adoptTargetVersion();
          }
          Optional<Process> started = startWhenDue();
          if (started.isEmpty()) {
            archiveCache.stop();
            return;
          }
          awaitExit(started.get());
        } catch (IOException e) {
          LOG.error("{}: cannot start the node: {}", state.path(), e.toString());
          scheduleStart(true);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the new process, or nothing if the supervisor is stopping. */
  private synchronized Optional<Process> startWhenDue() throws IOException, InterruptedException {
    if (findProcess().isEmpty()) {
      awaitOrphanExit();
    }
    // The process is still alive if the state directory failed during its trial.
    while (findProcess().isPresent() || (!stopping && (held || !isStartDue()))) {
      NANOSECONDS.timedWait(
          this, isStartDue() ? BACKOFF_STEP.toNanos() : nextStartNanos - System.nanoTime());
    }
    if (stopping) {
      return Optional.empty();
    }
    skipDelay = false;
    String version = versionSelector.selectVersion();
    state.delete(READY_VERSION);
    recordRestartExpected();
    ProcessBuilder builder =
        new ProcessBuilder(launcher.buildCommand(version, archiveCache.getJvmOptions(version)))
            .redirectOutput(output)
            .redirectErrorStream(true);
    builder.environment().put(StateDirectory.ENVIRONMENT_VARIABLE, state.path().toString());
    builder.environment().putAll(VersionCheck.getEnvironment(launcher));
    process = builder.start();
    startCount++;
    startListener.accept(process);
    LOG.info("{}: started version {} as process {}", state.path(), version, process.pid());
    return Optional.of(process);
  }

  /**
   * A supervisor that was killed leaves its node running. This one takes it over until it exits.
   */
  private synchronized void awaitOrphanExit() throws IOException, InterruptedException {
    OptionalLong pid = PidFile.findOwner(state.getNodePidFile());
    if (pid.isEmpty()) {
      return;
    }
    LOG.warn(
        "{}: supervising process {}, which was already running", state.path(), pid.getAsLong());
    recordRestartExpected();
    Optional<ProcessHandle> orphan = ProcessHandle.of(pid.getAsLong());
    while (PidFile.findOwner(state.getNodePidFile()).equals(pid)) {
      if (stopping) {
        orphan.ifPresent(forceStop ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
      }
      wait(BACKOFF_STEP.toMillis());
    }
  }

  /** A server keeps its buffer for the next process only if there will be one. */
  private void recordRestartExpected() {
    try {
      state.setRestartExpected(!stopping);
    } catch (IOException e) {
      LOG.warn("{}: cannot record whether the node restarts: {}", state.path(), e.toString());
    }
  }

  private boolean isStartDue() {
    return skipDelay || System.nanoTime() - nextStartNanos >= 0;
  }

  private void awaitExit(Process running) throws IOException, InterruptedException {
    long trialNanos = timing.trialPeriod().toNanos();
    boolean startedOnTrial = versionSelector.isOnTrial();
    if (startedOnTrial && !running.waitFor(trialNanos, NANOSECONDS)) {
      if (state.exists(READY_VERSION)) {
        versionSelector.confirmTrial();
      } else if (versionSelector.abandonTrial("was not ready after " + timing.trialPeriod())) {
        running.destroy();
        if (!running.waitFor(trialNanos, NANOSECONDS)) {
          running.destroyForcibly();
        }
      }
    }
    int exitCode = running.waitFor();
    LOG.info("{}: process {} exited with code {}", state.path(), running.pid(), exitCode);
    boolean failed = exitCode != NodeLifecycle.EXIT_STOPPED;
    boolean startFailed = failed && !state.exists(READY_VERSION);
    if (startFailed) {
      archiveCache.deleteArchives();
    }
    versionSelector.recordExit(exitCode, state.exists(READY_VERSION));
    if (exitCode == NodeLifecycle.EXIT_REMOVED) {
      requestStop(false);
    } else if (failed && versionSelector.isOnTrial()) {
      versionSelector.recordTrialFailure();
    } else if (exitCode == NodeLifecycle.EXIT_MISCONFIGURED && getStartCount() == 1) {
      // Exiting shows an invalid configuration to whoever has just started the supervisor.
      requestStop(false);
    } else if (startFailed && !startedOnTrial && launcher.kind() == NodeKind.SERVER) {
      adoptTargetVersion();
    }
    scheduleStart(startFailed);
  }

  /** Lets a rollback reach a server that is not running. */
  private void adoptTargetVersion() throws IOException {
    Optional<String> version = TargetVersionLookup.findTargetVersion(launcher);
    if (version.isPresent()) {
      versionSelector.adoptVersion(version.get());
    }
  }

  private synchronized void scheduleStart(boolean startFailed) {
    failedStartCount = startFailed ? failedStartCount + 1 : 0;
    Duration backoff = BACKOFF_STEP.multipliedBy(Math.min(failedStartCount, MAX_BACKOFF_STEPS));
    nextStartNanos = System.nanoTime() + timing.restartDelay().plus(backoff).toNanos();
  }
}
