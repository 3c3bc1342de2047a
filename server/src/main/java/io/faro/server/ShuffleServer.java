package io.faro.server;

import io.faro.core.Address;
import io.faro.core.placement.ClusterMap;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.server.ServerComponents.Recovered;
import io.faro.server.drain.DrainController;
import io.faro.server.membership.ConfirmedMap;
import io.faro.server.membership.MembershipCheck;
import io.faro.server.metrics.ServerStatus;
import io.faro.server.read.ReadProgress;
import io.faro.server.repair.LastRepairedMapFile;
import io.faro.storage.BlockStore;
import io.faro.storage.LocalBlockStore;
import io.faro.storage.RecoveryResult;
import io.faro.storage.file.FileAccess;
import io.faro.transport.Methods;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.Network;
import io.faro.transport.proto.Empty;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcService;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a shuffle server. It never blocks, and gets its threads, sockets and files
 * from its arguments. Public methods are thread-safe; its own state is confined to a control loop.
 */
public final class ShuffleServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShuffleServer.class);

  private final ServerComponents state;
  private final Address address;
  private final DrainController drain;
  private final CoordinatorHandler coordinatorHandler;
  private final CoordinatorLink link;
  private final List<EventLoop.Timer> timers;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final CompletableFuture<Termination> termination = new CompletableFuture<>();
  private boolean restartExpected;

  /**
   * Recovers the data directories and starts listening. The future fails if either is impossible. A
   * server whose directories have an identity serves at once, without waiting for a coordinator.
   */
  public static CompletableFuture<ShuffleServer> start(
      ServerSettings settings,
      Platform platform,
      Network network,
      FileAccess files,
      Supplier<KeyRing> keyRing) {
    return start(
        settings,
        platform,
        network,
        files,
        keyRing,
        (service, store) -> {
          // A server inside another program has no installation or configuration file to check.
          service.handle(Methods.CHECK_VERSION, call -> call.respond(Empty.getDefaultInstance()));
          return CompletableFuture.completedFuture(null);
        });
  }

  /** As the public method, and opens the port only when the future of {@code warmUp} completes. */
  static CompletableFuture<ShuffleServer> start(
      ServerSettings settings,
      Platform platform,
      Network network,
      FileAccess files,
      Supplier<KeyRing> keyRing,
      BiFunction<RpcService, BlockStore, CompletableFuture<Void>> warmUp) {
    EventLoop loop = platform.newEventLoop("control");
    StoreEvents events = new StoreEvents(loop);
    RpcClient client =
        new RpcClient(platform, network, () -> keyRing.get().issue(Principal.of(Role.CLUSTER)));
    return LocalBlockStore.open(settings.storage(), platform, files, network.getAllocator(), events)
        .thenCompose(
            store -> {
              LastRepairedMapFile mapFile = new LastRepairedMapFile(platform, files, store);
              return mapFile
                  .load()
                  .thenCombine(
                      ConfirmedMap.load(platform, files, store),
                      (map, confirmedMap) ->
                          new Recovered(store, events, mapFile, map, confirmedMap));
            })
        .thenComposeAsync(
            recovered -> {
              ServerComponents state =
                  new ServerComponents(settings, client, keyRing, loop, recovered);
              state.setIdentity(state.store.getRecoveryResult().identity());
              return warmUp
                  .apply(state.handlers.service, state.store)
                  .thenApplyAsync(
                      ignored ->
                          new ShuffleServer(state, client, recovered.mapFile()).startServing(),
                      loop);
            },
            loop);
  }

  private ShuffleServer(ServerComponents state, RpcClient client, LastRepairedMapFile mapFile) {
    ServerSettings settings = state.settings;
    EventLoop loop = state.loop;
    this.state = state;
    state.handlers.service.handle(
        Methods.GET_LOAD, call -> call.completeWith(getStatus().thenApply(ServerStatus::toLoad)));
    state.setMembership(MembershipCheck.State.UNCONFIRMED);
    Address boundAddress = state.listen();
    address = Objects.requireNonNullElse(settings.advertisedAddress(), boundAddress);
    drain =
        new DrainController(
            loop, new DrainActions(state, mapFile, this::sendHeartbeat, this::terminate));
    coordinatorHandler =
        new CoordinatorHandler(state, address, drain, ready, this::fetchClusterMap);
    link = new CoordinatorLink(client, loop, settings, coordinatorHandler);
    timers =
        List.of(
            loop.scheduleRepeating(settings.heartbeatInterval(), coordinatorHandler::tick),
            loop.scheduleRepeating(settings.heartbeatInterval().dividedBy(4), this::runChecks),
            loop.scheduleRepeating(
                ReadProgress.REPORT_INTERVAL, state.handlers.reads::reportProgress));
  }

  /** Returns the advertised address. */
  public Address getAddress() {
    return address;
  }

  /** Returns the server id, which is 0 until a new server has registered. */
  public int getServerId() {
    return state.getIdentity().serverId();
  }

  public long getIncarnation() {
    return state.incarnation;
  }

  /**
   * Completes when the server has an identity and has checked its membership, which takes a few
   * seconds without a coordinator. Fails if it is refused an identity.
   */
  public CompletableFuture<Void> getReadyFuture() {
    return ready;
  }

  /** Completes when a planned stop has made every block safe and has closed the server. */
  public CompletableFuture<Termination> getTerminationFuture() {
    return termination;
  }

  public CompletableFuture<ServerStatus> getStatus() {
    return CompletableFuture.supplyAsync(() -> state.computeStatus(link.isReachable()), state.loop);
  }

  /** Starts a planned stop, as SIGTERM does under a supervisor. */
  public void requestStop() {
    requestStop(/* restartExpected= */ true);
  }

  /** Without {@code restartExpected} or a drain order, the stop also frees the shared buffer. */
  void requestStop(boolean restartExpected) {
    state.loop.execute(
        () -> {
          this.restartExpected = restartExpected;
          drain.requestExit();
        });
  }

  /** Stops at once and flushes nothing, as a crash does. */
  @Override
  public void close() {
    timers.forEach(EventLoop.Timer::cancel);
    state.close();
    state.loop.execute(link::close);
  }

  private ShuffleServer startServing() {
    RecoveryResult recovery = state.store.getRecoveryResult();
    LOG.info(
        "Server {} {} listens on {}; recovered {} blocks of {} bytes in {} ms",
        state.settings.name(),
        state.settings.version(),
        address,
        recovery.blockCount(),
        recovery.storedBytes(),
        recovery.duration().toMillis());
    recovery.problems().forEach(problem -> LOG.warn("Recovery: {}", problem));
    state.storeEvents.subscribe(state.handlers.pushes::serveCreditRequests, this::sendHeartbeat);
    state.subscribeToRepair(this::sendHeartbeat);
    link.start();

    return this;
  }

  private void runChecks() {
    state.handlers.pushes.expireCredits();
    state.handlers.reads.removeAbandonedReads();
    if (state.updatePhase()) {
      sendHeartbeat();
    }
  }

  private CompletableFuture<Void> sendHeartbeat() {
    return link.sendHeartbeat();
  }

  private CompletableFuture<ClusterMap> fetchClusterMap() {
    return link.fetchClusterMap(
        state.getIdentity().clusterId(), state.getClusterMap().getVersion());
  }

  private void terminate() {
    Termination outcome = coordinatorHandler.getTermination();
    boolean keepBuffer =
        outcome.refusal().isEmpty() && (restartExpected || coordinatorHandler.isRestartOrdered());
    (keepBuffer
            ? state.store.handOverBuffer(state.stopToken.get())
            : CompletableFuture.<Void>completedFuture(null))
        .whenCompleteAsync(
            (ignored, failure) -> {
              close();
              termination.complete(outcome);
            },
            state.loop);
  }
}
