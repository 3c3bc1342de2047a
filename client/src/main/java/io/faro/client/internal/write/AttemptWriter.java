package io.faro.client.internal.write;

import io.faro.client.ClientSettings;
import io.faro.client.LocationHint;
import io.faro.client.MapCommit;
import io.faro.client.MapWriter;
import io.faro.client.ShuffleHandle;
import io.faro.client.ShuffleSpec;
import io.faro.client.internal.connection.ServerTable;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects one attempt's bytes in a buffer per group, and submits full buffers to the {@link
 * Pusher}. Copies and checksums run on the calling thread.
 *
 * <p>The groups have equal shares of the memory. The group that is being written may exceed its
 * share, and is then pushed when the writer moves on. A writer that goes through its partitions in
 * order thus sends one large push per group, however many groups there are.
 */
public final class AttemptWriter implements MapWriter {
  private static final int MIN_BUFFER_BYTES = 4 << 10;
  private static final int GROWTH_FACTOR = 8;

  private final Pusher pusher;
  private final ByteBufAllocator allocator;
  private final AttemptProgress progress;
  private final BlockSealer sealer;
  private final WriteMemory memory;
  private final int maxSliceBytes;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final List<SealedBuffer> sealedBuffers = new ArrayList<>();

  private final Consumer<MapCommit> commitListener;

  /** Has the attempt's plan, which is fixed by the first write. */
  private ShuffleHandle handle;

  private @Nullable GroupBuffer[] buffersByGroup = new GroupBuffer[0];

  /** The capacity that a buffer may keep while other groups are written. */
  private int shareBytes;

  private int initialBufferBytes = MIN_BUFFER_BYTES;
  private int currentGroupIndex = -1;

  /** The bytes that were appended in a row to the current group, and to the one before. */
  private long runBytes;

  private long previousRunBytes;
  private long bufferCapacityBytes;

  /** Half of the writer's memory. The buffers of the groups share the other half. */
  private volatile long maxUnsavedBytes;

  /** Whether the writer has found the client's memory exhausted, and so follows its share. */
  private boolean sharesMemory;

  private boolean committing;

  /** What a change of the buffers has thrown. It may have dropped bytes or left a partial block. */
  private @Nullable Throwable bufferFailure;

  public AttemptWriter(
      ServerTable servers,
      Pusher pusher,
      WriteMemory memory,
      ShuffleHandle handle,
      long attemptId,
      Consumer<MapCommit> commitListener) {
    this.commitListener = commitListener;
    ClientSettings settings = servers.getContext().settings();
    this.pusher = pusher;
    this.allocator = servers.getContext().network().getAllocator();
    this.handle = handle.selectPlan(ShuffleSpec.ASSUMED_BYTES_PER_MAP);
    this.progress = new AttemptProgress(servers, memory, handle, attemptId);
    this.sealer = new BlockSealer(handle.getKey(), attemptId, handle.getPartitionCount());
    this.maxUnsavedBytes = settings.writeBufferBytes() / 2;
    this.maxSliceBytes = settings.maxPushBytes() / 2;
    this.memory = memory;
    memory.addWriter();
    ended.thenRun(
        () -> {
          memory.removeWriter();
          progress.stopCharging();
        });
  }

  /** Returns a future that completes when the attempt has committed or is closed. */
  public CompletableFuture<Void> getEndFuture() {
    return ended;
  }

  @Override
  public synchronized void expectBytes(long byteCount) {
    if (buffersByGroup.length == 0) {
      handle = handle.selectPlan(byteCount);
    }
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
    if (hasFailed()) {
      // The next wait or the commit reports the failure.
      data.position(data.limit());
      return;
    }
    try {
      while (data.hasRemaining()) {
        appendData(groupIndex, partition, data);
      }
      followMemoryShare();
      submitSealedBuffers();
    } catch (RuntimeException | Error e) {
      recordBufferFailure(e);
      throw e;
    }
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
    return flushBuffers(false);
  }

  @Override
  public CompletableFuture<MapCommit> commit() {
    CompletableFuture<MapCommit> result = new CompletableFuture<>();
    flushLastBlocks()
        .whenComplete(
            (ignored, failure) -> {
              try {
                if (failure == null) {
                  ended.complete(null);
                  MapCommit commit = newCommit();
                  commitListener.accept(commit);
                  result.complete(commit);
                } else {
                  abort(String.valueOf(failure.getMessage()));
                  result.completeExceptionally(failure);
                }
              } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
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
      addBufferCapacity(-bufferCapacityBytes);
      sealedBuffers.forEach(SealedBuffer::dropBlocks);
      sealedBuffers.clear();
    }
    pusher.dropSlicesOf(progress);
    ended.complete(null);
  }

  private MapCommit newCommit() {
    return new MapCommit(
        progress.getAttemptId(),
        LocationHint.addPlan(progress.getLocationHint(), handle.getPlanIndex()),
        sealer.getBytesPerPartition());
  }

  private synchronized CompletableFuture<Void> flushLastBlocks() {
    if (committing) {
      throw new IllegalStateException(
          "attempt " + progress.getAttemptId() + " is already committing");
    }
    committing = true;
    return flushBuffers(true);
  }

  private CompletableFuture<Void> flushBuffers(boolean endsPartitions) {
    if (!hasFailed()) {
      try {
        if (endsPartitions) {
          appendTerminators();
        }
        for (int groupIndex = 0; groupIndex < buffersByGroup.length; groupIndex++) {
          sealBuffer(groupIndex);
        }
        submitSealedBuffers();
      } catch (RuntimeException | Error e) {
        recordBufferFailure(e);
        throw e;
      }
    }
    return progress.whenUnsavedAtMost(0);
  }

  /** The assignment comes first, because the abort allocates memory and so may throw too. */
  private void recordBufferFailure(Throwable failure) {
    bufferFailure = failure;
    abort("the writer threw " + failure);
  }

  /** Returns whether the attempt has failed. It repeats an abort that has thrown. */
  private boolean hasFailed() {
    if (bufferFailure != null && !progress.hasFailed()) {
      recordBufferFailure(bufferFailure);
    }
    return progress.hasFailed();
  }

  private void appendTerminators() {
    sealer.finishPartitions(0, handle.getPartitionCount());
    ByteBuffer noBytes = ByteBuffer.allocate(0);
    for (int partition = 0; partition < handle.getPartitionCount(); partition++) {
      if (sealer.needsTerminator(partition)) {
        appendData(handle.getGroupIndex(partition), partition, noBytes);
      }
    }
  }

  /** Appends as much of {@code data} as fits in one buffer, and at least one byte if it has any. */
  private void appendData(int groupIndex, int partition, ByteBuffer data) {
    if (groupIndex != currentGroupIndex) {
      moveToGroup(groupIndex);
    }
    GroupBuffer buffer = buffersByGroup[groupIndex];
    long blockBytes = GroupBuffer.getRequiredCapacity(data.remaining());
    if (buffer != null && buffer.getFreeBytes(partition) < data.remaining()) {
      int capacity = computeCapacity(buffer.getSize(), blockBytes);
      if (capacity > buffer.getCapacity()) {
        addBufferCapacity(capacity - buffer.getCapacity());
        buffer.grow(capacity);
        // The other groups are probably as large, so their buffers can skip this copy.
        initialBufferBytes = Math.max(initialBufferBytes, capacity);
      }
      if (buffer.getFreeBytes(partition) <= 0) {
        sealBuffer(groupIndex);
        initialBufferBytes = shareBytes;
        buffer = null;
      }
    }
    if (buffer == null) {
      buffer = new GroupBuffer(allocator, computeCapacity(0, blockBytes));
      buffersByGroup[groupIndex] = buffer;
      addBufferCapacity(buffer.getCapacity());
    }
    int startSize = buffer.getSize();
    sealer.append(
        buffer, partition, data, Math.min(data.remaining(), buffer.getFreeBytes(partition)));
    runBytes += buffer.getSize() - startSize;
  }

  private void addBufferCapacity(long byteCount) {
    bufferCapacityBytes += byteCount;
    memory.addUsedBytes(byteCount);
  }

  /** Adopts a share that differs by over a quarter, and pushes the buffers that exceed it. */
  private void followMemoryShare() {
    sharesMemory = sharesMemory || memory.isExhausted();
    long limitBytes = sharesMemory ? memory.getShareBytes() / 2 : maxUnsavedBytes;
    if (Math.abs(limitBytes - maxUnsavedBytes) <= maxUnsavedBytes / 4 || currentGroupIndex < 0) {
      return;
    }
    maxUnsavedBytes = limitBytes;
    shareBytes = computeShareBytes();
    initialBufferBytes = Math.min(initialBufferBytes, shareBytes);
    for (int groupIndex = 0; groupIndex < buffersByGroup.length; groupIndex++) {
      GroupBuffer buffer = buffersByGroup[groupIndex];
      if (buffer != null && buffer.getCapacity() > shareBytes) {
        sealBuffer(groupIndex);
      }
    }
  }

  private int computeShareBytes() {
    return (int)
        Math.min(
            maxSliceBytes, Math.max(MIN_BUFFER_BYTES, maxUnsavedBytes / handle.getGroupCount()));
  }

  private void moveToGroup(int groupIndex) {
    if (currentGroupIndex < 0) {
      buffersByGroup = new GroupBuffer[handle.getGroupCount()];
      shareBytes = computeShareBytes();
    } else {
      GroupBuffer previous = buffersByGroup[currentGroupIndex];
      if (previous != null && previous.getCapacity() > shareBytes) {
        sealBuffer(currentGroupIndex);
      }
    }
    currentGroupIndex = groupIndex;
    previousRunBytes = runBytes;
    runBytes = 0;
  }

  /** Returns the capacity for a buffer of the current group that lacks room for a block. */
  private int computeCapacity(int size, long blockBytes) {
    long expectedRunBytes = Math.max(previousRunBytes, runBytes + blockBytes);
    if (expectedRunBytes <= shareBytes) {
      return (int)
          Math.min(shareBytes, Math.max(initialBufferBytes, GROWTH_FACTOR * (size + blockBytes)));
    }
    // Unused capacity counts against the unsaved bytes, so the margin is small.
    long remainingBytes = Math.max(blockBytes, previousRunBytes - runBytes) + expectedRunBytes / 4;
    return (int) Math.min(maxSliceBytes, size + remainingBytes);
  }

  private void sealBuffer(int groupIndex) {
    GroupBuffer buffer = buffersByGroup[groupIndex];
    if (buffer == null) {
      return;
    }
    addBufferCapacity(-buffer.getCapacity());
    // Until it is sealed, the buffer stays where an abort releases it.
    GroupBuffer merged = buffer.mergeSmallBlocks();
    buffersByGroup[groupIndex] = merged;
    sealer.seal(merged);
    sealedBuffers.add(
        new SealedBuffer(progress, handle.getPlacement(groupIndex), merged.takeBlocks()));
    buffersByGroup[groupIndex] = null;
  }

  private void submitSealedBuffers() {
    if (!sealedBuffers.isEmpty()) {
      pusher.submit(List.copyOf(sealedBuffers));
      sealedBuffers.clear();
    }
  }
}
