package io.faro.client.write;

import io.faro.client.session.ClientContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes of the slices that have servers assigned to about what the fleet saves in {@link
 * #TARGET_DELAY}. The other slices are pending: they have no server, so a stop redirects only a
 * window, however large the backlog is. Confined to the client's loop.
 */
final class WriteWindow {
  /** The time constant with which a saved slice's share of the window decays. */
  private static final Duration TARGET_DELAY = Duration.ofMillis(500);

  private final ClientContext context;

  /** In round-robin order, so that a small attempt does not wait for the backlog of a large one. */
  private final Map<AttemptProgress, ArrayDeque<Slice>> pendingSlices = new LinkedHashMap<>();

  private long assignedBytes;
  private double recentlySavedBytes;
  private long lastSaveNanos;

  WriteWindow(ClientContext context) {
    this.context = context;
  }

  void addPending(Slice slice) {
    pendingSlices.computeIfAbsent(slice.attempt, attempt -> new ArrayDeque<>()).add(slice);
  }

  boolean hasPending() {
    return !pendingSlices.isEmpty();
  }

  /** Removes and returns the next pending slice if it fits, and counts it as assigned. */
  @Nullable Slice assignNext() {
    Iterator<ArrayDeque<Slice>> iterator = pendingSlices.values().iterator();
    if (!iterator.hasNext()) {
      return null;
    }
    ArrayDeque<Slice> queue = iterator.next();
    if (assignedBytes + queue.getFirst().byteCount > getLimitBytes()) {
      return null;
    }
    Slice slice = queue.removeFirst();
    iterator.remove();
    if (!queue.isEmpty()) {
      pendingSlices.put(slice.attempt, queue);
    }
    assignedBytes += slice.byteCount;
    updateProgress(slice);
    return slice;
  }

  /** Frees the share of an assigned slice. */
  void release(Slice slice) {
    assignedBytes -= slice.byteCount;
  }

  void recordSaved(Slice slice) {
    long nowNanos = context.getNanos();
    recentlySavedBytes = getRecentlySavedBytes(nowNanos) + slice.byteCount;
    lastSaveNanos = nowNanos;
  }

  /** Returns the next pending slice of each attempt, with its progress time updated. */
  List<Slice> updateNextPending() {
    List<Slice> slices = pendingSlices.values().stream().map(ArrayDeque::getFirst).toList();
    slices.forEach(this::updateProgress);
    return slices;
  }

  Collection<Slice> removePending(AttemptProgress attempt) {
    Collection<Slice> slices = pendingSlices.remove(attempt);
    return slices == null ? List.of() : slices;
  }

  /** A pending slice makes progress while any other is saved. */
  private void updateProgress(Slice slice) {
    slice.progressNanos = Math.max(slice.progressNanos, lastSaveNanos);
  }

  /** An idle or blocked application has a window of half a push, the largest slice. */
  private long getLimitBytes() {
    return context.settings().maxPushBytes() / 2 + (long) getRecentlySavedBytes(context.getNanos());
  }

  private double getRecentlySavedBytes(long nowNanos) {
    return recentlySavedBytes
        * StrictMath.exp((double) (lastSaveNanos - nowNanos) / TARGET_DELAY.toNanos());
  }
}
