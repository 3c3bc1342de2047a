package io.faro.spark.write;

import io.faro.spark.codec.ChunkEncoder;
import java.io.IOException;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.memory.TaskMemoryManager;
import org.apache.spark.serializer.SerializationStream;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.serializer.SerializerInstance;
import org.apache.spark.shuffle.ShuffleWriteMetricsReporter;
import org.jspecify.annotations.Nullable;
import scala.reflect.ClassTag;
import scala.reflect.ClassTag$;

/**
 * Serializes a map attempt's records as they arrive, in memory that Spark accounts to the task.
 *
 * <p>If the serializer's records are relocatable, one serialization stream serves all partitions.
 * Otherwise each partition has its own. Such a stream references the objects written to it, so all
 * are replaced whenever the buffer has been drained.
 */
final class RecordWriter extends MemoryConsumer {
  private static final ClassTag<Object> OBJECT_TAG = ClassTag$.MODULE$.Object();

  /** An estimate of a stream's own buffers and tables. */
  private static final int STREAM_BYTES = 4 << 10;

  /** The first streams are not reserved, so every task makes progress. */
  private static final int STREAMS_PER_RESERVATION = 256;

  private final Thread taskThread = Thread.currentThread();
  private final SerializerInstance serializerInstance;
  private final boolean relocatable;
  private final ContentDigest digest;
  private final ChunkEncoder encoder;
  private final PartitionedBuffer buffer;
  private final @Nullable SerializationStream[] streams;
  private int streamCount;
  private int streamCapacity = STREAMS_PER_RESERVATION;
  private long drainCountAtRestart;
  private long peakMemoryBytes;

  /** True during a write, and permanently after a failed one. */
  private boolean writing;

  RecordWriter(
      TaskMemoryManager memoryManager,
      Serializer serializer,
      ContentDigest digest,
      ChunkEncoder encoder,
      ShuffleWriteMetricsReporter metrics,
      int partitionCount,
      int maxBufferBytes) {
    super(memoryManager, MemoryMode.ON_HEAP);
    this.serializerInstance = serializer.newInstance();
    this.relocatable = serializer.supportsRelocationOfSerializedObjects();
    this.digest = digest;
    this.encoder = encoder;
    this.buffer =
        new PartitionedBuffer(
            encoder, metrics::incWriteTime, partitionCount, maxBufferBytes, this::reserveMemory);
    this.streams = new SerializationStream[relocatable ? 1 : partitionCount];
  }

  void writeRecord(int partition, Object key, Object value) throws IOException {
    beginWriting();
    SerializationStream stream = streams[relocatable ? 0 : partition];
    if (stream == null) {
      stream = openStream(partition);
    }
    buffer.selectPartition(partition);
    stream.writeKey(key, OBJECT_TAG);
    stream.writeValue(value, OBJECT_TAG);
    stream.flush();
    digest.addRecord(partition, key, value);
    if (!relocatable && buffer.getDrainCount() != drainCountAtRestart) {
      drainBuffer(false);
    }
    writing = false;
  }

  private SerializationStream openStream(int partition) throws IOException {
    if (streamCount == streamCapacity) {
      if (reserveMemory(STREAMS_PER_RESERVATION * STREAM_BYTES)) {
        streamCapacity += STREAMS_PER_RESERVATION;
      } else {
        drainBuffer(false);
      }
    }
    buffer.selectPartition(partition);
    SerializationStream stream = serializerInstance.serializeStream(digest.wrapOutput(buffer));
    streams[relocatable ? 0 : partition] = stream;
    streamCount++;
    return stream;
  }

  /** Emits all records. */
  void finish() throws IOException {
    beginWriting();
    drainBuffer(true);
  }

  /** Some Spark operators catch the failure of a spill, after which the output is incomplete. */
  private void beginWriting() throws IOException {
    if (writing) {
      throw new IOException("an earlier write of this map attempt has failed");
    }
    writing = true;
  }

  private void drainBuffer(boolean last) throws IOException {
    for (int index = 0; index < streams.length; index++) {
      SerializationStream stream = streams[index];
      if (stream != null) {
        buffer.selectPartition(index);
        stream.close();
        streams[index] = null;
      }
    }
    streamCount = 0;
    buffer.drain(last);
    encoder.restartStreams();
    drainCountAtRestart = buffer.getDrainCount();
  }

  private boolean reserveMemory(long byteCount) {
    long granted = acquireMemory(byteCount);
    if (granted < byteCount) {
      freeMemory(granted);
    }
    peakMemoryBytes = Math.max(peakMemoryBytes, getUsed());
    return granted == byteCount;
  }

  /** Frees the memory for another consumer of the same task, which runs between two records. */
  @Override
  public long spill(long size, MemoryConsumer trigger) throws IOException {
    if (!Thread.currentThread().equals(taskThread) || writing) {
      return 0;
    }
    writing = true;
    drainBuffer(false);
    writing = false;
    return releaseMemory();
  }

  /** Returns the number of bytes released. Records that have not been emitted are lost. */
  long releaseMemory() {
    buffer.shrink();
    streamCapacity = STREAMS_PER_RESERVATION;
    long usedBytes = getUsed();
    freeMemory(usedBytes);
    return usedBytes;
  }

  long getPeakMemoryBytes() {
    return peakMemoryBytes;
  }
}
