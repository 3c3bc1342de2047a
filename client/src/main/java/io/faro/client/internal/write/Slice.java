package io.faro.client.internal.write;

import io.faro.client.Replication;
import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ClientMetrics;
import io.faro.client.internal.connection.Delay;
import io.faro.client.internal.connection.ServerCalls;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerTable;
import io.faro.client.internal.connection.ServerWatch;
import io.faro.client.internal.write.CopyPlanner.Choice;
import io.faro.client.internal.write.CopyPlanner.Plan;
import io.faro.core.Durability;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.Methods;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.Holder;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.proto.RecordHoldersRequest;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves some blocks of one attempt and one candidate list, and alone changes their {@link Copy}s.
 * Every event ends in {@link #advanceState}, which applies the decisions of the {@link
 * CopyPlanner}. Confined to the client's loop.
 */
final class Slice {
  /** More checksum failures than this are not caused by the network. */
  private static final int MAX_CORRUPT_PUSHES = 5;

  private enum State {
    /** A copy has no server yet. */
    SELECTING,
    PUSHING,
    SAVED,
    FAILED
  }

  private final GroupQueue group;
  private final PushSender sender;
  private final ServerTable servers;
  private final ClientContext context;
  private final CandidateList candidates;
  private final SealedBuffer source;
  private final ByteBuf blocks;
  private final int byteCount;
  private final long sequence;
  private final ServerWatch watch;
  private final Copies copies;
  private final CopyPlanner planner;
  private final SliceWait wait = new SliceWait();

  /** The queues in whose windows the slice counts. */
  private final List<PushQueue> chargedQueues;

  private State state = State.SELECTING;
  private EventLoop.@Nullable Timer timer;
  private RepairHashes hashes;
  private long progressNanos;
  private int corruptPushCount;

  Slice(
      GroupQueue group,
      PushSender sender,
      SealedBuffer source,
      int maxBytes,
      List<PushQueue> expectedQueues) {
    this.group = group;
    this.sender = sender;
    this.servers = sender.getServers();
    this.context = servers.getContext();
    this.candidates = group.getCandidates();
    this.source = source;
    this.blocks = source.takeBlocks(maxBytes);
    this.byteCount = blocks.readableBytes();
    this.sequence = sender.takeSequence();
    this.progressNanos = Math.max(source.submitNanos, group.getProgressNanos());
    this.watch = new ServerWatch(context, this::advanceState);
    this.copies = new Copies(usesDisk());
    this.planner = new CopyPlanner(sender, candidates, copies, watch);
    this.hashes = RepairHashes.of(servers.getClusterMap());
    this.chargedQueues = new ArrayList<>(expectedQueues);
    chargedQueues.forEach(queue -> queue.assignBytes(byteCount));
    if (group.tryTakeRedirectBytes(byteCount)) {
      planner.tryStartRedirect(context.clock().getNanos());
    }
  }

  int getByteCount() {
    return byteCount;
  }

  long getSequence() {
    return sequence;
  }

  long getProgressNanos() {
    return progressNanos;
  }

  boolean belongsTo(AttemptProgress attempt) {
    return source.attempt == attempt;
  }

  boolean isDone() {
    return state == State.SAVED || state == State.FAILED;
  }

  boolean usesDisk() {
    return candidates.getPlacement().durability() == Durability.DISK;
  }

  PushSlice toMessage(Copy copy) {
    return PushSlice.newBuilder()
        .setPlacement(candidates.getMessage())
        .setByteCount(byteCount)
        .addAllHolders(copy.sync ? List.of() : copies.listHolders())
        .setTopologyHash(copy.sync ? 0 : hashes.topologyHash())
        .setFailureHash(copy.sync ? 0 : hashes.failureHash())
        .setForwardServerId(copy.forwardedCopy == null ? 0 : copy.forwardedCopy.link.getServerId())
        .build();
  }

  /** Records that {@code copy} has left its queue, and returns a reference to the blocks. */
  ByteBuf startSending(Copy copy, @Nullable RpcConnection connection, boolean usesCredit) {
    copy.state = Copy.State.SENT;
    copy.connection = connection;
    copy.sendNanos = context.clock().getNanos();
    copy.sentForForwarding = copy.forwardedCopy != null;
    copy.sentTopologyHash = hashes.topologyHash();
    copy.namedHolders = copies.listHolders();
    if (usesCredit) {
      wait.recordCredit(copy.link);
    }
    return blocks.retainedDuplicate();
  }

  /** With {@code forwarded}, the server has also had the second copy acknowledged. */
  void onAcknowledged(Copy copy, boolean forwarded) {
    sender.checkAnswerLateness(copy);
    Copy forwardedCopy = copy.forwardedCopy;
    copy.forwardedCopy = null;
    recordAcknowledgement(copy);
    if (forwarded && forwardedCopy != null && !isDone()) {
      // The forwarding server was alive after the second acknowledgement.
      copies.list.add(forwardedCopy);
      recordAcknowledgement(forwardedCopy);
      setState(State.SAVED);
    }
    resendIfOutdated(copy);
    advanceState();
  }

  /** The server had no room for {@code copy}. */
  void onRefused(Copy copy) {
    if (!isDone()) {
      enqueue(copy);
      advanceState();
    }
  }

  void onFailed(Copy copy, RpcException failure) {
    if (isDone()) {
      return;
    }
    copies.list.remove(copy);
    if (ServerCalls.isPermanent(failure)
        || (failure.getCode() == ErrorCode.ERROR_CODE_CORRUPT_BLOCK
            && ++corruptPushCount >= MAX_CORRUPT_PUSHES)) {
      failAttempt(WriteFailure.ofRefusal(copy.link, failure));
    } else {
      recordLostServer(
          copy.link, copy.state == Copy.State.SENT ? copy.sendNanos : context.clock().getNanos());
      advanceState();
    }
  }

  void onHotGroup(int splitLevel) {
    group.raiseSplitLevel(source.group, splitLevel);
  }

  void failAttempt(WriteFailure failure) {
    if (!isDone()) {
      source.attempt.fail(failure);
      setState(State.FAILED);
      group.dropAttempt(source.attempt);
    }
  }

  /** Ends the slice if it is saved or has failed, and otherwise queues the copies that it needs. */
  void advanceState() {
    if (isDone()) {
      return;
    }
    if (source.attempt.hasFailed()) {
      setState(State.FAILED);
      return;
    }
    removeLostCopies();
    if (copies.areSaved() || !addMissingCopies()) {
      setState(State.SAVED);
      return;
    }
    copies.probeUnconfirmed();
    if (planner.isOlderThan(ServerLink.CONNECT_WAIT) || copies.list.isEmpty()) {
      replaceLateCopies();
      planner.probeSparesIfSilent();
      WriteFailure failure = findTimeout();
      if (failure != null) {
        failAttempt(failure);
        return;
      }
    }
    copies.list.forEach(this::nameLaterHolders);
    setState(copies.countMissing() > 0 ? State.SELECTING : State.PUSHING);
  }

  private void setState(State newState) {
    state = newState;
    if (state == State.SAVED) {
      recordSaved();
    }
    if (isDone()) {
      releaseResources();
    } else if (timer == null) {
      // It wakes the slice when a wait for a connection ends, or a copy may have become late.
      boolean awaitsConnection =
          state == State.SELECTING && !planner.isOlderThan(ServerLink.PING_INTERVAL);
      timer =
          context
              .loop()
              .schedule(
                  awaitsConnection ? ServerLink.CONNECT_WAIT : ServerLink.PING_INTERVAL,
                  () -> {
                    timer = null;
                    advanceState();
                  });
    }
  }

  private void removeLostCopies() {
    for (int index = copies.list.size() - 1; index >= 0; index--) {
      Copy copy = copies.list.get(index);
      if (copy.isLost()) {
        removeCopy(copy);
        recordLostServer(copy.link, context.clock().getNanos());
      } else if (copy.state == Copy.State.ACKNOWLEDGED && copy.link.hasFailed()) {
        // The acknowledgement ends with the connection, unless the slice is saved before.
        recordLostServer(copy.link, context.clock().getNanos());
      }
    }
    for (PushQueue queue : planner.bypassedQueues) {
      if (queue.getLink().hasFailed()) {
        recordLostServer(queue.getLink(), context.clock().getNanos());
      }
    }
  }

  /** Returns false if a disk has acknowledged the slice, and no second domain is available. */
  private boolean addMissingCopies() {
    if (copies.countMissing() > 0 && !copies.hasSyncCopy()) {
      hashes = copies.list.isEmpty() ? RepairHashes.of(servers.getClusterMap()) : hashes;
      Plan plan = planner.planMissingCopies();
      addCopies(plan.choices());
      if (copies.list.isEmpty() && plan.exhausted()) {
        // Servers may have joined since the map of the handle.
        servers.getMaps().refresh();
        servers.getMaps().replaceStaleMap(progressNanos);
      }
      if (plan.failedLink() != null && copies.countMissing() > 0 && !copies.hasSyncCopy()) {
        recordLostServer(plan.failedLink(), context.clock().getNanos());
      }
    }
    if (copies.countMissing() > 0 && copies.hasSyncCopy()) {
      Plan plan = planner.planMissingCopies();
      addCopies(plan.choices());
      return plan.awaitsServer() || !plan.choices().isEmpty() || !copies.hasDiskAcknowledgement();
    }
    return true;
  }

  /** Moves each late copy that is still queued, and hedges the others. */
  private void replaceLateCopies() {
    for (int index = copies.list.size() - 1; index >= 0; index--) {
      Copy copy = copies.list.get(index);
      if (copy.state == Copy.State.QUEUED) {
        // Late pushes may have left the send limit.
        sender.scheduleSend(copy.queue);
      } else if (copy.state == Copy.State.SENT) {
        sender.checkLateness(copy);
      }
      if (planner.needsReplacement(copy)) {
        replaceCopy(copy);
      }
    }
    for (PushQueue queue : chargedQueues) {
      if (queue.getDelay() != Delay.NONE) {
        // The groups that wait for a late server may have another.
        queue.wakeGroups();
      }
    }
  }

  private void replaceCopy(Copy copy) {
    if (copy.forwardedCopy != null) {
      addCopy(copy.forwardedCopy);
      copy.forwardedCopy = null;
    }
    Choice choice = planner.planReplacement(copy);
    if (choice != null && copy.state == Copy.State.QUEUED) {
      removeCopy(copy);
      if (!planner.bypassedQueues.contains(copy.queue)) {
        planner.bypassedQueues.add(copy.queue);
      }
      addCopy(newCopy(choice));
    } else if (choice != null && sender.tryStartHedge(copy)) {
      wait.recordRedirect(context, copy.link, copy.sendNanos);
      addCopy(newCopy(choice));
    }
  }

  /** Tells the server of {@code copy} about the copies that were added after its push. */
  private void nameLaterHolders(Copy copy) {
    if (copy.state != Copy.State.ACKNOWLEDGED
        || copy.namingHolders
        || !copies.hasAny(copy::lacksHolder)) {
      return;
    }
    List<Holder> holders = copies.listHolders();
    copy.namingHolders = true;
    servers
        .getCalls()
        .call(
            copy.link,
            Methods.RECORD_HOLDERS,
            RecordHoldersRequest.newBuilder()
                .setApplicationId(servers.getApplicationId())
                .setPlacement(candidates.getMessage())
                .addAllHolders(holders)
                .build(),
            response -> {
              copy.namingHolders = false;
              copy.namedHolders = holders;
              advanceState();
            },
            failure -> onFailed(copy, failure));
  }

  /** The slice makes progress while every server that it waits for acknowledges other slices. */
  private @Nullable WriteFailure findTimeout() {
    copies.list.stream()
        .filter(copy -> copy.state != Copy.State.ACKNOWLEDGED)
        .mapToLong(copy -> copy.queue.getAcknowledgementNanos())
        .min()
        .ifPresent(nanos -> progressNanos = Math.max(progressNanos, nanos));
    return WriteFailure.findTimeout(sender, candidates, progressNanos);
  }

  private void addCopies(List<Choice> choices) {
    List<Copy> newCopies = new ArrayList<>(2);
    choices.forEach(choice -> newCopies.add(newCopy(choice)));
    if (context.settings().replication() == Replication.SERVER
        && newCopies.size() == 2
        && newCopies.stream().allMatch(copy -> copy.queue.getDelay() == Delay.NONE)) {
      newCopies.get(0).forwardedCopy = newCopies.remove(1);
    }
    newCopies.forEach(this::addCopy);
  }

  private Copy newCopy(Choice choice) {
    if (!usesDisk()) {
      hashes = hashes.withCopy(servers.getClusterMap(), candidates, choice.index());
      copies.list.forEach(this::resendIfOutdated);
    }
    ServerLink link = candidates.getLink(choice.index());
    return new Copy(this, link, choice.index(), choice.sync(), planner.getQueue(link));
  }

  private void resendIfOutdated(Copy copy) {
    if (!isDone()
        && copy.state == Copy.State.ACKNOWLEDGED
        && !copy.sync
        && !copy.recordsHolders()
        && copy.sentTopologyHash != hashes.topologyHash()) {
      enqueue(copy);
    }
  }

  private void addCopy(Copy copy) {
    copies.list.add(copy);
    enqueue(copy);
  }

  private void removeCopy(Copy copy) {
    copies.list.remove(copy);
    copy.queue.remove(copy);
  }

  private void enqueue(Copy copy) {
    copy.state = Copy.State.QUEUED;
    copy.queue = planner.getQueue(copy.link);
    copy.queue.add(copy);
  }

  private void recordAcknowledgement(Copy copy) {
    copy.state = Copy.State.ACKNOWLEDGED;
    copy.acknowledgementNanos = context.clock().getNanos();
    copy.realAcknowledgementNanos = context.getNanos();
    wait.recordAcknowledgement(copy.link);
    PushQueue queue = sender.getQueue(copy.link, false);
    if (chargedQueues.remove(queue)) {
      queue.releaseBytes(byteCount);
    }
    context
        .listener()
        .onBlocksAcknowledged(
            servers.getApplicationId(),
            candidates.getPlacement(),
            copy.link.getServerId(),
            byteCount);
  }

  private void recordLostServer(ServerLink link, long sinceNanos) {
    wait.recordRedirect(context, link, sinceNanos);
    if (planner.tryStartRedirect(sinceNanos)) {
      group.recordLostServer();
      for (Copy copy : copies.list) {
        if (copy.state == Copy.State.QUEUED) {
          copy.queue.remove(copy);
          enqueue(copy);
        }
      }
    }
  }

  private void recordSaved() {
    for (Copy copy : copies.list) {
      if (copy.state == Copy.State.ACKNOWLEDGED) {
        source.attempt.addLocation(candidates.getPlacement().splitLevel(), copy.candidateIndex);
      } else if (copy.state == Copy.State.SENT && !planner.isTimely(copy)) {
        sender.recordHedgeWin(this);
        copy.queue.recordBypass();
      }
    }
    if (!usesDisk() && copies.hasDiskAcknowledgement()) {
      context.metrics().add(ClientMetrics.Counter.SINGLE_COPY_SLICES, 1);
    }
    planner.bypassedQueues.forEach(PushQueue::recordBypass);
    progressNanos = context.getNanos();
    wait.reportSaved(context);
  }

  private void releaseResources() {
    watch.close();
    if (timer != null) {
      timer.cancel();
    }
    copies.list.forEach(copy -> copy.queue.remove(copy));
    chargedQueues.forEach(queue -> queue.releaseBytes(byteCount));
    chargedQueues.clear();
    group.removeSlice(this);
    source.releaseBlocks(wait.getCause(), wait.getServerId());
  }
}
