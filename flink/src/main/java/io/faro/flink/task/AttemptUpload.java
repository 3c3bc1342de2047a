package io.faro.flink.task;

import io.faro.client.Blocking;
import io.faro.client.MapWriter;
import io.faro.client.ShuffleHandle;
import io.faro.flink.master.FaroShuffleDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.runtime.execution.CancelTaskException;
import org.apache.flink.runtime.metrics.TimerGauge;
import org.apache.flink.util.concurrent.FutureUtils;
import org.jspecify.annotations.Nullable;

/** Pushes the frames of one result partition. One thread writes, and any thread may abort. */
final class AttemptUpload {
  private final TaskServices services;
  private final FaroShuffleDescriptor descriptor;
  private final CompletableFuture<ShuffleHandle> handle;
  private volatile @Nullable MapWriter writer;
  private volatile boolean aborted;
  private TimerGauge backPressureTimer = new TimerGauge();
  private long expectedBytes;

  AttemptUpload(TaskServices services, FaroShuffleDescriptor descriptor) {
    this.services = services;
    this.descriptor = descriptor;
    this.handle = services.master().fetchHandle(descriptor);
  }

  void setBackPressureTimer(TimerGauge timer) {
    backPressureTimer = timer;
  }

  /** See {@link MapWriter#expectBytes}. */
  void expectBytes(long byteCount) {
    expectedBytes = byteCount;
  }

  /** Appends {@code frame} to the partition with {@code index} in the attempt's range. */
  void write(int index, ByteBuffer frame, boolean last) throws IOException {
    MapWriter current = getWriter();
    CompletableFuture<Void> activation = services.buffers().activateWriter(current);
    if (!FutureUtils.isCompletedNormally(activation)) {
      await(activation);
    }
    if (!current.isWritable()) {
      await(current.whenWritable());
    }
    int partition = descriptor.getPartitions().start() + index;
    current.write(partition, frame);
    if (last) {
      current.finishPartition(partition);
    }
  }

  /** Returns when every block is saved, and the master has recorded that. */
  void commit(boolean hasEndOfData) throws IOException {
    await(services.master().reportCommit(descriptor, await(getWriter().commit()), hasEndOfData));
  }

  /** Frees the memory. It has no effect on a committed attempt. */
  synchronized void abort() {
    aborted = true;
    MapWriter current = writer;
    if (current != null) {
      current.close();
    }
  }

  private MapWriter getWriter() throws IOException {
    MapWriter current = writer;
    return current != null ? current : openWriter(await(handle));
  }

  private synchronized MapWriter openWriter(ShuffleHandle shuffle) {
    checkNotAborted();
    MapWriter opened = services.client().newWriter(shuffle, descriptor.getAttemptId());
    opened.expectBytes(expectedBytes);
    writer = opened;
    return opened;
  }

  private <T> T await(CompletableFuture<T> future) throws IOException {
    backPressureTimer.markStart();
    try {
      return Blocking.await(future, this::checkNotAborted);
    } finally {
      backPressureTimer.markEnd();
    }
  }

  private void checkNotAborted() {
    if (aborted) {
      throw new CancelTaskException(descriptor + " is aborted");
    }
  }
}
