package io.faro.client.internal.connection;

import io.faro.client.ShuffleHandle;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.transport.Methods;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Credential;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.proto.ClusterMapResponse;
import io.faro.transport.proto.WaitReport;
import io.faro.transport.proto.WaitTimes;
import io.faro.transport.rpc.RpcClient;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One application's view of the servers, shared by all its tasks in a client: the cluster map and a
 * link to each server in use. Confined to the client's loop, except for the final fields' getters.
 */
public final class ServerTable {
  private static final Logger LOG = LoggerFactory.getLogger(ServerTable.class);
  private static final int MAX_CACHED_LISTS = 16_384;
  private static final Duration CONNECTION_IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(500);

  /** A server that reaches the leader has its map confirmed several times in this period. */
  private static final Duration MAX_MAP_AGE = Duration.ofSeconds(5);

  /** Long enough to probe every candidate again, so that no earlier refusal decides. */
  public static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(3);

  private final ClientContext context;
  private final long applicationId;
  private final RpcClient rpcClient;
  private final WaitRecorder waitRecorder;
  private final FormerMemberProbe formerMemberProbe;
  private final Map<Integer, ServerLink> linksById = new HashMap<>();
  private final Map<GroupPlacement, CandidateList> listsByPlacement =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Set<Runnable> observers = new LinkedHashSet<>();
  private ClusterMap clusterMap = ClusterMap.EMPTY;
  private boolean notificationPending;
  private @Nullable CoordinatorMapSource coordinatorMapSource;
  private boolean closed;
  private long lastRefreshNanos;
  private long mapConfirmationNanos;

  private long lastFailureNanos;
  private long lastTimeoutNanos;
  private int lastTimeoutRackHash;

  public ServerTable(ClientContext context, Credential credential) {
    this.context = context;
    this.applicationId = credential.getPrincipal().applicationId();
    this.rpcClient =
        new RpcClient(context.platform(), context.network().getLinkNetwork(), () -> credential);
    this.waitRecorder = new WaitRecorder(context.metrics());
    this.formerMemberProbe = new FormerMemberProbe(this, rpcClient);
  }

  public ClientContext getContext() {
    return context;
  }

  public long getApplicationId() {
    return applicationId;
  }

  public WaitRecorder getWaitRecorder() {
    return waitRecorder;
  }

  public FormerMemberProbe getFormerMemberProbe() {
    return formerMemberProbe;
  }

  public ClusterMap getClusterMap() {
    return clusterMap;
  }

  /** Adopts the cluster map of {@code handle} if it is newer. */
  public void updateClusterMap(ShuffleHandle handle) {
    if (coordinatorMapSource == null) {
      coordinatorMapSource =
          new CoordinatorMapSource(context, rpcClient, handle.decodeCoordinators());
    }
    if (handle.getClusterMapVersion() > clusterMap.getVersion()) {
      updateClusterMap(handle.decodeClusterMap());
    }
  }

  /** Adopts {@code newMap} if it is newer. */
  public void updateClusterMap(ClusterMap newMap) {
    if (newMap.getVersion() <= clusterMap.getVersion()) {
      return;
    }
    clusterMap = newMap;
    for (ServerLink link : List.copyOf(linksById.values())) {
      Member member = newMap.findMember(link.getServerId());
      if (member == null) {
        linksById.remove(link.getServerId());
        link.close();
      } else {
        link.updateMember(member);
      }
    }
    notifyObservers();
  }

  /**
   * Asks one server for a newer cluster map, at a limited rate. With no server connected, it probes
   * a random member, so that a later call finds one, and falls back to the coordinators.
   */
  public void refreshClusterMap() {
    if (clusterMap.getMembers().isEmpty()
        || !context.hasElapsed(lastRefreshNanos, MIN_REFRESH_INTERVAL)) {
      return;
    }
    lastRefreshNanos = context.getNanos();
    List<ServerLink> links = listReadableLinks();
    if (links.isEmpty()) {
      getLink(selectRandom(clusterMap.getMembers())).probeIfDue();
      if (coordinatorMapSource != null && !closed) {
        coordinatorMapSource.recordFailedRefresh(clusterMap.getVersion(), this::updateClusterMap);
      }
    } else {
      resetCoordinatorMapSource();
      requestClusterMap(selectRandom(links), () -> {});
    }
  }

  /**
   * Asks every connected server for a newer cluster map, or the coordinators if there is none. Then
   * runs {@code onDone}.
   */
  public void refreshClusterMapFromAll(Runnable onDone) {
    List<ServerLink> links = listReadableLinks();
    if (links.isEmpty() && coordinatorMapSource != null && !closed) {
      coordinatorMapSource.fetchMap(clusterMap.getVersion(), this::recordConfirmedMap, onDone);
      return;
    }
    AtomicInteger pendingCount = new AtomicInteger(links.size() + 1);
    Runnable countDown =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            onDone.run();
          }
        };
    links.forEach(link -> requestClusterMap(link, countDown));
    context.loop().execute(countDown);
  }

  /**
   * As {@link #refreshClusterMapFromAll}, but also asks the coordinators if the connected servers
   * have only a stale map.
   */
  public void fetchCurrentMap(Runnable onDone) {
    refreshClusterMapFromAll(
        () -> {
          if (coordinatorMapSource != null && hasOnlyStaleServers()) {
            coordinatorMapSource.fetchMap(
                clusterMap.getVersion(), this::recordConfirmedMap, onDone);
          } else {
            onDone.run();
          }
        });
  }

  /** Returns how long {@link #fetchCurrentMap} waits for coordinators that do not answer. */
  public Duration getMapFetchTimeout() {
    return coordinatorMapSource == null ? Duration.ZERO : coordinatorMapSource.getFetchTimeout();
  }

  /**
   * Asks the coordinators for the map, at a limited rate, if the connected servers have given only
   * stale ones to an operation that has been refreshing it since {@code waitStartNanos}.
   */
  public void replaceStaleMap(long waitStartNanos) {
    if (coordinatorMapSource != null
        && context.hasElapsed(waitStartNanos, MAX_MAP_AGE)
        && hasOnlyStaleServers()) {
      coordinatorMapSource.confirmMap(clusterMap.getVersion(), this::recordConfirmedMap);
    }
  }

  /** Returns whether the map lists every server that was a member at {@code nanos} and still is. */
  public boolean isMapConfirmedSince(long nanos) {
    return mapConfirmationNanos >= nanos;
  }

  public CandidateList getCandidates(GroupPlacement placement) {
    CandidateList list =
        listsByPlacement.computeIfAbsent(placement, key -> new CandidateList(this, key));
    if (listsByPlacement.size() > MAX_CACHED_LISTS) {
      listsByPlacement.remove(listsByPlacement.keySet().iterator().next());
    }
    return list;
  }

  /** Returns the link of a server that has been used, unless it was removed from the cluster. */
  public @Nullable ServerLink findLink(int serverId) {
    return linksById.get(serverId);
  }

  /**
   * Runs {@code observer} after each probe and each change of availability or of the cluster map.
   */
  public void addObserver(Runnable observer) {
    observers.add(observer);
  }

  public void removeObserver(Runnable observer) {
    observers.remove(observer);
  }

  /**
   * Describes why an operation that has waited since {@code waitStartNanos} should fail: no server
   * is connected, and most of those that failed have refused the credential. Otherwise null.
   */
  public @Nullable String findCredentialRefusal(long waitStartNanos) {
    if (!context.hasElapsed(waitStartNanos, REFUSAL_TIMEOUT)
        || linksById.values().stream().anyMatch(link -> link.getConnection() != null)) {
      return null;
    }
    List<ServerLink> refusingLinks =
        linksById.values().stream().filter(ServerLink::hasRefusedCredential).toList();
    long failedCount = linksById.values().stream().filter(ServerLink::hasFailed).count();
    return 2L * refusingLinks.size() > failedCount
        ? "every reachable server refuses the application's credential ("
            + refusingLinks.get(0).describeProblem()
            + ")"
        : null;
  }

  /**
   * Reports wait times to one server, refreshes the cluster map of an active session, and closes
   * idle connections. Called periodically.
   */
  public void runMaintenance() {
    List<ServerLink> links = listReadableLinks();
    WaitTimes waitTimes =
        links.isEmpty() ? WaitTimes.getDefaultInstance() : waitRecorder.takeUnreported();
    if (!waitTimes.equals(WaitTimes.getDefaultInstance())) {
      selectRandom(links)
          .getCalls()
          .call(
              Methods.REPORT_WAITS,
              WaitReport.newBuilder()
                  .setApplicationId(applicationId)
                  .setWaitTimes(waitTimes)
                  .build(),
              response -> {},
              failure -> LOG.debug("Wait report failed: {}", failure.getMessage()));
      // No request fails when a server joins or a rack is declared.
      refreshClusterMap();
    }
    linksById.values().forEach(link -> link.closeIfIdle(CONNECTION_IDLE_TIMEOUT));
  }

  public void close() {
    closed = true;
    if (coordinatorMapSource != null) {
      coordinatorMapSource.close();
    }
    observers.clear();
    linksById.values().forEach(ServerLink::close);
  }

  ServerLink getLink(Member member) {
    ServerLink link = linksById.get(member.serverId());
    if (link == null) {
      link = new ServerLink(context, this, rpcClient, member);
      linksById.put(member.serverId(), link);
      if (closed) {
        link.close();
      }
    }
    return link;
  }

  /** Records that a server has just stopped taking pushes. */
  void recordFailure() {
    lastFailureNanos = context.getNanos();
  }

  /**
   * Records that the coordinator gets no heartbeats from {@code serverIds}, of which {@code
   * knownIds} were reported before. If many other servers are late too, the fleet or this client is
   * short of CPU, and late heartbeats prove nothing.
   */
  void recordReportedSilence(List<Integer> serverIds, Set<Integer> knownIds) {
    List<Member> members =
        serverIds.stream().map(clusterMap::findMember).filter(Objects::nonNull).toList();
    int serverCount = clusterMap.getMembers().size();
    if (!context.lateServers().isCommonBeyond(members, serverCount, context.getNanos())) {
      members.stream()
          .filter(member -> !knownIds.contains(member.serverId()))
          .forEach(member -> getLink(member).recordReportedSilence());
    }
  }

  void recordTimeout(Member member) {
    lastTimeoutRackHash = member.rackHash();
    lastTimeoutNanos = context.getNanos();
  }

  /**
   * Returns whether a server has recently failed by silence, and not by a refusal, unless a general
   * delay explains that.
   */
  public boolean hasRecentTimeout() {
    return !context.hasElapsed(lastTimeoutNanos, LateServers.MEMORY) && !areAnswersLate();
  }

  /** Returns whether this client or the fleet is so slow that only a timeout shows a failure. */
  public boolean areAnswersLate() {
    return context.lateServers().areAnswersLate(context.getNanos());
  }

  boolean hasRecentTimeoutInRack(int rackHash) {
    return rackHash != 0
        && rackHash == lastTimeoutRackHash
        && !context.hasElapsed(lastTimeoutNanos, LateServers.MEMORY);
  }

  long getLastFailureNanos() {
    return lastFailureNanos;
  }

  /** Runs the observers in a later task, once for any number of calls until then. */
  void notifyObservers() {
    if (!notificationPending) {
      notificationPending = true;
      context
          .loop()
          .execute(
              () -> {
                notificationPending = false;
                List.copyOf(observers).forEach(Runnable::run);
              });
    }
  }

  /** Without a connected server, {@link #refreshClusterMap} asks the coordinators. */
  private boolean hasOnlyStaleServers() {
    return !closed
        && context.hasElapsed(mapConfirmationNanos, MAX_MAP_AGE)
        && !listReadableLinks().isEmpty();
  }

  private void resetCoordinatorMapSource() {
    if (coordinatorMapSource != null) {
      coordinatorMapSource.reset();
    }
  }

  private void recordConfirmedMap(ClusterMap confirmedMap, long confirmationNanos) {
    updateClusterMap(confirmedMap);
    mapConfirmationNanos = Math.max(mapConfirmationNanos, confirmationNanos);
  }

  private void requestClusterMap(ServerLink link, Runnable onDone) {
    record MapAnswer(ClusterMap clusterMap, long ageMillis) {}
    long requestNanos = context.getNanos();
    link.getCalls()
        .call(
            Methods.GET_CLUSTER_MAP,
            ClusterMapRequest.newBuilder().setKnownVersion(clusterMap.getVersion()).build(),
            Unpooled.EMPTY_BUFFER,
            reply -> {
              ClusterMapResponse response = ServerCalls.discardPayload(reply);
              return new MapAnswer(
                  ProtoConversions.decodeClusterMap(response.getMemberList()),
                  response.hasConfirmationAgeMillis() ? response.getConfirmationAgeMillis() : -1);
            },
            answer -> {
              recordConfirmedMap(
                  answer.clusterMap,
                  answer.ageMillis >= 0
                      ? requestNanos - TimeUnit.MILLISECONDS.toNanos(answer.ageMillis)
                      : 0);
              onDone.run();
            },
            failure -> onDone.run());
  }

  private List<ServerLink> listReadableLinks() {
    return linksById.values().stream().filter(ServerLink::isReadable).toList();
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(context.platform().getRandom().nextInt(values.size()));
  }
}
