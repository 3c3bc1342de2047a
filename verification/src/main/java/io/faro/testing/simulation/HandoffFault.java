package io.faro.testing.simulation;

import java.time.Duration;

/** What happens at one step of a planned restart, which hands the buffer to the next process. */
public enum HandoffFault {
  /** No fault. The run fails unless the next process takes the buffer over. */
  NONE,
  KILL,
  POWER_LOSS,
  /** A kill, after which bits of any buffer that was handed over flip. */
  CORRUPTION,
  /** A kill, after which a version without the handoff runs until its own planned restart. */
  ROLLBACK;

  private static final Duration PHASE_DURATION = Duration.ofSeconds(10);

  /** Restarts {@code server}, and returns the number of steps until it had recovered. */
  long injectIntoRestart(SimulatedCluster cluster, SimulatedServer server, long step) {
    cluster.scheduler.runFor(PHASE_DURATION);
    long firstStep = server.getStepCount();
    server.failAtStep(firstStep + step, () -> apply(server));
    restart(cluster, server);
    long stepCount = server.getStepCount() - firstStep;
    if (this == NONE && server.getDisks().getSharedMemory().getClaimCount() == 0) {
      throw new SimulationFailure("the restart did not keep the buffer");
    }
    cluster.scheduler.runFor(PHASE_DURATION);
    server.losePowerAtStep(-1);
    server.setHandoffSupported(true);
    cluster.waitUntilHealthy();
    restart(cluster, server);
    return stepCount;
  }

  private void apply(SimulatedServer server) {
    switch (this) {
      case NONE -> {}
      case POWER_LOSS -> server.losePower();
      case KILL, CORRUPTION, ROLLBACK -> {
        server.getProcess().close();
        server.getDisks().getSharedMemory().flipBits(this == CORRUPTION ? 20 : 0);
        server.setHandoffSupported(this != ROLLBACK);
      }
    }
  }

  static void restart(SimulatedCluster cluster, SimulatedServer server) {
    var process = server.getProcess();
    server.requestStop();
    cluster.waitUntil("the restart", () -> !process.isAlive() && server.isRunning());
  }
}
