package io.faro.server;

import io.faro.core.Address;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.Member;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.server.DrainController.State;
import io.faro.server.repair.AccountedMapFile;
import io.faro.server.repair.RepairService;
import io.faro.storage.BlockStore;
import io.faro.storage.LocalBlockStore;
import io.faro.storage.RecoveryResult;
import io.faro.storage.ServerIdentity;
import io.faro.storage.StorageStatistics;
import io.faro.storage.file.FileAccess;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.KeyRing;
import io.faro.transport.auth.Principal;
import io.faro.transport.auth.Role;
import io.faro.transport.net.Network;
import io.faro.transport.proto.DrainOrder;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.RegisterServerResponse;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.rpc.RpcClient;
import io.faro.transport.rpc.RpcException;
import io.faro.transport.rpc.RpcServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a shuffle server. It never blocks, and gets its threads, sockets and files
 * from its arguments. Public methods are thread-safe; its own state is confined to a control loop.
 */
public final class ShuffleServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShuffleServer.class);

  // A stop waits this long for others. Each of them copes with being cut off.
  private static final Duration ADMITTED_PUSH_TIMEOUT = Duration.ofMillis(500);
  private static final Duration LAST_HEARTBEAT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration MAP_SAVE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ACCEPTED_READ_TIMEOUT = Duration.ofSeconds(2);

  /** A repeated flush-ahead leaves this much dirty, so that it writes no tiny runs. */
  private static final long FLUSH_AHEAD_RESIDUE_SECONDS = 1;

  private static final int MAX_FLEET_SAMPLE_AGE = 3;

  private final ServerSettings settings;
  private final EventLoop loop;
  private final BlockStore store;
  private final StoreEvents storeEvents;
  private final AccountedMapFile mapFile;
  private final long incarnation;
  private final Counters counters = new Counters();
  private final RepairService repair;
  private final RequestHandlers handlers;
  private final RpcServer rpcServer;
  private final Address address;
  private final CoordinatorLink link;
  private final DrainController drain;
  private final List<EventLoop.Timer> timers;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final CompletableFuture<Termination> termination = new CompletableFuture<>();
  private volatile ServerIdentity identity;
  private ClusterMap clusterMap;
  private long reportedLossCount;
  private double fleetDirtyFraction;
  private int fleetSampleAge = MAX_FLEET_SAMPLE_AGE;
  private CompletableFuture<Void> flushAhead = CompletableFuture.completedFuture(null);
  private boolean flushAheadOrdered;
  private String targetVersion = "";
  private String refusal = "";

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
    EventLoop loop = platform.newEventLoop("control");
    StoreEvents events = new StoreEvents(loop);
    RpcClient client =
        new RpcClient(platform, network, () -> keyRing.get().issue(Principal.of(Role.CLUSTER)));
    return LocalBlockStore.open(settings.storage(), platform, files, network.getAllocator(), events)
        .thenCompose(
            store -> {
              AccountedMapFile mapFile = new AccountedMapFile(platform, files, store);
              return mapFile.load().thenApply(map -> new Recovered(store, events, mapFile, map));
            })
        .thenApplyAsync(
            recovered -> {
              try {
                return new ShuffleServer(settings, client, keyRing, loop, recovered).begin();
              } catch (IOException e) {
                recovered.store.close();
                throw new UncheckedIOException(e.getMessage(), e);
              }
            },
            loop);
  }

  private ShuffleServer(
      ServerSettings settings,
      RpcClient client,
      Supplier<KeyRing> keyRing,
      EventLoop loop,
      Recovered recovered)
      throws IOException {
    Platform platform = client.platform();
    this.settings = settings;
    this.loop = loop;
    this.store = recovered.store;
    this.mapFile = recovered.mapFile;
    this.storeEvents = recovered.events;
    this.incarnation = platform.getRandom().nextLong(1, Long.MAX_VALUE);
    this.identity = store.getRecoveryResult().identity();
    this.clusterMap = recovered.accountedMap;
    this.repair =
        new RepairService(
            client,
            store,
            new RepairService.Settings(
                settings.repairBytesPerSecond(), settings.repairBatchBytes()),
            clusterMap.getVersion() == 0 ? null : clusterMap,
            byteCount -> counters.add(Counter.REPAIRED_BYTES, byteCount),
            () -> loop.execute(this::sendHeartbeat));
    this.handlers = new RequestHandlers(platform, settings, incarnation, store, repair, counters);
    this.drain = new DrainController(loop, new DrainActions());
    this.rpcServer = new RpcServer(platform, client.network(), keyRing, handlers.service);
    handlers.service.handle(
        Methods.GET_LOAD, call -> call.completeWith(getStatus().thenApply(ServerStatus::toLoad)));
    handlers.phase.set(computePhase());
    rpcServer.setIdentity(identity.serverId(), incarnation);
    Address boundAddress = rpcServer.listen(settings.listenAddress());
    this.address = Objects.requireNonNullElse(settings.advertisedAddress(), boundAddress);
    this.link = new CoordinatorLink(client, loop, settings, new CoordinatorHandler());
    this.timers =
        List.of(
            loop.scheduleRepeating(settings.heartbeatInterval(), this::sampleLoad),
            loop.scheduleRepeating(settings.heartbeatInterval().dividedBy(4), this::runChecks));
  }

  /** Returns the advertised address. */
  public Address getAddress() {
    return address;
  }

  /** Returns the server id, which is 0 until a new server has registered. */
  public int getServerId() {
    return identity.serverId();
  }

  public long getIncarnation() {
    return incarnation;
  }

  /** Completes when the server has an identity, and so answers reads. */
  public CompletableFuture<Void> getReadyFuture() {
    return ready;
  }

  /** Completes when a planned stop has made every block safe and has closed the server. */
  public CompletableFuture<Termination> getTerminationFuture() {
    return termination;
  }

  public CompletableFuture<ServerStatus> getStatus() {
    return CompletableFuture.supplyAsync(this::computeStatus, loop);
  }

  /** Starts a planned stop, as SIGTERM does. */
  public void requestStop() {
    loop.execute(drain::requestExit);
  }

  /** Stops at once and flushes nothing, as a crash does. */
  @Override
  public void close() {
    timers.forEach(EventLoop.Timer::cancel);
    rpcServer.close();
    repair.close();
    store.close();
    loop.execute(link::close);
  }

  private ShuffleServer begin() {
    RecoveryResult recovery = store.getRecoveryResult();
    LOG.info(
        "Server {} {} listens on {}; recovered {} blocks of {} bytes in {} ms",
        settings.name(),
        settings.version(),
        address,
        recovery.blockCount(),
        recovery.storedBytes(),
        recovery.duration().toMillis());
    recovery.problems().forEach(problem -> LOG.warn("Recovery: {}", problem));
    storeEvents.subscribe(handlers.pushes.getBudget()::serveWaiters, this::sendHeartbeat);
    link.start();
    if (identity.serverId() != 0) {
      adoptClusterMap(clusterMap);
      ready.complete(null);
    }
    return this;
  }

  private void sendHeartbeat() {
    link.sendHeartbeat();
  }

  private void runChecks() {
    handlers.pushes.expireCredits();
    handlers.reads.getBudget().expireWaiters();
    if (updatePhase()) {
      sendHeartbeat();
    }
  }

  private void sampleLoad() {
    StorageStatistics statistics = store.getStatistics();
    fleetSampleAge = Math.min(MAX_FLEET_SAMPLE_AGE, fleetSampleAge + 1);
    // Without a current figure the fleet counts as full, which splits nothing.
    handlers.hotGroups.recordSample(
        (double) statistics.dirtyBytes() / statistics.bufferCapacityBytes(),
        fleetSampleAge < MAX_FLEET_SAMPLE_AGE ? fleetDirtyFraction : 1);
  }

  private ServerPhase computePhase() {
    if (drain.getState() == State.EXITING) {
      return ServerPhase.SERVER_PHASE_RESTARTING;
    }
    if (identity.serverId() == 0) {
      return ServerPhase.SERVER_PHASE_RECOVERING;
    }
    Member self = clusterMap.findMember(identity.serverId());
    boolean decommissioning = self != null && self.status() == Member.Status.DECOMMISSIONING;
    return drain.getState() != State.RUNNING
            || decommissioning
            || handlers.pushes.isOutOfDiskSpace()
        ? ServerPhase.SERVER_PHASE_DRAINING
        : ServerPhase.SERVER_PHASE_SERVING;
  }

  /** Announces the phase to every connection if it has changed, and returns whether it has. */
  private boolean updatePhase() {
    if (!handlers.phase.set(computePhase())) {
      return false;
    }
    rpcServer.broadcast(Methods.PHASE_CHANGED, handlers.phase.toNotice());
    if (!handlers.phase.acceptsPushes()) {
      handlers.pushes.revokeCredits();
    }
    LOG.info("Phase: {}", handlers.phase.get());
    return true;
  }

  private void adoptClusterMap(ClusterMap map) {
    clusterMap = map;
    handlers.setClusterMap(map);
    // A decommission must stop admitting pushes before its copy can count as complete.
    updatePhase();
    repair.updateClusterMap(map, identity.serverId());
  }

  private ServerStatus computeStatus() {
    return new ServerStatus(
        handlers.phase.get(),
        link.isReachable(),
        rpcServer.getSessionCount(),
        rpcServer.getRefusedCredentialCount(),
        handlers.pushes.getBudget().getWaiterCount(),
        handlers.reads.getBudget().getWaiterCount(),
        handlers.reads.getBudget().getReservedBytes(),
        getRepairProgress().pendingBytes(),
        store.getStatistics(),
        store.listDisks(),
        handlers.service.getRequestCounts(),
        counters);
  }

  /** Returns the repair's progress. While the server is leaving, admitted pushes count as work. */
  private RepairService.Progress getRepairProgress() {
    // A push reaches the repair's count before it leaves the budget's, hence this order.
    long admittedBytes = handlers.pushes.getBudget().getReservedBytes();
    RepairService.Progress progress = repair.getProgress();
    return progress.leaving()
        ? new RepairService.Progress(
            progress.clusterMap(), progress.pendingBytes() + admittedBytes, true)
        : progress;
  }

  /** Returns a future that completes on the loop when {@code step} ends or its time is up. */
  private CompletableFuture<Void> limitWait(CompletableFuture<Void> step, Duration timeout) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    loop.schedule(timeout, () -> ended.complete(null));
    step.whenCompleteAsync((ignored, failure) -> ended.complete(null), loop);
    return ended;
  }

  private final class CoordinatorHandler implements CoordinatorLink.Handler {
    @Override
    public RegisterServerRequest newRegistration() {
      return RegisterServerRequest.newBuilder()
          .setName(settings.name())
          .setClusterId(identity.clusterId())
          .setServerId(identity.serverId())
          .setAddress(address.toString())
          .setHttpAddress(settings.httpAddress())
          .setRack(settings.rack())
          .setVersion(settings.version())
          .setIncarnation(incarnation)
          .setRecoveredIncarnation(store.getRecoveryResult().recoveredIncarnation())
          .setMaxDiskFormat(BlockStore.DISK_FORMAT)
          .build();
    }

    @Override
    public CompletableFuture<Void> onRegistered(RegisterServerResponse response) {
      ServerIdentity assigned = new ServerIdentity(response.getClusterId(), response.getServerId());
      LOG.info("Registered as server {} of cluster {}", assigned.serverId(), assigned.clusterId());
      if (assigned.equals(identity)) {
        return CompletableFuture.completedFuture(null);
      }
      return store
          .assignIdentity(assigned)
          .thenRunAsync(
              () -> {
                identity = assigned;
                rpcServer.setIdentity(assigned.serverId(), incarnation);
                adoptClusterMap(clusterMap);
                ready.complete(null);
              },
              loop);
    }

    @Override
    public HeartbeatRequest newHeartbeat(boolean withInventory) {
      RepairService.Progress progress = getRepairProgress();
      HeartbeatRequest.Builder request =
          HeartbeatRequest.newBuilder()
              .setServerId(identity.serverId())
              .setIncarnation(incarnation)
              .setPhase(handlers.phase.get())
              .setKnownMapVersion(progress.clusterMap().getVersion())
              .setUnderReplicatedBytes(progress.pendingBytes())
              .setLoad(computeStatus().toLoad())
              .setFailure(drain.getFailure())
              .setDrained(drain.getState() == State.DRAINED || drain.getState() == State.EXITING)
              .setLossCount(storeEvents.getLossCount());
      if (withInventory) {
        request.setInventory(handlers.applications.takeInventory());
      }
      return request.build();
    }

    @Override
    public void onHeartbeatResponse(HeartbeatRequest request, HeartbeatResponse response) {
      reportedLossCount = request.getLossCount();
      fleetDirtyFraction = response.getFleetDirtyFraction();
      fleetSampleAge = 0;
      ClusterMap map = ProtoConversions.decodeClusterMap(response.getMemberList());
      if (map.getVersion() > clusterMap.getVersion()) {
        adoptClusterMap(map);
      }
      if (request.hasInventory()) {
        handlers.applications.applyOrders(response);
      }
      if (response.getFlushAhead()) {
        startFlushAhead();
      }
      flushAheadOrdered = response.getFlushAhead();
      applyDrainOrder(response.getDrainOrder());
    }

    @Override
    public void onRefused(RpcException failure) {
      LOG.error("Stopping, because the cluster refuses this server: {}", failure.getMessage());
      refusal = Failures.describe(failure);
      drain.requestExit();
    }

    private void startFlushAhead() {
      StorageStatistics statistics = store.getStatistics();
      long residueBytes =
          flushAheadOrdered ? FLUSH_AHEAD_RESIDUE_SECONDS * statistics.diskBytesPerSecond() : 0;
      if (flushAhead.isDone() && statistics.dirtyBytes() > residueBytes) {
        flushAhead = store.flushAll();
      }
    }

    private void applyDrainOrder(DrainOrder order) {
      boolean ordered = order.getIncarnation() == incarnation;
      if (ordered || !drain.isExitRequested()) {
        targetVersion = ordered ? order.getTargetVersion() : "";
      }
      if (ordered && !order.getAwaitSignal()) {
        drain.requestExit();
      } else {
        drain.setHold(ordered);
      }
    }
  }

  private final class DrainActions implements DrainController.Actions {
    @Override
    public void onChanged() {
      updatePhase();
      sendHeartbeat();
    }

    @Override
    public CompletableFuture<Void> flush() {
      return limitWait(handlers.pushes.getIdleFuture(), ADMITTED_PUSH_TIMEOUT)
          .thenCompose(ignored -> store.stop(incarnation));
    }

    @Override
    public void setEvacuating(boolean evacuating) {
      repair.setEvacuating(evacuating);
    }

    @Override
    public boolean isEvacuated() {
      RepairService.Progress progress = getRepairProgress();
      return identity.serverId() == 0 || (progress.leaving() && progress.pendingBytes() == 0);
    }

    @Override
    public CompletableFuture<Void> resume() {
      return store.resume();
    }

    @Override
    public void exit() {
      CompletableFuture<Void> answered =
          limitWait(rpcServer.stopGracefully(), ACCEPTED_READ_TIMEOUT);
      CompletableFuture<Void> saved = saveAccountedMap();
      limitWait(link.sendHeartbeat(), LAST_HEARTBEAT_TIMEOUT)
          .thenCompose(ignored -> saved)
          .thenCompose(ignored -> answered)
          .thenCompose(ignored -> recordUnreportedLoss())
          .whenCompleteAsync(
              (ignored, failure) -> {
                close();
                termination.complete(new Termination(targetVersion, refusal));
              },
              loop);
    }

    /** Replaces the clean checkpoint, so that the next registration starts the repair. */
    private CompletableFuture<Void> recordUnreportedLoss() {
      return storeEvents.getLossCount() == reportedLossCount
          ? CompletableFuture.completedFuture(null)
          : store.stop(0);
    }

    private CompletableFuture<Void> saveAccountedMap() {
      RepairService.Progress progress = repair.getProgress();
      ClusterMap map = progress.pendingBytes() > 0 ? ClusterMap.EMPTY : progress.clusterMap();
      return limitWait(mapFile.save(incarnation, map), MAP_SAVE_TIMEOUT);
    }
  }

  private record Recovered(
      BlockStore store, StoreEvents events, AccountedMapFile mapFile, ClusterMap accountedMap) {}
}
