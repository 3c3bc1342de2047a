package io.faro.coordinator.leader;

import io.faro.coordinator.membership.ServerChannel;
import io.faro.core.Address;
import io.faro.core.FeatureLevel;
import io.faro.core.placement.ClusterMap;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.DiskReport;
import io.faro.transport.proto.DrainOrder;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatRequest;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.MountPoint;
import io.faro.transport.proto.RegisterServerRequest;
import io.faro.transport.proto.ServerLoad;
import io.faro.transport.proto.ServerPhase;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.proto.SuccessorOrder;
import io.faro.transport.proto.SuccessorState;
import io.faro.transport.proto.SuccessorStatus;
import io.faro.transport.proto.TargetVersionRequest;
import io.faro.transport.proto.WriteRefusal;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The control behaviour of a server and its supervisor. Tests set the fields to inject faults. */
final class FakeServer {
  private static final SuccessorStatus IDLE_SUCCESSOR =
      SuccessorStatus.newBuilder().setState(SuccessorState.SUCCESSOR_STATE_IDLE).build();

  final String name;
  String address;
  String ipAddress = "127.0.0.1";
  String rack = "";
  String version = "1";
  Duration restartDelay = Duration.ofSeconds(1);
  Set<String> installedVersions = Set.of("1", "2");
  Set<String> unstartableVersions = Set.of();
  boolean supervised = true;
  boolean asksBeforeFirstStart = true;
  WriteRefusal writeRefusal = WriteRefusal.WRITE_REFUSAL_NONE;
  String mountPoint = "/mnt/disk";
  CompletableFuture<Empty> checkResult =
      CompletableFuture.completedFuture(Empty.getDefaultInstance());
  boolean checksVersions = true;

  /** How long a successor takes to start; null if the server cannot overlap its processes. */
  Duration successorDelay;

  SuccessorStatus successor = IDLE_SUCCESSOR;
  int successorStartCount;
  int handoverCount;
  boolean silent;

  /** The server waits for a heartbeat that is in the leader's backlog. */
  boolean heartbeatQueued;

  boolean writesCheckpoint = true;
  String drainFailure = "";
  String probeFailure = "";
  long dirtyBytes;
  long diskBytesPerSecond;
  long overShareDirtyBytes;
  long retainedBytes;
  long fetchedBytes;
  long underReplicatedBytes;
  long recentWriteBytes;
  long lossCount;
  boolean hasObjectStore;
  List<Long> copiedApplicationIds = List.of();
  DiskReport disk = DiskReport.newBuilder().setState("healthy").setFreeBytes(1_000).build();
  boolean appliesDeletions;
  Inventory inventory = Inventory.getDefaultInstance();

  int serverId;
  FeatureLevel featureLevel = FeatureLevel.V0_2_1;
  long incarnation;
  boolean followsCrash;
  String bootId = "first boot";
  boolean running;
  boolean drained;
  int drainExitCount;
  boolean flushedAhead;
  RpcException refusal;
  HeartbeatResponse lastResponse = HeartbeatResponse.getDefaultInstance();
  HeartbeatResponse lastInventoryResponse = HeartbeatResponse.getDefaultInstance();

  ClusterMap clusterMap = ClusterMap.EMPTY;

  private final FakeCluster cluster;
  private long checkpointIncarnation;
  private long stoppedIncarnation;
  private boolean registered;

  FakeServer(FakeCluster cluster, String name) {
    this.cluster = cluster;
    this.name = name;
    this.address = name + ":1";
    cluster.time.scheduleRepeating(Duration.ofSeconds(1), this::sendRequest);
  }

  void start() {
    incarnation = cluster.time.getRandom().nextLong(1, Long.MAX_VALUE);
    running = true;
    registered = false;
    drained = false;
    lossCount = 0;
    successor = IDLE_SUCCESSOR;
    sendRequest();
  }

  boolean listensAt(Address target) {
    return target.equals(Address.parse(address).withIpAddress(ipAddress));
  }

  void crash() {
    running = false;
  }

  /** Empties the data directories of the stopped server. */
  void erase() {
    serverId = 0;
    checkpointIncarnation = 0;
    stoppedIncarnation = 0;
    clusterMap = ClusterMap.EMPTY;
  }

  /** A planned stop without a drain order, as on SIGTERM. */
  void terminate() {
    drained = true;
    sendRequest();
    checkpointIncarnation = writesCheckpoint ? incarnation : 0;
    stoppedIncarnation = incarnation;
    running = false;
  }

  CompletableFuture<Empty> checkVersion(String checkedVersion) {
    return !checksVersions || installedVersions.contains(checkedVersion)
        ? checkResult
        : CompletableFuture.failedFuture(
            new RpcException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, "not installed"));
  }

  RegisterServerRequest.Builder newRegistration() {
    return RegisterServerRequest.newBuilder()
        .setName(name)
        .addMountPoints(MountPoint.newBuilder().setDataDirectory("/mnt/disk").setPath(mountPoint))
        .setClusterId(serverId == 0 ? "" : "cluster")
        .setServerId(serverId)
        .setConfirmedMapVersion(serverId == 0 ? 0 : clusterMap.getVersion())
        .setAddress(address)
        .setIpAddress(ipAddress)
        .setRack(rack)
        .setVersion(version)
        .setIncarnation(incarnation)
        .setFollowsCrash(followsCrash)
        .setBootId(bootId)
        .setStoppedIncarnation(stoppedIncarnation)
        .setRecoveredIncarnation(checkpointIncarnation)
        .setMaxFeatureLevel(getMaxFeatureLevel().getNumber())
        .setFeatureLevel(featureLevel.getNumber());
  }

  private FeatureLevel getMaxFeatureLevel() {
    return version.equals("1") || version.startsWith("0.")
        ? cluster.initialLevel
        : FeatureLevel.LATEST;
  }

  private void sendRequest() {
    if (!running || silent || heartbeatQueued) {
      return;
    }
    long sender = incarnation;
    CompletableFuture<?> exchange = registered ? sendHeartbeat(sender) : register(sender);
    exchange.exceptionally(
        failure -> {
          RpcException cause = RpcException.from(failure);
          registered &= cause.getCode() != ErrorCode.ERROR_CODE_NOT_FOUND;
          refusal = cause;
          return null;
        });
  }

  private CompletableFuture<?> register(long sender) {
    return cluster
        .submit(leader -> leader.registerServer(newRegistration().build()))
        .thenAcceptAsync(
            response -> {
              serverId = response.getServerId();
              registered = sender == incarnation;
              sendRequest();
            },
            cluster.time);
  }

  private CompletableFuture<?> sendHeartbeat(long sender) {
    HeartbeatRequest.Builder request =
        HeartbeatRequest.newBuilder()
            .setServerId(serverId)
            .setIncarnation(sender)
            .setPhase(
                drained || writeRefusal != WriteRefusal.WRITE_REFUSAL_NONE
                    ? ServerPhase.SERVER_PHASE_DRAINING
                    : ServerPhase.SERVER_PHASE_SERVING)
            .setDrained(drained)
            .setFeatureLevel(featureLevel.getNumber())
            .setKnownMapVersion(clusterMap.getVersion())
            .setAcceptsMapDelta(true)
            .setUnderReplicatedBytes(underReplicatedBytes)
            .setRecentWriteBytes(recentWriteBytes)
            .setLossCount(lossCount)
            .addAllCopiedApplicationIds(copiedApplicationIds)
            .setFailure(lastResponse.hasDrainOrder() ? drainFailure : "")
            .setOverShareDirtyBytes(overShareDirtyBytes)
            .setLoad(
                ServerLoad.newBuilder()
                    .setBufferCapacityBytes(100)
                    .setDirtyBytes(dirtyBytes)
                    .setDiskBytesPerSecond(diskBytesPerSecond)
                    .setFetchedBytes(fetchedBytes)
                    .setWriteRefusal(writeRefusal)
                    .setRetainedBytes(retainedBytes)
                    .addDisks(disk));
    if (hasObjectStore) {
      request.getLoadBuilder().getObjectStoreBuilder().setUri("s3://bucket/");
    }
    if (successorDelay != null) {
      request.setSuccessor(successor);
    }
    if (lastResponse.getSendInventory()) {
      request.setInventory(inventory);
    }
    ServerChannel channel =
        new ServerChannel() {
          @Override
          public boolean isOpen() {
            return running && sender == incarnation;
          }

          @Override
          public long getIdleMillis() {
            return heartbeatQueued ? 0 : Long.MAX_VALUE;
          }

          @Override
          public void requestHeartbeat() {
            cluster.time.execute(() -> sendRequest());
          }
        };
    return cluster
        .submit(leader -> leader.handleHeartbeat(request.build(), channel))
        .thenAcceptAsync(
            response -> {
              if (channel.isOpen()) {
                lastInventoryResponse = request.hasInventory() ? response : lastInventoryResponse;
                applyResponse(response);
              }
            },
            cluster.time);
  }

  private void applyResponse(HeartbeatResponse response) {
    lastResponse = response;
    flushedAhead |= response.getFlushAhead() && drainExitCount == 0;
    clusterMap = ProtoConversions.applyMapUpdate(clusterMap, response.getMemberList());
    featureLevel = featureLevel.max(clusterMap.getFeatureLevel());
    if (appliesDeletions && response.getDeletionsCount() > 0) {
      removeShuffles(response.getDeletionsList());
    }
    if (successorDelay != null) {
      applySuccessorOrder(response.getSuccessorOrder());
    }
    DrainOrder order = response.getDrainOrder();
    boolean wasDrained = drained;
    drained = order.getIncarnation() == incarnation && drainFailure.isEmpty();
    if (drained && !order.getAwaitSignal()) {
      drainExitCount++;
      if (successor.getState() == SuccessorState.SUCCESSOR_STATE_READY
          && successor.getTargetVersion().equals(order.getTargetVersion())) {
        handoverCount++;
      }
      cluster.recordDrainExit(this);
      terminate();
      scheduleRestart(order.getTargetVersion());
    } else if (drained != wasDrained) {
      // A server reports each change of its drain state at once.
      cluster.time.execute(() -> sendRequest());
    }
  }

  private void applySuccessorOrder(SuccessorOrder order) {
    String target = order.getTargetVersion();
    if (order.getIncarnation() != incarnation) {
      successor = IDLE_SUCCESSOR;
    } else if (successor.equals(IDLE_SUCCESSOR) || !successor.getTargetVersion().equals(target)) {
      int startNumber = ++successorStartCount;
      successor =
          SuccessorStatus.newBuilder()
              .setState(SuccessorState.SUCCESSOR_STATE_STARTING)
              .setTargetVersion(target)
              .build();
      cluster.time.schedule(successorDelay, () -> finishSuccessorStart(startNumber));
    }
  }

  private void finishSuccessorStart(int startNumber) {
    if (startNumber == successorStartCount && !successor.equals(IDLE_SUCCESSOR)) {
      boolean failed = unstartableVersions.contains(successor.getTargetVersion());
      successor =
          successor.toBuilder()
              .setState(
                  failed
                      ? SuccessorState.SUCCESSOR_STATE_FAILED
                      : SuccessorState.SUCCESSOR_STATE_READY)
              .setFailure(failed ? "exit code 1" : "")
              .build();
      sendRequest();
    }
  }

  private void removeShuffles(List<ShuffleDeletion> deletions) {
    Set<Integer> shuffleIds =
        deletions.stream().map(ShuffleDeletion::getShuffleId).collect(Collectors.toSet());
    ApplicationUsage.Builder usage = inventory.getApplications(0).toBuilder().clearShuffles();
    inventory.getApplications(0).getShufflesList().stream()
        .filter(shuffle -> !shuffleIds.contains(shuffle.getShuffleId()))
        .forEach(usage::addShuffles);
    inventory = Inventory.newBuilder().addApplications(usage).build();
  }

  /** Starts the version that the coordinator names, or else the one from the drain order. */
  private void scheduleRestart(String orderedVersion) {
    cluster.time.schedule(
        restartDelay,
        () ->
            cluster
                .submit(
                    leader ->
                        leader.upgradeCommands.getTargetVersion(
                            TargetVersionRequest.newBuilder().setName(name).build()))
                .handle(
                    (response, failure) ->
                        failure != null
                                || !asksBeforeFirstStart
                                || response.getTargetVersion().isEmpty()
                            ? orderedVersion
                            : response.getTargetVersion())
                .thenAccept(
                    target -> {
                      version = installedVersions.contains(target) ? target : version;
                      if (supervised && unstartableVersions.contains(version)) {
                        scheduleRestart(target);
                      } else if (supervised) {
                        start();
                      }
                    }));
  }
}
