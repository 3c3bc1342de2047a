package io.faro.cli.supervisor;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.config.PropertiesFiles;
import io.faro.core.config.Configuration;
import io.faro.server.ServerOptions;
import io.faro.server.ServerSettings;
import io.faro.transport.AdminMethods;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.Tls;
import io.faro.transport.net.TlsOptions;
import io.faro.transport.proto.TargetVersionRequest;
import io.faro.transport.rpc.RpcException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the coordinators for the order that a server would receive if it could start. */
final class TargetVersionLookup {
  private static final Logger LOG = LoggerFactory.getLogger(TargetVersionLookup.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private TargetVersionLookup() {}

  /** Returns the version that an upgrade or rollback expects of the server, if any is known. */
  static Optional<String> findTargetVersion(Path configurationFile) {
    try {
      Map<String, String> entries = PropertiesFiles.read(configurationFile);
      // The server's version may have options that the supervisor's version lacks.
      entries
          .keySet()
          .removeIf(
              key -> ServerOptions.ALL.stream().noneMatch(o -> o.key().equalsIgnoreCase(key)));
      return fetchTargetVersion(Configuration.parse(entries, ServerOptions.ALL));
    } catch (IllegalArgumentException | RpcException e) {
      LOG.warn("Cannot ask the coordinators for a target version: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private static Optional<String> fetchTargetVersion(Configuration configuration) {
    ServerSettings settings = ServerOptions.toSettings(configuration);
    Credential credential =
        KeyRing.load(configuration.get(ServerOptions.CLUSTER_KEY_FILE))
            .issue(Principal.of(Role.CLUSTER));
    Tls tls = Tls.forClient(configuration.find(TlsOptions.TRUST_FILE));
    try (AdminClient client =
        new AdminClient(settings.coordinators(), () -> credential, tls, TIMEOUT)) {
      TargetVersionRequest request =
          TargetVersionRequest.newBuilder().setName(settings.name()).build();
      return Optional.of(client.call(AdminMethods.GET_TARGET_VERSION, request).getTargetVersion())
          .filter(version -> !version.isEmpty());
    }
  }
}
