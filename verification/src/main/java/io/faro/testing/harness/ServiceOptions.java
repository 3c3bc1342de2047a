package io.faro.testing.harness;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options with which a scenario measures another shuffle service in place of Faro. */
public final class ServiceOptions {
  @Option(
      names = "--other-service",
      description =
          "Use no Faro cluster: the engine is configured for another service, with --servers servers.")
  private boolean usesOtherService;

  @Option(
      names = "--server-pids",
      split = ",",
      paramLabel = "PID",
      description = "The other service's server processes, whose CPU time is reported.")
  private List<Long> serverPids = new ArrayList<>();

  /** Returns the other service, or else the cluster of {@code clusterOptions}. */
  public ShuffleService openService(ClusterOptions clusterOptions)
      throws IOException, InterruptedException {
    return usesOtherService
        ? new OtherService(clusterOptions.getServerCount(), serverPids, new TemporaryDirectory())
        : clusterOptions.openCluster();
  }
}
