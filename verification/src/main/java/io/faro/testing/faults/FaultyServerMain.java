package io.faro.testing.faults;

import io.faro.cli.node.NodeRunner;
import io.faro.cli.supervisor.NodeKind;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.SystemPlatform;
import io.faro.server.ServerProcess;
import io.faro.transport.net.NettyNetwork;
import java.nio.file.Path;

/** Runs the real server, with a network and disks that follow its {@link NodeFaults}. */
public final class FaultyServerMain {
  private FaultyServerMain() {}

  public static void main(String[] arguments) {
    Path configurationFile = Path.of(arguments[0]);
    EventLoop loop = new SystemPlatform().newEventLoop("faults");
    System.exit(
        NodeRunner.runNode(
            NodeKind.SERVER,
            arguments,
            (configuration, lifecycle) -> {
              FaultyFileAccess files = new FaultyFileAccess(ServerProcess.openFiles(configuration));
              NodeFaults.followFaults(
                  configurationFile, loop, faults -> files.setFault(faults.disk()));
              NettyNetwork network = ServerProcess.openNetwork(configuration);
              return ServerProcess.run(
                  configuration,
                  lifecycle,
                  files,
                  FaultyNetwork.ofNode(network, configurationFile, loop),
                  network);
            }));
  }
}
