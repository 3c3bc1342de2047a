package io.faro.client.internal.write;

import io.faro.client.WaitCause;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import java.util.HashMap;
import java.util.Map;

/**
 * The two queues of each server. Redirected slices have their own, so that they do not wait behind
 * the backlog of an overloaded server. Confined to the client's loop.
 */
final class PushQueues {
  private record Key(int serverId, boolean redirected) {}

  private final ServerTable servers;
  private final WriteWindow window;
  private final PushLatencies latencies;
  private final PushQueue.Listener listener;
  private final Map<Key, PushQueue> queues = new HashMap<>();
  private long lastSequence;

  PushQueues(
      ServerTable servers,
      WriteWindow window,
      PushLatencies latencies,
      PushQueue.Listener listener) {
    this.latencies = latencies;
    this.window = window;
    this.servers = servers;
    this.listener = listener;
  }

  /** Returns the queue that has {@code copy}, or sent it. */
  PushQueue getQueue(Slice.Copy copy) {
    return getQueue(copy.link, copy.redirected);
  }

  void add(Slice.Copy copy) {
    if (copy.sequence == 0) {
      copy.sequence = ++lastSequence;
    }
    getQueue(copy.link, copy.slice.isRedirected()).add(copy);
  }

  /** Returns whether {@code copy} was queued. */
  boolean remove(Slice.Copy copy) {
    return getQueue(copy).remove(copy);
  }

  /** Adds a new copy to its slice and to its server's queue. */
  void enqueue(Slice.Copy copy) {
    copy.slice.copies.add(copy);
    add(copy);
  }

  /** Removes a queued copy from its slice and from its server's queue. */
  void cancel(Slice.Copy copy) {
    copy.slice.copies.remove(copy);
    copy.slice.earlierLinks.add(copy.link);
    remove(copy);
  }

  /** Records that {@code slice} lost a server at {@code nanos}, and moves its queued copies. */
  void markRedirected(Slice slice, long nanos) {
    if (!slice.isRedirected()) {
      slice.waitCause = WaitCause.WRITE_REDIRECT;
      slice.redirectStartNanos = nanos;
      for (Slice.Copy copy : slice.copies) {
        if (remove(copy)) {
          add(copy);
        }
      }
    }
  }

  /** Returns whether {@code link} could take a further copy of {@code slice} without delay. */
  boolean hasHeadroom(ServerLink link, Slice slice) {
    return link.isWritable() && getQueue(link, slice.isRedirected()).hasHeadroom();
  }

  void scheduleDrains() {
    queues.values().forEach(PushQueue::scheduleDrain);
  }

  private PushQueue getQueue(ServerLink link, boolean redirected) {
    return queues.computeIfAbsent(
        new Key(link.getServerId(), redirected),
        key -> new PushQueue(servers, window, latencies, link, redirected, listener));
  }
}
