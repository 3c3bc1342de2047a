package io.faro.cli.node;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.supervisor.NodeClients;
import io.faro.cli.supervisor.NodeKind;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.core.Address;
import io.faro.core.config.Configuration;
import io.faro.core.config.Option;
import io.faro.server.ServerOptions;
import io.faro.transport.AdminMethods;
import io.faro.transport.auth.Role;
import io.faro.transport.net.TlsOptions;
import io.faro.transport.proto.TargetVersionRequest;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds a valid configuration with which a restarted node and its cluster could not communicate.
 */
final class ReachabilityCheck {
  /** Less than the default timeout of the command that waits for the check. */
  static final Duration TIMEOUT = Duration.ofSeconds(6);

  private ReachabilityCheck() {}

  /** Throws unless a call with the addresses, key and trust file of {@code configuration} works. */
  static void checkCoordinatorCall(NodeKind kind, Configuration configuration) throws IOException {
    try (AdminClient client =
        NodeClients.createClient(kind, configuration, Role.CLUSTER, TIMEOUT)) {
      client.call(AdminMethods.GET_TARGET_VERSION, TargetVersionRequest.getDefaultInstance());
    } catch (RpcException e) {
      throw new IOException(
          "it cannot reach the coordinators with this configuration, in which TLS is %s: %s"
              .formatted(
                  configuration.find(TlsOptions.TRUST_FILE).isPresent() ? "on" : "off",
                  e.getMessage()),
          e);
    }
  }

  /**
   * Throws if {@code entries} change {@code startConfiguration}, under which the peers reach this
   * node, so that they might not. {@code entries} may have options of a later version.
   */
  static void checkIncomingConnections(
      NodeKind kind, Configuration startConfiguration, Supplier<Map<String, String>> entries)
      throws IOException {
    Map<String, String> current = new HashMap<>(entries.get());
    Configuration configuration = Configuration.parseKnown(current, CheckMain.getOptions(kind));
    Option<Address> option =
        kind == NodeKind.SERVER ? ServerOptions.LISTEN_ADDRESS : CoordinatorOptions.LISTEN_ADDRESS;
    checkListenAddress(startConfiguration.get(option), configuration.get(option));
    Optional<Path> startTrustFile =
        startConfiguration.find(TlsOptions.TRUST_FILE).filter(Files::exists);
    Optional<Path> trustFile = configuration.find(TlsOptions.TRUST_FILE);
    if (startTrustFile.isPresent() && trustFile.isPresent() && !trustFile.equals(startTrustFile)) {
      // Peers that have not restarted yet still trust only the earlier authorities.
      current.put(TlsOptions.TRUST_FILE.key(), startTrustFile.get().toString());
      CheckMain.checkFiles(
          kind, () -> Configuration.parseKnown(current, CheckMain.getOptions(kind)));
    }
  }

  private static void checkListenAddress(Address startAddress, Address address) throws IOException {
    if (address.equals(startAddress)) {
      return;
    }
    // This process still listens on its own port.
    int port = address.port() == startAddress.port() ? 0 : address.port();
    try {
      new ServerSocket(port, 0, InetAddress.getByName(address.host())).close();
    } catch (IOException e) {
      throw new IOException("it cannot listen on the new listen-address " + address + ": " + e, e);
    }
  }
}
