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
      Iterator<GroupQueue> iterator = readyQueues.iterator();
      GroupQueue queue = iterator.next();
      iterator.remove();
      if (!queue.startSlice() && queue.isEmpty()) {
        queuesByPlacement.remove(queue.getCandidates().getPlacement(), queue);
      }
    }
    assignmentScheduled = false;
  }
}
