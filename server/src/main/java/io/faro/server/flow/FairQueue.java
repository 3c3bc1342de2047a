package io.faro.server.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait for memory. The application with the lowest rank is served first, and each
 * application's requests in arrival order. Not thread-safe.
 */
final class FairQueue<T> {
  private final Map<Long, ArrayDeque<T>> queuesByApplication = new LinkedHashMap<>();
  private final LongUnaryOperator rankByApplication;
  private int size;

  FairQueue(LongUnaryOperator rankByApplication) {
    this.rankByApplication = rankByApplication;
  }

  void add(long applicationId, T request) {
    queuesByApplication.computeIfAbsent(applicationId, id -> new ArrayDeque<>()).add(request);
    size++;
  }

  int size() {
    return size;
  }

  /** Returns whether a new request of {@code applicationId} would be the next to be served. */
  boolean isFirst(long applicationId) {
    return size == 0
        || rankByApplication.applyAsLong(applicationId)
            < rankByApplication.applyAsLong(findNextApplication());
  }

  /** Removes and returns the next request if {@code admission} accepts it. */
  @Nullable T pollIf(Predicate<T> admission) {
    if (size == 0) {
      return null;
    }
    long applicationId = findNextApplication();
    ArrayDeque<T> queue = queuesByApplication.get(applicationId);
    if (queue == null || !admission.test(queue.getFirst())) {
      return null;
    }
    T request = queue.removeFirst();
    size--;
    // Reinsertion gives round robin among applications with equal ranks.
    queuesByApplication.remove(applicationId);
    if (!queue.isEmpty()) {
      queuesByApplication.put(applicationId, queue);
    }
    return request;
  }

  /** Returns the applications whose next request matches {@code filter}. */
  Set<Long> findApplications(Predicate<T> filter) {
    return queuesByApplication.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue().getFirst()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Removes and returns the requests that match {@code filter}. */
  List<T> removeAll(Predicate<T> filter) {
    List<T> removed = new ArrayList<>();
    for (ArrayDeque<T> queue : queuesByApplication.values()) {
      queue.removeIf(request -> filter.test(request) && removed.add(request));
    }
    queuesByApplication.values().removeIf(ArrayDeque::isEmpty);
    size -= removed.size();
    return removed;
  }

  private long findNextApplication() {
    long nextId = 0;
    long lowestRank = Long.MAX_VALUE;
    for (long applicationId : queuesByApplication.keySet()) {
      long rank = rankByApplication.applyAsLong(applicationId);
      if (rank < lowestRank) {
        lowestRank = rank;
        nextId = applicationId;
      }
    }
    return nextId;
  }
}
