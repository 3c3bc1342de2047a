package io.faro.cli.command;

import io.faro.cli.node.ServerMain;
import io.faro.cli.output.StatusText;
import io.faro.cli.supervisor.NodeKind;
import io.faro.transport.AdminMethods;
import io.faro.transport.Display;
import io.faro.transport.proto.DecommissionServerRequest;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code faro server}. */
@Command(name = "server", description = "Run, list, decommission and remove shuffle servers.")
final class ServerCommand {
  @Command(
      name = "run",
      description = {
        "Run a server in the foreground. It joins the cluster by itself.",
        "SIGTERM is a planned stop: it redirects its writers, flushes, and exits with 0."
      })
  int runServer(@Mixin NodeConfiguration configuration) {
    return ServerMain.runServer(configuration::readEntries);
  }

  @Command(
      name = "supervise",
      description = {Supervision.SUMMARY, Supervision.DETAILS})
  int superviseServer(@Mixin Supervision supervision) throws IOException, InterruptedException {
    return supervision.superviseNode(NodeKind.SERVER, ServerMain.class.getName());
  }

  @Command(name = "list", description = "List the servers with their domain, state and usage.")
  void listServers(@Mixin Connection connection, @Mixin Output output) {
    List<ServerStatus> servers = connection.getServers(List.of());
    output.printResult(Map.of("servers", servers), StatusText.formatServers(servers));
  }

  @Command(
      name = "decommission",
      description = "Stop writes to a server, and copy its data to other servers.")
  void decommissionServer(
      @Parameters(paramLabel = "SERVER", description = "The server's name or id.") String server,
      @Option(names = "--wait", description = "Wait until the server can be removed.") boolean wait,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = "24h",
              description = "Limit of --wait. Default: 24h.")
          Duration timeout,
      @Option(names = "--cancel", description = "Return the server to service.") boolean cancel,
      @Mixin Connection connection,
      @Mixin Output output)
      throws InterruptedException {
    DecommissionServerRequest request =
        DecommissionServerRequest.newBuilder().setServer(server).setCancel(cancel).build();
    ServerStatus started = connection.call(AdminMethods.DECOMMISSION_SERVER, request);
    ServerStatus result =
        wait && !cancel
            ? Polling.pollUntil(
                () -> Connection.getCurrentStatus(started, connection.getClient().getStatus()),
                status -> hasFinishedDecommission(started, status),
                status -> Display.formatBytes(status.getUnderReplicatedBytes()) + " left to copy",
                timeout,
                output)
            : started;
    output.printResult(result, StatusText.formatServers(List.of(result)));
  }

  private static boolean hasFinishedDecommission(ServerStatus started, ServerStatus server) {
    if (Connection.isReplaced(started, server)) {
      throw new CommandFailure(
          CommandFailure.EXIT_FAILED,
          "server '%s' has other data directories than at the start of this command, so blocks of the previous ones may not have been copied; start it with those, or repeat the command to give them up"
              .formatted(server.getName()));
    }
    if (server.getStatus() == MemberStatus.MEMBER_STATUS_ACTIVE
        || server.getStatus() == MemberStatus.MEMBER_STATUS_MAINTENANCE) {
      throw new CommandFailure(
          CommandFailure.EXIT_FAILED,
          "the decommission of server '" + server.getName() + "' was cancelled");
    }
    return server.getDecommissioned();
  }

  @Command(name = "remove", description = "Remove a decommissioned or dead server for good.")
  void removeServer(
      @Parameters(paramLabel = "SERVER", description = "The server's name or id.") String server,
      @Option(
              names = "--force",
              description = "Remove it in any state. Blocks that only it holds are lost.")
          boolean force,
      @Mixin Connection connection,
      @Mixin Output output) {
    RemoveServerRequest.Builder request =
        RemoveServerRequest.newBuilder().setServer(server).setForce(force);
    // Only the coordinators know whether a number is an id, or the name of a removed server.
    connection.getServers(List.of()).stream()
        .filter(status -> status.getName().equals(server))
        .forEach(status -> request.setServerId(status.getServerId()));
    connection.call(AdminMethods.REMOVE_SERVER, request.build());
    output.printResult(Map.of("removed", server), "Removed server " + server);
  }
}
