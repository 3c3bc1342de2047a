package io.faro.cli.command;

import io.faro.cli.node.CoordinatorMain;
import io.faro.cli.output.StatusText;
import io.faro.cli.supervisor.NodeKind;
import io.faro.coordinator.CoordinatorProcess;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.coordinator.membership.GroupAdministration;
import io.faro.core.config.Configuration;
import io.faro.transport.AdminMethods;
import io.faro.transport.proto.CoordinatorList;
import io.faro.transport.proto.CoordinatorRequest;
import io.faro.transport.rpc.Method;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code faro coordinator}. */
@Command(name = "coordinator", description = "Run coordinators, and change their group.")
final class CoordinatorCommand {
  private static final String ADDRESS_DESCRIPTION = "The coordinator's advertised address.";

  @Command(
      name = "init",
      description = {
        "Create a new cluster in an empty data directory.",
        "Run it once, on one coordinator. The others start with empty directories and join."
      })
  void initializeCluster(@Mixin NodeConfiguration node, @Mixin Output output) throws IOException {
    Configuration configuration = Configuration.parse(node.readEntries(), CoordinatorOptions.ALL);
    CoordinatorProcess.init(configuration);
    String directory = configuration.get(CoordinatorOptions.DATA_DIR).toString();
    output.printResult(Map.of("data_dir", directory), "Created a cluster in " + directory);
  }

  @Command(name = "run", description = "Run a coordinator in the foreground.")
  int runCoordinator(@Mixin NodeConfiguration configuration) {
    return CoordinatorMain.runCoordinator(configuration::readEntries);
  }

  @Command(
      name = "supervise",
      description = {Supervision.SUMMARY, Supervision.DETAILS})
  int superviseCoordinator(@Mixin Supervision supervision)
      throws IOException, InterruptedException {
    return supervision.superviseNode(NodeKind.COORDINATOR, CoordinatorMain.class.getName());
  }

  @Command(name = "add", description = "Add a coordinator that runs on an empty data directory.")
  void addCoordinator(
      @Parameters(paramLabel = "HOST:PORT", description = ADDRESS_DESCRIPTION) String address,
      @Mixin Connection connection,
      @Mixin Output output) {
    changeGroup(AdminMethods.ADD_COORDINATOR, address, connection, output);
  }

  @Command(name = "remove", description = "Remove a coordinator from the group.")
  void removeCoordinator(
      @Parameters(paramLabel = "HOST:PORT", description = ADDRESS_DESCRIPTION) String address,
      @Mixin Connection connection,
      @Mixin Output output) {
    changeGroup(AdminMethods.REMOVE_COORDINATOR, address, connection, output);
  }

  @Command(name = "transfer-leader", description = "Make another coordinator the leader.")
  void transferLeadership(
      @Parameters(
              paramLabel = "HOST:PORT",
              arity = "0..1",
              defaultValue = "",
              description = "The new leader. Default: any follower.")
          String address,
      @Mixin Connection connection,
      @Mixin Output output) {
    String targetAddress = address;
    if (address.isEmpty()) {
      // Only a request that names its target waits for the transfer.
      CoordinatorList list =
          connection.call(AdminMethods.TRANSFER_LEADER, CoordinatorRequest.getDefaultInstance());
      targetAddress =
          GroupAdministration.findFollower(list.getCoordinatorsList()).orElseThrow().getAddress();
    }
    changeGroup(AdminMethods.TRANSFER_LEADER, targetAddress, connection, output);
  }

  @Command(
      name = "recover",
      description = {
        "After a majority is lost for good, make this stopped coordinator the only member.",
        "Changes that only the lost coordinators had are lost."
      })
  void recoverGroup(
      @Option(
              names = "--force",
              required = true,
              description = "Confirms that no other coordinator will start with its old data.")
          boolean unusedConfirmation,
      @Mixin NodeConfiguration node,
      @Mixin Output output)
      throws IOException {
    Configuration configuration = Configuration.parse(node.readEntries(), CoordinatorOptions.ALL);
    checkFileOwners(configuration.get(CoordinatorOptions.DATA_DIR));
    String summary = CoordinatorProcess.recover(configuration);
    output.printResult(Map.of("summary", summary), summary);
  }

  /** The service could not read the files that another user's recovery writes. */
  private static void checkFileOwners(Path directory) throws IOException {
    UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path file : entries.filter(Files::isRegularFile).toList()) {
        UserPrincipal owner = Files.getOwner(file);
        if (!owner.equals(user)) {
          throw new CommandFailure(
              CommandFailure.EXIT_FAILED,
              "nothing was changed, because %s belongs to the user %s; run this command as that user"
                  .formatted(file, owner));
        }
      }
    }
  }

  private static void changeGroup(
      Method<CoordinatorRequest, CoordinatorList> method,
      String address,
      Connection connection,
      Output output) {
    CoordinatorList list =
        connection.call(method, CoordinatorRequest.newBuilder().setAddress(address).build());
    output.printResult(list, StatusText.formatCoordinators(list.getCoordinatorsList()));
  }
}
