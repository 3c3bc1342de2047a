package io.faro.client.internal.write;

import io.faro.client.internal.connection.CandidateList;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.placement.GroupPlacement;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides when an unsaved slice fails its attempt. Confined to the client's loop. */
final class WriteTimeouts {
  private final ClientContext context;
  private final ServerTable servers;
  private final PushQueues queues;

  WriteTimeouts(ServerTable servers, PushQueues queues) {
    this.context = servers.getContext();
    this.servers = servers;
    this.queues = queues;
  }

  /**
   * Returns why {@code slice} must wait no longer, or null. It makes progress while the servers
   * that it waits for acknowledge other slices.
   */
  @Nullable String findProblem(Slice slice) {
    slice.copies.stream()
        .filter(copy -> !copy.acknowledged)
        .mapToLong(copy -> queues.getQueue(copy).getAcknowledgementNanos())
        .min()
        .ifPresent(nanos -> slice.progressNanos = Math.max(slice.progressNanos, nanos));
    return findProblem(slice.placement, slice.progressNanos);
  }

  /** Returns why blocks whose last progress was at {@code progressNanos} must fail, or null. */
  @Nullable String findProblem(GroupPlacement placement, long progressNanos) {
    Duration timeout = context.settings().writeTimeout();
    String refusal = servers.findCredentialRefusal(progressNanos);
    if (refusal != null || !context.hasElapsed(progressNanos, timeout)) {
      return refusal;
    }
    CandidateList candidates = servers.getCandidates(placement);
    String problems =
        IntStream.range(0, candidates.getPrimaryCount())
            .mapToObj(candidates::getLink)
            .map(link -> link.isWritable() ? link + ": connected" : link.describeProblem())
            .collect(Collectors.joining("; "));
    return "blocks of partitions %d to %d were not saved within %d ms (%s)"
        .formatted(
            placement.startPartition(), placement.endPartition() - 1, timeout.toMillis(), problems);
  }
}
