package io.faro.testing.simulation;

import com.google.protobuf.MessageLite;
import io.faro.core.Address;
import io.faro.server.ServerSettings;
import io.faro.storage.StorageSettings;
import io.faro.testing.harness.ServerHealth;
import io.faro.testing.support.Scheduler;
import io.faro.testing.support.SimulatedNetwork;
import io.faro.testing.support.SimulatedProcess;
import io.faro.transport.AdminMethods;
import io.faro.transport.CoordinatorClient;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.Empty;
import io.faro.transport.rpc.Method;
import io.faro.transport.rpc.Notification;
import io.faro.transport.rpc.RpcClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Servers, coordinators and an operator's connection. Its waits advance simulated time. */
final class SimulatedCluster {
  static final Duration WAIT_LIMIT = Duration.ofMinutes(60);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1500);

  final Scheduler scheduler;
  final RandomGenerator random;
  final SimulatedNetwork network;
  final KeyRing keyRing;
  final SimulatedCoordinators coordinators;

  /** Whether the jobs outrun the buffers, so that flow control decides how long they take. */
  final boolean overloaded;

  private final List<SimulatedServer> servers = new ArrayList<>();
  private final CoordinatorClient adminClient;

  SimulatedCluster(Scheduler scheduler, int serverCount) {
    this.scheduler = scheduler;
    this.random = scheduler.getRandom();
    this.overloaded = random.nextInt(4) == 0;
    this.network = new SimulatedNetwork(scheduler);
    this.keyRing = KeyRing.generate(random);
    this.coordinators = new SimulatedCoordinators(scheduler, network, keyRing);
    SimulatedProcess operator = new SimulatedProcess(scheduler, "operator");
    this.adminClient =
        new CoordinatorClient(
            new RpcClient(
                operator, network.attach(operator), () -> keyRing.issue(Principal.of(Role.ADMIN))),
            operator.newEventLoop("admin"),
            SimulatedCoordinators.ADDRESSES,
            Notification.Listener.NONE);
    for (int index = 0; index < serverCount; index++) {
      addServer();
    }
  }

  /** Returns the servers that the cluster has not removed. */
  List<SimulatedServer> getServers() {
    return servers.stream().filter(server -> !server.isRemoved()).toList();
  }

  void addServer() {
    servers.add(new SimulatedServer(scheduler, network, keyRing, drawSettings(servers.size())));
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

  <T> T await(String description, CompletableFuture<T> future) {
    waitUntil(description, future::isDone);
    return future.join();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, WAIT_LIMIT)) {
      throw new SimulationFailure("timed out waiting for " + description);
    }
  }

  /** Polls until {@code obstacle}, which may run commands, returns an empty string. */
  void pollUntilClear(Supplier<String> obstacle) {
    pollUntilClear(WAIT_LIMIT, obstacle);
  }

  void pollUntilClear(Duration timeout, Supplier<String> obstacle) {
    long deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
    for (String reason = obstacle.get(); !reason.isEmpty(); reason = obstacle.get()) {
      if (scheduler.getNanoTime() > deadlineNanos) {
        throw new SimulationFailure("timed out, because " + reason);
      }
      scheduler.runFor(POLL_INTERVAL);
    }
  }

  /** Waits until the status shows, on two polls in a row, every server serving and repaired. */
  void waitUntilHealthy() {
    pollUntilClear(
        () -> {
          String problem = findHealthProblem();
          if (!problem.isEmpty()) {
            return problem;
          }
          scheduler.runFor(POLL_INTERVAL.multipliedBy(2));
          return findHealthProblem();
        });
  }

  private String findHealthProblem() {
    ClusterStatus status = call(AdminMethods.GET_STATUS, Empty.getDefaultInstance());
    if (status.getServersCount() != getServers().size()
        || !getServers().stream().allMatch(SimulatedServer::isRunning)) {
      return "a server is not running or not registered";
    }
    return status.getServersList().stream()
        .filter(server -> !ServerHealth.isHealthy(server))
        .findFirst()
        .map(server -> "a server has the status " + server)
        .orElse("");
  }

  /** Returns settings small enough that kilobytes of data flush, compact, split and congest. */
  private ServerSettings drawSettings(int index) {
    String name = "server" + index;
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
            Duration.ofMillis(500));
    return new ServerSettings(
        name,
        "",
        "1",
        new Address(name, 1),
        null,
        "",
        SimulatedCoordinators.ADDRESSES,
        storage,
        draw(List.of(8 << 20, 32 << 20)),
        draw(List.of(32L << 10, 1L << 30)),
        1 << 20,
        16 << 10,
        Duration.ofSeconds(1));
  }
}
