package io.faro.spark.read;

import io.faro.client.BlockingReader;
import io.faro.client.MissingDataException;
import io.faro.client.ShuffleReader;
import io.faro.spark.driver.LossEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.unsafe.Platform;

/**
 * The concatenated payloads of a read. It reports the task's read metrics, and turns missing data
 * into the fetch failure that makes Spark recompute it.
 */
final class BlockInput extends InputStream {
  private static final int METRICS_INTERVAL_BYTES = 1 << 20;

  private final BlockingReader reader;
  private final InputStream payloads;
  private final TaskContext context;
  private final ShuffleReadMetricsReporter metrics;
  private long reportedBytes;
  private long reportedBlocks;
  private long reportedWaitMillis;

  BlockInput(ShuffleReader reader, TaskContext context, ShuffleReadMetricsReporter metrics) {
    this.reader = new BlockingReader(reader, context::killTaskIfInterrupted);
    this.payloads = this.reader.openConcatenatedStreams();
    this.context = context;
    this.metrics = metrics;
  }

  @Override
  public int read() throws IOException {
    try {
      return payloads.read();
    } catch (MissingDataException e) {
      throw failFetch(e);
    }
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (reader.getByteCount() - reportedBytes >= METRICS_INTERVAL_BYTES) {
      reportMetrics();
    }
    try {
      return payloads.read(target, offset, length);
    } catch (MissingDataException e) {
      throw failFetch(e);
    }
  }

  /**
   * A fetch failure can name only one map or all maps of an executor. So the driver unregisters the
   * lost maps first, and the failure names none.
   */
  private AssertionError failFetch(MissingDataException cause) {
    try {
      LossEndpoint.reportLoss(cause, context);
    } catch (IOException e) {
      // The next stage attempt reports the loss again.
      cause.addSuppressed(e);
    }
    // The constructor marks the task as failed, even if a deserializer wraps the exception.
    Platform.throwException(
        new FetchFailedException(
            null, cause.getShuffleId(), -1, -1, cause.getPartition(), cause.toString(), cause));
    return new AssertionError("unreachable");
  }

  private void reportMetrics() {
    long waitMillis = TimeUnit.NANOSECONDS.toMillis(reader.getWaitNanos());
    metrics.incRemoteBytesRead(reader.getByteCount() - reportedBytes);
    metrics.incRemoteBlocksFetched(reader.getBlockCount() - reportedBlocks);
    metrics.incFetchWaitTime(waitMillis - reportedWaitMillis);
    reportedBytes = reader.getByteCount();
    reportedBlocks = reader.getBlockCount();
    reportedWaitMillis = waitMillis;
  }

  @Override
  public void close() {
    reportMetrics();
    context.taskMetrics().mergeShuffleReadMetrics();
    reader.close();
  }
}
