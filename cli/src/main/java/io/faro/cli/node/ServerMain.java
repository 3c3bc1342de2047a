package io.faro.cli.node;

import io.faro.cli.supervisor.NodeKind;
import io.faro.core.NodeLifecycle;
import io.faro.core.config.Configuration;
import io.faro.server.ServerProcess;
import io.faro.transport.net.NettyNetwork;
import java.util.Map;
import java.util.function.Supplier;

/** The main class of a supervised server. Its only argument is the configuration file. */
public final class ServerMain {
  private ServerMain() {}

  public static void main(String[] args) {
    System.exit(NodeRunner.runNode(NodeKind.SERVER, args, ServerMain::runProcess));
  }

  /** Runs a server with the options in {@code entries}, and returns its exit code. */
  public static int runServer(Supplier<Map<String, String>> entries) {
    return NodeRunner.runNode(NodeKind.SERVER, entries, null, ServerMain::runProcess);
  }

  private static int runProcess(Configuration configuration, NodeLifecycle lifecycle) {
    NettyNetwork network = ServerProcess.openNetwork(configuration);
    return ServerProcess.run(
        configuration, lifecycle, ServerProcess.openFiles(configuration), network, network);
  }
}
