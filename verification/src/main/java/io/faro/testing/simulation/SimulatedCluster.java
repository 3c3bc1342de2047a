package io.faro.testing.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.faro.core.Address;
import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockIndex;
import io.faro.server.ServerSettings;
import io.faro.storage.StorageSettings;
import io.faro.testing.harness.ServerHealth;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulatedNetwork;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.AdminMethods;
import io.faro.transport.CoordinatorClient;
import io.faro.transport.Methods;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.Network;
import io.faro.transport.proto.AcquireLockRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.FetchRequest;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.ReleaseLockRequest;
import io.faro.transport.proto.RemoveServerRequest;
import io.faro.transport.proto.ServerStatus;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcConnection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Servers, coordinators and an operator's connection. Its waits advance simulated time. */
final class SimulatedCluster {
  static final Duration WAIT_LIMIT = Duration.ofMinutes(60);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1500);

  final Scheduler scheduler;
  final RandomGenerator random;
  final SimulatedNetwork network;
  final @Nullable SimulatedBucket bucket;

  /** Every node follows a change at once. */
  KeyRing keyRing;

  final SimulatedCoordinators coordinators;

  /** Whether the jobs outrun the buffers, so that flow control decides how long they take. */
  final boolean overloaded;

  private final List<SimulatedServer> servers = new ArrayList<>();
  private final Topology topology;
  private final String hostPrefix;
  private final CoordinatorClient adminClient;
  private final RpcClient serverClient;
  private final RpcClient adminRpcClient;

  SimulatedCluster(Scheduler scheduler, Topology topology) {
    this(scheduler, topology, null);
  }

  /** With {@code bucket}, the disks are so small that the jobs overflow to it. */
  SimulatedCluster(Scheduler scheduler, Topology topology, @Nullable SimulatedBucket bucket) {
    this(
        scheduler,
        topology,
        bucket,
        new SimulatedNetwork(scheduler),
        KeyRing.generate(scheduler.getRandom()),
        "");
  }

  /** Creates a cluster whose host names start with {@code hostPrefix}, on a shared network. */
  SimulatedCluster(
      Scheduler scheduler,
      Topology topology,
      @Nullable SimulatedBucket bucket,
      SimulatedNetwork network,
      KeyRing firstKeyRing,
      String hostPrefix) {
    this.hostPrefix = hostPrefix;
    this.scheduler = scheduler;
    this.topology = topology;
    this.bucket = bucket;
    this.random = scheduler.getRandom();
    this.overloaded = random.nextInt(4) == 0;
    this.network = network;
    this.keyRing = firstKeyRing;
    this.coordinators = new SimulatedCoordinators(scheduler, network, () -> keyRing, hostPrefix);
    SimulatedProcess operator = new SimulatedProcess(scheduler, "operator");
    Network operatorHost = network.attach(operator);
    this.serverClient =
        new RpcClient(operator, operatorHost, () -> keyRing.issue(Principal.of(Role.CLUSTER)));
    this.adminRpcClient =
        new RpcClient(operator, operatorHost, () -> keyRing.issue(Principal.of(Role.ADMIN)));
    this.adminClient =
        new CoordinatorClient(
            adminRpcClient,
            operator.newEventLoop("admin"),
            coordinators.getAddresses(),
            Notification.Listener.NONE);
    for (int index = 0; index < topology.serverCount(); index++) {
      addServer();
    }
  }

  /** Returns the servers that the cluster has not removed. */
  List<SimulatedServer> getServers() {
    return servers.stream().filter(SimulatedServer::isMember).toList();
  }

  SimulatedServer getServer(String name) {
    return servers.stream()
        .filter(server -> server.getName().equals(name))
        .max(Comparator.comparing(SimulatedServer::isMember))
        .orElseThrow();
  }

  SimulatedServer addServer() {
    return addServer(topology.getRack(servers.size()));
  }

  SimulatedServer addServer(String rack) {
    return startServer(getNextHost(), rack);
  }

  /** Starts a new machine with empty disks under the name of {@code server}. */
  SimulatedServer addSuccessor(SimulatedServer server) {
    server.endMembership();
    return startServer(server.getName(), server.getRack());
  }

  /** Starts a new machine under the name of {@code server}, which stays the rightful one. */
  SimulatedServer addDuplicate(SimulatedServer server) {
    SimulatedServer duplicate = startServer(server.getName(), server.getRack());
    duplicate.endMembership();
    return duplicate;
  }

  /**
   * Cuts {@code server} off from the hosts with one of {@code prefixes}, until the result is run.
   */
  Runnable cutOff(SimulatedServer server, String... prefixes) {
    BiPredicate<String, String> outbound =
        (source, target) ->
            source.equals(server.getHost()) && Stream.of(prefixes).anyMatch(target::startsWith);
    return network.partition(outbound.or((source, target) -> outbound.test(target, source)));
  }

  void acquireLock(SimulatedServer server) {
    AcquireLockRequest acquisition =
        AcquireLockRequest.newBuilder().addServers(server.getName()).build();
    pollUntilClear(() -> call(AdminMethods.ACQUIRE_LOCK, acquisition).getWaitingReason());
  }

  void releaseLock(SimulatedServer server) {
    ReleaseLockRequest release =
        ReleaseLockRequest.newBuilder().addServers(server.getName()).build();
    pollUntilClear(() -> call(AdminMethods.RELEASE_LOCK, release).getWaitingReason());
  }

  void removeServer(SimulatedServer server) {
    call(
        AdminMethods.REMOVE_SERVER,
        RemoveServerRequest.newBuilder().setServer(server.getName()).setForce(true).build());
    server.endMembership();
  }

  ServerStatus getStatus(SimulatedServer server) {
    return listServerStatuses().stream()
        .filter(status -> status.getName().equals(server.getName()))
        .findAny()
        .orElseThrow();
  }

  void waitUntilDead(SimulatedServer server) {
    pollUntilClear(
        () ->
            getStatus(server).getStatus() == MemberStatus.MEMBER_STATUS_DEAD
                ? ""
                : server.getName() + " is not dead");
  }

  private String getNextHost() {
    return hostPrefix + "server" + servers.size();
  }

  private SimulatedServer startServer(String name, String rack) {
    SimulatedServer server =
        new SimulatedServer(
            scheduler, network, () -> keyRing, bucket, drawSettings(name, getNextHost(), rack));
    servers.add(server);
    return server;
  }

  /** Sends SIGTERM, and waits for the exit. */
  void stopServer(SimulatedServer server) {
    SimulatedProcess process = server.getProcess();
    server.requestStop();
    waitUntil("the exit of " + server.getName(), () -> !process.isAlive());
  }

  /** Returns the pages of the index that {@code server} has of a shuffle. */
  List<BlockIndex> listBlocks(SimulatedServer server, ShuffleKey shuffle, int partitionCount) {
    return Objects.requireNonNull(
        await("an index", startListing(server, Map.of(shuffle, partitionCount))).get(shuffle));
  }

  /** Requests the indexes of several shuffles at once. The result has their pages. */
  CompletableFuture<Map<ShuffleKey, List<BlockIndex>>> startListing(
      SimulatedServer server, Map<ShuffleKey, Integer> partitionCountsByShuffle) {
    return serverClient
        .connect(server.getAddress(), Notification.Listener.NONE)
        .thenCompose(
            connection ->
                new IndexListing(connection, WAIT_LIMIT)
                    .listShuffles(partitionCountsByShuffle)
                    .whenComplete((pages, failure) -> connection.close()));
  }

  /** Returns the servers that have a block of partition 0. */
  List<SimulatedServer> listHolders(ShuffleKey shuffle) {
    return getServers().stream()
        .filter(server -> listBlocks(server, shuffle, 1).get(0).size() > 0)
        .toList();
  }

  /** Returns those of {@code entries} whose blocks {@code server} returns. */
  BlockIndex filterReadable(SimulatedServer server, ShuffleKey shuffle, BlockIndex entries) {
    RpcConnection connection = connectToServer(server);
    BlockIndex readable = new BlockIndex();
    for (int index = 0; index < entries.size(); index++) {
      BlockIndex entry = new BlockIndex();
      entry.add(entries, index);
      FetchRequest request =
          FetchRequest.newBuilder()
              .setApplicationId(shuffle.applicationId())
              .setShuffleId(shuffle.shuffleId())
              .setBlockIndex(ByteString.copyFrom(entry.encode()))
              .build();
      ByteBuf block =
          await(
                  "a block",
                  connection.call(Methods.FETCH, request, Unpooled.EMPTY_BUFFER, WAIT_LIMIT))
              .payload();
      if (block.isReadable()) {
        readable.add(entries, index);
      }
      block.release();
    }
    connection.close();
    return readable;
  }

  private RpcConnection connectToServer(SimulatedServer server) {
    return await(
        "a connection", serverClient.connect(server.getAddress(), Notification.Listener.NONE));
  }

  <T> T draw(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns a duration that is log-uniform from 10 ms to {@code maxSeconds}. */
  Duration drawDuration(int maxSeconds) {
    return Duration.ofNanos(
        scheduler.drawNanos(Duration.ofMillis(10), Duration.ofSeconds(maxSeconds)));
  }

  /** Runs an administrative command. */
  <Q extends MessageLite, R extends MessageLite> R call(Method<Q, R> method, Q request) {
    return await(method.name(), adminClient.call(method, request, WAIT_LIMIT));
  }

  /** Runs an administrative command on {@code server}. */
  <Q extends MessageLite, R extends MessageLite> R callServer(
      SimulatedServer server, Method<Q, R> method, Q request) {
    RpcConnection connection =
        await(
            "a connection",
            adminRpcClient.connect(server.getAddress(), Notification.Listener.NONE));
    R response = await(method.name(), connection.call(method, request, WAIT_LIMIT));
    connection.close();
    return response;
  }

  <T> T await(String description, CompletableFuture<T> future) {
    waitUntil(description, future::isDone);
    return future.join();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, WAIT_LIMIT)) {
      throw new SimulationFailure("timed out waiting for " + description);
    }
  }

  /** Polls until {@code blockingReason}, which may run commands, returns an empty string. */
  void pollUntilClear(Supplier<String> blockingReason) {
    pollUntilClear(WAIT_LIMIT, blockingReason);
  }

  void pollUntilClear(Duration timeout, Supplier<String> blockingReason) {
    long deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
    for (String reason = blockingReason.get(); !reason.isEmpty(); reason = blockingReason.get()) {
      if (scheduler.getNanoTime() > deadlineNanos) {
        throw new SimulationFailure("timed out, because " + reason);
      }
      scheduler.runFor(POLL_INTERVAL);
    }
  }

  /** Waits until the status shows every server serving and repaired. */
  void waitUntilHealthy() {
    pollUntilClear(() -> findHealthProblem(listServerStatuses()));
  }

  List<ServerStatus> listServerStatuses() {
    return call(AdminMethods.GET_STATUS, Empty.getDefaultInstance()).getServersList();
  }

  String findHealthProblem(List<ServerStatus> statuses) {
    if (statuses.size() != getServers().size()) {
      return "a server is not registered";
    }
    return statuses.stream()
        .filter(status -> !isHealthy(status))
        .findFirst()
        .map(status -> "a server has the status " + status)
        .orElse("");
  }

  /** Returns whether {@code status} is of the running process, which serves and is repaired. */
  boolean isHealthy(ServerStatus status) {
    SimulatedServer server = getServer(status.getName());
    return server.isRunning()
        && server.getIncarnation() == status.getIncarnation()
        && ServerHealth.isHealthy(status);
  }

  /** Returns settings small enough that kilobytes of data flush, compact, split and congest. */
  private ServerSettings drawSettings(String name, String host, String rack) {
    int runBytes = draw(List.of(4 << 10, 16 << 10, 64 << 10));
    StorageSettings storage =
        new StorageSettings(
            IntStream.range(0, 1 + random.nextInt(3)).mapToObj(i -> Path.of("/disk" + i)).toList(),
            overloaded ? 64 << 10 : draw(List.of(256 << 10, 1 << 20)),
            draw(List.of(256, 1024)),
            runBytes,
            (long) runBytes * draw(List.of(2, 8)),
            draw(List.of(1 << 10, 1 << 20)),
            Duration.ofSeconds(draw(List.of(2, 15, 60))),
            Duration.ofSeconds(20),
            Duration.ofSeconds(draw(List.of(3, 30))),
            Duration.ofSeconds(20),
            Duration.ofMillis(500),
            /* scrubDelay= */ Duration.ofSeconds(30),
            /* metadataBytes= */ 1L << 30);
    return new ServerSettings(
        name,
        rack,
        "1",
        new Address(host, 1),
        null,
        "",
        coordinators.getAddresses(),
        storage,
        draw(List.of(8 << 20, 32 << 20)),
        draw(List.of(32L << 10, 1L << 30)),
        1 << 20,
        16 << 10,
        Duration.ofSeconds(1));
  }
}
