package io.faro.cli.command;

import static io.faro.cli.command.CommandFailure.EXIT_INVALID;

import com.google.protobuf.MessageLite;
import io.faro.cli.admin.AdminClient;
import io.faro.cli.admin.AdminOptions;
import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.local.ClusterDirectory;
import io.faro.core.config.Option;
import io.faro.transport.net.TlsOptions;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.rpc.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** The options with which an administrative command reaches its cluster, and the client. */
final class Connection implements AutoCloseable {
  /** Lists these options after a command's own. */
  private static final int HELP_ORDER = 1;

  @CommandLine.Option(
      order = HELP_ORDER,
      names = "--dir",
      paramLabel = "DIR",
      description = "A local cluster's directory.")
  private @Nullable Path directory;

  @CommandLine.Option(
      order = HELP_ORDER,
      names = "--admin-config",
      paramLabel = "FILE",
      defaultValue = "${env:FARO_ADMIN_CONFIG}",
      description =
          "Properties file with coordinators, credential-file and tls.trust-file. Default:"
              + " $FARO_ADMIN_CONFIG.")
  private @Nullable Path configurationFile;

  @CommandLine.Option(
      order = HELP_ORDER,
      names = "--coordinators",
      paramLabel = "HOST:PORT,...",
      description = "Addresses of the coordinators.")
  private @Nullable String coordinators;

  @CommandLine.Option(
      order = HELP_ORDER,
      names = "--credential-file",
      paramLabel = "FILE",
      description = "An admin credential, or a monitor credential for read-only commands.")
  private @Nullable Path credentialFile;

  @CommandLine.Option(
      order = HELP_ORDER,
      names = "--tls-trust-file",
      paramLabel = "FILE",
      description = "PEM file of trusted certificate authorities. Turns TLS on.")
  private @Nullable Path trustFile;

  @CommandLine.Option(
      order = HELP_ORDER,
      names = "--request-timeout",
      paramLabel = "DURATION",
      description = "How long each request may wait for a leader. Default: 20s.")
  private Duration requestTimeout = Duration.ofSeconds(20);

  private @Nullable AdminClient client;

  /** Returns the client, which is created by the first call. */
  AdminClient getClient() {
    if (client == null) {
      client = AdminOptions.createClient(collectOptions(), requestTimeout);
    }
    return client;
  }

  <Q extends MessageLite, R extends MessageLite> R call(Method<Q, R> method, Q request) {
    return getClient().call(method, request);
  }

  /** Returns the servers with the given names or ids, or all servers for an empty list. */
  List<ServerStatus> getServers(List<String> namesOrIds) {
    List<ServerStatus> servers = getClient().getStatus().getServersList();
    return namesOrIds.isEmpty()
        ? servers
        : namesOrIds.stream().map(nameOrId -> findServer(servers, nameOrId)).distinct().toList();
  }

  /**
   * Returns the entry of {@code cluster} with the name of {@code server}, which may be its
   * successor.
   */
  static ServerStatus getCurrentStatus(ServerStatus server, ClusterStatus cluster) {
    return cluster.getServersList().stream()
        .filter(current -> current.getName().equals(server.getName()))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandFailure(
                    CommandFailure.EXIT_FAILED, "server '" + server.getName() + "' was removed"));
  }

  /** Returns whether other data directories have taken over the name of {@code earlier}. */
  static boolean isReplaced(ServerStatus earlier, ServerStatus current) {
    // Coordinators of 0.2.1 give empty directories the same id.
    return current.getServerId() != earlier.getServerId()
        || current.getReplacementMapVersion() != earlier.getReplacementMapVersion();
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }

  private Map<String, String> collectOptions() {
    Path file =
        directory == null
            ? configurationFile
            : new ClusterDirectory(directory).requireCluster().getAdminPropertiesFile();
    if (file == null && (coordinators == null || credentialFile == null)) {
      throw new CommandFailure(
          EXIT_INVALID,
          "name the cluster with --dir, with --admin-config, or with --coordinators and"
              + " --credential-file");
    }
    Map<String, String> options = file == null ? new LinkedHashMap<>() : PropertiesFiles.read(file);
    overrideOption(options, AdminOptions.COORDINATORS, coordinators);
    overrideOption(options, AdminOptions.CREDENTIAL_FILE, credentialFile);
    overrideOption(options, TlsOptions.TRUST_FILE, trustFile);
    return options;
  }

  private static void overrideOption(
      Map<String, String> options, Option<?> option, @Nullable Object value) {
    if (value != null) {
      PropertiesFiles.override(options, option.key(), value.toString());
    }
  }

  private static ServerStatus findServer(List<ServerStatus> servers, String nameOrId) {
    return servers.stream()
        .filter(server -> server.getName().equals(nameOrId))
        .findFirst()
        .or(
            () ->
                servers.stream()
                    .filter(server -> Integer.toString(server.getServerId()).equals(nameOrId))
                    .findFirst())
        .orElseThrow(
            () ->
                new CommandFailure(
                    CommandFailure.EXIT_FAILED,
                    "no server has the name or id '" + nameOrId + "'; see 'faro server list'"));
  }
}
