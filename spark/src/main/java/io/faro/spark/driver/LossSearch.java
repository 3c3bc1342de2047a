package io.faro.spark.driver;

import io.faro.client.Blocking;
import io.faro.client.FaroClient;
import io.faro.client.ReadRequest;
import io.faro.client.ShuffleHandle;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.PartitionLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.spark.scheduler.MapStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One search of a shuffle for map outputs with missing blocks.
 *
 * @param startNanos when the loss was reported. The timeouts count from then, so searches that are
 *     queued behind each other wait for a dead server together.
 */
record LossSearch(FaroClient client, long startNanos) {
  private static final Logger LOG = LoggerFactory.getLogger(LossSearch.class);

  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(60);

  /** How long all requests of a search together wait for servers that are down. */
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(10);

  /** The timeout of the requests after that. They still get the answers of available servers. */
  private static final Duration MIN_SERVER_TIMEOUT = Duration.ofMillis(100);

  private static final int STREAMS_PER_REQUEST = 1 << 17;

  /** Blocks until all partitions are searched or the timeout expires. */
  Set<Long> findLostAttempts(ShuffleHandle handle, List<MapStatus> statuses) {
    Set<Long> lostAttemptIds = new HashSet<>();
    long deadlineNanos = startNanos + SEARCH_TIMEOUT.toNanos();
    int partitionCount = handle.getPartitionCount();
    // In Spark's order, even a search that times out has sampled every group's servers.
    PartitionLayout layout = new PartitionLayout(partitionCount);
    long serverDeadlineNanos = startNanos + SERVER_TIMEOUT.toNanos();
    for (int partition = 0; partition < partitionCount && System.nanoTime() - deadlineNanos < 0; ) {
      List<MapStatus> remaining =
          statuses.stream().filter(status -> !lostAttemptIds.contains(status.mapId())).toList();
      if (remaining.isEmpty()) {
        break;
      }
      ReadRequest.Builder request = ReadRequest.newBuilder();
      for (int count = 0; count < STREAMS_PER_REQUEST && partition < partitionCount; partition++) {
        int storedPartition = layout.toStoredPartition(partition);
        for (MapStatus status : remaining) {
          if (status.getSizeForBlock(partition) > 0) {
            int hint = MapLocations.getLocationHint(status.location());
            request.addStream(status.mapId(), hint, storedPartition);
            count++;
          }
        }
      }
      Duration timeout =
          Duration.ofNanos(
              Math.max(serverDeadlineNanos - System.nanoTime(), MIN_SERVER_TIMEOUT.toNanos()));
      try {
        CompletableFuture<long[]> search =
            client
                .findMissingAttempts(handle, request.build(), timeout)
                .orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        Arrays.stream(Blocking.await(search)).forEach(lostAttemptIds::add);
      } catch (IOException e) {
        LOG.warn("Cannot search {} for further losses", handle, e);
        break;
      }
    }
    return lostAttemptIds;
  }
}
