package io.faro.cli.supervisor;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.config.PropertiesFiles;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.core.config.Configuration;
import io.faro.core.config.Option;
import io.faro.server.ServerOptions;
import io.faro.transport.AdminMethods;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.TargetVersionRequest;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the coordinators which version a node must run that no drain order reaches. */
final class TargetVersionLookup {
  private static final Logger LOG = LoggerFactory.getLogger(TargetVersionLookup.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private TargetVersionLookup() {}

  /** Returns the version that an upgrade or rollback expects of the server, if any is known. */
  static Optional<String> findTargetVersion(NodeLauncher launcher) {
    return callCoordinators(
            launcher,
            Role.CLUSTER,
            (client, configuration) ->
                client.call(
                    AdminMethods.GET_TARGET_VERSION,
                    TargetVersionRequest.newBuilder()
                        .setName(ServerOptions.toSettings(configuration).name())
                        .build()))
        .map(response -> response.getTargetVersion())
        .filter(version -> !version.isEmpty());
  }

  /** Returns whether the coordinators confirm that {@code version} is not the one to keep. */
  static boolean isReturnPermitted(NodeLauncher launcher, String version) {
    return callCoordinators(launcher, Role.MONITOR, (client, configuration) -> client.getUpgrade())
        .filter(upgrade -> !upgrade.getFinalizedVersion().equals(version))
        .isPresent();
  }

  private static <R> Optional<R> callCoordinators(
      NodeLauncher launcher, Role role, BiFunction<AdminClient, Configuration, R> request) {
    boolean server = launcher.kind() == NodeKind.SERVER;
    List<Option<?>> options = server ? ServerOptions.ALL : CoordinatorOptions.ALL;
    try {
      Configuration configuration =
          Configuration.parseKnown(PropertiesFiles.read(launcher.configurationFile()), options);
      try (AdminClient client =
          NodeClients.createClient(launcher.kind(), configuration, role, TIMEOUT)) {
        return Optional.of(request.apply(client, configuration));
      }
    } catch (IllegalArgumentException | RpcException e) {
      LOG.warn("Cannot ask the coordinators which version to start: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
