package io.faro.testing.faults;

import io.faro.cli.node.CoordinatorMain;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.SystemPlatform;
import java.nio.file.Path;

/** Runs the real coordinator, with a network that follows its {@link NodeFaults}. */
public final class FaultyCoordinatorMain {
  private FaultyCoordinatorMain() {}

  public static void main(String[] arguments) {
    EventLoop loop = new SystemPlatform().newEventLoop("faults");
    CoordinatorMain.run(
        arguments, network -> FaultyNetwork.ofNode(network, Path.of(arguments[0]), loop));
  }
}
