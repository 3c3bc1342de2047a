package io.faro.spark;

import io.faro.client.ClientOptions;
import io.faro.client.ClientSettings;
import java.util.Map;
import org.apache.spark.SparkConf;

/**
 * Sizes an executor's off-heap buffers so that they fit in its container's memory overhead. See
 * journal/bug-spark-memory-overhead.md for the measurements behind the constants.
 */
final class BufferSizes {
  /**
   * What an executor's JVM uses beside its heap: classes, code, stacks and the allocator's slack.
   */
  private static final long JVM_BYTES = 240 << 20;

  /** The tables of the G1 collector take the heap size divided by this. */
  private static final int COLLECTOR_DIVISOR = 20;

  /** The built-in shuffle's buffers take about as much, whatever the overhead is. */
  private static final long MIN_BUDGET_BYTES = 32 << 20;

  /** Smaller buffers make a read fetch less than one large block in each request. */
  private static final long MIN_READ_BYTES = 4 << 20;

  private BufferSizes() {}

  /** Returns default values of client options, which never exceed the client's own defaults. */
  static Map<String, String> computeDefaults(SparkConf conf, long heapBytes, int processorCount) {
    long unusedBytes = getOverheadBytes(conf) - JVM_BYTES - heapBytes / COLLECTOR_DIVISOR;
    // The other half is for Python workers, native libraries and the buffers' excess.
    long budgetBytes = Math.max(MIN_BUDGET_BYTES, unusedBytes / 2);
    long writeBytes =
        Math.min(budgetBytes / 2, ClientSettings.computeDefaultTotalWriteBufferBytes());
    long readBytes = Math.min(budgetBytes / 2, ClientSettings.computeDefaultTotalReadBufferBytes());
    // A read keeps the size of its batches, so the first reads must leave memory for the others.
    long taskReadBytes =
        Math.max(MIN_READ_BYTES, readBytes / conf.getInt("spark.executor.cores", processorCount));
    return Map.of(
        ClientOptions.WRITE_TOTAL_BUFFER_SIZE.key(),
        formatSize(writeBytes),
        ClientOptions.READ_TOTAL_BUFFER_SIZE.key(),
        formatSize(readBytes),
        ClientOptions.READ_BUFFER_SIZE.key(),
        formatSize(Math.min(taskReadBytes, ClientSettings.DEFAULTS.readBufferBytes())));
  }

  /** Returns what Spark adds to the heap size when it requests a container. */
  private static long getOverheadBytes(SparkConf conf) {
    double factor = conf.getDouble("spark.executor.memoryOverheadFactor", 0.1);
    long defaultMebibytes =
        Math.max(
            (long) (factor * conf.getSizeAsMb("spark.executor.memory", "1g")),
            conf.getSizeAsMb("spark.executor.minMemoryOverhead", "384m"));
    return conf.getSizeAsMb("spark.executor.memoryOverhead", defaultMebibytes + "m") << 20;
  }

  private static String formatSize(long byteCount) {
    return Math.min(byteCount >> 20, 64 << 10) + "m";
  }
}
