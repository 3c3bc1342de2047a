package io.faro.server.flow;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait for memory. Applications take turns, each with its requests in arrival order.
 * The one with the lowest rank is served out of turn, but only until such grants exceed those in
 * turn by {@code maxOvertakeBytes}. So a steady supply of low ranks starves nobody. Not
 * thread-safe.
 */
final class FairQueue<T> {
  private final Map<Long, ArrayDeque<T>> queuesByApplication = new LinkedHashMap<>();
  private final LongUnaryOperator rankByApplication;
  private final long maxOvertakeBytes;
  private long overtakeBytes;
  private int size;

  FairQueue(LongUnaryOperator rankByApplication, long maxOvertakeBytes) {
    this.maxOvertakeBytes = maxOvertakeBytes;
    this.rankByApplication = rankByApplication;
  }

  void add(long applicationId, T request) {
    if (size == 0) {
      overtakeBytes = 0;
    }
    queuesByApplication.computeIfAbsent(applicationId, id -> new ArrayDeque<>()).add(request);
    size++;
  }

  int size() {
    return size;
  }

  /** Returns whether a new request of {@code applicationId} would be the next to be served. */
  boolean isFirst(long applicationId) {
    return size == 0
        || (overtakeBytes < maxOvertakeBytes
            && rankByApplication.applyAsLong(applicationId)
                < rankByApplication.applyAsLong(findNextApplication()));
  }

  /** Counts a grant to {@code applicationId}. Call it before a waiting request is removed. */
  void recordGrant(long applicationId, long byteCount) {
    if (size > 0) {
      overtakeBytes =
          applicationId == getApplicationInTurn()
              ? Math.max(0, overtakeBytes - byteCount)
              : overtakeBytes + byteCount;
    }
  }

  /** Returns the request that is served next. */
  @Nullable T peekNext() {
    return size == 0
        ? null
        : requireNonNull(queuesByApplication.get(findNextApplication())).getFirst();
  }

  /** Removes the first request of {@code applicationId}, and ends its turn. */
  void removeFirst(long applicationId) {
    ArrayDeque<T> queue = requireNonNull(queuesByApplication.remove(applicationId));
    queue.removeFirst();
    size--;
    if (!queue.isEmpty()) {
      queuesByApplication.put(applicationId, queue);
    }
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

  private long getApplicationInTurn() {
    return queuesByApplication.keySet().iterator().next();
  }

  private long findNextApplication() {
    if (overtakeBytes >= maxOvertakeBytes) {
      return getApplicationInTurn();
    }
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
