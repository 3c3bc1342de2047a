package io.faro.cli.local;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.supervisor.NodeKind;
import io.faro.coordinator.CoordinatorProcess;
import io.faro.coordinator.config.CoordinatorOptions;
import io.faro.core.Address;
import io.faro.core.config.Configuration;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.auth.SecretFiles;
import io.faro.transport.net.TlsOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Writes the secrets and configuration files of a local cluster. In a directory that already holds
 * a cluster, it keeps the keys, addresses and options that the spec does not override.
 */
final class ClusterConfigurator {
  private final LocalClusterSpec spec;
  private final ClusterDirectory directory;
  private final PortReservations ports;
  private final Map<String, String> connectionOptions = new LinkedHashMap<>();

  ClusterConfigurator(LocalClusterSpec spec, PortReservations ports) {
    this.spec = spec;
    this.directory = spec.directory();
    this.ports = ports;
  }

  /** Writes every file except those of the servers, and returns the coordinators' directories. */
  List<NodeDirectory> configureCoordinators() throws IOException {
    int existingCount = directory.countNodes(NodeKind.COORDINATOR);
    int count = Math.max(existingCount, spec.coordinators().count());
    if (existingCount > 0 && count > existingCount) {
      throw new IllegalArgumentException(
          "the cluster in %s was created with %d coordinators, not %d"
              .formatted(directory.path(), existingCount, count));
    }
    writeSecrets();
    List<Map<String, String>> optionsByIndex = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      optionsByIndex.add(buildOptions(NodeKind.COORDINATOR, index));
    }
    connectionOptions.put(
        "coordinators",
        optionsByIndex.stream()
            .map(
                options ->
                    options.getOrDefault("advertised-address", options.get("listen-address")))
            .collect(joining(",")));
    String trustFile = optionsByIndex.get(0).get(TlsOptions.TRUST_FILE.key());
    if (trustFile != null) {
      connectionOptions.put(TlsOptions.TRUST_FILE.key(), trustFile);
    }
    List<NodeDirectory> nodes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      nodes.add(writeNode(NodeKind.COORDINATOR, index, optionsByIndex.get(index)));
    }
    if (existingCount == 0) {
      CoordinatorProcess.init(Configuration.parse(optionsByIndex.get(0), CoordinatorOptions.ALL));
    }
    writeClientFiles();
    return nodes;
  }

  /** Writes the files of one more node, after {@link #configureCoordinators}. */
  NodeDirectory configureNode(NodeKind kind, int index) throws IOException {
    return writeNode(kind, index, buildOptions(kind, index));
  }

  private void writeSecrets() throws IOException {
    if (!Files.exists(directory.getClusterKeyFile())) {
      SecretFiles.write(
          directory.getClusterKeyFile(), KeyRing.generate(new SecureRandom()).encode());
    }
    KeyRing keyRing = KeyRing.load(directory.getClusterKeyFile());
    writeCredential(directory.getAdminCredentialFile(), keyRing, Role.ADMIN);
    writeCredential(directory.getClientCredentialFile(), keyRing, Role.CLIENT);
    writeCredential(directory.getMonitorCredentialFile(), keyRing, Role.MONITOR);
  }

  private static void writeCredential(Path file, KeyRing keyRing, Role role) throws IOException {
    SecretFiles.write(file, keyRing.issue(Principal.of(role)).encode() + "\n");
  }

  private Map<String, String> buildOptions(NodeKind kind, int index) throws IOException {
    NodeDirectory node = directory.getNode(kind, index);
    Map<String, String> options = new LinkedHashMap<>();
    if (Files.exists(node.getConfigurationFile())) {
      options.putAll(PropertiesFiles.read(node.getConfigurationFile()));
      ports.reserve(Address.parse(requireNonNull(options.get("listen-address"))));
      ports.reserve(Address.parse(requireNonNull(options.get("http-address"))));
    } else {
      options.put("listen-address", ports.reserveAddress().toString());
      options.put("http-address", ports.reserveAddress().toString());
      options.put("cluster-key-file", directory.getClusterKeyFile().toString());
      if (kind == NodeKind.SERVER) {
        options.put("name", node.getName());
        options.put("buffer-size", "256m");
        options.put(
            "data-dirs",
            IntStream.rangeClosed(1, spec.dataDirectoryCount())
                .mapToObj(number -> node.path().resolve("data-" + number).toString())
                .collect(joining(",")));
      } else {
        options.put("data-dir", node.path().resolve("data").toString());
      }
    }
    spec.getNodes(kind)
        .getOptions(index)
        .forEach((key, value) -> PropertiesFiles.override(options, key, value));

    return options;
  }

  private NodeDirectory writeNode(NodeKind kind, int index, Map<String, String> options)
      throws IOException {
    NodeDirectory node = directory.getNode(kind, index);
    options.putIfAbsent("coordinators", requireNonNull(connectionOptions.get("coordinators")));
    if (!Files.exists(node.getConfigurationFile())) {
      Files.createDirectories(node.path());
      for (Path dataDirectory : node.getDataDirectories(options)) {
        Files.createDirectories(dataDirectory);
      }
    }
    PropertiesFiles.write(node.getConfigurationFile(), options);
    return node;
  }

  private void writeClientFiles() throws IOException {
    Map<String, String> options = new LinkedHashMap<>(connectionOptions);
    options.put("credential-file", directory.getAdminCredentialFile().toString());
    PropertiesFiles.write(directory.getAdminPropertiesFile(), options);
    options.put("credential-file", directory.getClientCredentialFile().toString());
    PropertiesFiles.write(directory.getClientPropertiesFile(), options);
    PropertiesFiles.write(directory.getSparkPropertiesFile(), SparkProperties.create(options));
  }
}
