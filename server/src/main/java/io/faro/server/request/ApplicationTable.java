package io.faro.server.request;

import io.faro.core.ShuffleKey;
import io.faro.storage.AppendResult;
import io.faro.storage.BlockStore;
import io.faro.storage.PayloadSlice;
import io.faro.transport.Display;
import io.faro.transport.WaitSum;
import io.faro.transport.auth.Role;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.QuotaExcess;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.proto.ShuffleUsage;
import io.faro.transport.proto.WaitTimes;
import io.faro.transport.rpc.Call;
import io.faro.transport.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Authorizes requests, reports each application's usage and applies its deletions. Thread-safe. */
public final class ApplicationTable {
  /** A repair of an application that ended earlier is stored, and deleted by the next inventory. */
  private static final int MAX_ENDED_APPLICATIONS = 10_000;

  /** Bounds the activity records while no coordinator collects them. */
  private static final int MAX_ACTIVE_APPLICATIONS = 100_000;

  private final BlockStore store;
  private final DeletionTable deletions = new DeletionTable();
  private final Set<Long> endedIds = new LinkedHashSet<>();
  private Map<Long, WaitSum> waitTimesByActiveId = new HashMap<>();
  private final ByteOrigins origins = new ByteOrigins();
  private volatile Map<Long, String> quotaErrorsById = Map.of();

  public ApplicationTable(BlockStore store) {
    this.store = store;
  }

  /** Throws unless {@code call} may access a live {@code applicationId}, and renews its lease. */
  public synchronized void authorize(Call<?, ?> call, long applicationId) {
    call.checkAccess(applicationId);
    if (isFromApplication(call)) {
      ClientVersionCheck.checkClient(call);
    }
    if (endedIds.contains(applicationId)
        || (isFromApplication(call) && deletions.hasEnded(applicationId))) {
      throw new RpcException(
          ErrorCode.ERROR_CODE_APPLICATION_ENDED, "application " + applicationId + " has ended");
    }
    if (isFromApplication(call) && waitTimesByActiveId.size() < MAX_ACTIVE_APPLICATIONS) {
      waitTimesByActiveId.computeIfAbsent(applicationId, id -> new WaitSum());
    }
  }

  /** As {@link #authorize}, and enforces the quota. Repair is exempt from it. */
  public void authorizeWrite(Call<?, ?> call, long applicationId) {
    authorize(call, applicationId);
    String quotaError = quotaErrorsById.get(applicationId);
    if (quotaError != null && isFromApplication(call)) {
      throw new RpcException(ErrorCode.ERROR_CODE_QUOTA_EXCEEDED, quotaError);
    }
  }

  /** Gives the store a recent deletion of {@code shuffle}, so that it refuses those attempts. */
  public void applyRecentDeletion(ShuffleKey shuffle) {
    long belowAttemptId = deletions.getWatermark(shuffle);
    if (belowAttemptId > 0) {
      store.deleteShuffle(shuffle, belowAttemptId);
    }
  }

  /** Adds to the wait times of an application that {@link #authorize} has just accepted. */
  public synchronized void addWaitTimes(long applicationId, WaitTimes waitTimes) {
    WaitSum sum = waitTimesByActiveId.get(applicationId);
    if (sum != null) {
      sum.add(waitTimes);
    }
  }

  /** Stores a push, and records whether repair has sent it, whose surplus the quota exempts. */
  public AppendResult appendPush(
      Call<PushRequest, ?> call, List<PayloadSlice> slices, ByteBuffer payload) {
    PushRequest request = call.getRequest();
    boolean copied = request.getRepair() && !isFromApplication(call);
    return origins.runAppend(
        () -> {
          AppendResult result =
              store.append(request.getApplicationId(), slices, payload, request.getSync());
          for (int index = 0; index < slices.size(); index++) {
            PayloadSlice slice = slices.get(index);
            long byteCount = result.slices().get(index).deleted() ? 0 : slice.byteCount();
            origins.addBytes(
                new ShuffleKey(request.getApplicationId(), slice.placement().shuffleId()),
                new ByteOrigins.Origin(copied ? byteCount : 0, copied ? 0 : byteCount));
          }
          return result;
        });
  }

  /** Returns what the store holds, and the activity since the previous inventory. */
  public Inventory takeInventory() {
    Map<Long, ApplicationUsage.Builder> usageById = new TreeMap<>();
    takeActivity()
        .forEach(
            (id, times) ->
                usageById.put(id, newUsage(id).setActive(true).setWaitTimes(times.toWaitTimes())));
    origins.listShuffles(
        store::listShuffles,
        (stored, origin) -> {
          ApplicationUsage.Builder usage =
              usageById.computeIfAbsent(
                  stored.shuffle().applicationId(), ApplicationTable::newUsage);
          usage
              .setStoredBytes(usage.getStoredBytes() + stored.storedBytes())
              .addShuffles(
                  ShuffleUsage.newBuilder()
                      .setShuffleId(stored.shuffle().shuffleId())
                      .setDeletedBelowAttemptId(stored.deletedBelowAttemptId())
                      .setStoredBytes(stored.storedBytes())
                      .setCopiedBytes(origin.copiedBytes())
                      .setPushedBytes(origin.pushedBytes()));
        });
    Inventory.Builder inventory = Inventory.newBuilder().setDeletionCursor(deletions.getCursor());
    usageById.values().forEach(inventory::addApplications);
    return inventory.build();
  }

  /** Applies the coordinator's answer to an inventory. */
  public void applyOrders(HeartbeatResponse response) {
    quotaErrorsById = describeQuotaErrors(response);
    deletions.update(response.getRecentDeletions());
    for (long applicationId : response.getEndedApplicationIdsList()) {
      markEnded(applicationId);
      store.deleteApplication(applicationId);
    }
    for (ShuffleDeletion deletion : response.getDeletionsList()) {
      store.deleteShuffle(
          new ShuffleKey(deletion.getApplicationId(), deletion.getShuffleId()),
          deletion.getBelowAttemptId());
    }
  }

  /** Call it when the other servers get the coordinator's answers, and this one does not. */
  public void forgetQuotaErrors() {
    quotaErrorsById = Map.of();
  }

  private static Map<Long, String> describeQuotaErrors(HeartbeatResponse response) {
    Map<Long, String> errorsById = new HashMap<>();
    for (long applicationId : response.getOverQuotaApplicationIdsList()) {
      errorsById.put(applicationId, "application " + applicationId + " stores more than its quota");
    }
    for (QuotaExcess excess : response.getQuotaExcessesList()) {
      errorsById.put(
          excess.getApplicationId(),
          "application %d stores %s, more than its quota of %s (the coordinators' application-quota)"
              .formatted(
                  excess.getApplicationId(),
                  Display.formatBytes(excess.getStoredBytes()),
                  Display.formatBytes(excess.getQuotaBytes())));
    }
    return errorsById;
  }

  private synchronized Map<Long, WaitSum> takeActivity() {
    Map<Long, WaitSum> activity = waitTimesByActiveId;
    waitTimesByActiveId = new HashMap<>();
    return activity;
  }

  private synchronized void markEnded(long applicationId) {
    if (endedIds.add(applicationId) && endedIds.size() > MAX_ENDED_APPLICATIONS) {
      endedIds.remove(endedIds.iterator().next());
    }
  }

  public static boolean isFromApplication(Call<?, ?> call) {
    return call.getSession().getPrincipal().role() == Role.APPLICATION;
  }

  private static ApplicationUsage.Builder newUsage(long applicationId) {
    return ApplicationUsage.newBuilder().setApplicationId(applicationId);
  }
}
