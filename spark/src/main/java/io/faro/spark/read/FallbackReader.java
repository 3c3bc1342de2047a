package io.faro.spark.read;

import io.faro.spark.shuffle.ReadRange;
import java.util.ArrayDeque;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.function.BiFunction;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.shuffle.ShuffleReader;
import org.jspecify.annotations.Nullable;
import scala.Product2;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;

/**
 * Reads from the built-in shuffle in the order of the maps, with one of Spark's readers for each. A
 * single reader delivers blocks as they arrive, so a recomputed task would compute other sums.
 */
public final class FallbackReader<K, C> implements ShuffleReader<K, C> {
  /** Spark takes time linear in the map count to create a reader. */
  private static final int MAX_MAP_COUNT = 2000;

  private static final int MAX_PREFETCH_COUNT = 32;
  private static final long MAX_PREFETCH_BYTES = 16 << 20;

  private record MapInput<T>(T source, long byteCount) {}

  private final Queue<MapInput<ShuffleReader<K, C>>> readers = new ArrayDeque<>();

  private FallbackReader() {}

  /**
   * Returns a single reader of Spark's if that must aggregate or sort, or the maps are too many.
   *
   * @param readerFactory creates Spark's reader of a half-open range of maps
   */
  public static <K, C> ShuffleReader<K, C> create(
      ShuffleDependency<?, ?, ?> dependency,
      MapOutputs outputs,
      ReadRange range,
      BiFunction<Integer, Integer, ShuffleReader<K, C>> readerFactory) {
    if (dependency.aggregator().isDefined()
        || dependency.keyOrdering().isDefined()
        || outputs.getMapCount() > MAX_MAP_COUNT) {
      return readerFactory.apply(range.startMapIndex(), range.endMapIndex());
    }
    FallbackReader<K, C> reader = new FallbackReader<>();
    for (int offset = 0; offset < outputs.getMapCount(); offset++) {
      long byteCount = outputs.sumBytes(offset, range.startPartition(), range.endPartition());
      int mapIndex = range.startMapIndex() + offset;
      if (byteCount > 0) {
        reader.readers.add(new MapInput<>(readerFactory.apply(mapIndex, mapIndex + 1), byteCount));
      }
    }
    return reader;
  }

  @Override
  public Iterator<Product2<K, C>> read() {
    return new AbstractIterator<>() {
      private final Queue<MapInput<Iterator<Product2<K, C>>>> openInputs = new ArrayDeque<>();
      private long openBytes;

      @Override
      public boolean hasNext() {
        return findNonEmptyInput() != null;
      }

      @Override
      public Product2<K, C> next() {
        Iterator<Product2<K, C>> records = findNonEmptyInput();
        if (records == null) {
          throw new NoSuchElementException();
        }
        return records.next();
      }

      private @Nullable Iterator<Product2<K, C>> findNonEmptyInput() {
        while (true) {
          while (!readers.isEmpty()
              && openInputs.size() < MAX_PREFETCH_COUNT
              && openBytes < MAX_PREFETCH_BYTES) {
            MapInput<ShuffleReader<K, C>> next = readers.remove();
            openInputs.add(new MapInput<>(next.source().read(), next.byteCount()));
            openBytes += next.byteCount();
          }
          if (openInputs.isEmpty()) {
            return null;
          } else if (openInputs.element().source().hasNext()) {
            return openInputs.element().source();
          }
          openBytes -= openInputs.remove().byteCount();
        }
      }
    };
  }
}
