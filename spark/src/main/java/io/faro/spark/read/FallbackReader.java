package io.faro.spark.read;

import io.faro.spark.driver.DriverClient;
import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.ReadRange;
import java.io.IOException;
import java.io.InputStream;
import org.apache.spark.FetchFailed;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.TaskContext;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.shuffle.ShuffleReader;
import org.jspecify.annotations.Nullable;
import scala.Product2;
import scala.collection.Iterator;

/**
 * Reads from the built-in shuffle in the same order as from Faro. Spark's reader delivers blocks as
 * they arrive, so a recomputed task would compute other sums and lists.
 */
public final class FallbackReader<K, C> implements ShuffleReader<K, C> {
  private final ShuffleDependency<Object, Object, Object> dependency;
  private final DriverClient driver;
  private final Serializer serializer;
  private final TaskContext context;
  private final ShuffleReadMetricsReporter metrics;
  private final FallbackBlocks blocks;

  public FallbackReader(
      FaroShuffleHandle handle,
      Serializer serializer,
      TaskContext context,
      MapOutputs outputs,
      ReadRange range,
      ShuffleReadMetricsReporter metrics) {
    this.dependency = handle.dependency();
    this.driver = new DriverClient(handle, context);
    this.serializer = serializer;
    this.context = context;
    this.metrics = metrics;
    this.blocks = new FallbackBlocks(dependency, context, outputs, range, metrics);
  }

  @Override
  public Iterator<Product2<K, C>> read() {
    RecordIterator records =
        new RecordIterator(
            this::openNextBlock,
            serializer.newInstance(),
            context,
            metrics,
            context.taskMetrics()::mergeShuffleReadMetrics);
    return FaroShuffleReader.aggregateAndSort(records, dependency, serializer, context);
  }

  /**
   * All readers fail at the same map, so Spark learns of only one lost executor in each stage
   * attempt. The report lets the driver recompute all maps before the stage would abort.
   */
  private @Nullable InputStream openNextBlock() throws IOException {
    try {
      return blocks.openNextBlock();
    } catch (Exception e) {
      if (e instanceof FetchFailedException failure
          && failure.toTaskFailedReason() instanceof FetchFailed reason) {
        driver.reportLoss(reason.mapId());
      }
      throw e;
    }
  }
}
