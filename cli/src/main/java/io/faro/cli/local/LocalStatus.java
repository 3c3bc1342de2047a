package io.faro.cli.local;

import static io.faro.cli.supervisor.StateDirectory.VersionFile.READY_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.STABLE_VERSION;
import static io.faro.cli.supervisor.StateDirectory.VersionFile.TRIAL_VERSION;
import static java.util.Objects.requireNonNull;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.admin.AdminOptions;
import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.supervisor.NodeKind;
import io.faro.cli.supervisor.PidFile;
import io.faro.cli.supervisor.StateDirectory;
import io.faro.transport.Display;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The processes of a local cluster, as seen from another process. It needs no coordinator. */
public record LocalStatus(List<Node> coordinators, List<Node> servers) {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

  /**
   * One node.
   *
   * @param state {@code down}, {@code starting}, the state that the leader reports, or {@code
   *     running} if no leader reports one
   */
  public record Node(
      String name,
      OptionalLong pid,
      String address,
      String httpAddress,
      String state,
      String version,
      List<Path> dataDirectories) {}

  public static LocalStatus read(ClusterDirectory directory) throws IOException {
    Map<String, String> statesByAddress =
        PidFile.findOwner(directory.getLauncherPidFile()).isPresent()
            ? fetchStatesByAddress(directory)
            : Map.of();
    return new LocalStatus(
        readNodes(directory, NodeKind.COORDINATOR, statesByAddress),
        readNodes(directory, NodeKind.SERVER, statesByAddress));
  }

  private static Map<String, String> fetchStatesByAddress(ClusterDirectory directory) {
    Map<String, String> options = PropertiesFiles.read(directory.getAdminPropertiesFile());
    try (AdminClient client = AdminOptions.createClient(options, LEADER_TIMEOUT)) {
      ClusterStatus status = client.getStatus();
      Map<String, String> states = new HashMap<>();
      status.getServersList().forEach(s -> states.put(s.getAddress(), Display.formatState(s)));
      status
          .getCoordinatorsList()
          .forEach(c -> states.put(c.getAddress(), Display.formatEnum(c.getState())));
      return states;
    } catch (RpcException e) {
      return Map.of();
    }
  }

  private static List<Node> readNodes(
      ClusterDirectory directory, NodeKind kind, Map<String, String> statesByAddress)
      throws IOException {
    List<Node> nodes = new ArrayList<>();
    int count = directory.countNodes(kind);
    for (int index = 0; index < count; index++) {
      nodes.add(readNode(directory.getNode(kind, index), statesByAddress));
    }
    return nodes;
  }

  private static Node readNode(NodeDirectory node, Map<String, String> statesByAddress)
      throws IOException {
    Map<String, String> options = PropertiesFiles.read(node.getConfigurationFile());
    String address = requireNonNull(options.get("listen-address"));
    StateDirectory files = node.getStateDirectory();
    OptionalLong pid = PidFile.findOwner(files.getNodePidFile());
    String state = statesByAddress.getOrDefault(address, "running");
    if (pid.isEmpty()) {
      state = "down";
    } else if (!files.exists(READY_VERSION)) {
      state = "starting";
    }
    return new Node(
        node.getName(),
        pid,
        address,
        options.getOrDefault("http-address", ""),
        state,
        files.read(TRIAL_VERSION).orElse(files.read(STABLE_VERSION).orElse("")),
        node.getDataDirectories(options));
  }
}
