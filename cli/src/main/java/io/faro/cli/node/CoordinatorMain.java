package io.faro.cli.node;

import io.faro.cli.supervisor.NodeKind;
import io.faro.coordinator.CoordinatorProcess;
import io.faro.transport.net.Network;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The main class of a supervised coordinator. Its only argument is the configuration file. */
public final class CoordinatorMain {
  private CoordinatorMain() {}

  public static void main(String[] args) {
    run(args, UnaryOperator.identity());
  }

  /** As {@link #main}, with a decorator of the coordinator's RPC connections. */
  public static void run(String[] args, UnaryOperator<Network> decorateNetwork) {
    System.exit(
        NodeRunner.runNode(
            NodeKind.COORDINATOR,
            args,
            (configuration, lifecycle) ->
                CoordinatorProcess.run(configuration, decorateNetwork, lifecycle)));
  }

  /** Runs a coordinator with the options in {@code entries}, and returns its exit code. */
  public static int runCoordinator(Supplier<Map<String, String>> entries) {
    return NodeRunner.runNode(
        NodeKind.COORDINATOR,
        entries,
        null,
        (configuration, lifecycle) ->
            CoordinatorProcess.run(configuration, UnaryOperator.identity(), lifecycle));
  }
}
