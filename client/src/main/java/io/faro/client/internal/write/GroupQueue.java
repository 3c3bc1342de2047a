package io.faro.client.internal.write;

import io.faro.client.internal.connection.CandidateList;
import io.faro.core.placement.GroupPlacement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unsaved blocks of one candidate list. It always has one slice in progress, and more while the
 * windows of its servers have room. The other blocks are pending: they have no server, so a stop
 * does not redirect them. Confined to the client's loop.
 */
final class GroupQueue {
  private final Pusher pusher;
  private final PushSender sender;
  private final CandidateList candidates;

  /** In round-robin order, so that a small attempt does not wait for the backlog of a large one. */
  private final Map<AttemptProgress, ArrayDeque<SealedBuffer>> pendingBuffers =
      new LinkedHashMap<>();

  private final Set<Slice> slices = new LinkedHashSet<>();

  /** Its servers are expected to get the next slice too. */
  private @Nullable Slice latestSlice;

  private long progressNanos;

  GroupQueue(Pusher pusher, PushSender sender, CandidateList candidates) {
    this.pusher = pusher;
    this.sender = sender;
    this.candidates = candidates;
  }

  CandidateList getCandidates() {
    return candidates;
  }

  /** Returns the latest progress of a finished slice, which also counts for the pending blocks. */
  long getProgressNanos() {
    return progressNanos;
  }

  boolean isEmpty() {
    return slices.isEmpty() && pendingBuffers.isEmpty();
  }

  void addBuffer(SealedBuffer buffer) {
    pendingBuffers.computeIfAbsent(buffer.attempt, attempt -> new ArrayDeque<>()).add(buffer);
    scheduleAssignment();
  }

  /** Starts the next slice if there is room for it, and returns whether it did. */
  boolean startSlice() {
    if (pendingBuffers.isEmpty()) {
      return false;
    }
    List<PushQueue> queues = latestSlice == null ? List.of() : latestSlice.listQueues();
    boolean hasRoom = !queues.isEmpty();
    long maxBytes = Math.min(sender.getMaxSliceBytes(), sender.getLimit().getServerBytes());
    for (PushQueue queue : queues) {
      hasRoom &= queue.hasRoom() && !queue.isForRedirects();
      maxBytes = Math.min(maxBytes, queue.getWindowBytes());
    }
    if (!hasRoom && !slices.isEmpty()) {
      return false;
    }
    Iterator<ArrayDeque<SealedBuffer>> iterator = pendingBuffers.values().iterator();
    ArrayDeque<SealedBuffer> buffers = iterator.next();
    iterator.remove();
    SealedBuffer buffer = buffers.getFirst();
    Slice slice =
        new Slice(this, sender, buffer, (int) Math.max(maxBytes, sender.getLimit().getMinBytes()));
    if (!buffer.hasBlocks()) {
      buffers.removeFirst();
    }
    if (!buffers.isEmpty()) {
      pendingBuffers.put(buffer.attempt, buffers);
    }
    slices.add(slice);
    latestSlice = slice;
    slice.advance();
    return true;
  }

  void scheduleAssignment() {
    if (!pendingBuffers.isEmpty()) {
      pusher.scheduleAssignment(this);
    }
  }

  void removeSlice(Slice slice) {
    slices.remove(slice);
    progressNanos = Math.max(progressNanos, slice.getProgressNanos());
    pusher.scheduleAssignment(this);
  }

  /** Removes and returns the pending buffers of {@code group}, which is a level 0 placement. */
  List<SealedBuffer> takeBuffers(GroupPlacement group) {
    List<SealedBuffer> taken = new ArrayList<>();
    for (ArrayDeque<SealedBuffer> buffers : pendingBuffers.values()) {
      buffers.removeIf(buffer -> buffer.group.equals(group) && taken.add(buffer));
    }
    if (pendingBuffers.values().removeIf(ArrayDeque::isEmpty)) {
      pusher.scheduleAssignment(this);
    }
    return taken;
  }

  /** Drops this list's blocks of the failed {@code attempt}. */
  void dropBlocks(AttemptProgress attempt) {
    ArrayDeque<SealedBuffer> buffers = pendingBuffers.remove(attempt);
    if (buffers != null) {
      buffers.forEach(SealedBuffer::dropBlocks);
      pusher.scheduleAssignment(this);
    }
    slices.stream().filter(slice -> slice.belongsTo(attempt)).toList().forEach(Slice::advance);
  }

  /** Drops the blocks of the failed {@code attempt} in all lists. */
  void dropAttempt(AttemptProgress attempt) {
    pusher.dropSlicesOf(attempt);
  }

  void raiseSplitLevel(GroupPlacement group, int splitLevel) {
    pusher.raiseSplitLevel(group, splitLevel);
  }
}
