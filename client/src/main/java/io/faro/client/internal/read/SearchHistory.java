package io.faro.client.internal.read;

import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerLink;
import io.faro.core.placement.GroupPlacement;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What one read has asked of each server. Answers are dated by the epoch of their request. An
 * invalid answer does not count. A stale one counts, but its server is asked again if it is
 * available.
 */
final class SearchHistory {
  /** After this time, a request no longer keeps the search from asking the next candidate. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(400);

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** After a server's first failure, the time in which other replicas replace its stalled disk. */
  private static final Duration FAILOVER_PERIOD = Duration.ofSeconds(2);

  /** The epoch of an answer that never counts. */
  static final int NO_EPOCH = -1;

  private final ClientContext context;
  private final Map<GroupPlacement, Map<Integer, Integer>> responseEpochs = new HashMap<>();
  private final Map<ServerLink, Long> requestStartNanos = new LinkedHashMap<>();
  private final Map<Integer, Long> failureNanosByServerId = new HashMap<>();
  private final Map<Integer, Long> firstFailureNanosByServerId = new HashMap<>();
  private int epoch;
  private int minValidEpoch;
  private int minFreshDistantEpoch;
  private long lastFailureNanos;

  SearchHistory(ClientContext context) {
    this.context = context;
  }

  int getEpoch() {
    return epoch;
  }

  /** Returns the time before which the knowledge that a server is down may be outdated. */
  long getLastFailureNanos() {
    return lastFailureNanos;
  }

  void invalidateResponses() {
    expireAllResponses();
    minValidEpoch = epoch;
    lastFailureNanos = context.getNanos();
  }

  void expireAllResponses() {
    minFreshDistantEpoch = ++epoch;
  }

  /** Makes the answers of the servers to which repair copies stale. */
  void expireNearResponses() {
    epoch++;
  }

  boolean hasResponded(SearchTarget target, ServerLink link) {
    return getResponseEpoch(target, link) >= minValidEpoch;
  }

  boolean shouldQuery(SearchTarget target, ServerLink link, boolean isNear) {
    return getResponseEpoch(target, link) < (isNear ? epoch : minFreshDistantEpoch);
  }

  /** Returns whether a request to the server is pending or has just failed. */
  boolean isSuspended(ServerLink link) {
    return requestStartNanos.containsKey(link)
        || !context.hasElapsed(
            failureNanosByServerId.getOrDefault(link.getServerId(), 0L), RETRY_DELAY);
  }

  /** Returns whether a request is pending and not overdue. Overdue servers are marked as slow. */
  boolean awaitsResponse() {
    if (requestStartNanos.values().stream()
        .anyMatch(nanos -> !context.hasElapsed(nanos, HEDGE_DELAY))) {
      return true;
    }
    requestStartNanos.keySet().forEach(ServerLink::recordSlowRead);
    return false;
  }

  boolean hasProgressingRequest() {
    return requestStartNanos.keySet().stream().anyMatch(ServerLink::isProgressing);
  }

  void startRequest(ServerLink link) {
    requestStartNanos.put(link, context.getNanos());
  }

  void finishRequest(ServerLink link) {
    requestStartNanos.remove(link);
  }

  void recordResponse(SearchTarget target, ServerLink link, int requestEpoch) {
    responseEpochs
        .computeIfAbsent(target.placement, key -> new HashMap<>())
        .put(link.getServerId(), requestEpoch);
  }

  void recordFailure(int serverId) {
    lastFailureNanos = context.getNanos();
    failureNanosByServerId.put(serverId, lastFailureNanos);
    firstFailureNanosByServerId.putIfAbsent(serverId, lastFailureNanos);
  }

  /** Returns false once the read has needed {@code serverId} for long after its first failure. */
  boolean canFailOver(int serverId) {
    Long failureNanos = firstFailureNanosByServerId.get(serverId);
    return failureNanos == null || !context.hasElapsed(failureNanos, FAILOVER_PERIOD);
  }

  private int getResponseEpoch(SearchTarget target, ServerLink link) {
    return responseEpochs
        .getOrDefault(target.placement, Map.of())
        .getOrDefault(link.getServerId(), NO_EPOCH);
  }
}
