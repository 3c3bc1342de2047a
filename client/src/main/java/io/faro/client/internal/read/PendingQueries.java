package io.faro.client.internal.read;

import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.HedgePolicy;
import io.faro.client.internal.connection.RecoveryBudget.Purpose;
import io.faro.client.internal.connection.ServerLink;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one search that are in progress, and what they cost the recovery budget. While a
 * holder has a call, every other one is a hedge. Confined to the client's loop.
 */
final class PendingQueries {
  private final ClientContext context;
  private final HedgePolicy hedging;

  /** Oldest first. */
  private final List<LocateCall> calls = new ArrayList<>();

  PendingQueries(ClientContext context, HedgePolicy hedging) {
    this.context = context;
    this.hedging = hedging;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  boolean hasServer(ServerLink link) {
    return calls.stream().anyMatch(call -> call.link == link);
  }

  Stream<LocateCall> selectHolderCalls() {
    return calls.stream().filter(call -> call.query.asksHolder);
  }

  boolean areAllOverdue() {
    return calls.stream().allMatch(this::isOverdue);
  }

  /** Adds {@code call} and returns true, unless it may not hedge {@code original} yet. */
  boolean tryAdd(LocateCall call, @Nullable LocateCall original, int inlineBytes) {
    if (original != null) {
      if (!hedging.tryStartHedge(inlineBytes, getAgeNanos(original))) {
        return false;
      }
      call.hedgeBytes = inlineBytes;
    }
    call.charged = !call.query.asksHolder && context.budget().tryAcquire(Purpose.PROBE, 0);
    calls.add(call);
    return true;
  }

  /** Ends a call whose last page had {@code byteCount} bytes. Returns whether it was fast. */
  boolean removeAnswered(LocateCall call, int byteCount, boolean hadBlocks) {
    long latencyNanos = getAgeNanos(call);
    boolean fast = hedging.isFast(latencyNanos);
    remove(call, true, fast || !hadBlocks);
    hedging.recordResponse(byteCount, latencyNanos);
    return fast;
  }

  void removeFailed(LocateCall call) {
    remove(call, false, true);
  }

  void cancelAll() {
    List.copyOf(calls).forEach(call -> remove(call, true, false));
  }

  /**
   * A server that is slow to read its memory has a slow link or process, which later reads avoid.
   */
  void markSlowServers(LocateCall winner) {
    for (LocateCall call : calls) {
      if (call.query.memoryOnly && call.startNanos < winner.startNanos && isOverdue(call)) {
        call.link.getActivity().recordSlowRead();
      }
    }
  }

  private void remove(LocateCall call, boolean refundsProbe, boolean refundsHedge) {
    calls.remove(call);
    call.cancel();
    if (call.charged && refundsProbe) {
      context.budget().refund(Purpose.PROBE, 0);
    }
    if (call.hedgeBytes >= 0 && refundsHedge) {
      hedging.recordWin(call.hedgeBytes);
    }
  }

  /** A server that is no holder rarely has the blocks, so its queue does not hold up the search. */
  private boolean isOverdue(LocateCall call) {
    return call.query.asksHolder
        ? hedging.isOverdue(getAgeNanos(call))
        : !hedging.isFast(getAgeNanos(call));
  }

  private long getAgeNanos(LocateCall call) {
    return context.clock().getNanosSince(call.startNanos);
  }
}
