package io.faro.client.internal.write;

import io.faro.client.internal.connection.ClientContext;
import io.faro.core.DecayingSum;
import io.faro.core.block.BlockFormat;
import io.faro.core.placement.GroupPlacement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes that have servers assigned to about what the fleet saves in {@link
 * #TARGET_DELAY}. The other blocks are pending: they have no server, so a stop redirects only a
 * window, however large the backlog is. Confined to the client's loop.
 */
final class WriteWindow {
  /** The time constant with which a saved slice's share of the window decays. */
  private static final Duration TARGET_DELAY = Duration.ofMillis(200);

  /** A slice that waited for a disk counts this many times, since a sync may take 0.5 s. */
  private static final double SYNC_WEIGHT = 2.5;

  /** A rate that only free memory allows must not size the window that then waits for the disks. */
  private static final double FILLING_WEIGHT = 0.25;

  private static final int SLICES_PER_WINDOW = 8;

  /** Slices that a fast start has assigned must still take short turns when the buffers fill. */
  private static final int MAX_SLICE_BYTES =
      2 * (BlockFormat.HEADER_BYTES + GroupBuffer.MAX_PAYLOAD_BYTES);

  /** Above this push latency, the minimum window shrinks in proportion. */
  private static final Duration FULL_MINIMUM_LATENCY = Duration.ofMillis(50);

  private static final double MAX_MINIMUM_DIVISOR = 4;

  private final ClientContext context;
  private final PushLatencies latencies;

  /** In round-robin order, so that a small attempt does not wait for the backlog of a large one. */
  private final Map<AttemptProgress, ArrayDeque<SealedBuffer>> pendingBuffers =
      new LinkedHashMap<>();

  private final Map<GroupPlacement, Integer> sliceCountsByGroup = new HashMap<>();
  private final DecayingSum recentlySavedBytes = new DecayingSum(TARGET_DELAY);
  private long assignedBytes;
  private long lastSaveNanos;

  WriteWindow(ClientContext context, PushLatencies latencies) {
    this.latencies = latencies;
    this.context = context;
  }

  void addPending(SealedBuffer buffer) {
    buffer.progressNanos = context.getNanos();
    pendingBuffers.computeIfAbsent(buffer.attempt, attempt -> new ArrayDeque<>()).add(buffer);
  }

  boolean hasPending() {
    return !pendingBuffers.isEmpty();
  }

  /**
   * Takes the next slice and counts it as assigned. A full window still admits one slice of each
   * group, so that groups on full servers do not block those on idle ones.
   */
  @Nullable Slice assignNext() {
    boolean full = assignedBytes >= getLimitBytes();
    ArrayDeque<SealedBuffer> queue =
        pendingBuffers.values().stream()
            .filter(buffers -> !full || !sliceCountsByGroup.containsKey(buffers.getFirst().group))
            .findFirst()
            .orElse(null);
    if (queue == null) {
      return null;
    }
    SealedBuffer buffer = queue.getFirst();
    pendingBuffers.remove(buffer.attempt);
    sliceCountsByGroup.merge(buffer.group, 1, Integer::sum);
    updateProgress(buffer);
    Slice slice = buffer.takeSlice(Math.min(MAX_SLICE_BYTES, getQuantumBytes()));
    slice.assignmentNanos = context.getNanos();
    if (!buffer.hasBlocks()) {
      queue.removeFirst();
    }
    if (!queue.isEmpty()) {
      pendingBuffers.put(slice.attempt, queue);
    }
    assignedBytes += slice.byteCount;
    return slice;
  }

  /**
   * Returns the limit of new slices and credits. It follows the window, so that the turns of many
   * slow applications at an overloaded server are short.
   */
  int getQuantumBytes() {
    return (int) Math.min(context.settings().maxPushBytes(), getLimitBytes() / SLICES_PER_WINDOW);
  }

  /** Frees the share of an assigned slice. */
  void release(Slice slice) {
    assignedBytes -= slice.byteCount;
    sliceCountsByGroup.computeIfPresent(
        slice.group, (group, count) -> count > 1 ? count - 1 : null);
  }

  void recordSaved(Slice slice) {
    long nowNanos = context.getNanos();
    // Acknowledgements arrive in batches. Without the discount, each batch would release as many
    // bytes again, however long it had waited.
    double discount =
        Math.max(1, (double) (nowNanos - slice.assignmentNanos) / TARGET_DELAY.toNanos());
    double weight = slice.hasSyncCopy() ? SYNC_WEIGHT : slice.metFillingServer ? FILLING_WEIGHT : 1;
    recentlySavedBytes.add(slice.byteCount * weight / discount, nowNanos);
    lastSaveNanos = nowNanos;
  }

  /** Returns the next pending buffer of each attempt, with its progress time updated. */
  List<SealedBuffer> updateNextPending() {
    List<SealedBuffer> buffers =
        pendingBuffers.values().stream().map(ArrayDeque::getFirst).toList();
    buffers.forEach(this::updateProgress);
    return buffers;
  }

  /** Drops the pending blocks of a failed attempt. */
  void dropPending(AttemptProgress attempt) {
    ArrayDeque<SealedBuffer> buffers = pendingBuffers.remove(attempt);
    if (buffers != null) {
      buffers.forEach(SealedBuffer::dropBlocks);
    }
  }

  /** Pending blocks make progress while any slice is saved. */
  private void updateProgress(SealedBuffer buffer) {
    buffer.progressNanos = Math.max(buffer.progressNanos, lastSaveNanos);
  }

  private long getLimitBytes() {
    return (long) (getMinimumBytes() + recentlySavedBytes.get(context.getNanos()));
  }

  /**
   * An idle or blocked application has a window of the largest block. It has less on a saturated
   * link, whose queue would otherwise overflow and starve some connections.
   */
  private double getMinimumBytes() {
    double divisor = (double) latencies.getBaselineNanos(false) / FULL_MINIMUM_LATENCY.toNanos();
    return Math.min(GroupBuffer.MAX_PAYLOAD_BYTES, context.settings().maxPushBytes() / 2)
        / Math.min(MAX_MINIMUM_DIVISOR, Math.max(1, divisor));
  }
}
