package io.faro.client.internal.write;

import io.faro.client.Replication;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ClientMetrics;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.HotGroup;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.rpc.RpcException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Saves the slices of all attempts of one application. A slice is saved when one server has
 * acknowledged it from disk, or servers of two domains from memory while both connections are open.
 * Confined to the client's loop, except {@link #submit} and {@link #dropSlicesOf}.
 */
public final class Pusher implements PushQueue.Listener {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  private static final Duration EARLIER_SERVER_PROBE_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_CORRUPT_PUSHES = 5;

  private final ClientContext context;
  private final ServerTable servers;
  private final PushQueues queues;
  private final Hedger hedger;
  private final WriteWindow window;
  private final WriteTimeouts timeouts;
  private final Set<Slice> assignedSlices = new LinkedHashSet<>();

  /** The slices that wait for a probe or for a server's return. */
  private final Set<Slice> blockedSlices = new LinkedHashSet<>();

  private final Runnable serverObserver = this::onServersChanged;
  private EventLoop.@Nullable Timer tickTimer;
  private long lastTimeoutCheckNanos;
  private boolean assignmentScheduled;

  public Pusher(ServerTable servers) {
    this.context = servers.getContext();
    this.servers = servers;
    PushLatencies latencies = new PushLatencies();
    this.window = new WriteWindow(context, latencies);
    this.queues = new PushQueues(servers, window, latencies, this);
    this.hedger = new Hedger(servers, queues, latencies);
    this.timeouts = new WriteTimeouts(servers, queues);
  }

  void submit(List<SealedBuffer> buffers) {
    context
        .loop()
        .execute(
            () -> {
              buffers.forEach(this::addBuffer);
              assignSlices();
            });
  }

  /** Stops pushing the slices of a failed attempt. */
  void dropSlicesOf(AttemptProgress attempt) {
    if (attempt.getUnsavedBytes() > 0) {
      context
          .loop()
          .execute(
              () -> {
                window.dropPending(attempt);
                assignedSlices.stream()
                    .filter(slice -> slice.attempt == attempt)
                    .toList()
                    .forEach(this::finishSlice);
              });
    }
  }

  @Override
  public void onAcknowledged(List<Slice.Copy> copies, PushResponse response) {
    for (int index : response.getDeletedSliceIndexesList()) {
      failAttempt(copies.get(index).slice, "the shuffle was deleted");
    }
    for (Slice.Copy copy : copies) {
      copy.slice.metFillingServer |= response.getFilling();
      recordAcknowledgement(copy);
    }
    for (int index : response.getForwardedSliceIndexesList()) {
      Slice.Copy forwardedCopy = copies.get(index).forwardedCopy;
      if (forwardedCopy != null && !forwardedCopy.slice.done) {
        // The forwarding server was alive after the second acknowledgement.
        forwardedCopy.slice.attempt.addLocation(
            forwardedCopy.slice.placement.splitLevel(), forwardedCopy.candidateIndex);
        recordAcknowledgement(forwardedCopy);
        finishSaved(forwardedCopy.slice);
      }
    }
    copies.forEach(copy -> advanceSlice(copy.slice));
    for (HotGroup hotGroup : response.getHotGroupsList()) {
      raiseSplitLevel(copies.get(hotGroup.getSliceIndex()).slice.group, hotGroup.getSplitLevel());
    }
  }

  @Override
  public void onRefused(Slice.Copy copy) {
    if (!copy.slice.done) {
      copy.connection = null;
      queues.add(copy);
    }
  }

  @Override
  public void onFailed(Slice.Copy copy, @Nullable RpcException failure) {
    Slice slice = copy.slice;
    slice.copies.remove(copy);
    if (failure != null
        && (ServerLink.isPermanent(failure)
            || (failure.getCode() == ErrorCode.ERROR_CODE_CORRUPT_BLOCK
                && ++slice.corruptPushCount >= MAX_CORRUPT_PUSHES))) {
      failAttempt(slice, copy.link + ": " + failure.getMessage());
      return;
    }
    queues.markRedirected(slice, copy.isQueued() ? context.getNanos() : copy.sendNanos);
    advanceSlice(slice);
  }

  private void recordAcknowledgement(Slice.Copy copy) {
    Slice slice = copy.slice;
    copy.acknowledged = true;
    slice.earlierLinks.add(copy.link);
    slice.acknowledgementNanos = copy.link.getLastResponseNanos();
    context
        .listener()
        .onBlocksAcknowledged(
            servers.getApplicationId(), slice.placement, copy.link.getServerId(), slice.byteCount);
  }

  private void addBuffer(SealedBuffer buffer) {
    if (buffer.attempt.hasFailed()) {
      buffer.dropBlocks();
      return;
    }
    if (tickTimer == null) {
      tickTimer = context.loop().scheduleRepeating(TICK_INTERVAL, this::onTick);
      servers.addObserver(serverObserver);
    }
    servers.updateClusterMap(buffer.attempt.getHandle());
    window.addPending(buffer);
  }

  private void assignSlices() {
    assignmentScheduled = false;
    for (Slice slice = window.assignNext(); slice != null; slice = window.assignNext()) {
      assignedSlices.add(slice);
      advanceSlice(slice);
    }
  }

  /** Finishes {@code slice} if it is saved, and otherwise queues the copies that it lacks. */
  private void advanceSlice(Slice slice) {
    if (slice.done) {
      return;
    }
    if (slice.attempt.hasFailed()) {
      finishSlice(slice);
      return;
    }
    blockedSlices.remove(slice);
    if (slice.copies.removeIf(Slice.Copy::isStale)) {
      queues.markRedirected(slice, context.getNanos());
    }
    int memoryCopyCount = 0;
    for (Slice.Copy copy : slice.copies) {
      if (copy.acknowledged && copy.sync) {
        context
            .metrics()
            .add(ClientMetrics.Counter.SINGLE_COPY_SLICES, slice.getRequiredCopyCount() - 1L);
        finishSaved(slice);
        return;
      }
      memoryCopyCount += copy.acknowledged ? 1 : 0;
    }
    if (memoryCopyCount >= 2) {
      confirmMemoryCopies(slice);
    } else if (!slice.hasSyncCopy() && slice.copies.size() < slice.getRequiredCopyCount()) {
      addMissingCopies(slice);
    }
  }

  private void confirmMemoryCopies(Slice slice) {
    int confirmedCount = 0;
    for (Slice.Copy copy : slice.copies) {
      if (copy.acknowledged) {
        if (copy.needsConfirmation()) {
          copy.link.probe();
        } else {
          confirmedCount++;
        }
      }
    }
    if (confirmedCount >= 2) {
      finishSaved(slice);
    } else {
      blockedSlices.add(slice);
    }
  }

  private void addMissingCopies(Slice slice) {
    if (slice.copies.isEmpty()) {
      int splitLevel = servers.getCandidates(slice.group).getSplitLevel();
      slice.placement = slice.group.forAttempt(splitLevel, slice.attempt.getAttemptId());
    }
    CopySelector.Selection selection =
        CopySelector.selectCopies(
            slice, servers.getCandidates(slice.placement), context.getNanos());
    List<Slice.Copy> newCopies = selection.newCopies();
    if (context.settings().replication() == Replication.SERVER
        && newCopies.size() == 2
        && !queues.getQueue(newCopies.get(1)).isDelaying()) {
      newCopies.get(0).forwardedCopy = newCopies.get(1);
      queues.enqueue(newCopies.get(0));
    } else {
      newCopies.forEach(queues::enqueue);
    }
    if (selection.degraded()) {
      queues.markRedirected(slice, context.getNanos());
    }
    if (selection.complete()) {
      hedger.bypassStalledServers(slice);
    } else {
      blockedSlices.add(slice);
    }
  }

  /**
   * Moves the group's later slices, and those that are still queued, to {@code splitLevel}. A
   * redirect keeps its position.
   */
  private void raiseSplitLevel(GroupPlacement group, int splitLevel) {
    if (!servers.getCandidates(group).raiseSplitLevel(splitLevel)) {
      return;
    }
    for (Slice slice : List.copyOf(assignedSlices)) {
      if (slice.group.equals(group)
          && !slice.isRedirected()
          && slice.copies.stream().allMatch(Slice.Copy::isQueued)) {
        List.copyOf(slice.copies).forEach(queues::cancel);
        advanceSlice(slice);
      }
    }
  }

  private void onServersChanged() {
    queues.scheduleDrains();
    retryBlockedSlices();
  }

  private void retryBlockedSlices() {
    // If one slice of a group finds no server, so would the others.
    Set<GroupPlacement> blockedGroups = new HashSet<>();
    for (Slice slice : List.copyOf(blockedSlices)) {
      if (!slice.copies.isEmpty() || !blockedGroups.contains(slice.placement)) {
        advanceSlice(slice);
        if (!slice.done && slice.copies.isEmpty()) {
          blockedGroups.add(slice.placement);
        }
      }
    }
  }

  private void onTick() {
    if (assignedSlices.isEmpty() && !window.hasPending() && tickTimer != null) {
      tickTimer.cancel();
      tickTimer = null;
      servers.removeObserver(serverObserver);
      return;
    }
    retryBlockedSlices();
    List.copyOf(assignedSlices).forEach(this::checkEarlierServers);
    assignedSlices.forEach(hedger::probeCandidatesIfSuspected);
    assignedSlices.forEach(hedger::bypassStalledServers);
    if (context.hasElapsed(
        lastTimeoutCheckNanos, context.settings().writeTimeout().dividedBy(100))) {
      lastTimeoutCheckNanos = context.getNanos();
      List.copyOf(assignedSlices).forEach(this::checkTimeout);
      window.updateNextPending().forEach(this::checkTimeout);
    }
  }

  /**
   * Redirects a slice at once when a server that acknowledged it, or that it has bypassed, stops.
   * No request of the slice would fail, so it would keep waiting in an ordinary queue.
   */
  private void checkEarlierServers(Slice slice) {
    for (ServerLink link : slice.earlierLinks) {
      if (link.hasFailed()) {
        queues.markRedirected(slice, context.getNanos());
      } else if (context.hasElapsed(link.getLastResponseNanos(), EARLIER_SERVER_PROBE_INTERVAL)) {
        link.probe();
      }
    }
    if (slice.copies.stream().anyMatch(Slice.Copy::isStale)) {
      advanceSlice(slice);
    }
  }

  private void checkTimeout(Slice slice) {
    String problem = timeouts.findProblem(slice);
    if (problem != null) {
      failAttempt(slice, problem);
    }
  }

  private void checkTimeout(SealedBuffer buffer) {
    String problem = timeouts.findProblem(buffer.group, buffer.progressNanos);
    if (problem != null) {
      buffer.attempt.fail(problem);
      dropSlicesOf(buffer.attempt);
    }
  }

  private void failAttempt(Slice slice, String problem) {
    if (!slice.done) {
      slice.attempt.fail(problem);
      window.dropPending(slice.attempt);
      finishSlice(slice);
      dropSlicesOf(slice.attempt);
    }
  }

  private void finishSaved(Slice slice) {
    for (Slice.Copy copy : slice.copies) {
      if (copy.acknowledged) {
        slice.attempt.addLocation(slice.placement.splitLevel(), copy.candidateIndex);
      }
    }
    if (slice.isRedirected()) {
      long redirectNanos = context.getNanos() - slice.redirectStartNanos;
      context.metrics().recordWriteRedirect(redirectNanos);
      context.listener().onWriteRedirected(Duration.ofNanos(redirectNanos));
    }
    window.recordSaved(slice);
    finishSlice(slice);
  }

  /** Ends a slice exactly once. Unless it is saved, its attempt has already failed. */
  private void finishSlice(Slice slice) {
    if (slice.done) {
      return;
    }
    slice.done = true;
    assignedSlices.remove(slice);
    window.release(slice);
    if (window.hasPending() && !assignmentScheduled) {
      assignmentScheduled = true;
      context.loop().execute(this::assignSlices);
    }
    blockedSlices.remove(slice);
    for (Slice.Copy copy : slice.copies) {
      if (copy.isQueued()) {
        queues.remove(copy);
      }
    }
    slice.release();
  }
}
