package io.faro.coordinator.application;

import com.google.protobuf.ByteString;
import io.faro.coordinator.config.CoordinatorSettings;
import io.faro.coordinator.membership.FleetLoad;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.proto.ApplicationRecord;
import io.faro.coordinator.proto.Change;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.LeaderClock;
import io.faro.coordinator.state.StateWriter;
import io.faro.core.Limits;
import io.faro.core.TenantTable;
import io.faro.core.runtime.Platform;
import io.faro.transport.Display;
import io.faro.transport.proto.ApplicationList;
import io.faro.transport.proto.ApplicationRequest;
import io.faro.transport.proto.ApplicationState;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ApplicationTenant;
import io.faro.transport.proto.ApplicationTraffic;
import io.faro.transport.proto.ApplicationUsage;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.EndApplicationRequest;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.Inventory;
import io.faro.transport.proto.ListApplicationsRequest;
import io.faro.transport.proto.QuotaExcess;
import io.faro.transport.proto.RecentDeletions;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.RenewLeaseRequest;
import io.faro.transport.proto.RenewLeaseResponse;
import io.faro.transport.proto.RpcError;
import io.faro.transport.proto.WaitEntry;
import io.faro.transport.proto.WaitTimes;
import io.faro.transport.rpc.RpcException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The applications: ids, leases, deletions and quotas. */
public final class Applications {
  private static final int MAX_APPLICATIONS = 100_000;
  private static final int MAX_ENDED_APPLICATIONS = 1_000;
  private static final int MAX_LISTED_APPLICATIONS = 5_000;
  private static final int MAX_NAMED_APPLICATIONS = 10;

  /** A driver learns of its eviction at its next renewal, so only recent ones must be kept. */
  private static final int MAX_EVICTED_IDS = 1000;

  public final Tenants tenants;

  private final CoordinatorSettings settings;
  private final LeaderClock clock;
  private final StateWriter writer;
  private final ClusterState state;
  private final Membership membership;
  private final LeaseClock leaseClock;
  private final UnreportedActivity unreportedActivity;
  private final DelayedReads delayedReads;
  private final ApplicationIds ids;
  private final Deletions deletions;
  private final Quota quota;
  private final SummaryLog summaryLog;
  private final EventReports eventReports = new EventReports();
  private final Long2ObjectMap<ApplicationActivity> runningById =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Map<Long, ApplicationActivity> endedById = new LinkedHashMap<>();
  private final Map<ByteString, ApplicationActivity> runningByRequestDigest = new HashMap<>();
  private final Map<Integer, ServerUsage> usageByServerId = new HashMap<>();
  private boolean disksFull;

  /** Computed at most once in a tick. */
  private @Nullable RecentDeletions endedIds;

  public Applications(
      CoordinatorSettings settings,
      Platform platform,
      LeaderClock clock,
      StateWriter writer,
      Membership membership) {
    this.settings = settings;
    this.clock = clock;
    this.writer = writer;
    this.state = writer.getState();
    this.membership = membership;
    this.leaseClock = new LeaseClock(clock, writer, membership);
    this.unreportedActivity = new UnreportedActivity(settings, clock, membership);
    this.delayedReads =
        new DelayedReads(clock, writer, membership, unreportedActivity, runningById.values());
    this.ids = new ApplicationIds(platform, writer);
    this.deletions = new Deletions(writer, platform.getRandom().nextLong());
    this.quota = new Quota(settings.applicationQuotaBytes(), state, membership);
    this.tenants = new Tenants(platform, writer);
    this.summaryLog = new SummaryLog(application -> describeInDetail(application));
    state.getApplications().forEach(this::trackApplication);
  }

  /** Returns the id of the application that {@code request} names, which it adds if needed. */
  public long registerApplication(RegisterApplicationRequest request, long tenantId) {
    Tenant tenant = tenants.getCallingTenant(tenantId);
    Checks.checkIdentifier("request_id", request.getRequestId());
    ByteString requestDigest = ApplicationActivity.computeDigest(tenantId, request.getRequestId());
    ApplicationActivity existing = runningByRequestDigest.get(requestDigest);
    long renewedId = request.getRenewedApplicationId();
    if (renewedId != 0 && (existing == null || existing.getId() != renewedId)) {
      throw runningById.containsKey(renewedId)
          ? new RpcException(
              ErrorCode.ERROR_CODE_PERMISSION_DENIED,
              "tenant '%s' has no registration of application %d with this request_id"
                  .formatted(tenant.getName(), renewedId))
          : newEndFailure(renewedId);
    }
    if (existing != null) {
      return existing.getId();
    }
    Tenants.checkApplicationLimit(tenant);
    if (runningById.size() >= MAX_APPLICATIONS) {
      throw Checks.newUnavailableFailure(
          "the cluster has its maximum of " + MAX_APPLICATIONS + " applications");
    }
    long applicationId = ids.issueId();
    ApplicationActivity application =
        addApplication(
            applicationId,
            tenantId,
            requestDigest,
            clock.getEpochMillis(),
            RegisterApplicationRequest.newBuilder()
                .setName(Display.sanitize(request.getName()))
                .setUser(Display.sanitize(request.getUser()))
                .setExternalId(Display.sanitize(request.getExternalId()))
                .setDiskDurability(request.getDiskDurability()));
    application.setDriverContactMillis(clock.getMillis());
    return applicationId;
  }

  /** Returns whether the request's attempt deletions are recorded. */
  public boolean renewLease(RenewLeaseRequest request) {
    checkClusterId(request.getClusterId());
    ApplicationActivity application = findOrAdopt(request.getApplicationId());
    if (application == null) {
      throw newEndFailure(request.getApplicationId());
    }
    application.renewLease(leaseClock.getMillis());
    application.setDriverContactMillis(clock.getMillis());
    application.setCommittedBytes(request.getCommittedBytes());
    eventReports.addReport(application, request.getEvents());
    deletions.add(application.getId(), request.getDeletionsList());
    return deletions.addAttempts(application.getId(), request.getAttemptDeletionsList());
  }

  /** Records the cluster key of the token that the driver of a running application uses. */
  public void recordKey(long applicationId, String keyId) {
    Objects.requireNonNull(runningById.get(applicationId)).setKeyId(keyId);
  }

  /** Moves an application that lost log entries had registered to the tenant of its token. */
  public void restoreTenant(long applicationId, long tenantId) {
    ApplicationActivity application = runningById.get(applicationId);
    if (application != null
        && application.getTenant().getId() != tenantId
        && tenants.findTenant(tenantId) != null) {
      application.getTenant().addApplications(-1);
      ApplicationRecord record = application.setTenant(tenants.addApplication(tenantId));
      writer.write(Change.newBuilder().setPutApplication(record));
    }
  }

  /** Returns the part of a lease that concerns the application. */
  public RenewLeaseResponse.Builder describeLease(long applicationId) {
    ApplicationActivity application = Objects.requireNonNull(runningById.get(applicationId));
    Tenant tenant = application.getTenant();
    RenewLeaseResponse.Builder lease = RenewLeaseResponse.newBuilder();
    if (tenant.isOverQuota()) {
      lease.setTenantExcess(Tenants.describeExcess(tenant));
    }
    long quotaBytes = quota.getBytes(application);
    long tenantBytes = tenant.getRecord().getQuotaBytes();
    return lease
        .setTotals(application.toTotals())
        .setRenewIntervalMillis(computeRenewIntervalMillis(settings, runningById.size()))
        .setDisksFull(disksFull)
        .setStoredBytes(quota.getUsageBytes(application))
        .setQuotaBytes(tenantBytes == 0 ? quotaBytes : Math.min(quotaBytes, tenantBytes));
  }

  /** Returns an interval that keeps the renewals of all applications near 500 a second. */
  public static int computeRenewIntervalMillis(CoordinatorSettings settings, int applicationCount) {
    long maxMillis = Math.min(10_000, settings.leaseTimeout().toMillis() / 4);
    return (int) Math.min(maxMillis, Math.max(1_000, 2L * applicationCount));
  }

  public Empty endApplication(EndApplicationRequest request) {
    checkClusterId(request.getClusterId());
    ApplicationActivity application = findOrAdopt(request.getApplicationId());
    if (application != null) {
      eventReports.addReport(application, request.getEvents());
      recordEnd(application, ApplicationState.APPLICATION_STATE_ENDED);
    }
    return Empty.getDefaultInstance();
  }

  public ApplicationStatus evictApplication(ApplicationRequest request) {
    ApplicationActivity application = resolveApplication(request.getApplication());
    if (application.isRunning()) {
      recordEnd(application, ApplicationState.APPLICATION_STATE_EVICTED);
      List<Long> evictedIds = state.getCluster().getEvictedApplicationIdsList();
      writer.writeCluster(
          state.getCluster().toBuilder()
              .clearEvictedApplicationIds()
              .addAllEvictedApplicationIds(
                  evictedIds.subList(
                      Math.max(0, evictedIds.size() - MAX_EVICTED_IDS + 1), evictedIds.size()))
              .addEvictedApplicationIds(application.getId()));
    }
    return describeInDetail(application);
  }

  /**
   * Updates the usage of one server, and adds what it must delete or refuse to the response.
   * Returns false if the inventory is a delta that this leader cannot continue, so that a whole one
   * is due.
   */
  public boolean recordInventory(
      int serverId, long incarnation, Inventory inventory, HeartbeatResponse.Builder response) {
    ServerUsage usage = getUsage(serverId);
    boolean wasAbsent = unreportedActivity.recordReport(serverId) && !usage.isStopped();
    boolean restarted = !usage.isOfIncarnation(incarnation);
    boolean complete =
        usage.startInventory(incarnation, inventory)
            && (inventory.getBaseSequence() == 0
                || deletions.isRecent(inventory.getDeletionCursor()));
    for (ApplicationUsage row : inventory.getApplicationsList()) {
      recordRow(usage, row, wasAbsent || restarted, response);
    }
    for (int index = 0; index < inventory.getChangedIdsCount(); index++) {
      recordBytes(
          usage,
          inventory.getChangedIds(index),
          inventory.getChangedStoredBytes(index),
          inventory.getChangedActive(index),
          response);
    }
    recordTraffic(inventory.getTraffic());
    addOrders(usage, wasAbsent, response);
    if (complete) {
      deletions.recordApplied(serverId, inventory);
    }
    if (endedIds == null) {
      endedIds = RecentDeletions.newBuilder().addAllEndedIdDeltas(ids.encodeEndedIds()).build();
    }
    response
        .setRecentDeletions(deletions.listRecent(inventory.getDeletionCursor()).mergeFrom(endedIds))
        .setAcceptsInventoryDelta(complete);
    return complete;
  }

  /** The first report after an absence, {@code returned}, may have many deleted shuffles. */
  private void recordRow(
      ServerUsage usage,
      ApplicationUsage row,
      boolean returned,
      HeartbeatResponse.Builder response) {
    long applicationId = row.getApplicationId();
    response.addAllDeletions(deletions.findMissed(row));
    // The deletions change its shuffles, so the next inventory has the application again.
    long storedBytes = returned && deletions.hasMissedWatermark(row) ? 0 : row.getStoredBytes();
    recordBytes(usage, applicationId, storedBytes, row.getActive(), response);
    if (row.hasWaitTimes()) {
      ApplicationActivity application = findRunningOrEnded(applicationId);
      if (application != null) {
        application.addWaitTimes(row.getWaitTimes(), clock.getMillis());
        if (row.getWaitTimes().hasMinRemainingReadMillis()) {
          delayedReads.recordReport(application);
        }
      }
    }
  }

  private void recordTraffic(ApplicationTraffic traffic) {
    for (int index = 0; index < traffic.getApplicationIdsCount(); index++) {
      ApplicationActivity application = findRunningOrEnded(traffic.getApplicationIds(index));
      if (application != null) {
        application.addTraffic(traffic.getWrittenBytes(index), traffic.getReadBytes(index));
      }
    }
  }

  private @Nullable ApplicationActivity findRunningOrEnded(long applicationId) {
    ApplicationActivity application = runningById.get(applicationId);
    return application == null ? endedById.get(applicationId) : application;
  }

  private void recordBytes(
      ServerUsage usage,
      long applicationId,
      long storedBytes,
      boolean active,
      HeartbeatResponse.Builder response) {
    ApplicationActivity application = findOrAdopt(applicationId);
    if (application == null) {
      usage.getApplicationIds().remove(applicationId);
      response.addEndedApplicationIds(applicationId);
      return;
    }
    if (usage.setStoredBytes(application, storedBytes)
        && application.getTenant().getId() != TenantTable.DEFAULT_TENANT_ID) {
      response.addApplicationTenants(
          ApplicationTenant.newBuilder()
              .setApplicationId(applicationId)
              .setTenantId(application.getTenant().getId()));
    }
    if (active) {
      application.renewLease(leaseClock.getMillis());
    }
  }

  /**
   * Covers the applications that a delta omits too. With {@code wasAbsent}, renews their leases.
   */
  private void addOrders(ServerUsage usage, boolean wasAbsent, HeartbeatResponse.Builder response) {
    response.addAllTenantExcesses(tenants.listExcesses());
    for (LongIterator iterator = usage.getApplicationIds().iterator(); iterator.hasNext(); ) {
      long applicationId = iterator.nextLong();
      ApplicationActivity application = runningById.get(applicationId);
      if (application == null) {
        iterator.remove();
        response.addEndedApplicationIds(applicationId);
        continue;
      }
      if (wasAbsent) {
        application.renewLease(leaseClock.getMillis());
      }
      if (quota.isExceededBy(application)) {
        response
            .addOverQuotaApplicationIds(applicationId)
            .addQuotaExcesses(
                QuotaExcess.newBuilder()
                    .setApplicationId(applicationId)
                    .setStoredBytes(quota.getUsageBytes(application))
                    .setQuotaBytes(quota.getBytes(application))
                    .setTenantName(
                        Quota.isSetByTenant(application) ? application.getTenant().getName() : ""));
      }
    }
  }

  public void removeServer(int serverId) {
    getUsage(serverId).setCounted(false);
    usageByServerId.remove(serverId);
    deletions.removeServer(serverId);
    unreportedActivity.removeServer(serverId);
  }

  /** Updates the quota and the usage, and ends the applications whose lease has expired. */
  public void tick(FleetLoad load) {
    disksFull = load.disksFull();
    endedIds = null;
    quota.update();
    for (ServerRecord server : state.getServers()) {
      ServerUsage usage = getUsage(Membership.getId(server));
      boolean replaced = server.getDead() || server.getDecommissionMapVersion() != 0;
      usage.setCounted(!replaced);
      usage.setStopped(
          !replaced && (usage.isStopped() || (server.getDrained() && !membership.isLive(server))));
      if (usage.isStopped() || !membership.isLive(server)) {
        usage.markOutdated();
      }
    }
    tenants.updateUsage(runningById.values());
    summaryLog.logEndedBefore(clock.getMillis() - unreportedActivity.getReportDelayMillis());
    leaseClock.tick();
    long maxExpiredMillis = leaseClock.getConfirmedMillis() - getLeaseMillis();
    ids.expireUnknownIds(leaseClock.getMillis(), maxExpiredMillis);
    Set<ApplicationActivity> expired =
        runningById.values().stream()
            .filter(application -> application.getRenewedMillis() < maxExpiredMillis)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    for (ServerRecord server : state.getServers()) {
      if (!expired.isEmpty()) {
        unreportedActivity.removePossibleUsers(server, getUsage(Membership.getId(server)), expired);
      }
    }
    expired.forEach(
        application -> recordEnd(application, ApplicationState.APPLICATION_STATE_EXPIRED));
  }

  /** Logs the summaries that still wait for the servers' last reports. */
  public void close() {
    summaryLog.logEndedBefore(Long.MAX_VALUE);
  }

  public ApplicationStatus getApplication(ApplicationRequest request) {
    return describeInDetail(resolveApplication(request.getApplication()));
  }

  public ApplicationList listApplications(ListApplicationsRequest request) {
    Limits.checkRange("limit", request.getLimit(), 0, MAX_LISTED_APPLICATIONS);
    List<ApplicationActivity> listed = new ArrayList<>(runningById.values());
    listed.sort(Comparator.comparingLong(ApplicationActivity::getStoredBytes).reversed());
    if (request.getIncludeEnded()) {
      listed.addAll(listEndedNewestFirst());
    }
    if (!request.getTenant().isEmpty()) {
      Tenant tenant = tenants.resolveTenant(request.getTenant());
      listed.removeIf(application -> application.getTenant().getId() != tenant.getId());
    }
    int limit = request.getLimit() == 0 ? MAX_LISTED_APPLICATIONS : request.getLimit();
    return ApplicationList.newBuilder()
        .setTotalCount(listed.size())
        .addAllApplications(listed.stream().limit(limit).map(this::describeApplication).toList())
        .build();
  }

  /** Adds the quotas and the tenants. */
  public ClusterStatus.Builder addToStatus(ClusterStatus.Builder status) {
    tenants.addToStatus(status);
    return status
        .setApplicationQuotaBytes(quota.getBytes())
        .setOverQuotaApplicationCount(
            (int) runningById.values().stream().filter(quota::isExceededBy).count())
        .setMaxApplicationQuotaRatio(
            runningById.values().stream()
                .filter(application -> quota.getBytes(application) > 0)
                .mapToDouble(
                    application ->
                        (double) quota.getUsageBytes(application) / quota.getBytes(application))
                .max()
                .orElse(0));
  }

  /**
   * Returns why a restart must wait for a read with disk durability. Otherwise it needs the copies
   * of {@link #listApplicationIdsToCopy}.
   */
  public Optional<String> findDelayedReadBlockingReason() {
    return delayedReads.findBlockingReason();
  }

  /** Returns the applications with a delayed read for which restarts wait no longer. */
  public List<Long> listApplicationIdsToCopy() {
    return delayedReads.listApplicationIdsToCopy();
  }

  public boolean hasDiskDurability() {
    return runningById.values().stream()
        .anyMatch(application -> application.getRegistration().getDiskDurability());
  }

  /**
   * Returns a running application, or null if the log has committed its end. An id that lost log
   * entries may have issued is added with a new lease, so that missing information deletes nothing.
   * Its start time is unknown, and upgrades must assume that its shuffles have one copy.
   */
  private @Nullable ApplicationActivity findOrAdopt(long applicationId) {
    ApplicationActivity application = runningById.get(applicationId);
    if (application != null) {
      return application;
    }
    if (applicationId >= state.getCluster().getNextApplicationId()) {
      membership.skipLostIds(applicationId);
    }
    if (!ids.removeUnknownId(applicationId)) {
      return null;
    }
    application =
        addApplication(
            applicationId,
            TenantTable.DEFAULT_TENANT_ID,
            ByteString.EMPTY,
            /* startEpochMillis= */ 0,
            RegisterApplicationRequest.newBuilder().setName("(recovered)").setDiskDurability(true));
    // One inventory can name more applications than a log entry holds.
    writer.commit();
    return application;
  }

  private ApplicationActivity addApplication(
      long applicationId,
      long tenantId,
      ByteString requestDigest,
      long startEpochMillis,
      RegisterApplicationRequest.Builder registration) {
    ApplicationRecord record =
        ApplicationRecord.newBuilder()
            .setApplicationId(applicationId)
            .setTenantId(tenantId)
            .setRegistration(registration)
            .setRequestDigest(requestDigest)
            .setStartEpochMillis(startEpochMillis)
            .build();
    writer.write(Change.newBuilder().setPutApplication(record));
    return trackApplication(record);
  }

  private ApplicationActivity trackApplication(ApplicationRecord record) {
    ApplicationActivity application =
        new ApplicationActivity(
            record,
            tenants.addApplication(record.getTenantId()),
            leaseClock.getMillis(),
            clock.getEpochMillis());
    runningById.put(application.getId(), application);
    runningByRequestDigest.put(application.getRequestDigest(), application);
    return application;
  }

  private void recordEnd(ApplicationActivity application, ApplicationState endState) {
    deletions.removeApplication(application.getId());
    writer.write(Change.newBuilder().setRemoveApplication(application.getId()));
    runningById.remove(application.getId());
    runningByRequestDigest.remove(application.getRequestDigest());
    application.getTenant().addApplications(-1);
    application.end(endState, clock.getEpochMillis());
    summaryLog.add(application, clock.getMillis());
    endedById.put(application.getId(), application);
    if (endedById.size() > MAX_ENDED_APPLICATIONS) {
      endedById.remove(endedById.keySet().iterator().next());
    }
  }

  private ServerUsage getUsage(int serverId) {
    return usageByServerId.computeIfAbsent(serverId, id -> new ServerUsage(runningById::get));
  }

  /**
   * Matches Faro's id before the engine's, and a running application before an ended one. Clients
   * choose the engine's id, so several running applications can have it.
   */
  private ApplicationActivity resolveApplication(String id) {
    List<ApplicationActivity> candidates = new ArrayList<>(runningById.values());
    candidates.addAll(listEndedNewestFirst());
    for (ApplicationActivity candidate : candidates) {
      if (id.equals(Long.toString(candidate.getId()))) {
        return candidate;
      }
    }
    candidates.removeIf(
        candidate -> id.isEmpty() || !id.equals(candidate.getRegistration().getExternalId()));
    if (candidates.isEmpty()) {
      throw Checks.newNotFoundFailure(
          "no running or recently ended application has the id '%s'; the coordinators' logs have a summary of each ended one"
              .formatted(Display.sanitize(id)));
    }
    List<Long> runningIds =
        candidates.stream()
            .filter(ApplicationActivity::isRunning)
            .map(ApplicationActivity::getId)
            .toList();
    if (runningIds.size() > 1) {
      throw Checks.newPreconditionFailure(
          "%d running applications have the engine id '%s'; name one by its id, such as %s"
              .formatted(
                  runningIds.size(),
                  Display.sanitize(id),
                  runningIds.stream().limit(MAX_NAMED_APPLICATIONS).toList()));
    }
    return candidates.get(0);
  }

  private List<ApplicationActivity> listEndedNewestFirst() {
    List<ApplicationActivity> ended = new ArrayList<>(endedById.values());
    Collections.reverse(ended);
    return ended;
  }

  private ApplicationStatus describeApplication(ApplicationActivity application) {
    return application
        .toStatus()
        .setUsageBytes(quota.getUsageBytes(application))
        .setOverQuota(
            quota.isExceededBy(application)
                || (application.isRunning() && application.getTenant().isOverQuota()))
        .setLeaseRemainingMillis(
            application.isRunning()
                ? Math.max(
                    0, application.getRenewedMillis() + getLeaseMillis() - leaseClock.getMillis())
                : 0)
        .build();
  }

  private ApplicationStatus describeInDetail(ApplicationActivity application) {
    WaitTimes waits = application.getWaitTimes();
    ApplicationStatus.Builder status =
        describeApplication(application).toBuilder()
            .setWaitTimes(waits)
            .setEvents(application.getEvents())
            .setQuotaBytes(quota.getBytes(application))
            .setDisksFull(disksFull && application.isRunning());
    for (WaitEntry entry : waits.getMillisByServerIdList()) {
      ServerRecord server = state.findServer(entry.getId());
      if (server != null) {
        status.putWaitMillisByServerName(Membership.getName(server), entry.getMillis());
      }
    }
    return status.build();
  }

  /** Activity on a server is reported up to one inventory interval late. */
  private long getLeaseMillis() {
    return settings.leaseTimeout().toMillis() + membership.getInventoryIntervalMillis();
  }

  private RpcException newEndFailure(long applicationId) {
    boolean evicted = state.getCluster().getEvictedApplicationIdsList().contains(applicationId);
    return new RpcException(
        RpcError.newBuilder()
            .setCode(ErrorCode.ERROR_CODE_APPLICATION_ENDED)
            .setMessage(
                "application "
                    + applicationId
                    + (evicted ? " was evicted" : " has ended, was evicted, or its lease expired"))
            .setEvicted(evicted)
            .build());
  }

  private void checkClusterId(String clusterId) {
    Checks.checkClusterId("the application", clusterId, state.getCluster().getClusterId());
  }
}
