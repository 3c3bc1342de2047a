package io.faro.client.internal.write;

import io.faro.client.ClientSettings;
import io.faro.client.MapCommit;
import io.faro.client.MapWriter;
import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.ServerTable;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects one attempt's bytes in a buffer per group, and submits full buffers to the {@link
 * Pusher}. Copies and checksums run on the calling thread.
 */
public final class AttemptWriter implements MapWriter {
  private static final int MIN_BUFFER_BYTES = 4 << 10;
  private static final int INITIAL_BUFFER_BYTES = 32 << 10;
  private static final int GROWTH_FACTOR = 8;

  private final Pusher pusher;
  private final ByteBufAllocator allocator;
  private final ShuffleHandle handle;
  private final AttemptProgress progress;
  private final BlockSealer sealer;
  private final @Nullable GroupBuffer[] buffersByGroup;
  private final long maxUnsavedBytes;
  private final int maxSliceBytes;
  private final int maxBufferBytes;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final List<SealedBuffer> sealedBuffers = new ArrayList<>();
  private int initialBufferBytes;
  private long bufferCapacityBytes;
  private boolean committing;

  public AttemptWriter(ServerTable servers, Pusher pusher, ShuffleHandle handle, long attemptId) {
    ClientSettings settings = servers.getContext().settings();
    this.pusher = pusher;
    this.allocator = servers.getContext().network().getAllocator();
    this.handle = handle;
    this.progress = new AttemptProgress(servers, handle, attemptId);
    this.sealer = new BlockSealer(handle.getKey(), attemptId, handle.getPartitionCount());
    this.buffersByGroup = new GroupBuffer[handle.getGroupCount()];
    this.maxUnsavedBytes = settings.writeBufferBytes() / 2;
    this.maxSliceBytes = settings.maxPushBytes() / 2;
    long shareBytes = maxUnsavedBytes / Math.max(1, handle.getGroupCount());
    this.maxBufferBytes = (int) Math.min(maxSliceBytes, Math.max(MIN_BUFFER_BYTES, shareBytes));
    this.initialBufferBytes = Math.min(INITIAL_BUFFER_BYTES, maxBufferBytes);
  }

  /** Returns a future that completes when the attempt has committed or is closed. */
  public CompletableFuture<Void> getEndFuture() {
    return ended;
  }

  @Override
  public synchronized void write(int partition, ByteBuffer data) {
    int groupIndex = handle.getGroupIndex(partition);
    if (sealer.isFinished(partition)) {
      throw new IllegalStateException(
          "partition "
              + partition
              + " of attempt "
              + progress.getAttemptId()
              + " is already finished");
    }
    if (progress.hasFailed()) {
      // The next wait or the commit reports the failure.
      data.position(data.limit());
      return;
    }
    while (data.hasRemaining()) {
      appendData(groupIndex, partition, data);
    }
    submitSealedBuffers();
  }

  @Override
  public synchronized void finishPartition(int partition) {
    sealer.finishPartitions(
        Objects.checkIndex(partition, handle.getPartitionCount()), partition + 1);
  }

  @Override
  public boolean isWritable() {
    return progress.getUnsavedBytes() <= maxUnsavedBytes && !progress.hasFailed();
  }

  @Override
  public CompletableFuture<Void> whenWritable() {
    return progress.whenUnsavedAtMost(maxUnsavedBytes);
  }

  @Override
  public synchronized long getBufferedBytes() {
    return bufferCapacityBytes + progress.getUnsavedBytes();
  }

  @Override
  public synchronized CompletableFuture<Void> flush() {
    for (int groupIndex = 0; groupIndex < buffersByGroup.length; groupIndex++) {
      sealBuffer(groupIndex);
    }
    submitSealedBuffers();
    return progress.whenUnsavedAtMost(0);
  }

  @Override
  public CompletableFuture<MapCommit> commit() {
    CompletableFuture<MapCommit> result = new CompletableFuture<>();
    flushLastBlocks()
        .whenComplete(
            (ignored, failure) -> {
              ended.complete(null);
              if (failure == null) {
                result.complete(
                    new MapCommit(
                        progress.getAttemptId(),
                        progress.getLocationHint(),
                        sealer.getBytesPerPartition()));
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  @Override
  public void close() {
    if (!ended.isDone()) {
      abort("the writer was closed");
    }
  }

  /** Fails the attempt and frees its memory. */
  public void abort(String reason) {
    progress.fail(reason);
    synchronized (this) {
      for (GroupBuffer buffer : buffersByGroup) {
        if (buffer != null) {
          buffer.release();
        }
      }
      Arrays.fill(buffersByGroup, null);
      bufferCapacityBytes = 0;
    }
    pusher.dropSlicesOf(progress);
    ended.complete(null);
  }

  private synchronized CompletableFuture<Void> flushLastBlocks() {
    if (committing) {
      throw new IllegalStateException(
          "attempt " + progress.getAttemptId() + " is already committing");
    }
    committing = true;
    sealer.finishPartitions(0, handle.getPartitionCount());
    ByteBuffer noBytes = ByteBuffer.allocate(0);
    for (int partition = 0;
        partition < handle.getPartitionCount() && !progress.hasFailed();
        partition++) {
      if (sealer.needsTerminator(partition)) {
        appendData(handle.getGroupIndex(partition), partition, noBytes);
      }
    }
    return flush();
  }

  /** Appends as much of {@code data} as fits in one buffer, and at least one byte if it has any. */
  private void appendData(int groupIndex, int partition, ByteBuffer data) {
    GroupBuffer buffer = buffersByGroup[groupIndex];
    long blockBytes = GroupBuffer.getRequiredCapacity(data.remaining());
    if (buffer != null && buffer.getFreeBytes(partition) < data.remaining()) {
      if (buffer.getCapacity() < maxBufferBytes) {
        int capacity =
            (int) Math.min(maxBufferBytes, GROWTH_FACTOR * (buffer.getSize() + blockBytes));
        bufferCapacityBytes += Math.max(0, capacity - buffer.getCapacity());
        buffer.grow(Math.max(capacity, buffer.getCapacity()));
        // The other groups are probably as large, so their buffers can skip this copy.
        initialBufferBytes = Math.max(initialBufferBytes, capacity);
      }
      if (buffer.getFreeBytes(partition) <= 0) {
        sealBuffer(groupIndex);
        initialBufferBytes = maxBufferBytes;
        buffer = null;
      }
    }
    if (buffer == null) {
      // A write that exceeds the group's share gets a buffer of its own, which is pushed at once.
      long capacity =
          blockBytes > maxBufferBytes
              ? Math.min(maxSliceBytes, blockBytes)
              : Math.min(maxBufferBytes, Math.max(initialBufferBytes, GROWTH_FACTOR * blockBytes));
      buffer = new GroupBuffer(allocator, (int) capacity);
      buffersByGroup[groupIndex] = buffer;
      bufferCapacityBytes += capacity;
    }
    sealer.append(
        buffer, partition, data, Math.min(data.remaining(), buffer.getFreeBytes(partition)));
    if (buffer.getCapacity() > maxBufferBytes) {
      sealBuffer(groupIndex);
    }
  }

  private void sealBuffer(int groupIndex) {
    GroupBuffer buffer = buffersByGroup[groupIndex];
    if (buffer == null) {
      return;
    }
    buffersByGroup[groupIndex] = null;
    bufferCapacityBytes -= buffer.getCapacity();
    GroupBuffer merged = buffer.mergeSmallBlocks();
    sealer.seal(merged);
    sealedBuffers.add(
        new SealedBuffer(progress, handle.getPlacement(groupIndex), merged.takeBlocks()));
  }

  private void submitSealedBuffers() {
    if (!sealedBuffers.isEmpty()) {
      pusher.submit(List.copyOf(sealedBuffers));
      sealedBuffers.clear();
    }
  }
}
