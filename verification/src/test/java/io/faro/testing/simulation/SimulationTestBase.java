package io.faro.testing.simulation;

import ch.qos.logback.classic.Level;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulationLog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Silences the simulated nodes, which log every fault. */
abstract class SimulationTestBase {
  private static Runnable restoreLogging;

  @BeforeAll
  static void disableLogging() {
    restoreLogging = SimulationLog.setLevel(Level.OFF);
  }

  @AfterAll
  static void enableLogging() {
    restoreLogging.run();
  }

  static SimulatedCluster startCluster(Topology topology) {
    SimulatedCluster cluster = new SimulatedCluster(new Scheduler(1), topology);
    cluster.waitUntilHealthy();
    return cluster;
  }
}
