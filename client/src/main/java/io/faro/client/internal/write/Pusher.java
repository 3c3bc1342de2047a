package io.faro.client.internal.write;

import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.placement.GroupPlacement;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Saves the sealed buffers of all attempts of one application. A buffer waits in a {@link
 * GroupQueue}, which cuts it into {@link Slice}s, whose copies a {@link PushQueue} sends. Confined
 * to the client's loop, except {@link #submit} and {@link #dropSlicesOf}.
 */
public final class Pusher {
  private final ClientContext context;
  private final ServerTable servers;
  private final PushSender sender;
  private final Map<GroupPlacement, GroupQueue> queuesByPlacement = new LinkedHashMap<>();

  /** The queues that may be able to start a slice. They take turns. */
  private final Set<GroupQueue> readyQueues = new LinkedHashSet<>();

  /** The queues that wait for room and have no slice in progress, in the order of their waits. */
  private final Set<GroupQueue> blockedQueues = new LinkedHashSet<>();

  /** One slice may exceed the windows, because two of them might never have room at once. */
  private @Nullable Slice extraSlice;

  private boolean assignmentScheduled;

  public Pusher(ServerTable servers) {
    this.context = servers.getContext();
    this.servers = servers;
    this.sender = new PushSender(servers);
  }

  void submit(List<SealedBuffer> buffers) {
    context.loop().execute(() -> buffers.forEach(this::addBuffer));
  }

  /** Stops pushing the blocks of a failed attempt. */
  void dropSlicesOf(AttemptProgress attempt) {
    if (attempt.getUnsavedBytes() > 0) {
      context
          .loop()
          .execute(() -> queuesByPlacement.values().forEach(queue -> queue.dropBlocks(attempt)));
    }
  }

  /** Moves the pending and later blocks of the level 0 {@code group} to {@code splitLevel}. */
  void raiseSplitLevel(GroupPlacement group, int splitLevel) {
    if (servers.getCandidates(group).raiseSplitLevel(splitLevel)) {
      queuesByPlacement.values().stream()
          .flatMap(queue -> queue.takeBuffers(group).stream())
          .toList()
          .forEach(this::addBuffer);
    }
  }

  void scheduleAssignment(GroupQueue queue) {
    readyQueues.add(queue);
    if (!assignmentScheduled) {
      assignmentScheduled = true;
      context.loop().execute(this::assignSlices);
    }
  }

  private void addBuffer(SealedBuffer buffer) {
    if (buffer.attempt.hasFailed()) {
      buffer.dropBlocks();
      return;
    }
    servers.updateClusterMap(buffer.attempt.getHandle());
    int splitLevel = servers.getCandidates(buffer.group).getSplitLevel();
    queuesByPlacement
        .computeIfAbsent(
            buffer.group.forAttempt(splitLevel, buffer.attempt.getAttemptId()),
            placement -> new GroupQueue(this, sender, servers.getCandidates(placement)))
        .addBuffer(buffer);
  }

  /** A queue that starts a slice, or whose slice ends, joins {@link #readyQueues} again. */
  private void assignSlices() {
    while (!readyQueues.isEmpty()) {
      GroupQueue queue = takeFirst(readyQueues);
      queue.startSlice(false);
      if (queue.isBlocked()) {
        blockedQueues.add(queue);
      } else {
        blockedQueues.remove(queue);
      }
      if (queue.isEmpty()) {
        queuesByPlacement.remove(queue.getCandidates().getPlacement(), queue);
      }
      if (readyQueues.isEmpty()
          && !blockedQueues.isEmpty()
          && (extraSlice == null || extraSlice.isDone())) {
        extraSlice = takeFirst(blockedQueues).startSlice(true);
      }
    }
    assignmentScheduled = false;
  }

  private static GroupQueue takeFirst(Set<GroupQueue> queues) {
    Iterator<GroupQueue> iterator = queues.iterator();
    GroupQueue queue = iterator.next();
    iterator.remove();
    return queue;
  }
}
