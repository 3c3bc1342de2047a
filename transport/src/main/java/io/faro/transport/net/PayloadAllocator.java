package io.faro.transport.net;

import io.faro.core.Limits;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.util.internal.CleanableDirectBuffer;
import io.netty.util.internal.PlatformDependent;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Recycles large direct buffers, and leaves the others to Netty. Netty's allocators return the
 * memory of buffers of a megabyte or more to the operating system, so that every payload would pay
 * for zeroing and page faults (journal/transport.md).
 *
 * <p>Released buffers are kept until {@link #trim} finds them unused. A new buffer replaces idle
 * ones of other sizes, so the total stays within the peak use plus {@code spareBytes}. All idle
 * buffers are freed before an allocation fails, and at {@link #close}.
 */
final class PayloadAllocator extends AbstractByteBufAllocator {
  private static final int MIN_RECYCLED_BYTES = 64 << 10;
  private static final int MAX_RECYCLED_BYTES =
      Math.max(Limits.MAX_PUSH_BYTES, Limits.MAX_FETCH_BYTES);

  /** Each thread that allocates may get an arena, which keeps a chunk: 256 KiB instead of 4 MiB. */
  private static final ByteBufAllocator COMPACT_POOL =
      new PooledByteBufAllocator(
          /* preferDirect= */ true,
          /* nHeapArena= */ 0,
          PooledByteBufAllocator.defaultNumDirectArena(),
          /* pageSize= */ 8 << 10,
          /* maxOrder= */ 5,
          PooledByteBufAllocator.defaultSmallCacheSize(),
          PooledByteBufAllocator.defaultNormalCacheSize(),
          PooledByteBufAllocator.defaultUseCacheForAllThreads());

  private final long spareBytes;
  private final ByteBufAllocator smallBufferPool;
  private final IntFunction<CleanableDirectBuffer> memorySource;
  private final Map<Integer, Deque<CleanableDirectBuffer>> idleBuffersByCapacity = new HashMap<>();
  private long idleBytes;
  private boolean closed;

  /** The lowest {@link #idleBytes} since the last {@link #trim}. */
  private long unusedBytes;

  /** Creates an allocator that keeps up to {@code spareBytes} of idle buffers indefinitely. */
  PayloadAllocator(long spareBytes) {
    this(spareBytes, PlatformDependent::allocateDirect);
  }

  PayloadAllocator(long spareBytes, IntFunction<CleanableDirectBuffer> memorySource) {
    this(spareBytes, memorySource, PooledByteBufAllocator.DEFAULT);
  }

  private PayloadAllocator(
      long spareBytes,
      IntFunction<CleanableDirectBuffer> memorySource,
      ByteBufAllocator smallBufferPool) {
    super(true);
    this.memorySource = memorySource;
    this.spareBytes = spareBytes;
    this.smallBufferPool = smallBufferPool;
  }

  /** Creates an allocator whose small buffers take little memory for each thread. */
  static PayloadAllocator createCompact(long spareBytes) {
    return new PayloadAllocator(spareBytes, PlatformDependent::allocateDirect, COMPACT_POOL);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return PooledByteBufAllocator.DEFAULT.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    try {
      return allocateBuffer(initialCapacity, maxCapacity);
    } catch (OutOfMemoryError e) {
      // Another thread may have freed them just now, so the second attempt is unconditional.
      freeAllIdleBuffers();
      return allocateBuffer(initialCapacity, maxCapacity);
    }
  }

  private ByteBuf allocateBuffer(int initialCapacity, int maxCapacity) {
    if (initialCapacity < MIN_RECYCLED_BYTES || initialCapacity > MAX_RECYCLED_BYTES) {
      return smallBufferPool.directBuffer(initialCapacity, maxCapacity);
    }
    int capacity = roundUpToSizeClass(initialCapacity);
    CleanableDirectBuffer idleBuffer = takeIdleBuffer(capacity);
    CleanableDirectBuffer memory = idleBuffer != null ? idleBuffer : memorySource.apply(capacity);
    return new UnpooledDirectByteBuf(this, memory.buffer().slice(0, initialCapacity), maxCapacity) {
      @Override
      protected void deallocate() {
        super.deallocate();
        addIdleBuffer(memory);
      }
    }.clear();
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  /** Frees as many bytes as no allocation has needed since the last call. */
  synchronized void trim() {
    freeIdleBuffers(unusedBytes);
    unusedBytes = idleBytes;
  }

  /** Frees the idle buffers, and each buffer that is released later. */
  synchronized void close() {
    closed = true;
    freeAllIdleBuffers();
  }

  synchronized long getIdleBytes() {
    return idleBytes;
  }

  /** Size classes are the powers of two and their multiples by 1.5. */
  private static int roundUpToSizeClass(int byteCount) {
    int step = Integer.highestOneBit(byteCount) / 2;
    return (byteCount + step - 1) / step * step;
  }

  private synchronized @Nullable CleanableDirectBuffer takeIdleBuffer(int capacity) {
    Deque<CleanableDirectBuffer> buffers = idleBuffersByCapacity.get(capacity);
    if (buffers == null || buffers.isEmpty()) {
      freeIdleBuffers(capacity);
      return null;
    }
    removeIdleBytes(capacity);
    return buffers.pop();
  }

  private synchronized void addIdleBuffer(CleanableDirectBuffer memory) {
    if (closed) {
      memory.clean();
      return;
    }
    int capacity = memory.buffer().capacity();
    idleBuffersByCapacity.computeIfAbsent(capacity, key -> new ArrayDeque<>()).push(memory);
    idleBytes += capacity;
  }

  private synchronized void freeAllIdleBuffers() {
    reduceIdleBytes(0);
  }

  private void freeIdleBuffers(long byteCount) {
    reduceIdleBytes(Math.max(spareBytes, idleBytes - byteCount));
  }

  /** The size class that holds the most bytes frees its oldest buffer first. */
  private void reduceIdleBytes(long targetBytes) {
    while (idleBytes > targetBytes) {
      Map.Entry<Integer, Deque<CleanableDirectBuffer>> largestClass =
          Collections.max(
              idleBuffersByCapacity.entrySet(),
              Comparator.comparingLong(entry -> (long) entry.getKey() * entry.getValue().size()));
      largestClass.getValue().removeLast().clean();
      removeIdleBytes(largestClass.getKey());
    }
  }

  private void removeIdleBytes(int byteCount) {
    idleBytes -= byteCount;
    unusedBytes = Math.min(unusedBytes, idleBytes);
  }
}
