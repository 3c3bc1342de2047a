package io.faro.cli.command;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.output.StatusText;
import io.faro.transport.Methods;
import io.faro.transport.proto.DiskRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.rpc.Method;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code faro disk}. */
@Command(name = "disk", description = "List, drain and add the data directories of servers.")
final class DiskCommand {
  /** Names one data directory. */
  static final class Target {
    @Parameters(index = "0", paramLabel = "SERVER", description = "The server's name or id.")
    String server = "";

    @Parameters(index = "1", paramLabel = "PATH", description = "The path on the server.")
    String path = "";

    @Mixin final Connection connection = new Connection();
    @Mixin final Output output = new Output();

    /** Calls {@code method} on the server, and prints the state of its disks afterwards. */
    void callServer(Method<DiskRequest, Empty> method, DiskRequest.Builder request) {
      AdminClient client = connection.getClient();
      String clusterId = client.getStatus().getClusterId();
      ServerStatus status = connection.getServers(List.of(server)).get(0);
      client.callServer(clusterId, status, method, request.setPath(path).build());
      ServerStatus updated =
          status.toBuilder()
              .setLoad(
                  client.callServer(
                      clusterId, status, Methods.GET_LOAD, Empty.getDefaultInstance()))
              .build();
      printDisks(List.of(updated), output);
    }
  }

  @Command(name = "list", description = "List data directories with their state and usage.")
  void listDisks(
      @Parameters(paramLabel = "SERVER", description = "Names or ids. Default: all servers.")
          @Nullable List<String> servers,
      @Mixin Connection connection,
      @Mixin Output output) {
    printDisks(connection.getServers(Objects.requireNonNullElse(servers, List.of())), output);
  }

  @Command(
      name = "drain",
      description = {
        "Stop writing to a data directory, and move its data to the server's other directories.",
        "Follow the progress with 'faro disk list', then remove it from the server's data-dirs."
      })
  void drainDisk(
      @Mixin Target target,
      @Option(
              names = "--force",
              description = "Give up the blocks that a missing, failed or hung disk still has.")
          boolean force) {
    target.callServer(Methods.DRAIN_DISK, DiskRequest.newBuilder().setForce(force));
  }

  @Command(
      name = "add",
      description = {
        "Start using a new, drained or remounted data directory, without a restart.",
        "An empty directory replaces the disk that was there, whose blocks are given up.",
        "The server remembers it. Also add it to data-dirs, so that the file stays accurate."
      })
  void addDisk(@Mixin Target target) {
    target.callServer(Methods.ADD_DISK, DiskRequest.newBuilder());
  }

  private static void printDisks(List<ServerStatus> servers, Output output) {
    List<Map<String, Object>> entries =
        servers.stream()
            .map(
                server ->
                    Map.<String, Object>of(
                        "name", server.getName(), "disks", server.getLoad().getDisksList()))
            .toList();
    output.printResult(Map.of("servers", entries), StatusText.formatDisks(servers));
  }
}
