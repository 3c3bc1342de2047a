package io.faro.flink.task;

import io.faro.client.engine.PartitionedBuffer;
import io.faro.flink.master.FaroShuffleDescriptor;
import io.faro.flink.master.PartitionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.runtime.checkpoint.CheckpointException;
import org.apache.flink.runtime.deployment.ResultPartitionDeploymentDescriptor;
import org.apache.flink.runtime.event.AbstractEvent;
import org.apache.flink.runtime.io.network.api.StopMode;
import org.apache.flink.runtime.io.network.api.serialization.EventSerializer;
import org.apache.flink.runtime.io.network.partition.BufferAvailabilityListener;
import org.apache.flink.runtime.io.network.partition.PartitionNotFoundException;
import org.apache.flink.runtime.io.network.partition.ResultPartition;
import org.apache.flink.runtime.io.network.partition.ResultPartitionManager;
import org.apache.flink.runtime.io.network.partition.ResultSubpartitionView;
import org.apache.flink.runtime.metrics.groups.TaskIOMetricGroup;
import org.jspecify.annotations.Nullable;

/**
 * Writes a blocking result partition to Faro. Like the built-in one, it blocks the task while it
 * empties its sort buffer. It uses no network buffers, and extends {@link ResultPartition} because
 * Flink tags watermarks with their subpartition only for that class.
 */
final class FaroResultPartition extends ResultPartition {
  private final PartitionRange partitions;
  private final SortMemory sortMemory;
  private final AttemptUpload upload;
  private final FrameEncoder encoder;
  private final PartitionedBuffer buffer;
  private long reservedBytes;
  private boolean hasEndOfData;

  FaroResultPartition(
      String taskName,
      int partitionIndex,
      ResultPartitionDeploymentDescriptor deployment,
      ResultPartitionManager partitionManager,
      TaskServices services) {
    super(
        taskName,
        partitionIndex,
        deployment.getShuffleDescriptor().getResultPartitionID(),
        deployment.getPartitionType(),
        deployment.getNumberOfSubpartitions(),
        deployment.getMaxParallelism(),
        partitionManager,
        null,
        () -> {
          throw new UnsupportedOperationException("a Faro partition has no buffer pool");
        });
    isNumberOfPartitionConsumerUndefined(deployment.isNumberOfPartitionConsumerUndefined());
    FaroShuffleDescriptor descriptor = (FaroShuffleDescriptor) deployment.getShuffleDescriptor();
    this.partitions = descriptor.getPartitions();
    this.sortMemory = services.sortMemory();
    this.upload = new AttemptUpload(services, descriptor);
    this.encoder = new FrameEncoder(new CountingSink(), partitions.count(), services.codec());
    this.buffer =
        new PartitionedBuffer(
            encoder,
            nanos -> {},
            partitions.count(),
            sortMemory.computeBufferBytes(partitions.count()),
            this::reserveMemory);
  }

  @Override
  public void setMetricGroup(TaskIOMetricGroup metrics) {
    super.setMetricGroup(metrics);
    upload.setBackPressureTimer(metrics.getHardBackPressuredTimePerSecond());
  }

  @Override
  public void emitRecord(ByteBuffer record, int subpartition) throws IOException {
    appendRecord(record, partitions.getIndex(subpartition));
  }

  @Override
  public void broadcastRecord(ByteBuffer record) throws IOException {
    for (int index = 0; index < partitions.count(); index++) {
      appendRecord(record, index);
    }
  }

  /** Flink's serializer supplies heap buffers. */
  private void appendRecord(ByteBuffer record, int index) throws IOException {
    checkInProduceState();
    buffer.selectPartition(index);
    buffer.write(record.array(), record.arrayOffset() + record.position(), record.remaining());
  }

  @Override
  public void broadcastEvent(AbstractEvent event, boolean isPriorityEvent) throws IOException {
    checkInProduceState();
    buffer.drain(false);
    encoder.broadcastEvent(EventSerializer.toSerializedEvent(event));
  }

  /** The gate creates the events that end a channel. Only a savepoint stops without draining. */
  @Override
  public void notifyEndOfData(StopMode mode) throws IOException {
    if (mode != StopMode.DRAIN) {
      throw new IOException("a blocking result cannot stop with mode " + mode);
    }
    hasEndOfData = true;
  }

  @Override
  public void finish() throws IOException {
    checkInProduceState();
    buffer.drain(true);
    encoder.finishEmptyPartitions();
    releaseMemory();
    upload.commit(hasEndOfData);
    super.finish();
  }

  /** The thread that cancels the task calls this. */
  @Override
  public void fail(@Nullable Throwable cause) {
    release(cause);
  }

  @Override
  protected void releaseInternal() {
    upload.abort();
  }

  /** The task's thread calls this last. */
  @Override
  public void close() {
    upload.abort();
    releaseMemory();
  }

  private boolean reserveMemory(long byteCount) {
    boolean reserved = sortMemory.tryReserve(byteCount);
    reservedBytes += reserved ? byteCount : 0;
    return reserved;
  }

  private void releaseMemory() {
    buffer.shrink();
    sortMemory.release(reservedBytes);
    reservedBytes = 0;
  }

  @Override
  public CompletableFuture<?> getAvailableFuture() {
    return AVAILABLE;
  }

  @Override
  protected ResultSubpartitionView createSubpartitionView(
      int index, BufferAvailabilityListener listener) throws IOException {
    throw new PartitionNotFoundException(partitionId);
  }

  // The remaining methods concern network buffers, pipelined consumers and checkpoints.

  @Override
  public void setup() {}

  @Override
  protected void setupInternal() {}

  @Override
  public void setMaxOverdraftBuffersPerGate(int bufferCount) {}

  @Override
  public int getNumberOfQueuedBuffers() {
    return 0;
  }

  @Override
  public int getNumberOfQueuedBuffers(int subpartition) {
    return 0;
  }

  @Override
  public long getSizeOfQueuedBuffersUnsafe() {
    return 0;
  }

  /** Overrides a method of Flink 2.3. */
  public int getBuffersCountUnsafe(int subpartition) {
    return 0;
  }

  @Override
  public void flushAll() {}

  @Override
  public void flush(int subpartition) {}

  @Override
  public void alignedBarrierTimeout(long checkpointId) {}

  @Override
  public void abortCheckpoint(long checkpointId, CheckpointException cause) {}

  /** Counts uncompressed bytes, from which the scheduler derives parallelism and skew. */
  private final class CountingSink implements FrameEncoder.Sink {
    @Override
    public void expectBytes(long byteCount) {
      upload.expectBytes(byteCount);
    }

    @Override
    public void write(int index, ByteBuffer frame, int payloadBytes, boolean last)
        throws IOException {
      upload.write(index, frame, last);
      int copyCount = partitions.broadcast() ? numSubpartitions : 1;
      numBuffersOut.inc(copyCount);
      numBytesOut.inc((long) payloadBytes * copyCount);
      if (partitions.broadcast()) {
        resultPartitionBytes.incAll(payloadBytes);
      } else {
        resultPartitionBytes.inc(index, payloadBytes);
      }
    }
  }
}
