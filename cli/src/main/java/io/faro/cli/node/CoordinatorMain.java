package io.faro.cli.node;

import io.faro.coordinator.CoordinatorProcess;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.transport.net.Network;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The main class of a supervised coordinator. Its only argument is the configuration file. */
public final class CoordinatorMain {
  private CoordinatorMain() {}

  public static void main(String[] args) {
    System.exit(runCoordinator(() -> NodeRunner.readConfigurationFile(args)));
  }

  /** As {@link #main}, with a decorator of the coordinator's RPC connections. */
  public static void run(String[] args, UnaryOperator<Network> decorateNetwork) {
    System.exit(runCoordinator(() -> NodeRunner.readConfigurationFile(args), decorateNetwork));
  }

  /** Runs a coordinator with the options in {@code entries}, and returns its exit code. */
  public static int runCoordinator(Supplier<Map<String, String>> entries) {
    return runCoordinator(entries, UnaryOperator.identity());
  }

  private static int runCoordinator(
      Supplier<Map<String, String>> entries, UnaryOperator<Network> decorateNetwork) {
    return NodeRunner.runNode(
        entries,
        CoordinatorOptions.ALL,
        (configuration, lifecycle) ->
            CoordinatorProcess.run(configuration, decorateNetwork, lifecycle));
  }
}
