package io.faro.server;

import com.google.protobuf.ByteString;
import io.faro.core.TenantTable;
import io.faro.core.placement.ClusterMap;
import io.faro.core.runtime.Futures;
import io.faro.core.runtime.Platform;
import io.faro.server.cache.CacheHandoff;
import io.faro.server.flow.HotGroupDetector;
import io.faro.server.metrics.Counters;
import io.faro.server.push.Forwarder;
import io.faro.server.push.PushService;
import io.faro.server.read.ReadService;
import io.faro.server.read.ReaderMapVersions;
import io.faro.server.repair.RepairService;
import io.faro.server.request.ApplicationTable;
import io.faro.server.request.PhaseState;
import io.faro.storage.BlockStore;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.proto.ClusterMapResponse;
import io.faro.transport.proto.DiskRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.PhaseNotice;
import io.faro.transport.proto.VerifyRequest;
import io.faro.transport.proto.WaitReport;
import io.faro.transport.rpc.Call;
import io.faro.transport.rpc.RpcException;
import io.faro.transport.rpc.RpcService;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The request handlers of one server, and the state that they share. Thread-safe. */
final class RequestHandlers {
  private record EncodedMap(long version, ByteString memberList) {}

  final PhaseState phase = new PhaseState();
  final ApplicationTable applications;
  final HotGroupDetector hotGroups;
  final PushService pushes;
  final ReadService reads;
  final RpcService service;

  /** Why this version cannot work under the current leader; empty if it can. */
  volatile String leaderRefusal = "";

  private final Platform platform;
  private final BlockStore store;
  private final long incarnation;
  private final ReaderMapVersions readerMapVersions = new ReaderMapVersions();
  private volatile List<String> coordinatorAddresses = List.of();
  private volatile EncodedMap encodedMap = new EncodedMap(0, ByteString.EMPTY);
  private volatile OptionalLong confirmationNanos = OptionalLong.empty();
  private long heartbeatStartNanos;

  RequestHandlers(
      Platform platform,
      ServerSettings settings,
      long incarnation,
      BlockStore store,
      TenantTable tenants,
      StoreEvents storeEvents,
      RepairService repair,
      Forwarder forwarder,
      CacheHandoff cacheHandoff,
      Counters counters) {
    this.platform = platform;
    this.store = store;
    this.incarnation = incarnation;
    this.applications = new ApplicationTable(store, tenants);
    this.hotGroups =
        new HotGroupDetector(settings.storage().bufferBytes(), settings.hotGroupBytes());
    this.pushes =
        new PushService(
            platform,
            store,
            phase,
            applications,
            hotGroups,
            repair,
            forwarder,
            cacheHandoff::getOwnership,
            counters);
    this.reads =
        new ReadService(
            platform,
            store,
            phase,
            applications,
            readerMapVersions,
            counters,
            storeEvents::getRepairEpoch,
            settings.readBufferBytes());
    this.service =
        new RpcService()
            .handleWithPayload(Methods.PUSH, pushes::admitPush)
            .handle(Methods.ACQUIRE_CREDIT, pushes::acquireCredit)
            .handle(Methods.RECORD_HOLDERS, pushes::recordHolders)
            .handle(
                Methods.SHARE_OBJECTS,
                call -> {
                  applications.authorize(call, call.getRequest().getApplicationId());
                  call.completeWith(repair.shareObjects(call.getRequest()));
                })
            .handle(Methods.LOCATE, reads::locate)
            .handle(Methods.FETCH, reads::fetch)
            .handle(Methods.FETCH_RANGES, reads::fetchRanges)
            .handle(Methods.REPORT_CORRUPTION, reads::checkReportedBlocks)
            .handle(Methods.REPORT_WAITS, this::recordWaits)
            .handle(Methods.GET_PHASE, call -> call.respond(phase.toNotice()))
            .handle(Methods.SUBSCRIBE_TO_SILENT_SERVERS, this::subscribeToSilentServers)
            .handle(Methods.GET_CLUSTER_MAP, this::getClusterMap)
            .handle(Methods.SET_STANDBY, cacheHandoff::setStandbyGroups)
            .handle(Methods.VERIFY, this::verifyDisks)
            .handle(Methods.FLUSH, call -> respondOnCompletion(call, store.flushAll()))
            .handle(Methods.DRAIN_DISK, this::drainDisk)
            .handle(
                Methods.ADD_DISK,
                call -> respondOnCompletion(call, store.addDisk(getDirectory(call))));
  }

  /** Sets the map that clients get when they refresh addresses without a coordinator. */
  void setClusterMap(ClusterMap map) {
    readerMapVersions.setClusterMap(map);
    encodedMap = new EncodedMap(map.getVersion(), ProtoConversions.encodeClusterMap(map));
  }

  /** Call it before each heartbeat, on the control loop. Only one is in progress at a time. */
  void recordHeartbeatStart() {
    heartbeatStartNanos = platform.getNanoTime();
  }

  /** Records that the leader has answered the heartbeat, and that its map is the current one. */
  void confirmClusterMap() {
    confirmationNanos = OptionalLong.of(heartbeatStartNanos);
  }

  /** Sets the addresses that a driver gets when none of its coordinators answers. */
  void setCoordinatorAddresses(List<String> addresses) {
    coordinatorAddresses = addresses;
  }

  private void getClusterMap(Call<ClusterMapRequest, ClusterMapResponse> call) {
    ClusterMapRequest request = call.getRequest();
    readerMapVersions.recordVersion(call.getSession(), request.getKnownVersion());
    // A confirmation follows the map that it confirms, so it is read first.
    OptionalLong confirmation = confirmationNanos;
    EncodedMap current = encodedMap;
    ClusterMapResponse.Builder response =
        ClusterMapResponse.newBuilder()
            .addAllCoordinatorAddresses(coordinatorAddresses)
            .setConfirmationAgeMillis(
                confirmation.isEmpty()
                    ? -1
                    : 1
                        + TimeUnit.NANOSECONDS.toMillis(
                            platform.getNanoTime() - confirmation.getAsLong()));
    if (current.version > request.getKnownVersion()) {
      response.setMemberList(current.memberList);
    }
    call.respond(response.build());
  }

  private void subscribeToSilentServers(Call<Empty, PhaseNotice> call) {
    call.getSession().subscribe();
    call.respond(phase.toNotice());
  }

  private void recordWaits(Call<WaitReport, Empty> call) {
    WaitReport report = call.getRequest();
    applications.authorize(call, report.getApplicationId());
    applications.addWaitTimes(report.getApplicationId(), report.getWaitTimes());
    call.respond(Empty.getDefaultInstance());
  }

  private void verifyDisks(Call<VerifyRequest, Empty> call) {
    if (call.getRequest().getIncarnation() != incarnation) {
      throw new RpcException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "expected incarnation %x, but this is %x"
              .formatted(call.getRequest().getIncarnation(), incarnation));
    }
    if (!leaderRefusal.isEmpty()) {
      throw new RpcException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, leaderRefusal);
    }
    respondOnCompletion(call, store.verifyDisks());
  }

  private void drainDisk(Call<DiskRequest, Empty> call) {
    Path directory = getDirectory(call);
    respondOnCompletion(
        call,
        call.getRequest().getForce() ? store.discardDisk(directory) : store.drainDisk(directory));
  }

  private static Path getDirectory(Call<DiskRequest, Empty> call) {
    Path directory = Path.of(call.getRequest().getPath());
    if (!directory.isAbsolute()) {
      throw new IllegalArgumentException("expected an absolute path, got '" + directory + "'");
    }
    return directory.normalize();
  }

  /** Answers an operator's or coordinator's request, which is not retried after a failure. */
  private static void respondOnCompletion(Call<?, Empty> call, CompletableFuture<Void> operation) {
    operation.whenComplete(
        (ignored, failure) -> {
          if (failure == null) {
            call.respond(Empty.getDefaultInstance());
          } else {
            call.fail(
                new RpcException(
                    ErrorCode.ERROR_CODE_FAILED_PRECONDITION, Futures.describeFailure(failure)));
          }
        });
  }
}
