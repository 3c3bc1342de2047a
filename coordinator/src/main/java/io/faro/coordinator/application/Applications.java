package io.faro.coordinator.application;

import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.membership.FleetLoad;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ApplicationRecord;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.ClusterRecord;
import io.faro.coordinator.proto.IdRange;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.Limits;
import io.faro.transport.proto.ApplicationList;
import io.faro.transport.proto.ApplicationRequest;
import io.faro.transport.proto.ApplicationState;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.EndApplicationRequest;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.ListApplicationsRequest;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RenewLeaseRequest;
import io.faro.transport.proto.ShuffleDeletion;
import io.faro.transport.proto.ShuffleUsage;
import io.faro.transport.rpc.RpcException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The applications: ids, leases, deletions and quotas. */
public final class Applications {
  public static final int MAX_DELETIONS_PER_APPLICATION = 10_000;

  /** Above this total, an application keeps only its newest few deletions. */
  private static final int MAX_TOTAL_DELETIONS = 200_000;

  private static final int MIN_DELETIONS_PER_APPLICATION = 64;
  private static final int MAX_APPLICATIONS = 100_000;
  private static final int MAX_ENDED_APPLICATIONS = 1_000;
  private static final int MAX_LISTED_APPLICATIONS = 5_000;
  private static final Logger LOG = LoggerFactory.getLogger(Applications.class);

  private final CoordinatorSettings settings;
  private final LeaderClock clock;
  private final StateWriter writer;
  private final ClusterState state;
  private final Membership membership;
  private final Map<Long, ApplicationActivity> runningById = new LinkedHashMap<>();
  private final Map<Long, ApplicationActivity> endedById = new LinkedHashMap<>();
  private final Map<String, ApplicationActivity> runningByRequestId = new HashMap<>();
  private final Map<Integer, CountedUsage> usageByServerId = new HashMap<>();
  private long quotaBytes = Long.MAX_VALUE;

  public Applications(
      CoordinatorSettings settings, LeaderClock clock, StateWriter writer, Membership membership) {
    this.settings = settings;
    this.clock = clock;
    this.writer = writer;
    this.state = writer.getState();
    this.membership = membership;
    state.getApplications().forEach(this::trackApplication);
  }

  /** Returns the id of the application that {@code request} names, which it adds if needed. */
  public long registerApplication(RegisterApplicationRequest request) {
    Checks.checkIdentifier("request_id", request.getRequestId());
    ApplicationActivity existing = runningByRequestId.get(request.getRequestId());
    if (existing != null) {
      return existing.getId();
    }
    if (runningById.size() >= MAX_APPLICATIONS) {
      throw Checks.newUnavailableFailure(
          "the cluster has its maximum of " + MAX_APPLICATIONS + " applications");
    }
    long applicationId = state.getCluster().getNextApplicationId();
    writer.writeCluster(state.getCluster().toBuilder().setNextApplicationId(applicationId + 1));
    addApplication(
        applicationId,
        RegisterApplicationRequest.newBuilder()
            .setRequestId(request.getRequestId())
            .setName(Checks.sanitize(request.getName()))
            .setUser(Checks.sanitize(request.getUser()))
            .setExternalId(Checks.sanitize(request.getExternalId()))
            .setDiskDurability(request.getDiskDurability()));
    return applicationId;
  }

  public void renewLease(RenewLeaseRequest request) {
    checkClusterId(request.getClusterId());
    Limits.checkRange(
        "the deletion count", request.getDeletionsCount(), 0, MAX_DELETIONS_PER_APPLICATION);
    ApplicationActivity application = findOrAdopt(request.getApplicationId());
    if (application == null) {
      throw new RpcException(
          ErrorCode.ERROR_CODE_APPLICATION_ENDED,
          "application "
              + request.getApplicationId()
              + " has ended, was evicted, or its lease expired");
    }
    application.renewLease(clock.getMillis());
    request.getDeletionsList().forEach(deletion -> addDeletion(application.getId(), deletion));
  }

  /** Returns an interval that keeps the renewals of all applications near 500 a second. */
  public int getRenewIntervalMillis() {
    long maxMillis = Math.min(10_000, settings.leaseTimeout().toMillis() / 4);
    return (int) Math.min(maxMillis, Math.max(1_000, 2L * runningById.size()));
  }

  public Empty endApplication(EndApplicationRequest request) {
    checkClusterId(request.getClusterId());
    ApplicationActivity application = findOrAdopt(request.getApplicationId());
    if (application != null) {
      recordEnd(application, ApplicationState.APPLICATION_STATE_ENDED);
    }
    return Empty.getDefaultInstance();
  }

  public ApplicationStatus evictApplication(ApplicationRequest request) {
    ApplicationActivity application = resolveApplication(request.getApplication());
    if (application.isRunning()) {
      recordEnd(application, ApplicationState.APPLICATION_STATE_EVICTED);
    }
    return describeApplication(application);
  }

  /** Replaces the usage of one server, and adds what it must delete or refuse to the response. */
  public void recordInventory(
      int serverId, Inventory inventory, HeartbeatResponse.Builder response) {
    CountedUsage counted = new CountedUsage(inventory.getApplicationsCount());
    CountedUsage previous = usageByServerId.put(serverId, counted);
    if (previous != null) {
      previous.subtract();
    }
    long nowMillis = clock.getMillis();
    for (ApplicationUsage usage : inventory.getApplicationsList()) {
      long applicationId = usage.getApplicationId();
      ApplicationActivity application = findOrAdopt(applicationId);
      if (application == null) {
        response.addEndedApplicationIds(applicationId);
        application = endedById.get(applicationId);
      } else {
        counted.add(application, usage.getStoredBytes());
        if (usage.getActive()) {
          application.renewLease(nowMillis);
        }
        if (application.getStoredBytes() > quotaBytes) {
          response.addOverQuotaApplicationIds(applicationId);
        }
        addMissedDeletions(usage, response);
      }
      if (application != null && usage.hasWaitTimes()) {
        application.addWaitTimes(usage.getWaitTimes());
      }
    }
  }

  /** Updates the quota and ends the applications whose lease has expired. */
  public void tick(FleetLoad load) {
    if (settings.applicationQuotaBytes() > 0) {
      quotaBytes = settings.applicationQuotaBytes();
    } else if (load.usableDiskBytes() > 0) {
      quotaBytes = load.usableDiskBytes() / 2;
    }
    long nowMillis = clock.getMillis();
    if (membership.isMostOfFleetSilent()) {
      // Servers cannot report activity, and drivers are likely cut off too.
      runningById.values().forEach(application -> application.renewLease(nowMillis));
    }
    runningById.values().stream()
        .filter(application -> getLeaseRemainingMillis(application, nowMillis) < 0)
        .toList()
        .forEach(application -> recordEnd(application, ApplicationState.APPLICATION_STATE_EXPIRED));
  }

  public ApplicationStatus getApplication(ApplicationRequest request) {
    return describeApplication(resolveApplication(request.getApplication()));
  }

  public ApplicationList listApplications(ListApplicationsRequest request) {
    Limits.checkRange("limit", request.getLimit(), 0, MAX_LISTED_APPLICATIONS);
    List<ApplicationActivity> listed = new ArrayList<>(runningById.values());
    listed.sort(Comparator.comparingLong(ApplicationActivity::getStoredBytes).reversed());
    if (request.getIncludeEnded()) {
      listed.addAll(listEndedNewestFirst());
    }
    int limit = request.getLimit() == 0 ? MAX_LISTED_APPLICATIONS : request.getLimit();
    return ApplicationList.newBuilder()
        .setTotalCount(listed.size())
        .addAllApplications(listed.stream().limit(limit).map(this::describeApplication).toList())
        .build();
  }

  /** Returns the quota, or 0 until the servers have reported their disks. */
  public long getQuotaBytes() {
    return quotaBytes == Long.MAX_VALUE ? 0 : quotaBytes;
  }

  public boolean hasDiskDurability() {
    return runningById.values().stream()
        .anyMatch(application -> application.getRegistration().getDiskDurability());
  }

  /**
   * Returns a running application, or null if the log has committed its end. An id that lost log
   * entries may have issued is added with a new lease, so that missing information deletes nothing.
   */
  private @Nullable ApplicationActivity findOrAdopt(long applicationId) {
    ApplicationActivity application = runningById.get(applicationId);
    if (application != null) {
      return application;
    }
    if (applicationId >= state.getCluster().getNextApplicationId()) {
      membership.skipLostIds(applicationId);
    }
    List<IdRange> ranges = state.getCluster().getUnknownApplicationIdsList();
    for (int index = 0; index < ranges.size(); index++) {
      IdRange range = ranges.get(index);
      if (range.getStart() <= applicationId && applicationId < range.getEnd()) {
        ClusterRecord.Builder cluster =
            state.getCluster().toBuilder().removeUnknownApplicationIds(index);
        Stream.of(
                range.toBuilder().setEnd(applicationId),
                range.toBuilder().setStart(applicationId + 1))
            .filter(part -> part.getStart() < part.getEnd())
            .forEach(cluster::addUnknownApplicationIds);
        writer.writeCluster(cluster);
        return addApplication(
            applicationId, RegisterApplicationRequest.newBuilder().setName("(recovered)"));
      }
    }
    return null;
  }

  private ApplicationActivity addApplication(
      long applicationId, RegisterApplicationRequest.Builder registration) {
    ApplicationRecord record =
        ApplicationRecord.newBuilder()
            .setApplicationId(applicationId)
            .setRegistration(registration)
            .setStartEpochMillis(clock.getEpochMillis())
            .build();
    writer.write(Change.newBuilder().setPutApplication(record));
    return trackApplication(record);
  }

  private ApplicationActivity trackApplication(ApplicationRecord record) {
    ApplicationActivity application = new ApplicationActivity(record, clock.getMillis());
    runningById.put(application.getId(), application);
    runningByRequestId.put(application.getRegistration().getRequestId(), application);
    return application;
  }

  private void recordEnd(ApplicationActivity application, ApplicationState endState) {
    if (endState != ApplicationState.APPLICATION_STATE_ENDED) {
      LOG.info(
          "Application {} of user {} is {}",
          application.getId(),
          application.getRegistration().getUser(),
          endState);
    }
    writer.write(Change.newBuilder().setRemoveApplication(application.getId()));
    runningById.remove(application.getId());
    runningByRequestId.remove(application.getRegistration().getRequestId());
    application.end(endState, clock.getEpochMillis());
    endedById.put(application.getId(), application);
    if (endedById.size() > MAX_ENDED_APPLICATIONS) {
      endedById.remove(endedById.keySet().iterator().next());
    }
  }

  /**
   * Dropping an old deletion only delays it: a server that missed it waits for the application's
   * end.
   */
  private void addDeletion(long applicationId, ShuffleDeletion deletion) {
    Map<Integer, ShuffleDeletion> deletions = state.getDeletions(applicationId);
    ShuffleDeletion existing = deletions.get(deletion.getShuffleId());
    if (existing != null && existing.getBelowAttemptId() >= deletion.getBelowAttemptId()) {
      return;
    }
    int limit =
        state.getDeletionCount() < MAX_TOTAL_DELETIONS
            ? MAX_DELETIONS_PER_APPLICATION
            : MIN_DELETIONS_PER_APPLICATION;
    if (existing == null && deletions.size() >= limit) {
      writer.write(Change.newBuilder().setRemoveDeletion(deletions.values().iterator().next()));
    }
    writer.write(
        Change.newBuilder()
            .setPutDeletion(
                ShuffleDeletion.newBuilder()
                    .setApplicationId(applicationId)
                    .setShuffleId(deletion.getShuffleId())
                    .setBelowAttemptId(deletion.getBelowAttemptId())));
  }

  private void addMissedDeletions(ApplicationUsage usage, HeartbeatResponse.Builder response) {
    Map<Integer, ShuffleDeletion> deletions = state.getDeletions(usage.getApplicationId());
    for (ShuffleUsage shuffle : usage.getShufflesList()) {
      ShuffleDeletion deletion = deletions.get(shuffle.getShuffleId());
      if (deletion != null && deletion.getBelowAttemptId() > shuffle.getDeletedBelowAttemptId()) {
        response.addDeletions(deletion);
      }
    }
  }

  /** Matches Faro's id before the engine's, and a running application before an ended one. */
  private ApplicationActivity resolveApplication(String id) {
    List<ApplicationActivity> candidates = new ArrayList<>(runningById.values());
    candidates.addAll(listEndedNewestFirst());
    return Stream.concat(
            candidates.stream().filter(candidate -> id.equals(Long.toString(candidate.getId()))),
            candidates.stream()
                .filter(
                    candidate ->
                        !id.isEmpty() && id.equals(candidate.getRegistration().getExternalId())))
        .findFirst()
        .orElseThrow(
            () ->
                Checks.newNotFoundFailure(
                    "no running or recently ended application has the id '"
                        + Checks.sanitize(id)
                        + "'"));
  }

  private List<ApplicationActivity> listEndedNewestFirst() {
    List<ApplicationActivity> ended = new ArrayList<>(endedById.values());
    Collections.reverse(ended);
    return ended;
  }

  private ApplicationStatus describeApplication(ApplicationActivity application) {
    return application
        .toStatus()
        .setOverQuota(application.getStoredBytes() > quotaBytes)
        .setLeaseRemainingMillis(
            application.isRunning() ? getLeaseRemainingMillis(application, clock.getMillis()) : 0)
        .build();
  }

  /** Activity on a server is reported up to one inventory interval late. */
  private long getLeaseRemainingMillis(ApplicationActivity application, long nowMillis) {
    return application.getRenewedMillis()
        + settings.leaseTimeout().toMillis()
        + membership.getInventoryIntervalMillis()
        - nowMillis;
  }

  /** What one server's last inventory added to the applications' stored bytes. */
  private static final class CountedUsage {
    private final List<ApplicationActivity> applications;
    private final long[] byteCounts;

    CountedUsage(int capacity) {
      applications = new ArrayList<>(capacity);
      byteCounts = new long[capacity];
    }

    void add(ApplicationActivity application, long byteCount) {
      byteCounts[applications.size()] = byteCount;
      applications.add(application);
      application.addStoredBytes(byteCount);
    }

    void subtract() {
      for (int index = 0; index < applications.size(); index++) {
        applications.get(index).addStoredBytes(-byteCounts[index]);
      }
    }
  }

  private void checkClusterId(String clusterId) {
    Checks.checkClusterId("the application", clusterId, state.getCluster().getClusterId());
  }
}
