package io.faro.client.internal.write;

import io.faro.client.WaitCause;
import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ServerLink;
import io.faro.core.Durability;
import io.faro.core.placement.GroupPlacement;
import io.faro.transport.proto.Placement;
import io.faro.transport.rpc.RpcConnection;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sealed blocks of one attempt and one group, which are routed and saved as a unit. Confined to the
 * client's loop.
 */
final class Slice {
  private static final Duration OVERDUE_AGE = Duration.ofMillis(1500);
  private static final Duration OVERDUE_REDIRECT_AGE = Duration.ofSeconds(1);

  /**
   * An idle connection outlives a server that lost power. So an acknowledgement counts only if its
   * server has answered at most this long before the second one, which is shorter than any restart
   * and repair.
   */
  private static final Duration MAX_ACKNOWLEDGEMENT_SILENCE = Duration.ofMillis(250);

  final AttemptProgress attempt;

  /** The group's placement at split level 0. */
  final GroupPlacement group;

  final ByteBuf blocks;
  final int byteCount;
  private final SealedBuffer source;

  /** The copies that are queued, sent or acknowledged. */
  final List<Copy> copies = new ArrayList<>(2);

  /** The servers that have acknowledged a copy, or whose queue a copy has left. */
  final List<ServerLink> earlierLinks = new ArrayList<>(2);

  GroupPlacement placement;
  WaitCause waitCause = WaitCause.PUSH;
  long assignmentNanos;
  long progressNanos;
  long acknowledgementNanos;
  long redirectStartNanos;
  int corruptPushCount;
  boolean metFillingServer;
  boolean hedged;
  boolean done;

  Slice(SealedBuffer source, ByteBuf blocks) {
    this.source = source;
    this.attempt = source.attempt;
    this.group = source.group;
    this.placement = source.group;
    this.progressNanos = source.progressNanos;
    this.blocks = blocks;
    this.byteCount = blocks.readableBytes();
  }

  /** Gives up the slice's share of its buffer. */
  void release() {
    source.releaseSlice(waitCause);
  }

  int getRequiredCopyCount() {
    return group.durability() == Durability.DISK ? 1 : 2;
  }

  /** Returns whether every other copy is acknowledged. */
  boolean awaitsOnly(Copy copy) {
    return copies.stream().allMatch(other -> other == copy || other.acknowledged);
  }

  boolean hasSyncCopy() {
    for (Copy copy : copies) {
      if (copy.sync) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a copy on {@code link} would be independent of every other copy. */
  boolean acceptsCopyOn(ServerLink link) {
    for (Copy copy : copies) {
      if (!copy.link.getMember().isIndependentOf(link.getMember())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the slice has lost one of its servers, at {@link #redirectStartNanos}. */
  boolean isRedirected() {
    return waitCause == WaitCause.WRITE_REDIRECT;
  }

  /** Returns whether the slice may use more than three servers, to meet its limit of 5 s. */
  boolean isOverdue(long nowNanos) {
    return isRedirected()
        ? nowNanos - redirectStartNanos >= OVERDUE_REDIRECT_AGE.toNanos()
        : nowNanos - assignmentNanos >= OVERDUE_AGE.toNanos();
  }

  /** The slice on its way to one server, or acknowledged by it. */
  static final class Copy {
    final Slice slice;
    final ServerLink link;
    final Placement placement;
    final int candidateIndex;
    final boolean sync;

    /** The connection that carried the push; null while the copy is queued. */
    @Nullable RpcConnection connection;

    /** The second copy, if this copy's server is asked to forward it. It is not in any queue. */
    @Nullable Copy forwardedCopy;

    /** The copy's position in every queue that it enters; 0 until the first. */
    long sequence;

    long sendNanos;
    boolean acknowledged;

    /** Which of its server's two queues has the copy, or sent it. */
    boolean redirected;

    Copy(Slice slice, CandidateList candidates, int candidateIndex, boolean sync) {
      this.slice = slice;
      this.link = candidates.getLink(candidateIndex);
      this.placement = candidates.getMessage();
      this.candidateIndex = candidateIndex;
      this.sync = sync;
    }

    /** Returns whether the copy's server must answer again before its acknowledgement counts. */
    boolean needsConfirmation() {
      return slice.acknowledgementNanos - link.getLastResponseNanos()
          > MAX_ACKNOWLEDGEMENT_SILENCE.toNanos();
    }

    boolean isQueued() {
      return connection == null;
    }

    /**
     * Returns whether the copy was acknowledged from the memory of a server that may have crashed.
     */
    boolean isStale() {
      return acknowledged && !sync && (connection == null || !connection.isOpen());
    }
  }
}
