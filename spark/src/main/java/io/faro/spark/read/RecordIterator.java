package io.faro.spark.read;

import io.faro.spark.codec.ChunkDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.NoSuchElementException;
import org.apache.spark.TaskContext;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.jspecify.annotations.Nullable;
import scala.Product2;
import scala.Tuple2;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;

/** Deserializes the streams of a decoder one after another, and stops if the task is killed. */
final class RecordIterator extends AbstractIterator<Product2<Object, Object>> {
  private final ChunkDecoder decoder;
  private final SerializerInstance serializer;
  private final TaskContext context;
  private final ShuffleReadMetricsReporter metrics;
  private final Runnable completionAction;
  private @Nullable Iterator<Tuple2<Object, Object>> stream;
  private boolean finished;

  RecordIterator(
      ChunkDecoder decoder,
      SerializerInstance serializer,
      TaskContext context,
      ShuffleReadMetricsReporter metrics,
      Runnable completionAction) {
    this.decoder = decoder;
    this.serializer = serializer;
    this.context = context;
    this.metrics = metrics;
    this.completionAction = completionAction;
  }

  @Override
  public boolean hasNext() {
    context.killTaskIfInterrupted();
    return findNonEmptyStream() != null;
  }

  @Override
  public Product2<Object, Object> next() {
    Iterator<Tuple2<Object, Object>> records = findNonEmptyStream();
    if (records == null) {
      throw new NoSuchElementException();
    }
    metrics.incRecordsRead(1);
    return records.next();
  }

  private @Nullable Iterator<Tuple2<Object, Object>> findNonEmptyStream() {
    while (!finished && (stream == null || !stream.hasNext())) {
      if (moveToNextStream()) {
        stream = serializer.deserializeStream(decoder).asKeyValueIterator();
      } else {
        stream = null;
        finished = true;
        completionAction.run();
      }
    }
    return stream;
  }

  private boolean moveToNextStream() {
    try {
      return decoder.nextStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
