package io.faro.cli.node;

import io.faro.coordinator.CoordinatorOptions;
import io.faro.coordinator.CoordinatorProcess;
import io.faro.coordinator.page.StatusPage;
import java.util.Map;
import java.util.function.Supplier;

/** The main class of a supervised coordinator. Its only argument is the configuration file. */
public final class CoordinatorMain {
  private CoordinatorMain() {}

  public static void main(String[] args) {
    System.exit(runCoordinator(() -> NodeRunner.readConfigurationFile(args)));
  }

  /** Runs a coordinator with the options in {@code entries}, and returns its exit code. */
  public static int runCoordinator(Supplier<Map<String, String>> entries) {
    return NodeRunner.runNode(
        entries,
        CoordinatorOptions.ALL,
        (configuration, lifecycle) ->
            CoordinatorProcess.run(configuration, lifecycle, StatusPage::render));
  }
}
