package io.faro.client.internal.write;

import io.faro.client.Replication;
import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ClientMetrics;
import io.faro.client.internal.connection.Delay;
import io.faro.client.internal.connection.FailureDetector;
import io.faro.client.internal.connection.ServerCalls;
import io.faro.client.internal.connection.ServerLink;
import io.faro.client.internal.connection.ServerWatch;
import io.faro.client.internal.write.Copy.State;
import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.runtime.EventLoop;
import io.faro.transport.Methods;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.Holder;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.proto.RecordHoldersRequest;
import io.faro.transport.rpc.RpcConnection;
import io.faro.transport.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Saves some blocks of one attempt and one candidate list, and alone changes their {@link Copy}s.
 * Every event ends in {@link #advance}, which makes all decisions. Confined to the client's loop.
 */
final class Slice {
  /** More checksum failures than this are not caused by the network. */
  private static final int MAX_CORRUPT_PUSHES = 5;

  private final GroupQueue group;
  private final PushSender sender;
  private final ClientContext context;
  private final CandidateList candidates;
  private final SealedBuffer source;
  private final ByteBuf blocks;
  private final int byteCount;
  private final long sequence;
  private final long startNanos;
  private final ServerWatch watch;
  private final SliceWait wait = new SliceWait();
  private final List<Copy> copies = new ArrayList<>(2);

  /** The queues in whose windows the slice counts. */
  private final List<PushQueue> chargedQueues;

  /** The queues that a copy has left because they were late. */
  private final List<PushQueue> bypassedQueues = new ArrayList<>(0);

  private EventLoop.@Nullable Timer timer;
  private long progressNanos;

  /** The start of the slice or, once it has lost a server, of its wait for that server. */
  private long waitStartNanos;

  /** Whether a server has failed, which puts the copies ahead of ordinary ones. */
  private boolean lostServer;

  /** A copy in the memory of a server of 0.2.1 counts only if it was sent with this hash. */
  private int topologyHash;

  /** The pushes' {@code failure_hash}, from the same cluster map. */
  private int failureHash;

  /** How many leading candidates the last search for a missing copy considered. */
  private int consideredCount;

  private int corruptPushCount;
  private boolean done;

  Slice(
      GroupQueue group,
      PushSender sender,
      SealedBuffer source,
      int maxBytes,
      List<PushQueue> expectedQueues) {
    this.group = group;
    this.sender = sender;
    this.context = sender.getServers().getContext();
    this.candidates = group.getCandidates();
    this.source = source;
    this.blocks = source.takeBlocks(maxBytes);
    this.byteCount = blocks.readableBytes();
    this.sequence = sender.takeSequence();
    this.startNanos = context.clock().getNanos();
    this.waitStartNanos = startNanos;
    this.lostServer = group.tryTakeRedirectBytes(byteCount);
    this.progressNanos = Math.max(source.submitNanos, group.getProgressNanos());
    this.watch = new ServerWatch(context, this::advance);
    this.chargedQueues = new ArrayList<>(expectedQueues);
    chargedQueues.forEach(queue -> queue.assignBytes(byteCount));
  }

  int getByteCount() {
    return byteCount;
  }

  long getSequence() {
    return sequence;
  }

  boolean belongsTo(AttemptProgress attempt) {
    return source.attempt == attempt;
  }

  long getProgressNanos() {
    return progressNanos;
  }

  boolean isDone() {
    return done;
  }

  PushSlice toMessage(Copy copy) {
    return PushSlice.newBuilder()
        .setPlacement(candidates.getMessage())
        .setByteCount(byteCount)
        .addAllHolders(copy.sync ? List.of() : Copies.listHolders(copies))
        .setTopologyHash(copy.sync ? 0 : topologyHash)
        .setFailureHash(copy.sync ? 0 : failureHash)
        .setForwardServerId(copy.forwardedCopy == null ? 0 : copy.forwardedCopy.link.getServerId())
        .build();
  }

  /** Records that {@code copy} has left its queue, and returns a reference to the blocks. */
  ByteBuf startSending(Copy copy, @Nullable RpcConnection connection, boolean usesCredit) {
    copy.state = State.SENT;
    copy.connection = connection;
    copy.sendNanos = context.clock().getNanos();
    copy.sentForForwarding = copy.forwardedCopy != null;
    copy.sentTopologyHash = topologyHash;
    copy.namedHolders = Copies.listHolders(copies);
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
    if (forwarded && forwardedCopy != null && !done) {
      // The forwarding server was alive after the second acknowledgement.
      copies.add(forwardedCopy);
      recordAcknowledgement(forwardedCopy);
      finishSaved();
    }
    resendIfOutdated(copy);
    advance();
  }

  /** The server had no room for {@code copy}. */
  void onRefused(Copy copy) {
    if (!done) {
      enqueue(copy);
      advance();
    }
  }

  void onFailed(Copy copy, RpcException failure) {
    if (done) {
      return;
    }
    copies.remove(copy);
    if (ServerCalls.isPermanent(failure)
        || (failure.getCode() == ErrorCode.ERROR_CODE_CORRUPT_BLOCK
            && ++corruptPushCount >= MAX_CORRUPT_PUSHES)) {
      failAttempt(WriteFailure.ofRefusal(copy.link, failure));
    } else {
      recordLostServer(
          copy.link, copy.state == State.SENT ? copy.sendNanos : context.clock().getNanos());
      advance();
    }
  }

  void onHotGroup(int splitLevel) {
    group.raiseSplitLevel(source.group, splitLevel);
  }

  /** Finishes the slice if it is saved or has failed, and otherwise queues the copies it needs. */
  void advance() {
    if (done) {
      return;
    }
    if (source.attempt.hasFailed()) {
      finish();
      return;
    }
    removeLostCopies();
    if (usesDisk() ? Copies.hasDiskAcknowledgement(copies) : Copies.hasAcknowledgedPair(copies)) {
      finishSaved();
      return;
    }
    Copies.probeUnconfirmed(copies);
    if (countMissingCopies() > 0 && !Copies.hasSyncCopy(copies)) {
      addMissingCopies();
    }
    if (Copies.hasSyncCopy(copies) && countMissingCopies() > 0) {
      boolean hasSecondDomain = tryAddCopyInSecondDomain();
      if (!hasSecondDomain && Copies.hasDiskAcknowledgement(copies)) {
        finishSaved();
        return;
      }
    }
    if (context.clock().hasElapsed(startNanos, ServerLink.CONNECT_WAIT) || copies.isEmpty()) {
      replaceLateCopies();
      watchSparesIfSilent();
      // The groups that wait for a late server may have another.
      chargedQueues.stream()
          .filter(queue -> queue.getDelay() != Delay.NONE)
          .forEach(PushQueue::wakeGroups);
      checkTimeout();
    }
    if (!done) {
      copies.forEach(this::nameLaterHolders);
      scheduleTimer();
    }
  }

  /** Tells the server of {@code copy} about the copies that were added after its push. */
  private void nameLaterHolders(Copy copy) {
    if (copy.state != State.ACKNOWLEDGED
        || copy.namingHolders
        || copies.stream().noneMatch(copy::lacksHolder)) {
      return;
    }
    List<Holder> holders = Copies.listHolders(copies);
    copy.namingHolders = true;
    sender
        .getServers()
        .getCalls()
        .call(
            copy.link,
            Methods.RECORD_HOLDERS,
            RecordHoldersRequest.newBuilder()
                .setApplicationId(sender.getServers().getApplicationId())
                .setPlacement(candidates.getMessage())
                .addAllHolders(holders)
                .build(),
            response -> {
              copy.namingHolders = false;
              copy.namedHolders = holders;
              advance();
            },
            failure -> onFailed(copy, failure));
  }

  private void removeLostCopies() {
    for (int index = copies.size() - 1; index >= 0; index--) {
      Copy copy = copies.get(index);
      if (copy.isLost()) {
        copies.remove(index);
        copy.queue.remove(copy);
        recordLostServer(copy.link, context.clock().getNanos());
      } else if (copy.state == State.ACKNOWLEDGED && copy.link.hasFailed()) {
        // The acknowledgement ends with the connection, unless the slice is saved before.
        recordLostServer(copy.link, context.clock().getNanos());
      }
    }
    for (PushQueue queue : bypassedQueues) {
      if (queue.getLink().hasFailed()) {
        recordLostServer(queue.getLink(), context.clock().getNanos());
      }
    }
  }

  boolean usesDisk() {
    return candidates.getPlacement().durability() == Durability.DISK;
  }

  private int countMissingCopies() {
    return countMissingCopies(copy -> true);
  }

  private int countMissingCopies(Predicate<Copy> filter) {
    return Copies.countMissing(copies, usesDisk() ? 1 : 2, filter);
  }

  private void addMissingCopies() {
    if (copies.isEmpty()) {
      topologyHash = getClusterMap().getTopologyHash();
      failureHash = getClusterMap().getFailureHash();
    }
    boolean sync = usesDisk();
    CopySelector selector = newSelector(copies, sync);
    List<Copy> newCopies = new ArrayList<>(2);
    for (int count = countMissingCopies(); count > 0; count--) {
      int index = selector.claimCandidate(awaitsRechecks());
      if (index == CopySelector.NONE) {
        // At most one domain or rack is available, so one of its servers must acknowledge from
        // disk.
        index = sync ? CopySelector.NONE : selector.findAnyCandidate();
        newCopies = index == CopySelector.NONE ? List.of() : List.of(newCopy(index, true));
        break;
      }
      if (selector.isReady(index)) {
        newCopies.add(newCopy(index, sync));
      }
    }
    if (context.settings().replication() == Replication.SERVER
        && newCopies.size() == 2
        && newCopies.stream().allMatch(copy -> copy.queue.getDelay() == Delay.NONE)) {
      newCopies.get(0).forwardedCopy = newCopies.remove(1);
    }
    newCopies.forEach(this::addCopy);
    consideredCount = selector.getConsideredCount();
    if (copies.isEmpty() && consideredCount == candidates.size()) {
      // Servers may have joined since the map of the handle.
      sender.getServers().getMaps().refresh();
      sender.getServers().getMaps().replaceStaleMap(progressNanos);
    }
    ServerLink failedLink = selector.getFailedLink();
    if (failedLink != null && countMissingCopies() > 0 && !Copies.hasSyncCopy(copies)) {
      recordLostServer(failedLink, context.clock().getNanos());
    }
  }

  /**
   * Pairs the sync copy with a copy in memory in another domain of any rack, once that server is
   * ready. Returns false if no other domain has a server that is available or awaited.
   */
  private boolean tryAddCopyInSecondDomain() {
    CopySelector selector = newSelector(copies, false);
    int index = selector.claimCandidate(awaitsRechecks());
    if (index == CopySelector.NONE) {
      return false;
    }
    if (selector.isReady(index)) {
      addCopy(newCopy(index, false));
    }
    return true;
  }

  /** After two ping intervals, the watch has renewed all evidence. */
  private boolean awaitsRechecks() {
    return !context.clock().hasElapsed(startNanos, ServerLink.RECHECK_TIMEOUT);
  }

  /** Moves each late copy that is still queued, and hedges the others. */
  private void replaceLateCopies() {
    for (int index = copies.size() - 1; index >= 0; index--) {
      Copy copy = copies.get(index);
      if (copy.state == State.QUEUED) {
        // Late pushes may have left the send limit.
        sender.scheduleSend(copy.queue);
      } else if (copy.state == State.SENT) {
        sender.checkLateness(copy);
      }
      if (!isTimely(copy) && countMissingCopies(this::isTimely) > 0) {
        replaceCopy(copy);
      }
    }
  }

  private boolean isTimely(Copy copy) {
    return getDelay(copy) == Delay.NONE;
  }

  private Delay getDelay(Copy copy) {
    return switch (copy.state) {
      case QUEUED -> copy.queue.getDelay();
      case SENT -> sender.classifyDelay(copy.sendNanos, copy.sync);
      case ACKNOWLEDGED ->
          copies.stream()
              .filter(other -> !other.equals(copy) && !copy.isConfirmedFor(other))
              .map(other -> sender.classifyDelay(other.acknowledgementNanos, false))
              .max(Comparator.naturalOrder())
              .orElse(Delay.NONE);
    };
  }

  private void replaceCopy(Copy copy) {
    if (copy.forwardedCopy != null) {
      addCopy(copy.forwardedCopy);
      copy.forwardedCopy = null;
    }
    Delay delay;
    if (copy.state == State.ACKNOWLEDGED && context.detector().areAnswersLate()) {
      // Only the confirmation is missing, which a spare would need as well.
      delay = Delay.LATE;
    } else if (copy.state != State.QUEUED) {
      delay = sender.classifyDelay(waitStartNanos, copy.sync);
    } else if (lostServer && copy.queue.isCongested()) {
      delay = sender.classifyCreditDelay(waitStartNanos);
    } else {
      delay = copy.queue.getDelay();
    }
    if (copy.state != State.QUEUED
        && delay != Delay.OVERDUE
        && countMissingCopies(this::isTimely) > 1) {
      // If both servers are late, the client is probably the slow part.
      return;
    }
    int index =
        newSelector(copies.stream().filter(this::isTimely).toList(), copy.sync)
            .claimReplacement(
                delay,
                Duration.ofNanos(context.clock().getNanosSince(startNanos)),
                link -> hasUsed(link, copy.state == State.QUEUED));
    if (index == CopySelector.NONE) {
      return;
    }
    if (copy.state == State.QUEUED) {
      copies.remove(copy);
      copy.queue.remove(copy);
      if (!bypassedQueues.contains(copy.queue)) {
        bypassedQueues.add(copy.queue);
      }
    } else if (sender.tryStartHedge(copy)) {
      recordRedirect(copy.link, copy.sendNanos);
    } else {
      return;
    }
    addCopy(newCopy(index, copy.sync));
  }

  /** A queued copy does not return to a queue that it left, where it would lose its turn again. */
  private boolean hasUsed(ServerLink link, boolean includesBypassed) {
    return copies.stream().anyMatch(copy -> copy.link == link)
        || (includesBypassed && bypassedQueues.contains(sender.getQueue(link, lostServer)));
  }

  /**
   * Lets the silence timeouts of several unreachable servers run at the same time: those of the
   * spares when one server is silent. While many servers are late, the client may be short of CPU,
   * so that takes a timeout and a second silent server. Only if no spare answers either, as when a
   * rack fails, does the search widen, geometrically. Connections to a whole fleet would overload
   * the servers that are merely slow, and cause further timeouts.
   */
  private void watchSparesIfSilent() {
    if (!context.allowsSpeculation()) {
      return;
    }
    FailureDetector detector = context.detector();
    int depth = 0;
    if (countMissingCopies() > 0
        && (detector.hasRecentTimeout() || detector.areAnswersLate())
        && watch.hasServer(link -> detector.isSuspected(link, ServerLink.PING_INTERVAL))) {
      int spareLimit = candidates.getSpareLimit();
      depth =
          consideredCount <= spareLimit
              ? spareLimit
              : Math.min(candidates.size(), consideredCount * spareLimit);
    } else if (context.clock().hasElapsed(startNanos, ServerLink.RESPONSIVE_PERIOD)
        && watch.hasServer(link -> link.isWritable() && !link.isResponsive())) {
      if (detector.areAnswersLate() || sender.isDelayCommon()) {
        watchFallbackPairs();
      } else {
        depth = candidates.getSpareLimit();
      }
    }
    for (int index = 0; index < depth; index++) {
      if (detector.isSilenceSignificant(candidates.getLink(index))) {
        watch.add(candidates.getLink(index));
      }
    }
  }

  /**
   * Watches the two servers that would take the slice after the loss of any one rack or domain.
   * They are the primaries, and one spare if two of those share a rack. While answers are late, a
   * connection that opens only after a timeout would be too late for the redirect's 5 s.
   */
  private void watchFallbackPairs() {
    for (int primaryIndex = 0; primaryIndex < candidates.getPrimaryCount(); primaryIndex++) {
      ServerLink primary = candidates.getLink(primaryIndex);
      IntStream.range(0, candidates.getSpareLimit())
          .mapToObj(candidates::getLink)
          .filter(primary::isIndependentOf)
          .limit(2)
          .forEach(watch::add);
    }
  }

  /** The slice makes progress while every server that it waits for acknowledges other slices. */
  private void checkTimeout() {
    copies.stream()
        .filter(copy -> copy.state != State.ACKNOWLEDGED)
        .mapToLong(copy -> copy.queue.getAcknowledgementNanos())
        .min()
        .ifPresent(nanos -> progressNanos = Math.max(progressNanos, nanos));
    WriteFailure failure = WriteFailure.findTimeout(sender, candidates, progressNanos);
    if (failure != null) {
      failAttempt(failure);
    }
  }

  /** Wakes the slice when a wait for a connection ends, or a copy may have become late. */
  private void scheduleTimer() {
    if (timer == null) {
      boolean awaitsConnection =
          countMissingCopies() > 0
              && !context.clock().hasElapsed(startNanos, ServerLink.PING_INTERVAL);
      timer =
          context
              .loop()
              .schedule(
                  awaitsConnection ? ServerLink.CONNECT_WAIT : ServerLink.PING_INTERVAL,
                  () -> {
                    timer = null;
                    advance();
                  });
    }
  }

  /** {@code sync} applies to the copies that are added to {@code keptCopies}. */
  private CopySelector newSelector(List<Copy> keptCopies, boolean sync) {
    return new CopySelector(
        candidates,
        link -> sender.getQueue(link, lostServer),
        watch,
        keptCopies,
        sync || Copies.hasSyncCopy(keptCopies),
        context.detector());
  }

  /**
   * If holders of 0.2.1 might not notice the loss of the new copy, they must check the group. So
   * those that were already told otherwise get the slice again.
   */
  private Copy newCopy(int candidateIndex, boolean sync) {
    ServerLink link = candidates.getLink(candidateIndex);
    if (!usesDisk()
        && (topologyHash != getClusterMap().getTopologyHash()
            || failureHash != getClusterMap().getFailureHash()
            || link.isReportedDead()
            || link.isUnregistered()
            || !candidates.isWatched(candidateIndex))) {
      topologyHash = ClusterMap.UNMATCHED_TOPOLOGY_HASH;
      copies.forEach(this::resendIfOutdated);
    }
    return new Copy(this, link, candidateIndex, sync, sender.getQueue(link, lostServer));
  }

  private ClusterMap getClusterMap() {
    return sender.getServers().getClusterMap();
  }

  private void resendIfOutdated(Copy copy) {
    if (!done
        && copy.state == State.ACKNOWLEDGED
        && !copy.sync
        && !copy.recordsHolders()
        && copy.sentTopologyHash != topologyHash) {
      enqueue(copy);
    }
  }

  private void addCopy(Copy copy) {
    copies.add(copy);
    enqueue(copy);
  }

  private void enqueue(Copy copy) {
    copy.state = State.QUEUED;
    copy.queue = sender.getQueue(copy.link, lostServer);
    copy.queue.add(copy);
  }

  private void recordAcknowledgement(Copy copy) {
    copy.state = State.ACKNOWLEDGED;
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
            sender.getServers().getApplicationId(),
            candidates.getPlacement(),
            copy.link.getServerId(),
            byteCount);
  }

  private void recordLostServer(ServerLink link, long sinceNanos) {
    recordRedirect(link, sinceNanos);
    if (!lostServer) {
      lostServer = true;
      waitStartNanos = sinceNanos;
      group.recordLostServer();
      for (Copy copy : copies) {
        if (copy.state == State.QUEUED) {
          copy.queue.remove(copy);
          enqueue(copy);
        }
      }
    }
  }

  /** The statistics are in real time. */
  private void recordRedirect(ServerLink link, long sinceNanos) {
    wait.recordRedirect(link, context.getNanos() - context.clock().getNanosSince(sinceNanos));
  }

  private void finishSaved() {
    for (Copy copy : copies) {
      if (copy.state == State.ACKNOWLEDGED) {
        source.attempt.addLocation(candidates.getPlacement().splitLevel(), copy.candidateIndex);
      } else if (copy.state == State.SENT && !isTimely(copy)) {
        sender.recordHedgeWin(this);
        copy.queue.recordBypass();
      }
    }
    if (!usesDisk() && Copies.hasDiskAcknowledgement(copies)) {
      context.metrics().add(ClientMetrics.Counter.SINGLE_COPY_SLICES, 1);
    }
    bypassedQueues.forEach(PushQueue::recordBypass);
    progressNanos = context.getNanos();
    wait.reportSaved(context);
    finish();
  }

  void failAttempt(WriteFailure failure) {
    if (!done) {
      source.attempt.fail(failure);
      finish();
      group.dropAttempt(source.attempt);
    }
  }

  private void finish() {
    done = true;
    watch.close();
    if (timer != null) {
      timer.cancel();
    }
    copies.forEach(copy -> copy.queue.remove(copy));
    chargedQueues.forEach(queue -> queue.releaseBytes(byteCount));
    chargedQueues.clear();
    group.removeSlice(this);
    source.releaseBlocks(wait.getCause(), wait.getServerId());
  }
}
