package io.faro.cli.node;

import io.faro.cli.supervisor.NodeKind;
import io.faro.coordinator.CoordinatorProcess;
import io.faro.core.NodeLifecycle;
import io.faro.core.config.Configuration;
import io.faro.transport.net.NettyNetwork;
import java.util.Map;
import java.util.function.Supplier;

/** The main class of a supervised coordinator. Its only argument is the configuration file. */
public final class CoordinatorMain {
  private CoordinatorMain() {}

  public static void main(String[] args) {
    System.exit(NodeRunner.runNode(NodeKind.COORDINATOR, args, CoordinatorMain::runProcess));
  }

  /** Runs a coordinator with the options in {@code entries}, and returns its exit code. */
  public static int runCoordinator(Supplier<Map<String, String>> entries) {
    return NodeRunner.runNode(NodeKind.COORDINATOR, entries, null, CoordinatorMain::runProcess);
  }

  private static int runProcess(Configuration configuration, NodeLifecycle lifecycle) {
    try (NettyNetwork network = CoordinatorProcess.openNetwork(configuration)) {
      return CoordinatorProcess.run(configuration, lifecycle, network, network);
    }
  }
}
