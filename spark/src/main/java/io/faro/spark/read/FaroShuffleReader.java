package io.faro.spark.read;

import io.faro.client.FaroClient;
import io.faro.client.ReadRequest;
import io.faro.spark.codec.ChunkDecoder;
import io.faro.spark.codec.ChunkFormat;
import io.faro.spark.compat.SparkVersions;
import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.MapLocations;
import io.faro.spark.shuffle.ReadRange;
import org.apache.spark.Aggregator;
import org.apache.spark.InterruptibleIterator;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.shuffle.ShuffleReader;
import org.apache.spark.storage.ShuffleBlockId;
import org.apache.spark.util.TaskCompletionListener;
import scala.Option;
import scala.Product2;
import scala.collection.Iterator;

/** Reads a range of partitions from a range of maps, then aggregates and sorts as requested. */
public final class FaroShuffleReader<K, C> implements ShuffleReader<K, C> {
  private final FaroClient client;
  private final ChunkFormat format;
  private final FaroShuffleHandle handle;
  private final ShuffleDependency<Object, Object, Object> dependency;
  private final ReadRange range;
  private final TaskContext context;
  private final ShuffleReadMetricsReporter metrics;

  public FaroShuffleReader(
      FaroClient client,
      ChunkFormat format,
      FaroShuffleHandle handle,
      ReadRange range,
      TaskContext context,
      ShuffleReadMetricsReporter metrics) {
    this.client = client;
    this.format = format;
    this.handle = handle;
    this.dependency = handle.dependency();
    this.range = range;
    this.context = context;
    this.metrics = metrics;
  }

  @Override
  @SuppressWarnings("unchecked") // The plugin never inspects keys, values or combiners.
  public Iterator<Product2<K, C>> read() {
    BlockInput input =
        new BlockInput(
            client.newReader(handle.getClientHandle(), createRequest()), context, metrics);
    context.addTaskCompletionListener((TaskCompletionListener) ignored -> input.close());
    Serializer serializer = dependency.serializer();
    ChunkDecoder decoder =
        new ChunkDecoder(format, input, serializer.supportsRelocationOfSerializedObjects());
    Iterator<Product2<Object, Object>> records =
        new RecordIterator(decoder, serializer.newInstance(), context, metrics, input::close);
    if (dependency.keyOrdering().isDefined() || dependency.aggregator().isDefined()) {
      return new InterruptibleIterator<>(
          context, (Iterator<Product2<K, C>>) aggregateAndSort(records));
    }
    return (Iterator<Product2<K, C>>) (Iterator<?>) records;
  }

  private ReadRequest createRequest() {
    ReadRequest.Builder request = ReadRequest.newBuilder();
    var locations =
        SparkEnv.get()
            .mapOutputTracker()
            .getMapSizesByExecutorId(
                handle.shuffleId(),
                range.startMapIndex(),
                range.endMapIndex(),
                range.startPartition(),
                range.endPartition());
    while (locations.hasNext()) {
      var location = locations.next();
      int hint = MapLocations.getLocationHint(location._1());
      for (var blocks = location._2().iterator(); blocks.hasNext(); ) {
        ShuffleBlockId block = (ShuffleBlockId) blocks.next()._1();
        request.addStream(block.mapId(), hint, block.reduceId());
      }
    }
    return request.build();
  }

  private Iterator<?> aggregateAndSort(Iterator<Product2<Object, Object>> records) {
    Option<Aggregator<Object, Object, Object>> aggregator = dependency.aggregator();
    if (dependency.mapSideCombine()) {
      // The values are combiners already.
      var mergeCombiners = aggregator.get().mergeCombiners();
      aggregator = Option.apply(new Aggregator<>(value -> value, mergeCombiners, mergeCombiners));
    }
    if (dependency.keyOrdering().isEmpty()) {
      return aggregator.get().combineValuesByKey(records, context);
    }
    return SparkVersions.createSorter(
            context, aggregator, dependency.keyOrdering(), dependency.serializer())
        .insertAllAndUpdateMetrics(records);
  }
}
