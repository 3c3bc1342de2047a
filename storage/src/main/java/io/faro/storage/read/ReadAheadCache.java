package io.faro.storage.read;

import static java.util.Objects.requireNonNull;

import io.faro.storage.buffer.PinnedRun;
import io.faro.storage.catalog.Run;
import io.faro.storage.catalog.SegmentFiles;
import io.faro.storage.format.RunSummary;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reads runs with very small partitions in windows that also serve the neighbouring partitions,
 * because direct I/O has no read-ahead. See journal/slow-cases.md. Thread-safe.
 */
final class ReadAheadCache {
  private static final int MAX_PARTITION_BYTES = 4 << 10;
  private static final int PARTITIONS_PER_WINDOW = 64;
  private static final int MIN_WINDOW_BYTES = 4 << 10;
  private static final int MAX_WINDOW_BYTES = 64 << 10;

  /** A read's windows may fill this fraction of the cache, or they are evicted before a reuse. */
  private static final int CAPACITY_DIVISOR = 4;

  private final long capacityBytes;
  private final RunPartCache windows;

  ReadAheadCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.windows = new RunPartCache(capacityBytes);
  }

  /** Returns whether {@code selection}, one of {@code runCount} in a read, gains from windows. */
  boolean isWorthwhile(Selection selection, int runCount) {
    RunSummary summary = selection.source.run().getSummary();
    int windowBytes = computeWindowBytes(summary);
    return selection.source.segment() != null
        && computeMeanPartitionBytes(summary) <= MAX_PARTITION_BYTES
        && selection.getDataOffset(selection.size() - 1) - selection.getDataOffset(0)
            <= windowBytes / 4
        && selection.getByteCount() <= windowBytes / 4
        && (long) runCount * windowBytes <= capacityBytes / CAPACITY_DIVISOR;
  }

  /** Copies the selected blocks of a stored run to {@code output}, without verifying them. */
  void read(Selection selection, SegmentFiles files, ByteBuffer output) throws IOException {
    for (int index = 0; index < selection.size(); index++) {
      output.limit(output.position() + selection.getBlockLength(index));
      readRange(selection.source, files, selection.getDataOffset(index), output);
    }
  }

  private void readRange(PinnedRun pin, SegmentFiles files, int dataOffset, ByteBuffer destination)
      throws IOException {
    Run run = pin.run();
    int windowBytes = computeWindowBytes(run.getSummary());
    for (int offset = dataOffset; destination.hasRemaining(); ) {
      int windowIndex = offset / windowBytes;
      int windowStart = windowIndex * windowBytes;
      byte[] window = windows.get(run, windowIndex);
      if (window == null) {
        window = new byte[Math.min(windowBytes, run.getSummary().dataBytes() - windowStart)];
        files.read(
            requireNonNull(pin.segment()),
            pin.getDataPosition() + windowStart,
            ByteBuffer.wrap(window));
        windows.put(run, windowIndex, window);
      }
      int length = Math.min(destination.remaining(), windowStart + windowBytes - offset);
      destination.put(window, offset - windowStart, length);
      offset += length;
    }
  }

  private static int computeWindowBytes(RunSummary summary) {
    long bytes = (long) PARTITIONS_PER_WINDOW * computeMeanPartitionBytes(summary);
    return (int) Math.max(MIN_WINDOW_BYTES, Math.min(MAX_WINDOW_BYTES, bytes));
  }

  private static int computeMeanPartitionBytes(RunSummary summary) {
    return summary.dataBytes() / (summary.maxPartition() - summary.minPartition() + 1);
  }
}
