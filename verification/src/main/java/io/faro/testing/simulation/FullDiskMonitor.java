package io.faro.testing.simulation;

import io.faro.storage.StorageStatistics;
import io.faro.testing.history.Event;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Samples when a server's disks leave no room for a push. Only then may a write wait for the object
 * store, whose uploads make that room.
 */
final class FullDiskMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  /** The part of the buffer that flow control reserves. */
  private static final int RESERVE_DIVISOR = 8;

  private final SimulatedCluster cluster;
  private final LongSupplier clockMillis;
  private final NavigableSet<Long> fullTimesMillis = new TreeSet<>();

  FullDiskMonitor(SimulatedCluster cluster, LongSupplier clockMillis) {
    this.cluster = cluster;
    this.clockMillis = clockMillis;
  }

  void startSampling() {
    for (SimulatedServer server : cluster.getServers()) {
      if (server.isRunning()) {
        server.requestStatistics().thenAccept(this::recordSample);
      }
    }
    cluster.scheduler.schedule(SAMPLE_INTERVAL, this::startSampling);
  }

  boolean isWriteAtFullDisks(Event event) {
    return event instanceof Event.Wait wait
        && wait.operation() == Event.Operation.WRITE
        && !fullTimesMillis.subSet(wait.time().startMillis(), wait.time().endMillis()).isEmpty();
  }

  private void recordSample(StorageStatistics storage) {
    long freeBytes = storage.availableBytes() + storage.reservedBytes();
    if (freeBytes < storage.bufferCapacityBytes() / RESERVE_DIVISOR) {
      fullTimesMillis.add(clockMillis.getAsLong());
    }
  }
}
