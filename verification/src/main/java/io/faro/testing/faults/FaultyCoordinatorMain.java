package io.faro.testing.faults;

import io.faro.cli.node.NodeRunner;
import io.faro.cli.supervisor.NodeKind;
import io.faro.coordinator.CoordinatorProcess;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.SystemPlatform;
import io.faro.transport.net.NettyNetwork;
import java.nio.file.Path;

/** Runs the real coordinator, with a network that follows its {@link NodeFaults}. */
public final class FaultyCoordinatorMain {
  private FaultyCoordinatorMain() {}

  public static void main(String[] arguments) {
    EventLoop loop = new SystemPlatform().newEventLoop("faults");
    System.exit(
        NodeRunner.runNode(
            NodeKind.COORDINATOR,
            arguments,
            (configuration, lifecycle) -> {
              try (NettyNetwork network = CoordinatorProcess.openNetwork(configuration)) {
                return CoordinatorProcess.run(
                    configuration,
                    lifecycle,
                    FaultyNetwork.ofNode(network, Path.of(arguments[0]), loop),
                    network);
              }
            }));
  }
}
