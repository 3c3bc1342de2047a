package io.faro.cli.local;

import static io.faro.transport.proto.CoordinatorState.COORDINATOR_STATE_FOLLOWER;
import static io.faro.transport.proto.CoordinatorState.COORDINATOR_STATE_LEADER;

import io.faro.cli.admin.AdminClient;
import io.faro.cli.admin.AdminOptions;
import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.supervisor.JavaCommand;
import io.faro.cli.supervisor.NodeKind;
import io.faro.cli.supervisor.NodeLauncher;
import io.faro.cli.supervisor.PidFile;
import io.faro.cli.supervisor.Supervisor;
import io.faro.core.Address;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.CoordinatorStatus;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of supervised processes on the loopback interface. No process outlives {@link #close}
 * or this JVM. A directory that holds a stopped cluster is started again with its data. While the
 * cluster runs, {@code faro} commands reach it with {@code --dir}. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(30);

  private final LocalClusterSpec spec;
  private final PidFile pidFile;
  private final OrphanReaper reaper = new OrphanReaper();
  private final PortReservations ports = new PortReservations();
  private final ClusterConfigurator configurator;
  private final List<LocalNode> coordinators = new CopyOnWriteArrayList<>();
  private final List<LocalNode> servers = new CopyOnWriteArrayList<>();
  private @Nullable AdminClient adminClient;

  private LocalCluster(LocalClusterSpec spec, PidFile pidFile) throws IOException {
    this.spec = spec;
    this.pidFile = pidFile;
    this.configurator = new ClusterConfigurator(spec, ports);
  }

  /** Starts a cluster, and returns when every server serves. */
  public static LocalCluster start(LocalClusterSpec spec) throws IOException, InterruptedException {
    LocalCluster cluster = create(spec);
    try {
      cluster.startNodes();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Configures a cluster, whose addresses are then known, for a later {@link #startNodes}. */
  public static LocalCluster create(LocalClusterSpec spec) throws IOException {
    Files.createDirectories(spec.directory().path());
    LocalCluster cluster =
        new LocalCluster(spec, PidFile.acquire(spec.directory().getLauncherPidFile()));
    try {
      cluster.configureNodes();
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Starts the nodes of a cluster from {@link #create}, and returns when every server serves. */
  public void startNodes() throws IOException, InterruptedException {
    getNodes().forEach(node -> node.getSupervisor().start());
    awaitServing();
  }

  /** Waits until every node is ready, and the leader sees every server serve. */
  public void awaitServing() throws IOException, InterruptedException {
    List<LocalNode> nodes = getNodes();
    StartupWait.awaitNodes(
        nodes,
        () ->
            nodes.stream().allMatch(node -> node.isReady() || node.getSupervisor().isRemoved())
                && areServing(servers.stream().filter(LocalNode::isReady).toList(), true));
  }

  /** Starts one more server, and returns it when it serves. */
  public LocalNode addServer() throws IOException, InterruptedException {
    LocalNode server = addNode(NodeKind.SERVER, servers);
    StartupWait.awaitNodes(
        List.of(server), () -> server.isReady() && areServing(List.of(server), false));
    return server;
  }

  /** Starts one more coordinator, which waits to be added to the group. */
  public LocalNode addCoordinator() throws IOException {
    return addNode(NodeKind.COORDINATOR, coordinators);
  }

  public List<LocalNode> getServers() {
    return List.copyOf(servers);
  }

  public List<LocalNode> getCoordinators() {
    return List.copyOf(coordinators);
  }

  /** Returns the leading coordinator, after waiting for an election if necessary. */
  public LocalNode getLeader() {
    List<String> addresses =
        getAdminClient().getStatus().getCoordinatorsList().stream()
            .filter(status -> status.getState() == COORDINATOR_STATE_LEADER)
            .map(CoordinatorStatus::getAddress)
            .toList();
    return coordinators.stream()
        .filter(node -> addresses.contains(node.getAddress().toString()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the node named {@code name}, as in {@link ServerStatus#getName}. */
  public LocalNode getNode(String name) {
    return getNodes().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no node is named '" + name + "'"));
  }

  /** Returns the layout of the directory, with the key, credential and properties files. */
  public ClusterDirectory getDirectory() {
    return spec.directory();
  }

  /** Returns the advertised addresses of the initial coordinators. */
  public List<Address> getCoordinatorAddresses() {
    return Address.parseList(
        Objects.requireNonNull(getClientProperties().get(AdminOptions.COORDINATORS.key())));
  }

  /** Returns the options that the Java client connects with, as a new mutable map. */
  public Map<String, String> getClientProperties() {
    return PropertiesFiles.read(getDirectory().getClientPropertiesFile());
  }

  public Path getSparkPropertiesFile() {
    return getDirectory().getSparkPropertiesFile();
  }

  /** Returns a client with the admin credential, which the cluster closes. */
  public synchronized AdminClient getAdminClient() {
    if (adminClient == null) {
      adminClient =
          AdminOptions.createClient(
              PropertiesFiles.read(getDirectory().getAdminPropertiesFile()), ADMIN_TIMEOUT);
    }
    return adminClient;
  }

  /** Stops the servers and then the coordinators with SIGTERM, which loses no data, and closes. */
  public void stop() {
    stopNodes(servers, false);
    stopNodes(coordinators, false);
    close();
  }

  /** Kills every process. The directory stays. */
  @Override
  public synchronized void close() {
    stopNodes(getNodes(), true);
    if (adminClient != null) {
      adminClient.close();
      adminClient = null;
    }
    reaper.close();
    ports.close();
    try {
      pidFile.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void configureNodes() throws IOException {
    for (NodeDirectory directory : configurator.configureCoordinators()) {
      coordinators.add(createNode(directory));
    }
    int serverCount = Math.max(spec.servers().count(), getDirectory().countNodes(NodeKind.SERVER));
    for (int index = 0; index < serverCount; index++) {
      servers.add(createNode(configurator.configureNode(NodeKind.SERVER, index)));
    }
  }

  private synchronized LocalNode addNode(NodeKind kind, List<LocalNode> nodes) throws IOException {
    LocalNode node = createNode(configurator.configureNode(kind, nodes.size()));
    nodes.add(node);
    node.getSupervisor().start();
    return node;
  }

  private LocalNode createNode(NodeDirectory directory) {
    LocalClusterSpec.Nodes nodes = spec.getNodes(directory.kind());
    NodeLauncher launcher =
        new NodeLauncher(
            directory.kind(),
            spec.versionsDirectory(),
            JavaCommand.getClassPath(),
            nodes.mainClass(),
            nodes.jvmOptions(),
            directory.getConfigurationFile());
    return new LocalNode(
        directory,
        new Supervisor(
            directory.getStateDirectory(),
            launcher,
            Redirect.appendTo(directory.getLogFile().toFile()),
            Supervisor.Timing.withRestartDelay(spec.restartDelay()),
            reaper::register));
  }

  private List<LocalNode> getNodes() {
    return Stream.concat(coordinators.stream(), servers.stream()).toList();
  }

  /** Returns whether the servers are live and, if {@code requireGroup}, all coordinators vote. */
  private boolean areServing(List<LocalNode> expectedServers, boolean requireGroup) {
    try {
      ClusterStatus status = getAdminClient().getStatus();
      return status.getCoordinatorsList().stream()
              .map(CoordinatorStatus::getState)
              .allMatch(
                  state ->
                      state == COORDINATOR_STATE_LEADER
                          || state == COORDINATOR_STATE_FOLLOWER
                          || !requireGroup)
          && status.getServersList().stream()
              .filter(
                  server ->
                      server.getLive() && server.getPhase() != ServerPhase.SERVER_PHASE_RECOVERING)
              .map(ServerStatus::getName)
              .toList()
              .containsAll(expectedServers.stream().map(LocalNode::getName).toList());
    } catch (RpcException e) {
      return false;
    }
  }

  private static void stopNodes(List<LocalNode> nodes, boolean force) {
    nodes.forEach(node -> node.getSupervisor().requestStop(force));
    try {
      for (LocalNode node : nodes) {
        node.getSupervisor().awaitStop();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
