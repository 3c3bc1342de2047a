package io.faro.cli.node;

import io.faro.cli.supervisor.NodeKind;
import io.faro.server.ServerProcess;
import io.faro.storage.file.FileAccess;
import io.faro.transport.net.Network;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The main class of a supervised server. Its only argument is the configuration file. */
public final class ServerMain {
  private ServerMain() {}

  public static void main(String[] args) {
    System.exit(NodeRunner.runNode(NodeKind.SERVER, args, ServerProcess::run));
  }

  /** As {@link #main}, with decorators of the server's files and network. */
  public static void run(
      String[] args,
      UnaryOperator<FileAccess> decorateFiles,
      UnaryOperator<Network> decorateNetwork) {
    System.exit(
        NodeRunner.runNode(
            NodeKind.SERVER,
            args,
            (configuration, lifecycle) ->
                ServerProcess.run(configuration, decorateFiles, decorateNetwork, lifecycle)));
  }

  /** Runs a server with the options in {@code entries}, and returns its exit code. */
  public static int runServer(Supplier<Map<String, String>> entries) {
    return NodeRunner.runNode(NodeKind.SERVER, entries, null, ServerProcess::run);
  }
}
